// The one file that says what the pool's log consists of. It is replaced whole, and before anything that it
// stops naming is deleted, so a segment that is missing or short is damage and never mistaken for expiry.
//
// A spare copy is written just before it. Only a repair reads that.
//
// A full disk has no room for a new manifest. There a segment is first renamed, to a name that says that it
// has expired and gives the new horizon. It is then emptied, which makes the room.
#pragma once

#include "larkspur/pool.hpp"
#include "store/disk/disk.hpp"
#include "store/disk/numbered_name.hpp"

namespace larkspur::store {

struct Segment {
  static constexpr NumberedName kIndexName{"pool-index-", 20};

  Position first = 0;
  Position end = 0;

  std::string file_name() const;
  // Of the file in segment_indexes.hpp.
  std::string index_name() const { return kIndexName.of(first); }
  // For good, so that the next start reads the segment itself.
  void remove_index(Folder& folder) const;
};

struct PoolManifest {
  Minute expired_through = 0;
  // In order. The last is open, and is there even when it is empty: that is how positions outlive entries.
  // On disk its `end` means nothing.
  std::vector<Segment> segments;
  ClockMemory clock;
  // Readers are shown each `seq` with this added. It leaps whenever entries are lost: pool_repair.hpp.
  std::uint64_t seq_base = 0;

  // Starts a new pool if the folder has none.
  static PoolManifest recover(Folder& folder);
  // Touches no other file. Nothing if it is missing or damaged.
  static std::optional<PoolManifest> peek(Folder& folder);
  // For a manifest that is lost. Nothing if the spare is lost too.
  static std::optional<PoolManifest> from_spare(Folder& folder);
  // For when both are. Each segment's `end` is the most that it can be.
  static PoolManifest from_names(Folder& folder);
  // Syncs it, and then deletes the segments that it doesn't name.
  void commit(Folder& folder) const;
  // As `commit`, less these closed segments, on a disk that may have no room until they are gone.
  void commit_without(Folder& folder, std::span<const Segment> expired);
  void remove_other_segments(Folder& folder) const;
};

}  // namespace larkspur::store
