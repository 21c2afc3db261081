// The pool's bodies: a log of `at_ms` and transaction, cut into segment files that are named by their first
// position. A segment is deleted once all its entries have expired and no longer count as rivals. One
// lasting entry must not keep a segment of expired ones, so beyond `most_expired` bytes of those, the segment
// with most of them is rewritten. So is one whose set-aside entries are dropped: segment_rewrite.hpp.
// On a disk that is short of space, so is any segment that is half expired.
//
// The newest deliveries are also kept in memory: all that are unsynced, and then as many as fit.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "store/pool/detached_bodies.hpp"
#include "store/pool/pool_writer.hpp"

namespace larkspur::store {

struct PoolLogOptions {
  static constexpr std::size_t kMostSegmentBytes = std::size_t{4} << 20;

  std::function<void()> wake;    // called from the writer's thread when `synced` has grown
  std::size_t recent_bytes = 0;  // of the newest bodies, which memory keeps
  std::size_t fresh_bytes = 0;  // it keeps this many more, if they came in the last seconds and in no backlog
  std::size_t segment_bytes = kMostSegmentBytes;
  std::size_t most_set_aside = SIZE_MAX;  // bytes of transactions, the node's own aside
  std::size_t most_expired = SIZE_MAX;    // bytes of records
  // Confirmed entries go cold, but for those of this many of the newest segments: pool_index.hpp.
  std::size_t warm_segments = SIZE_MAX;
};

class PoolLog {
 public:
  enum class Age : std::uint8_t { kLive, kExpiredByThisStart, kExpired };
  using Visitor = std::function<void(Position, const Transaction&, std::size_t offset, Age age, bool own)>;
  // May take a closed segment's entries from elsewhere, in place of the visits.
  using Skimmer = std::function<std::optional<SegmentUse>(const Segment&, Minute expired_through)>;

  // Recovers what the folder holds, and visits it in order. If the disk is all but full, what has expired
  // by `now` goes for good, before anything else is written.
  PoolLog(const Chain& chain, Folder& folder, Alarm& alarm, const PoolLogOptions& options, Minute now,
          const Visitor& visit, const Skimmer& skim);

  Position end() const { return manifest_.segments.back().end; }
  std::span<const Segment> segments() const { return manifest_.segments; }
  bool has(const Segment& one) const {
    return std::ranges::binary_search(manifest_.segments, one.first, {}, &Segment::first);
  }
  // If not, a `release` for this minute may delete it.
  bool has_rivals(const Segment& segment, Minute minute) const {
    const auto latest = latest_expiry_.find(segment.first);
    return latest != latest_expiry_.end() && counts_as_rival(latest->second, minute);
  }
  bool rewriting() const { return rewrite_ != nullptr; }
  Position synced() const { return writer_->synced(); }
  Minute expired_through() const { return manifest_.expired_through; }
  // The same, as the disk has it.
  Minute synced_expiry() const { return std::max(recovered_expiry_, writer_->synced_expiry()); }

  bool takes_more() const { return writer_->takes_more(); }
  bool takes_confirmed() const {
    const Space left = writer_->space();
    return left.available >= left.reserve() / 2;
  }
  bool short_of_disk() const { return writer_->space().is_short(); }

  void hurry() { writer_->hurry(); }
  // It runs once all that has been appended is on disk, and `wake` follows.
  void run_on_writer(std::function<void()> chore) {
    writer_->enqueue(std::move(chore));
    hurry();
  }
  void measure_disk_soon() { writer_->measure_soon(); }
  void set_watched(bool watched) { writer_->set_watched(watched); }
  // The `at_ms` of the oldest entry that a sync will yet show.
  std::optional<std::int64_t> unsynced_since_ms() const;

  // Gives the record's offset in its segment.
  std::size_t append(const RawTx& raw, std::int64_t at_ms, bool own, bool again, bool backlog);
  // A hint that it will be read soon.
  void prefetch(Position position) const;
  // For an entry that has not left. Nothing, with the alarm raised, if its record is not as it was written.
  std::optional<Delivery> read(Position position, std::size_t offset, std::size_t size) const;
  // The same, for another thread to read.
  DetachedBodies none_detached() const { return {chain_, folder_}; }
  void detach(Position position, DetachedBodies::Place place, DetachedBodies& bodies) const;
  // The next `release` writes it.
  void remember(ClockMemory memory);
  ClockMemory clock_memory() const { return manifest_.clock; }
  // Whether the time has begun or ceased to stand, and a restart would not know that yet.
  bool is_saving_clock() const { return unsaved_clocks_ > 0; }
  // Records the new horizon, and after that deletes the segments that `minute` has no use for.
  void release(Minute expired_through, Minute minute);

  // The bytes of records that would be of no more use if the horizon were `minute`.
  std::size_t expired_bytes(Minute minute) const;
  // A position in the segment that should be rewritten for its expired entries, if any should. This
  // many bytes are `allowed` beyond `most_expired`.
  std::optional<Position> among_most_expired(std::size_t allowed) const;
  // What recovery found of expired entries whose records are gone. It hands them over once.
  std::vector<ExpiredRival> take_expired_rivals() { return std::exchange(expired_rivals_, {}); }
  // The same, of the ids that were dropped.
  std::vector<DroppedIdNotes> take_dropped_ids() { return std::exchange(dropped_ids_, {}); }

  // The segment with this position, if it can be rewritten now. If not, asking makes it so, and `wake`
  // follows, unless the disk has no room for the copy.
  std::optional<Segment> rewritable(Position position);
  // From now on `dropped` includes these. Call it for all that a `rewrite` is to leave out.
  void note_dropped(const Segment& segment, const DroppedSpends& spends);
  // Drops these entries of such a segment, which are in order, and all that have expired.
  void rewrite(const Segment& segment, std::vector<Position> positions,
               const std::map<Sender, DroppedRange>& ranges, DroppedIdNotes ids);
  // Once a rewrite is on disk, where its entries now lie. Until this call, `read` takes their old offsets.
  std::vector<std::pair<Position, std::size_t>> poll_moved();
  const DroppedRange* dropped(const Sender& sender) const;
  std::uint64_t seq_base() const { return manifest_.seq_base; }

 private:
  const Segment& segment_of(Position position) const;
  void note_expiry(const Segment& segment, Minute expiry);
  void count_expired();
  RecordFile recover(Segment& segment, Minute expire_through, const Visitor& visit);
  void make_room(Minute now);
  void start_segment();
  void forget_old_bodies();
  File& reader(const Segment& segment) const;

  const Chain& chain_;
  Folder& folder_;
  Alarm& alarm_;
  PoolLogOptions options_;
  PoolManifest manifest_;
  Minute recovered_expiry_ = 0;
  bool clock_changed_ = false;
  bool clock_is_urgent_ = false;
  std::atomic<std::size_t> unsaved_clocks_ = 0;
  std::size_t open_segment_bytes_ = 0;
  std::deque<Delivery> recent_;  // the positions just before `end`
  std::size_t recent_bytes_ = 0;
  std::size_t backlog_bytes_ = 0;  // of those
  std::vector<RawTx> forgotten_;   // that have left `recent_`, and are yet to be freed
  std::size_t forgotten_bytes_ = 0;
  mutable std::map<Position, std::unique_ptr<File>> readers_;
  std::map<Position, Minute> latest_expiry_;  // by segment, while any of its entries counts as a rival
  std::map<Position, SegmentUse> use_;        // by segment
  std::size_t dead_bytes_ = 0;                // of them all
  std::vector<ExpiredRival> expired_rivals_;
  std::vector<DroppedIdNotes> dropped_ids_;
  std::map<Sender, DroppedRange> dropped_;
  std::map<Position, std::uint64_t> dropped_through_;  // by segment, the latest expiry that its gaps note
  std::shared_ptr<SegmentRewrite> rewrite_;
  std::unique_ptr<File> before_rewrite_;  // its old file, which stays readable while it is open
  std::optional<PoolWriter> writer_;
};

}  // namespace larkspur::store
