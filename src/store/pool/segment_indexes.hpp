// A file beside each old segment, with the index's row for each of its positions. It lets memory forget the
// confirmed entries, and a start skip the bodies. journal/cold-entries.md has the figures.
//
//   file:  a record with the key of the rows' tags, and then records of `kPageRows` rows, then its `Branch`
//
// It is never changed, and its fates count only while that branch stands. So a crash can't leave it wrong,
// and one that is missing or damaged costs only time. It is removed before its segment is changed.
#pragma once

#include "store/disk/alarm.hpp"
#include "store/pool/pool_index.hpp"
#include "store/pool/pool_manifest.hpp"

namespace larkspur::store {

class SegmentIndexes {
 public:
  using Rows = std::vector<PoolIndex::Row>;
  // The ledger's newest block when the rows were taken, as the ledger names it. No block has zeros.
  struct Branch {
    std::uint64_t height = 0;
    std::uint64_t mark = 0;
    std::uint64_t serial = 0;
  };
  static_assert(sizeof(Branch) < sizeof(PoolIndex::Row));

  // `from_segment` makes the rows of a file that can no longer be read.
  SegmentIndexes(Folder& folder, Alarm& alarm, std::function<Rows(const Segment&)> from_segment);

  // That of the files which the folder had, or else a new one.
  const PoolIndex::Key& key() const { return key_; }
  // For a segment that is closed and synced. Any thread may call it.
  void write(const Segment& segment, const Rows& rows, const Branch& branch) const;
  // Nothing unless the file is whole, and its rows account for every byte of the segment.
  std::optional<Rows> load(const Segment& segment, Branch& branch) const;

  // These are about the files that `row` reads.
  std::size_t count() const { return in_use_.size(); }
  bool has(const Segment& segment) const { return in_use_.contains(segment.end); }
  void add(const Segment& segment) { in_use_[segment.end] = segment; }
  void forget_if(const std::function<bool(const Segment&)>& is_over);
  // It is not present if no such file has it. Nor is it if the segment is damaged too. That raises the alarm,
  // and from then on it has `lost_rows`.
  PoolIndex::Row row(Position position);
  bool lost_rows() const { return lost_rows_; }

 private:
  static constexpr std::size_t kPageRows = 128;
  // A block confirms entries that came at about the same time. These take 5 MiB, until the minute ends.
  static constexpr std::size_t kCachedPages = 1024;

  struct CachedPage {
    Position first = 0;
    Bytes rows;
  };

  CachedPage read_page(const Segment& segment, Position position);
  void remake(const Segment& segment);

  Folder& folder_;
  Alarm& alarm_;
  std::function<Rows(const Segment&)> from_segment_;
  std::map<Position, Rows> remade_;  // by their segments' ends
  bool lost_rows_ = false;
  PoolIndex::Key key_{};
  std::map<Position, Segment> in_use_;  // by their ends
  Segment last_read_;
  std::map<Position, std::unique_ptr<File>> readers_;
  std::vector<CachedPage> pages_;
};

}  // namespace larkspur::store
