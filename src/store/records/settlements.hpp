// Keeps the own records' notes level with the ledger. A note lets a confirmed record leave memory, and lets a
// verdict outlast its block's spends.
//
// No answer waits for this, nor does any block. `verdict` asks the ledger first, and believes a note only
// while its block stands. So a note that a crash, a fork or an old backup has left wrong can at worst make an
// outcome unknown. The ledger forgets no block until the notes have caught up with it.
//
// The log names the branch that its notes are of. If the ledger leaves that, in a run or between two, the
// records above the fork are read again.
#pragma once

#include "store/ledger/durable_ledger.hpp"
#include "store/records/records.hpp"

namespace larkspur::store {

class Settlements {
 public:
  static constexpr std::size_t kRecordsAtOnce = 512;

  // Make it before the pool and the ledger, which it reads only from `start` on. `changed` is told of each
  // record that may have become unsettled.
  Settlements(PaymentRecords& records, const DurablePool& pool, const DurableLedger& ledger,
              std::function<void(Fingerprint)> changed)
      : records_(records), pool_(pool), ledger_(ledger), changed_(std::move(changed)) {}
  void start();

  LedgerVerdict verdict(const PaymentRecord& record) const;
  // Whether no block can confirm it any more, but for a fork.
  bool is_spent(const PaymentRecord& record) const;
  // False if any record that it has is in memory.
  bool may_be_on_disk(const Header& header) const;
  // For a payment that has no record yet, and that a block may have reached already.
  PaymentRecord new_record(const Header& header);
  // An own payment that expires after this minute may have a verdict that has not been final for an hour.
  Minute verdicts_over_through() const;

  // The ledger has just taken this piece.
  void taken(const Block& piece);
  // News from the pool, of any payment. It does not call the pool.
  void entry_changed(Fingerprint id);
  // The clock has gone back to this minute, so records that have left memory as expired may be live.
  void recall(Minute now);
  // Does a bounded amount of work. Call it again unless it is `idle`.
  void work();
  bool idle() const { return walks_.empty() && queue_.empty(); }

 private:
  bool stands(const Settlement& note) const;
  Settlement note_of(Settlement::Kind kind, std::uint64_t height) const;
  Settlement next_note(const PaymentRecord& record) const;
  void follow_branch();
  void note_branch();
  void settle(PaymentRecord record, const Settlement& note);
  void review(Fingerprint id);
  void review_all();
  void revisit(const Item& item);

  PaymentRecords& records_;
  const DurablePool& pool_;
  const DurableLedger& ledger_;
  std::function<void(Fingerprint)> changed_;
  std::vector<LogWalk> walks_;  // over the records that are on disk only
  std::deque<Fingerprint> queue_;
  std::uint64_t snapshots_ = 0;
  BlockMark branch_;        // the ledger's newest block, when it last looked
  BlockMark noted_branch_;  // in the log
};

}  // namespace larkspur::store
