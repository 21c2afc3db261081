// The node's pool: an index in memory over a log on disk.
//
// A restart brings back every synced entry at its position, less those at or before `expired_through`. So
// an id that was ever shown is either still present or refused as expired, and is never delivered twice.
// What is only hidden stays on disk as it was, so a restart brings that back too.
// Fates are not in its log: `DurableLedger` finds them again after a restart.
//
// Entries with the fate `kDeferred` cost their senders nothing, so their disk has a limit. Beyond it they are
// dropped, a segment at a time, from where there are most of them. By default the node's own are spared.
// One that is appended again is an entry like any other, but its record says that it is no new delivery.
//
// Expired entries cost nothing either, and have a limit of their own. That holds while they are only hidden
// too: once more than the limit has both come and expired since the start or the last leap, peers evidently
// agree with our clock, and from then on `set_aside` is `expire`. So it is on a disk that is short of space,
// unless the chain is about to give its time.
//
// With `warm_segments`, the older segments get indexes, and their confirmed entries go cold. A pool that busy
// may keep as many more expired bytes as it has confirmed ones, or it would be rewriting all the time.
#pragma once

#include "store/disk/fresh_hasher.hpp"
#include "store/pool/dropped_ids.hpp"
#include "store/pool/expired_headers.hpp"
#include "store/pool/fate_record.hpp"
#include "store/pool/pool_index.hpp"
#include "store/pool/pool_log.hpp"
#include "store/pool/segment_indexes.hpp"

namespace larkspur::store {

// Hears of each change to a pool. It must not call the pool, except of an entry that the pool does not take.
class PoolListener {
 public:
  virtual ~PoolListener() = default;

  virtual void recovered(Position position, const Transaction& transaction, PoolLog::Age age) = 0;
  // Whether `recovered` must be called for a segment that ends there.
  virtual bool needs_bodies(Position /*end*/, bool /*some_expired*/) const { return true; }
  virtual void appended(const Transaction& transaction) = 0;
  // It has a new fate, or a new rival.
  virtual void changed(Fingerprint id) = 0;
  // A block has confirmed it, but the pool must not deliver it.
  virtual void confirmed_after_drop(const Transaction& transaction) = 0;
  // The same, but the pool has no room for it yet.
  virtual void confirmed_without_room(const Transaction& transaction) = 0;
};

// Looks after the payments that the node has acknowledged. It may read the pool.
class PoolOwner {
 public:
  virtual ~PoolOwner() = default;

  // Whether the transaction that is being appended must never be dropped.
  virtual bool is_own(const TxId& id) const = 0;
  // A hint that it will be asked that.
  virtual void prefetch_own(const TxId& /*id*/) const {}
  // This entry is about to be dropped.
  virtual void dropping(const RawTx& /*raw*/) {}
  // Entries are about to be removed or set aside, as in every minute. The wall clock shows `now`.
  virtual void expiring(Minute /*now*/) {}
};

class DurablePool final : public Pool {
 public:
  // Each has to be read, so this many take a few milliseconds.
  static constexpr Position kDroppedAtOnce = 512;  // or swept

  // Recovers what the folder holds.
  DurablePool(const Chain& chain, Folder& folder, Alarm& alarm, const PoolLogOptions& options,
              std::function<std::int64_t()> wall_ms, PoolListener* listener = nullptr);

  Position begin() const override { return index_.empty() ? end() : index_.begin(); }
  Position end() const override { return log_.end(); }
  std::size_t count() const override { return index_.count(); }
  std::size_t bytes() const override { return index_.bytes(); }
  void read(Position from, std::span<PoolEntry> out) const override;
  std::optional<Position> find(const TxId& id) const override;
  std::optional<PoolMatch> find(ShortId id) const override;
  std::vector<Position> find_all(ShortId id) const override;
  std::optional<RawTx> body(Position position) const override;
  std::vector<Position> conflicts(const Header& header) const override;
  bool contested(Position position) const override { return index_.stored_at(position).contested(); }
  Position skip_confirmed(Position from) const override { return std::min(index_.next_warm(from), end()); }
  IdRun plain_run(Position from) const override { return index_.plain_run(from); }
  void prefetch(Position position) const override { index_.prefetch(position); }
  void prefetch(const TxId& id) const override {
    index_.prefetch(id.fingerprint());
    if (owner_ != nullptr) owner_->prefetch_own(id);
  }
  void prefetch_match(ShortId id) const override { index_.prefetch(id); }
  void prefetch_match_further(ShortId id) const override { index_.prefetch_row(id); }
  void prefetch_body(Position position) const override { log_.prefetch(position); }
  void prefetch_conflicts(const Header& header) const override { index_.prefetch_spends(header); }
  void settle(Position position, Fate fate) override;
  void append(const Transaction& transaction, bool backlog) override;
  bool takes_more() const override { return log_.takes_more(); }
  bool takes_confirmed() const override { return log_.takes_confirmed(); }
  bool short_of_disk() const override { return log_.short_of_disk(); }
  void expire(Minute minute) override;
  void set_aside(Minute minute) override;
  bool bring_back(Minute minute) override;
  void remember(ClockMemory memory) override { log_.remember(memory); }
  ClockMemory clock_memory() const override { return log_.clock_memory(); }
  Minute expired_through() const override {
    return std::max(log_.expired_through(), index_.hidden_through());
  }
  Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const override {
    return index_.last_expired(sender, conflict_key);
  }
  const DroppedRange* dropped(const Sender& sender) const override { return log_.dropped(sender); }
  bool may_have_dropped(const Header& header) const override {
    return Pool::may_have_dropped(header) && dropped_ids_.may_have(header);
  }
  bool has_forgotten_drops() const { return dropped_ids_.unknown_through() > log_.expired_through(); }
  std::uint64_t seq_base() const { return log_.seq_base(); }

  void confirmed_after_drop(const Transaction& transaction) override {
    if (listener_ != nullptr) listener_->confirmed_after_drop(transaction);
  }
  void confirmed_without_room(const Transaction& transaction) override {
    if (listener_ != nullptr) listener_->confirmed_without_room(transaction);
  }

  const Chain& chain() const { return chain_; }
  void set_owner(PoolOwner* owner) { owner_ = owner; }
  // Of a present entry. The log remembers only what the owner said when it was appended.
  void mark_own(Position position) { index_.mark_own(position); }
  // Call these before anything is given the fate `kDeferred`.
  void drop_nothing_before(Position position) { index_.drop_nothing_before(position); }
  void drop_own_too() { index_.drop_own_too(); }
  // The listener has on disk all that it had to say of what expires before this minute. While later entries
  // have expired too, no file is deleted or rewritten, since a start would have to show it those again.
  void keep_records_from(Minute expiry);
  // Takes a step in freeing the memory of what has expired, and returns whether there is more to do. Call it
  // after each `wake`.
  bool sweep();
  bool sweeping() const { return index_.sweeping(); }
  // Takes a step towards `most_expired`, `most_set_aside` and `warm_segments`. Call it after fates have
  // changed, and after each `wake`.
  void limit_set_aside();
  // Whether one of those steps is under way.
  bool tidying() const { return filing_ || dropping_ || log_.rewriting(); }
  // The block at this height names the transaction, which the pool need not hold.
  void note_height(Fingerprint id, std::uint64_t height);
  // The block at this height, or one below it, has replaced this entry.
  void note_replaced(Fingerprint id, std::uint64_t height);
  // Of the block that confirmed or replaced this entry.
  std::uint64_t height_at(Position position) const { return index_.height_at(position); }

  Position synced() const { return log_.synced(); }
  void hurry() { log_.hurry(); }
  bool is_saving_clock() const { return log_.is_saving_clock(); }
  // Another file on the disk has grown.
  void measure_disk_soon() { log_.measure_disk_soon(); }
  void set_watched(bool watched) { log_.set_watched(watched); }
  // A page stops short of a damaged record, and never steps over it.
  Page page(const PageQuery& query) const;
  DetachedBodies detach(std::span<const Position> positions) const;
  // Of a present entry.
  TxHistory history(const TxId& id) const;
  // As in `ExpiredHeaders`, of one that is hidden or has lately left.
  std::optional<Header> expired_header(const TxId& id) const;
  // The ids at `conflicts`.
  std::vector<TxId> conflicting_ids(const RawTx& raw) const;

  std::optional<Position> find(Fingerprint id) const;
  // A hint, for some time after `prefetch`.
  void prefetch_entry(const TxId& id) const { index_.prefetch_row(id.fingerprint()); }
  bool has_confirmed(Fingerprint id) const;
  // `listener` is told of each fate that `settle` gives.
  void on_settled(std::function<void(const FateRecord&)> listener) { settled_ = std::move(listener); }
  // Gives back a fate from before a restart. False if the transaction may be yet to come.
  bool restore(const FateRecord& record);
  // The same for a confirmation, in place of `note_height` too. False if it can't do that.
  bool restore_cold(Fingerprint id, std::uint64_t height) { return index_.claim(id, height); }
  // As in `PoolIndex`. If so, it needs neither call.
  bool is_cold_at(Fingerprint id, std::uint64_t height) const { return index_.is_cold_at(id, height); }
  // Call it before those. The segments' indexes keep their confirmations if their branch still `stands`. New
  // ones name the branch that is `shown`.
  using Branch = SegmentIndexes::Branch;
  void follow_branch(const std::function<bool(const Branch&)>& stands, std::function<Branch()> shown);
  // All confirmations are back.
  void restored_confirmations() { index_.thaw_unclaimed(); }
  // A reorganisation has undone these fates. The relay reopens the entries that are present, and this does
  // the same for those that are hidden.
  void reopen_hidden(std::span<const Fingerprint> ids);
  // The minute of the last `expire` or `set_aside`, and the later of that and the wall clock's.
  Minute expiry_minute() const { return expiry_minute_; }
  Minute minute() const;
  // What expires by this minute is called expired. It goes back if the clock does.
  Minute lapsed_through() const {
    return expiry_minute_ != 0 ? expiry_minute_ : std::max(minute(), expired_through());
  }
  // Nothing that expires by this minute can come back.
  Minute gone_through() const { return log_.expired_through(); }
  // The same, as the disk has it.
  Minute synced_expiry() const { return log_.synced_expiry(); }
  // That of the last `expire`: the one to forget things by.
  Minute final_minute() const { return final_minute_; }
  // The same, as far as no crash can bring its entries back: the one to delete things by. It lags a little.
  Minute synced_final_minute() const {
    const Minute synced = log_.synced_expiry();
    return synced == log_.expired_through() ? final_minute_ : std::min(final_minute_, synced);
  }

 private:
  struct Rival {
    Position position = 0;
    Transaction transaction;
  };
  // A segment whose spare entries are being dropped. It is rewritten once they all are.
  struct Dropping {
    Segment segment;
    Position next = 0;
    std::vector<Position> positions;
    std::map<Sender, DroppedRange> ranges;
    DroppedIdNotes ids;
  };

  std::optional<SegmentUse> skim(const Segment& segment, Minute expired_through);
  void rewrite_if_over_limits();
  SegmentIndexes::Rows read_rows(Folder& folder, const Segment& segment) const;
  void file_old_segment();
  void unfile_expired(Minute minute);
  void release_expired();
  // As `PoolLog::rewritable`. No entry of such a segment is cold.
  std::optional<Segment> rewritable(Position position);
  void tell_of_rivals(Position position);
  std::optional<Delivery> delivery(Position position) const;
  bool is_stale() const;
  std::vector<Rival> rivals(const Header& spend) const;
  std::optional<PageEntry> shown(Delivery delivery, const PoolFilter& filter) const;
  bool give_fate(Position position, Fate fate);
  void hide_expired(Minute minute);
  void swept(Position position, const PoolIndex::Row& row);

  const Chain& chain_;
  std::function<std::int64_t()> wall_ms_;
  std::function<void()> wake_;
  PoolListener* listener_;
  std::size_t most_set_aside_;
  PoolOwner* owner_ = nullptr;
  std::size_t most_expired_;
  std::function<void(const FateRecord&)> settled_;
  Minute expiry_minute_ = 0;
  Minute hidden_minute_ = 0;  // by which leaps are noticed
  Minute final_minute_ = 0;
  Minute kept_from_ = ~Minute{0};
  Minute latest_recovered_ = 0;  // expiry
  ExpiredHeaders expired_;
  std::size_t headers_to_read_ = 0;  // before the next minute
  Position gone_end_ = 0;            // no entry from here on is gone
  // The index has half of each id. A hash of the whole, for the newest entries, spares `find` their bodies.
  // It keeps twice as many as are open if that is more, since a block will look those up.
  static constexpr std::size_t kLeastIdChecks = std::size_t{1} << 19;
  FreshHasher id_hasher_;
  std::deque<std::uint32_t> id_checks_;
  std::size_t warm_segments_;
  SegmentIndexes files_;
  std::vector<std::pair<Segment, Branch>> skimmed_;  // until `follow_branch`
  std::function<Branch()> shown_branch_;
  std::optional<Segment> filing_;  // its index is being written, until `filed_`
  std::atomic<bool> filed_ = false;
  PoolIndex index_{std::bind_front(&DurablePool::swept, this), files_.key(),
                   [this](Position position) { return files_.row(position); }};
  DroppedIds dropped_ids_{most_set_aside_};
  std::optional<Dropping> dropping_;
  PoolLog log_;
  std::size_t bytes_before_doubt_ = log_.expired_bytes(~Minute{0});  // at the start, or the last leap
  bool clock_believed_ = false;
};

}  // namespace larkspur::store
