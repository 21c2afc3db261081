// Follows the sales, and tells their streams of each change. A sale's row says what each has been told, and
// goes into one batch with those events.
//
// A sale stays with the streams that have reported it, even if a watch drops its key.
#pragma once

#include "store/events/followed_keys.hpp"
#include "store/events/sale_judge.hpp"
#include "store/events/sale_table.hpp"

namespace larkspur::store {

// What the event loop knows of a payment, between two steps.
struct PoolWord {
  TxId id;
  std::optional<RawTx> raw{};           // if it may be new to a stream
  std::optional<PolicyData> account{};  // its sender's, if memory had that
  bool covered = false;
  bool safe = false;
  bool pledged = false;
  std::vector<TxId> rivals{};
  // An imported block has no spends, and on some chains only the policy can tell that a nonce is spent.
  SaleVerdict::Kind fate = SaleVerdict::Kind::kUnspent;
  std::uint64_t height = 0;
};

// What a shop is told of a sale with this verdict, if it is not covered.
Told state_of(const Sale& sale, Minute lapsed_through, bool lacks_ledger);

class Sales {
 public:
  // `add` logs an event, and returns its `seq`.
  Sales(const Chain& chain, const EventLog& log, const FollowedKeys& keys, SaleTable& table,
        std::function<std::uint64_t(Event)> add)
      : chain_(chain), log_(log), keys_(keys), table_(table), add_(std::move(add)) {}

  void set_lacks_ledger(bool lacks) { lacks_ledger_ = lacks; }
  // These two take a word: first its body, if that is new to a stream, and then the rest. The second returns
  // whether there is such a sale.
  void meet(const PoolWord& word, const SaleJudge& judge);
  bool hear(const PoolWord& word, const SaleJudge& judge);
  // The block at this height has them. They need not be sales.
  void bring(std::uint64_t height, std::span<const RawTx> transactions, std::span<const RawTx> failed,
             const SaleJudge& judge);
  // Judges it afresh, if there is such a sale.
  void review(Fingerprint id, const SaleJudge& judge);
  // Tells of those whose expiry has passed, or has ceased to.
  void follow_time();

 private:
  using Held = SaleTable::Held;

  std::optional<Recipient> payee_of(const RawTx& raw) const;
  // Null if no stream has it or wants it.
  Held* note(const RawTx& raw, bool may_be_closed);
  void settle(Held& sale, const SaleVerdict& verdict);
  void tell(Held& sale, Telling& telling, Event event);
  // Without a word, its cover is as it was.
  void tell(Held& sale, const PoolWord* word = nullptr);

  const Chain& chain_;
  const EventLog& log_;
  const FollowedKeys& keys_;
  SaleTable& table_;
  std::function<std::uint64_t(Event)> add_;
  bool lacks_ledger_ = false;
};

}  // namespace larkspur::store
