// The one place that decides whether a tracked payment is confirmed or replaced, and takes that back.
//
// The ledger's spends decide. A payment is confirmed if a block spent its nonce on it, and replaced if on
// another, or if it failed. If only its account shows the nonce as spent, it is unknown when a block that the
// node lacks could have taken it, and replaced otherwise. No clock has a say. If the chain's accounts show no
// spends, each payment that such a block may hide is unjudged. It may be unpaid, so it is still relayed.
//
// A record keeps that verdict, since it outlasts the block. No block waits for that. A start judges each
// record that is still open, and so finds what a crash kept out of the logs.
//
// A rollback erases the settlements above its height, and nothing else does. A log may lack one: after a
// crash, by damage, or since it was copied before the ledger was. So each notes the ledger's newest block as
// it grows. If a start finds that on another branch, or finds damage, it holds every settlement against the
// kept blocks.
//
// A reset of the ledger is a rollback to nothing. A confirmation that is too old for the chain's next
// snapshot to list leaves its date behind, until a clock that goes back shows that it is not so old.
#pragma once

#include "store/ledger/durable_ledger.hpp"
#include "store/records/records.hpp"

namespace larkspur::store {

class Settlements {
 public:
  static constexpr std::size_t kRecordsAtOnce = 512;
  // After a reset, a confirmation this recent is taken back, since the snapshot will list it if it stands.
  static constexpr Minute kRecentMinutes = 60;

  // Make it before the pool and the ledger, which it reads only once they call it, or from `start` on.
  // `changed` is told of each record whose settlement has changed. `wake` asks for `work`.
  Settlements(const Chain& chain, PaymentRecords& records, const DurablePool& pool,
              const DurableLedger& ledger, std::function<Minute()> wall_minute,
              std::function<void(Fingerprint)> changed, std::function<void()> wake);
  // The ledger has its blocks back.
  void check_branches();
  // The pool and the ledger have recovered. Flush the log before the ledger takes a block.
  void start();

  // The block at this height lists it.
  void confirmed(Fingerprint id, std::uint64_t height);
  // News from the pool, of any payment. It does not call the pool.
  void entry_changed(Fingerprint id);
  // The ledger has just taken this piece.
  void taken(const Block& piece);
  void undone(const Rollback& piece);
  // Does a bounded amount of work, and returns whether there is more. The pool's fates are right unless the
  // relay is `reviewing`.
  bool work(bool reviewing);
  // Whether the blocks that follow a rollback must still wait.
  bool undoing() const { return undoing_ || unjudged_ > 0; }
  bool idle() const { return !undoing_ && queue_.empty(); }

  // For a payment that has no record yet, and that a block may have reached already.
  PaymentRecord new_record(const Header& header);
  // Judges a record that heard of every block until its payment had expired, and of none since.
  PaymentRecord brought_up_to_date(PaymentRecord expired);
  // An own payment that expires after this minute may have a verdict that has not been final for an hour.
  Minute verdicts_over_through() const;
  // Judges a record now, if memory holds it.
  void review(Fingerprint id);

 private:
  Settlement confirmation(std::uint64_t height) const;
  std::uint32_t mark_at(std::uint64_t height) const {
    return static_cast<std::uint32_t>(ledger_.mark_at(height));
  }
  // Whether a block that the node lacks may have spent its nonce, though its account does not say so.
  bool may_be_spent_unseen(const PaymentRecord& record) const;
  Settlement verdict_at(Settlement::Kind kind, std::uint64_t height) const;
  Settlement judge(const PaymentRecord& record) const;
  // Its `confirmed_at`, or 0 if a snapshot would still list it.
  Minute confirmed_long_ago(const PaymentRecord& record) const;
  void review_soon(Fingerprint id);
  void settle(PaymentRecord record, const Settlement& settlement);
  void begin_erasing(std::uint64_t above, bool is_reset = false);
  void erase(const PaymentRecord& record);
  void erase_next();
  // Erases those above this height that no kept block lists, or has given.
  void check_log(const KeyedLog& log, std::uint64_t above);
  void note_own_branch();

  const Chain& chain_;
  PaymentRecords& records_;
  const DurablePool& pool_;
  const DurableLedger& ledger_;
  std::function<Minute()> wall_minute_;
  std::function<void(Fingerprint)> changed_;
  std::function<void()> wake_;
  bool undoing_ = true;  // the pool's fates can't be trusted, or settlements are yet to be erased
  std::uint64_t fork_ = 0;
  bool is_reset_ = false;
  std::vector<LogWalk> walks_;  // over the records that are on disk only, and may lie above the fork
  std::deque<Fingerprint> queue_;
  std::size_t unjudged_ = 0;  // at the queue's front, from the rollback
  std::uint64_t snapshots_ = 0;
  Minute minute_ = 0;
  BlockMark own_branch_;
};

}  // namespace larkspur::store
