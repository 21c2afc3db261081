// The records of a segment of the pool's log, and how a segment is written anew without some of its entries.
//
//   entry:  stamp (8), transaction        the stamp is twice `at_ms`, and one more for an own transaction
//   gap:    `kGapStamp` (8), count (8), `DroppedSpends`...
//
// A gap stands for `count` entries that were dropped, so that later ones keep their positions. The last
// record of a rewrite is always a gap, and says whose entries were dropped. The new file replaces the old one
// whole, so a crash leaves either the entries or that note of them.
#pragma once

#include <atomic>

#include "store/disk/record_file.hpp"
#include "store/pool/pool_manifest.hpp"

namespace larkspur::store {

using Stamp = std::int64_t;
inline constexpr Stamp kGapStamp = INT64_MIN;

// It goes to disk as it is.
struct DroppedSpends {
  Sender sender{};
  DroppedRange range;
};

struct SegmentGap {
  std::uint64_t count = 0;
  std::vector<DroppedSpends> dropped;

  // Nothing if the record is not a gap.
  static std::optional<SegmentGap> read(ByteView record);
};

struct SegmentRewrite {
  Segment segment;                     // closed and synced
  std::vector<Position> positions;     // to drop, in order
  std::vector<DroppedSpends> dropped;  // a range for each of their senders

  // Where each entry that is kept now lies. It may be read once `done` is set.
  std::vector<std::pair<Position, std::size_t>> offsets;
  std::atomic<bool> done = false;

  void perform(Folder& folder);
};

}  // namespace larkspur::store
