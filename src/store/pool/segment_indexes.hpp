// A file beside each old segment, with the index's row for each of its positions. It lets memory forget the
// confirmed entries, and a start skip the bodies. journal/cold-entries.md has the figures.
//
//   file:  a record with the key of the rows' tags, and then records of `kPageRows` rows
//
// It says nothing that the segment does not, and is never changed. So a crash can't leave it wrong, and one
// that is missing or damaged costs only a slower start. It is removed before its segment is changed.
#pragma once

#include "store/disk/alarm.hpp"
#include "store/pool/pool_index.hpp"
#include "store/pool/pool_manifest.hpp"

namespace larkspur::store {

class SegmentIndexes {
 public:
  using Rows = std::vector<PoolIndex::Row>;

  SegmentIndexes(Folder& folder, Alarm& alarm);

  // That of the files which the folder had, or else a new one.
  const PoolIndex::Key& key() const { return key_; }
  // For a segment that is closed and synced. Any thread may call it.
  void write(const Segment& segment, const Rows& rows) const;
  // Nothing unless the file is whole, and its rows account for every byte of the segment.
  std::optional<Rows> load(const Segment& segment) const;

  // These are about the files that `row` reads.
  std::size_t count() const { return in_use_.size(); }
  bool has(const Segment& segment) const { return in_use_.contains(segment.end); }
  void add(const Segment& segment) { in_use_[segment.end] = segment; }
  void forget_if(const std::function<bool(const Segment&)>& is_over);
  // It is not present if no such file has it, or if that is damaged. The latter raises the alarm.
  PoolIndex::Row row(Position position);

 private:
  static constexpr std::size_t kPageRows = 128;
  // A block confirms entries that came at about the same time. These take 5 MiB, until the minute ends.
  static constexpr std::size_t kCachedPages = 1024;

  struct CachedPage {
    Position first = 0;
    Bytes rows;
  };

  CachedPage read_page(const Segment& segment, Position position);

  Folder& folder_;
  Alarm& alarm_;
  PoolIndex::Key key_{};
  std::map<Position, Segment> in_use_;  // by their ends
  Segment last_read_;
  std::map<Position, std::unique_ptr<File>> readers_;
  std::vector<CachedPage> pages_;
};

}  // namespace larkspur::store
