// The records of a segment of the pool's log, and how a segment is written anew without some of its entries.
//
//   entry:  stamp (8), transaction        the stamp is twice `at_ms`, and one more for an own transaction,
//                                         and `kAgain` more for one that may have been delivered before
//   gap:    `kGapStamp` (8), count (8), `DroppedSpends`...
//   rivals: `kRivalsStamp` (8), `ExpiredRival`...
//   ids:    `kIdsStamp` (8), salt (8), `unknown_through` (8), `DroppedIdNotes::Id`...
//
// A gap stands for `count` entries that were dropped or have expired, so that later ones keep their
// positions. The last record of a rewrite is always a gap, and says whose entries were dropped. Of an expired
// entry, only what makes it a rival is kept, and only while it counts as one. The new file replaces the old
// one whole, so a crash leaves either the entries or those notes of them.
//
// A repair leaves gaps too. It can't say whose entries were lost, so it notes only their latest expiry.
#pragma once

#include <atomic>
#include <map>

#include "larkspur/chain.hpp"
#include "store/disk/record_file.hpp"
#include "store/pool/dropped_ids.hpp"
#include "store/pool/pool_manifest.hpp"

namespace larkspur::store {

using Stamp = std::int64_t;
inline constexpr Stamp kGapStamp = INT64_MIN;
inline constexpr Stamp kRivalsStamp = INT64_MIN + 1;
inline constexpr Stamp kIdsStamp = INT64_MIN + 2;
inline constexpr Stamp kAgain = Stamp{1} << 62;

inline bool is_again(Stamp stamp) { return stamp >= kAgain; }
inline std::int64_t at_ms_of(Stamp stamp) { return (is_again(stamp) ? stamp - kAgain : stamp) >> 1; }
// The transaction in an entry's record.
RawTx body_of(const Chain& chain, ByteView record);

// It goes to disk as it is.
struct DroppedSpends {
  Sender sender{};
  DroppedRange range;

  // An older version's repair noted a loss like this, and left `seq_base` alone.
  bool are_lost() const { return range.lowest > range.highest; }
};

// It goes to disk as it is.
struct ExpiredRival {
  Sender sender{};
  std::uint64_t conflict_key = 0;
  std::uint64_t expiry = 0;
};

// How much of a segment's file a rewrite would give back, now and later.
struct SegmentUse {
  std::size_t dead = 0;
  std::map<Minute, std::size_t> live;  // by the `expired_through` from which it is dead

  void add_entry(Minute expiry, std::size_t record_size) {
    live[expiry] += RecordFile::kRecordOverhead + record_size;
  }
  void add(const ExpiredRival& rival) {
    live[static_cast<Minute>(rival.expiry) + kMinutesRivalsLinger] += sizeof rival;
  }
  void add(const DroppedIdNotes& notes) {
    for (const DroppedIdNotes::Id& id : notes.ids) live[id.expiry] += sizeof id;
  }
  std::size_t dead_by(Minute expired_through) const;
  void expire(Minute expired_through);
};

// What a segment's records say, but for its entries.
struct SegmentNotes {
  // Give it each record in turn. False if that is an entry, which then has the position before `end`.
  bool take(ByteView record);

  Position end = 0;
  bool has_gap = false;
  std::vector<DroppedSpends> dropped;
  std::vector<ExpiredRival> rivals;
  DroppedIdNotes ids;  // if it has no record of them, they are all unknown
  bool has_ids = false;
};

void add_gap(RecordFile& file, std::uint64_t count, std::span<const DroppedSpends> dropped = {});

struct SegmentRewrite {
  Segment segment;                     // closed and synced
  std::vector<Position> positions;     // to drop, in order
  std::vector<DroppedSpends> dropped;  // a range for each of their senders
  DroppedIdNotes ids;
  const Chain* chain = nullptr;
  Minute expired_through = 0;  // on disk already; entries at or before it are left out too

  // Where each entry that is kept now lies. These two may be read once `done` is set.
  std::vector<std::pair<Position, std::size_t>> offsets;
  SegmentUse use;
  std::atomic<bool> done = false;

  void perform(Folder& folder);
};

}  // namespace larkspur::store
