// The pool's bodies: a log of `at_ms` and transaction, cut into segment files that are named by their first
// position. A segment is deleted once all its entries have left, and none is ever rewritten.
//
// The newest deliveries are also kept in memory: all that are unsynced, and then as many as fit.
#pragma once

#include <deque>
#include <map>

#include "store/pool/pool_writer.hpp"

namespace larkspur::store {

struct PoolLogOptions {
  static constexpr std::size_t kMostSegmentBytes = std::size_t{4} << 20;

  std::function<void()> wake;  // called from the writer's thread when `synced` has grown
  std::size_t recent_bytes = 0;
  std::size_t segment_bytes = kMostSegmentBytes;
};

class PoolLog {
 public:
  using Visitor = std::function<void(Position, const Transaction&, std::size_t offset, bool expired)>;

  // Recovers what the folder holds, and visits it in order.
  PoolLog(const Chain& chain, Folder& folder, Alarm& alarm, const PoolLogOptions& options,
          const Visitor& visit);

  Position end() const { return manifest_.segments.back().end; }
  Position synced() const { return writer_->synced(); }
  Minute expired_through() const { return manifest_.expired_through; }

  void hurry() { writer_->hurry(); }
  void set_watched(bool watched) { writer_->set_watched(watched); }
  // The `at_ms` of the oldest entry that a sync will yet show.
  std::optional<std::int64_t> unsynced_since_ms() const;

  // Gives the record's offset in its segment.
  std::size_t append(const RawTx& raw, std::int64_t at_ms);
  // For an entry that has not left. Nothing, with the alarm raised, if its record is not as it was written.
  std::optional<Delivery> read(Position position, std::size_t offset, std::size_t size) const;
  // Records the new horizon, and after that deletes the segments that are no longer `in_use`.
  void release(Minute expired_through, const std::function<bool(const Segment&)>& in_use);

 private:
  RecordFile recover(Segment& segment, const Visitor& visit);
  void start_segment();
  void forget_old_bodies();
  File& reader(const Segment& segment) const;

  const Chain& chain_;
  Folder& folder_;
  Alarm& alarm_;
  PoolLogOptions options_;
  PoolManifest manifest_;
  std::size_t open_segment_bytes_ = 0;
  std::deque<Delivery> recent_;  // the positions just before `end`
  std::size_t recent_bytes_ = 0;
  mutable std::map<Position, std::unique_ptr<File>> readers_;
  std::optional<PoolWriter> writer_;
};

}  // namespace larkspur::store
