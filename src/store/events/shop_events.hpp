// Turns what happens to the pool into events for the payees that shops have asked about.
//
// Whatever may have changed a payment only puts it in a queue. `update` then compares each queued payment
// with what was last reported. At start-up the pool and the ledger tell this class all that they recover, by
// the same two calls, so whatever a crash kept out of the log is reported then. If the pool has expired
// such a sale for good meanwhile, as it must on a full disk, then its confirmation is a gap.
//
// An event is written only after the pool entries and the fates that it speaks of, so no power loss makes it
// untrue. While no payee is followed, this costs one lookup in an empty table for each change, and no file.
#pragma once

#include <map>
#include <set>

#include "larkspur/chain.hpp"
#include "store/events/event_log.hpp"
#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class ShopEvents final : public PoolListener {
 public:
  static constexpr std::size_t kMostPayees = 1024;
  static constexpr std::size_t kMostIdsInGap = 256;
  static constexpr std::size_t kPaymentsPerUpdate = 512;

  // After a reset, a confirmation this recent is taken back, since the snapshot will list it if it stands.
  // That leaves ten minutes for posting one of 70.
  static constexpr Minute kRecentMinutes = 60;

  using IsCovered = std::function<bool(const TxId&)>;

  // Recovers what the folder holds.
  ShopEvents(const Chain& chain, Folder& folder, Alarm& alarm, const EventLogOptions& options,
             std::function<std::int64_t()> wall_ms);

  // Starts to follow the key, if it is new. Nothing if there are too many.
  std::optional<PayeeNumber> follow(const Recipient& key);
  // Whether it will still be followed after a crash.
  bool is_kept(PayeeNumber payee) const { return log_.is_kept(payee); }
  bool follows_any() const { return log_.payee_count() > 0; }
  EventPage page(PayeeNumber payee, Cursor after, std::size_t limit) const {
    return log_.page(payee, after, limit);
  }
  // Whether every change that it has been told of can be read.
  bool up_to_date() const { return queue_.empty() && scans_.empty() && missed_.empty() && log_.all_synced(); }
  // Whether nothing that it has been told of comes after this cursor. Other payees' syncs don't matter, or a
  // flood of payments to one shop would leave all the others in doubt.
  bool up_to_date(PayeeNumber payee, Cursor after) const {
    return queue_.empty() && scans_.empty() && missed_.empty() && log_.newest(payee) == after;
  }

  void appended(const Transaction& transaction) override;
  bool follows(const Transaction& transaction) const override;
  bool may_have_missed(Fingerprint id, Minute expiry) const override;
  // It is reported like any other sale, and is no gap.
  void confirmed_after_drop(const Transaction& transaction) override;
  void confirmed_without_room(const Transaction& transaction) override;
  // Also for a payment that has left the pool, and for one whose coverage may have changed.
  void changed(Fingerprint id, Fate fate) override;
  // For each id of each block. The pool can't speak for a payment that has expired from it.
  void confirmed(Fingerprint id, std::uint64_t height) override;
  void replaced(Fingerprint id, std::uint64_t height) override;
  // The ledger has just taken this piece of a block, or of a rollback.
  void taken(const Block& block) { accounts_changed(block.accounts); }
  void undone(const Rollback& rollback);
  // The chain says that the ledger has its newest block.
  void ledger_is_current() { ledger_was_current_ = true; }
  // The ledger has just recovered its blocks. If a height that it still has was reported to settle a
  // payment, and the ledger has not named that payment, then a rollback came just before a crash. If it had
  // blocks and has none now, it was reset. That is a gap, which is on disk on return. The ledger must outlive
  // later calls to `update`.
  void ledger_recovered(const DurableLedger& ledger);
  // The block at `height` confirmed a payment that the node can't get. That is a gap, unless the node
  // had it before it expired, and so knew whom it paid, and can't have forgotten that.
  void missed(std::uint64_t height, const TxId& id) override;

  // Does a bounded amount of work, and wakes the shell if there is more. Call it after every change to the
  // pool and every `wake`, but not while a block is half taken.
  void update(DurablePool& pool, const IsCovered& covered);

 private:
  // A newly followed payee's walk over the entries that the pool had already.
  struct Scan {
    PayeeNumber payee = 0;
    Position next = 0;
    std::optional<Position> end;
  };

  void add(const Event& event) { log_.add(event, wall_ms_()); }
  // The payment's place in the queue.
  PaymentState& queued(Fingerprint id);
  void note_if_lapsed(const DurablePool& pool, const ReportedPayments::Payment& payment);
  void accounts_changed(std::span<const AccountUpdate> accounts);
  void note_fork_that_a_crash_hid();
  // The ledger's blocks up to `height` stand.
  void note_fork(std::uint64_t height);
  bool had_ledger() const;
  void date_old_replacements();
  void report_reset();
  void follow_ledger();
  void set_notes_at_tip(EventLog::Notes notes);
  void mark_tip_from(std::uint64_t height);
  void follow_clock(const DurablePool& pool);
  bool scan(DurablePool& pool);
  void report_gaps(const DurablePool& pool);
  bool is_spent(const ReportedPayments::Payment& payment) const;
  bool has_expired(const ReportedPayments::Payment& payment) const;
  bool has_lost_to_rival(const DurablePool& pool, const ReportedPayments::Payment& reported,
                         const PaymentState& present) const;
  void judge_absent(const ReportedPayments::Payment& reported, PaymentState& present) const;
  void compare(DurablePool& pool, const IsCovered& covered, Fingerprint id, PaymentState present);

  const Chain& chain_;
  std::function<void()> wake_;
  std::function<std::int64_t()> wall_ms_;
  EventLog log_;
  std::deque<Fingerprint> queue_;
  // For each in the queue, its latest fate and height. That is all there is to go by once it has left the
  // pool.
  boost::unordered_flat_map<Fingerprint, PaymentState, SaltedHasher> latest_;
  // By sender, the payments that have left the pool and that a change of its account may replace or reopen.
  boost::unordered_flat_map<Sender, boost::unordered_flat_set<Fingerprint, SaltedHasher>, AccountHasher>
      lapsed_;
  // The live payments that the pool has lost: by what they spend, and by each rival that the pool has.
  std::map<std::pair<Sender, std::uint64_t>, std::set<Fingerprint>> lost_;
  std::map<Fingerprint, std::set<Fingerprint>> rivals_of_lost_;
  std::deque<Scan> scans_;
  std::vector<MissedPayment> missed_;
  std::map<Minute, std::set<Fingerprint>> fetched_;  // after a drop, by expiry
  const DurableLedger* ledger_ = nullptr;
  bool ledger_was_current_ = false;  // since the last `update`
  bool ever_current_ = false;        // since the start
  Minute expired_through_ = 0;
  Minute clock_ = 0;       // behind that, if it was put back and the pool has not kept what it had expired
  Position pool_end_ = 0;  // when the last batch was sealed
  std::uint64_t ledger_writes_ = 0;  // likewise
};

}  // namespace larkspur::store
