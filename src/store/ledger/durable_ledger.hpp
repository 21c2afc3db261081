// The ledger as the deciding thread sees it, and the taker of the chain's steps.
//
// A step is committed whole, off that thread, before any of it shows. The pool then catches up in pieces, so
// that a large step holds nobody up: playback.hpp. Until the last piece, `height` is the old one, or that of
// the block which a fork keeps.
//
// The new accounts and spends show at one moment. That is after the step's ids, so that no confirmed payment
// looks replaced. In a fork it is before all else, since the accounts at the fork itself are not known. A
// payment that the new branch confirms is then `spent_unlisted` until its piece comes.
//
// A start finds the pool's fates again, from the blocks' ids and spends. Of the
// confirmed ids, memory holds only the strays: those that the pool does not have as settled. Beyond
// `LedgerOptions::most_strays` the oldest are forgotten, and only their senders' accounts stop them.
#pragma once

#include <map>

#include "store/disk/disk_thread.hpp"
#include "store/ledger/account_cache.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "store/ledger/playback.hpp"
#include "store/ledger/strays.hpp"
#include "store/ledger/verdict.hpp"
#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

struct LedgerOptions {
  std::size_t most_strays = std::size_t{1} << 21;
  std::size_t most_accounts = std::size_t{1} << 20;  // as in `AccountCache`
  bool is_needed = false;                            // as `StoreOptions::needs_ledger`
  // Asked at each poll, until a step that has come may go to the writer.
  std::function<bool()> may_commit = [] { return true; };
  std::size_t most_held = most_accounts;  // as in `AccountCache`
};

class DurableLedger final : public Ledger, public StepTaker {
 public:
  static constexpr Minute kKeptMinutes = LedgerTables::kKeptMinutes;
  // Lookups in the pool, before a step is written.
  static constexpr std::size_t kLookupsAtOnce = 16'384;
  // A start gives the pool the bodies that a crash has kept from it. A plain step's are checked by the
  // time it shows. A snapshot's are not, and may fill a disk, so the pool gets only some. All stay confirmed.
  static constexpr std::size_t kBodiesReadAtStart = std::size_t{1} << 19;
  static constexpr std::size_t kChecksAtStart = std::size_t{1} << 14;

  struct News {
    std::optional<Rollback> undone;
    std::optional<Block> taken;
  };

  // `wake` is called, from any thread, when `poll` may have news.
  DurableLedger(LedgerTables& tables, DurablePool& pool, Alarm& alarm, std::function<void()> wake,
                LedgerOptions options = {});
  ~DurableLedger() override;
  // Gives the pool its fates back, and the payments that only a block had brought. Call it once, at the
  // start.
  void restore_pool();

  std::uint64_t height() const override { return head_.height; }
  ChainHead chain_head() const override { return head_; }
  PolicyData account(const Sender& key) const override { return accounts_.get(key); }
  void prefetch(const Sender& key) const override { accounts_.prefetch(key); }
  bool confirmed(const TxId& id) const override { return height_of(id.fingerprint()) != 0; }
  bool spent_unlisted(const Header& header) const override;

  ChainState chain_state() const override;
  void take(Step step, Done done) override;
  tl::expected<std::unique_ptr<SnapshotSink>, StepRefusal> begin_snapshot(Step head) override;
  void take(std::unique_ptr<SnapshotSink> snapshot, Done done) override;
  // Takes the next bit of a step. A fork's blocks wait until `fates_are_right`: nobody has work left from its
  // rollback. It throws `DamagedTables` once any thread has met that, and the next start mends it.
  News poll(bool fates_are_right);
  // Whether some of a step shows, and some does not.
  bool busy() const { return playback_.has_value(); }
  // Of the newest block that this step keeps, or 0 if none is under way.
  std::uint64_t kept_height() const { return playback_ ? playback_->keep() : 0; }
  // Whether a step that is under way drops the block at this height. The pool may still show what that did.
  bool is_dropping(std::uint64_t height) const {
    return playback_ && playback_->keep() < height && height <= playback_->before().height();
  }
  // Of the newest step that shows whole.
  ChainHead whole_head() const { return playback_ ? playback_->before().chain_head() : head_; }
  // How many steps of this run have skipped blocks or replaced all accounts. After one, any verdict may
  // differ.
  std::uint64_t snapshots() const { return snapshots_; }
  // Whether an account that shows a conflict key as unused proves that.
  bool trusts_accounts() const { return options_.is_needed && chain_.accounts_show_spends(); }

  // Of the block by which `confirmed` holds, or 0.
  std::uint64_t height_of(Fingerprint id) const { return strays_.height_of(id); }
  // As in `LedgerState`. It reads no disk if the account shows that the conflict key is unused.
  std::optional<SpendRow> spend_of(const Header& header) const;
  // Whether a block that the node lacks could have taken a payment with this expiry.
  bool may_have_skipped(Minute expiry) const { return expiry <= skipped_through_; }
  // Whether the node needs one and has none, as after a reset. Its accounts of zeros then prove nothing.
  // Any node needs one once it has had a block.
  bool is_lacking() const { return height() == 0 && (options_.is_needed || tables_.has_had_blocks()); }

  // Null while it is `busy`. Each step that changes anything brings another.
  std::shared_ptr<const LedgerState> settled_state() const { return busy() ? nullptr : state_; }

  // These speak of the newest commit, so they are ahead of `height` while it is `busy`.
  const LedgerState& committed() const { return playback_ ? playback_->after() : *state_; }
  // As `verdict_of`, unless that has been `read` already. Where the spends are silent, it goes by the next
  // call.
  LedgerVerdict verdict(const Header& header, std::optional<LedgerVerdict> read = {}) const;
  // By the pool's fates and the strays. They also know of imported blocks, and what only the policy can tell.
  LedgerVerdict verdict(const TxId& id) const;
  bool lists_several_blocks(std::uint64_t height) const;
  // As in `KeptBlock`, or 0 if it has none there.
  std::uint64_t mark_at(std::uint64_t height) const;
  BlockMark newest_mark() const { return {height(), mark_at(height())}; }
  // It has the ids of every block that it took from this height on. Nothing if it has no block.
  std::optional<std::uint64_t> oldest_kept() const;

  // The pool and the records have on disk all that the blocks up to this one brought.
  void heard(BlockMark block);
  // Whether a step has come, and is not done yet.
  bool has_step() const { return taking_ != nullptr; }
  // Whether that step drops blocks, which still show.
  bool has_fork() const;
  // Has the writer do this, before any later step.
  void between_steps(std::function<void()> job) { enqueue(std::move(job)); }
  // Call it while a `DiskError` of the tables is being handled.
  void fail() const;
  const AccountCache& accounts() const { return accounts_; }
  const Strays& strays() const { return strays_; }

 private:
  class Sink;
  struct Taking;
  using Job = std::function<void()>;

  // During a plain step it reads no disk that `account` would not. Each own payment asks.
  PolicyData committed_account(const Sender& key) const;
  StepOutcome check(const Step& step, bool is_snapshot) const;
  void begin(std::unique_ptr<Taking> taking);
  // Each returns whether it is done.
  bool choose_bodies(Taking& taking) const;
  bool list_senders(Taking& taking) const;
  bool list_changes(Taking& taking);
  void commit(Taking& taking, const LedgerHorizon& horizon);
  void begin_playback(Taking& taking);
  void show(Taking& taking);
  void show(std::shared_ptr<const LedgerState> state);
  void end_rollback(Rollback& last);
  void note_ids(const Block& piece);
  void end_playback();
  void finish(StepOutcome outcome);
  void sweep_soon();
  DurablePool::Branch shown_branch() const;
  // Without those that have gone, or that the pool has from its index files.
  BlockIds ids_to_restore(const KeptBlock& block) const;
  void restore(const KeptBlock& block, const BlockIds& ids);
  void restore_bodies();
  void restore_replaced();
  void note_fate(const FateRecord& settled);
  void note_replaced(const FateRecord& entry, std::uint64_t height);
  void limit_strays();
  bool sweep_strays();
  // It is done once `done_` reaches what this returns.
  std::uint64_t enqueue(Job job);
  void perform(std::vector<Job> jobs);

  const Chain& chain_;
  DurablePool& pool_;
  Alarm& alarm_;
  std::function<void()> wake_;
  LedgerOptions options_;
  mutable Alarm damage_;
  LedgerTables& tables_;  // the writer's, but for a snapshot's sink
  std::shared_ptr<const LedgerState> state_;
  AccountCache accounts_;
  ChainHead head_;
  std::uint64_t version_;
  Minute skipped_through_ = 0;
  std::uint64_t heard_through_ = 0;
  std::uint64_t snapshots_ = 0;
  Strays strays_;
  // The pool's entries that are replaced, by the height of a block at or above the one that did that.
  std::multimap<std::uint64_t, Fingerprint> replaced_;
  Minute replaced_through_ = 0;  // as in `LedgerHorizon`
  std::uint64_t piece_height_ = 0;
  std::unique_ptr<Taking> taking_;
  std::optional<Playback> playback_;
  std::atomic<bool> has_more_to_sweep_ = false;
  std::uint64_t enqueued_ = 0;
  std::atomic<std::uint64_t> done_ = 0;
  DiskThread<Job> writer_;
};

}  // namespace larkspur::store
