// The `Policy` of an `AccountChain`. It holds transactions against their payers' accounts, to say which the
// pool may take, which are covered, and which a block takes out of it.
//
// With an open ledger, the pool takes two spends of a nonce and no third. With the chain's, it follows the
// rule in pending_spends.hpp. A verdict reads the pool and the ledger, and never a stem. It needs no
// signature check either, so spam is turned away at the price of a few lookups.
//
// After a start or a freeze, the chain may have confirmed spends that still count against the cap here. So it
// may when a block is overdue, by five seconds more than the last one took. Until the next block, the cap
// then keeps out no nonce that a run of the smallest payments could reach, and higher ones have a cap of
// their own. A payer could make the pool hold as much anyway, by sending its high nonces first. Cover and
// wallets get no such allowance.
//
// When a payer's account changes, or one of its spends expires, the payer is *reviewed*: the same rule is
// applied to its spends afresh, lowest nonce first. What the payer can no longer afford is set aside, with
// the fate `kDeferred`. Such an entry takes no room and catch-up leaves it out. It stays in the log until
// it expires, so it is never delivered twice, and a later review may open it again. Setting aside by any
// other rule than that of admission would let one node ignore a rival that blocks another.
//
// A payment is *covered* if `PendingSpends` says so, and no nonce up to its own is *in doubt*. A nonce is in
// doubt if the chain might yet do anything with it but confirm the one spend that the pool holds open:
//   - that spend expires so soon that no block may take it, or so late that other nodes may refuse it; or
//   - there is another spend of it, which is set aside, has only just expired, or is in `HeardSpends`; or
//   - the pool has dropped spends around it, which were set aside.
//
// A node that was away has not heard of what others have set aside. So when a payer's run of covered spends
// would reach the lowest such entry, that one is open again, though it still counts against nothing. Every
// catch-up then shows it. Peers decline it, and doubt its nonce. When it expires or is dropped, the next
// takes its place. A pool that has dropped some of a payer's spends may refuse the very run that a shop
// covers. So there, any spend that was turned away has that entry shown too.
//
// A review costs a pass over that payer's spends. An entry that is set aside costs 40 bytes here, until
// a minute after the pool has dropped it.
//
// One block or one minute may call for a million reviews, so they wait in a queue, and `work` takes a few
// milliseconds' worth at a time. A payer that waits is judged as it was before, with four exceptions. A
// nonce that the chain has spent is refused. A new spend has its payer reviewed first. A wallet is refused
// only if it would be after the review too. And cover that the clock has ended is never shown.
#pragma once

#include <deque>
#include <set>

#include "chain/fee_market.hpp"
#include "chain/heard_spends.hpp"
#include "chain/payer_table.hpp"
#include "larkspur/chain.hpp"
#include "relay/containers/salted_hash.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur {

inline constexpr PolicyRefusal kUnfunded{
    "unfunded", "The payer can't cover this and its other unsettled payments.", true};
inline constexpr PolicyRefusal kFeeTooLow{"fee-too-low", "The fee for each byte is below this node's least."};
inline constexpr PolicyRefusal kFeeNotDoubled{
    "fee-too-low", "A replacement must pay at least twice the fee of the payment that it replaces."};
inline constexpr PolicyRefusal kReplacedAlready{
    "conflict", "This nonce has two spends already, and a third would make its payer a cheat."};

class AccountPolicy final : public Policy {
 public:
  AccountPolicy(const Context& context, const Chain& chain);
  // For the policy of a relay that runs an `AccountChain`.
  static AccountPolicy& of(Policy& policy) { return dynamic_cast<AccountPolicy&>(policy); }
  static const AccountPolicy& of(const Policy& policy) { return dynamic_cast<const AccountPolicy&>(policy); }

  // Nothing is covered on an open ledger.
  std::optional<Time> covered_since(const TxId& id) const override;
  // Only if the chain could confirm it, and has heard of its payer. So spam from new keys costs no check.
  bool wants_to_hear(const Header& header) const override;
  void heard(const Header& header) override;
  // A pool entry that may have become covered, or ceased to be, for any reason but its own settlement or
  // expiry. It may have expired since. Nothing is kept before the first call, so the calls also name
  // every entry that was unsettled by then.
  std::optional<Position> poll_coverage_change() override;
  // False for an entry that is set aside, even if it is open so that peers are shown it.
  bool counts_against(const PublicKey& key, Position position) const;
  const Chain& chain() const { return chain_; }
  Account account(const PublicKey& key) const { return Account::of(ledger().account(key)); }
  // The least fee, for each byte, that a wallet must pay here now.
  std::uint64_t min_fee() const;
  // Once `survey` has returned true.
  const FeeMarket& market() const { return market_; }
  bool survey() override;
  // The lowest nonce that has no spend, and the balance less the dearest spend of each nonce. What is set
  // aside does not count.
  PolicyData pending_account(const PublicKey& key, const Unsettled& counted) const override;
  // Without those in their last ten seconds, which may expire before the block is made.
  std::optional<std::vector<Position>> best_at(std::size_t bytes, Now latest) const override;
  std::optional<std::vector<Position>> best(std::size_t bytes) const override {
    return best_at(bytes, now());
  }
  std::optional<std::uint64_t> next_key(const PolicyData& account) const override {
    return Account::of(account).next_nonce;
  }
  std::optional<PolicyData> account_after(const Header& header, const PolicyData& account) const override;
  // Both are fees for each byte. The second is the one that wallets are suggested.
  double bid(const Header& header) const override;
  double going_rate() const override { return static_cast<double>(market_.suggested()); }

  Verdict judge(const Header& header) const override;
  void prefetch(const Header& header) const override;
  void prefetch_further(const Header& header) const override { prefetch_payer(header.sender); }
  // It must fit its payer's limits together with the pool's spends and those in flight. A nonce that the
  // chain has spent is a conflict, and a payer at its cap finds the queue full. So does one that lacks
  // money only for its higher nonces: it may have signed those on a block that the ledger has yet to get.
  // But neither is refused the payment that its higher nonces wait for.
  std::optional<Refusal> judge_own(const Header& header, const InFlight& in_flight) const override;
  // It needs twice the fee of the one other spend of its nonce. Any that the node knows of counts as a
  // second: set aside, turned away, or only just expired. If it knows none, this is a payment like any other.
  std::optional<Refusal> judge_replacement(const Header& header, const InFlight& in_flight) const override;
  std::vector<bool> fit_together(std::span<const Header> headers) const override;
  std::size_t most_in_stems(const PublicKey& key) const override;

  void reload() override;
  void appended(Position position, const Header& header) override;
  void block_added(const Block& block) override;
  // Reopens the entries that only the dropped blocks had confirmed or replaced.
  void rolled_back(const Rollback& rollback) override;
  void expired(Minute minute) override;
  bool has_work() const override;
  void work() override;

 private:
  using Payer = PayerTable::Payer;

  // An open ledger sets a payer no limit, and a spend that comes out of order moves all the higher ones. So
  // past this many, new ones wait for a review to sort them. A survey brings one, and then rests for each
  // spend, so that questions can't make that take more than a small part of the thread.
  static constexpr std::size_t kMostSortedOnArrival = 10'000;
  static constexpr Duration kRestPerSortedSpend = std::chrono::microseconds(5);

  // What is left of a pass over the pool's log.
  struct Pass {
    Position next = 0;
    Position end = 0;

    bool done() const { return next >= end; }
  };

  Pass whole_pool() const { return {pool().begin(), pool().end()}; }
  // A node on an open ledger pays nothing for all this until it hears of a block, or is surveyed.
  void start();
  PendingSpends nothing_pending(const PublicKey& key) const;
  const Payer* find(const PublicKey& key) const { return payers_.find(key); }
  void prefetch_payer(const PublicKey& key) const;
  Payer& enrol(const PublicKey& key);
  // A rival counts until the blocks and the node's own clock have both left it behind.
  Minute by_both_clocks() const { return std::min(expired_through_, now().minute); }
  void forget_old_rivals();
  void doubt_if_rival_expired(const PublicKey& key, Payer& payer, std::uint64_t nonce) const;
  SpendVerdict affords(const Terms& terms) const;
  // Whether it is the lowest rival to a covered run. The pool takes that even if the payer can't afford it,
  // so that it reaches shops whose own peers never had it.
  bool would_be_shown(const Terms& terms) const;
  static SpendVerdict room_for_all(const Terms& terms, const InFlight& in_flight,
                                   const PendingSpends& pending);
  static SpendVerdict room_for(const Terms& terms, const InFlight& in_flight, const PendingSpends& pending);
  const PendingSpends& preview(const PublicKey& key, const Payer& payer) const;
  SpendVerdict affords_own(const Terms& terms, const InFlight& in_flight) const;
  // What a new payment and a replacement share.
  std::optional<Refusal> judge_terms(const Terms& terms, const InFlight& in_flight,
                                     std::optional<Refusal> by_rivals) const;
  std::optional<Refusal> judge_rivals(const Header& replacement, const InFlight& in_flight) const;
  void review_payers_of(const Block& block);
  void change_fate(Position position, Fate fate);
  void minute_changed() override;
  void resumed() override { loosened_ |= !std::exchange(may_lag_, true) && settings().chain_ledger; }
  // Loosening the cap counts as work, so that the relay looks again at what it has declined or shelved.
  bool block_is_overdue() const { return !may_lag_ && settings().chain_ledger && now().time >= block_due_; }
  // As `PendingSpends::verdict_past_decoys`, but with the looser cap while the ledger may lag.
  SpendVerdict verdict_for_peers(const PendingSpends& pending, const Spend& spend) const;
  // The pass over the payers may have yet to reach it.
  bool is_overdue(const Payer& payer) const;
  void review_due(Minute minute);
  void review_later(const PublicKey& key);
  // Each takes one small step, and returns its cost, counted in reviews of a spend.
  std::size_t load_next();
  std::size_t reopen_next();
  std::size_t sweep_next();
  std::size_t review_next();
  void reopen(Position position, const Terms& terms);
  // It is `named` if the dropped blocks replaced it or confirmed its rival.
  void reopen_if_replaced_by_dropped(Position position, bool named);
  using Spends = boost::container::small_vector<SpendsByNonce::Entry, 8>;
  Spends in_review_order(const Payer& payer) const;
  // Whether the chain has settled all its spends, so that a review would only forget it.
  bool is_done(const Payer& payer, const Account& account) const;
  void review(const PublicKey& key);
  // Moves the payer's `covered_end` to where it now belongs, and notes each entry that it passes.
  void update_cover(const PublicKey& key, Payer& payer);
  void show_or_set_aside(const PublicKey& key, const Payer& payer);
  void set_covered(const SpendsByNonce::Entry& entry, bool covered);
  Fate fate_after_review(Fate fate, const Spend& spend, const PendingSpends& lower) const;
  void note_coverage_change(Position position);
  void sort_for_survey();

  const Chain& chain_;
  bool started_ = false;
  bool surveying_ = false;
  bool loaded_ = false;    // and every payer has been reviewed since
  bool may_lag_ = true;    // no block has come since the start, since a freeze, or since `block_due_`
  bool loosened_ = false;  // by a freeze, and `work` has yet to be called
  std::set<PublicKey> unsorted_;
  Time sorts_again_at_ = kLongAgo;
  Time block_at_ = kLongAgo;
  Duration block_took_{};
  Time block_due_ = kNever;
  Minute latest_minute_ = 0;  // by the wall clock, as of the last review
  Minute expired_through_ = 0;
  HeardSpends heard_;
  PayerTable payers_;
  FeeMarket market_;
  std::size_t confirmed_in_block_ = 0;  // that the market has yet to hear the end of
  bool block_is_whole_ = false;
  bool follows_rollback_ = false;                          // until the next block is whole
  Pass loading_;                                           // entries that `payers_` has yet to hear of
  Pass reopening_;                                         // entries that a dropped block may have replaced
  ShardedMap<PublicKey, bool, SaltedHasher> rolled_back_;  // the payers that such blocks named
  // A pass over the payers queues those that are due by this minute.
  Minute due_by_ = 0;
  std::optional<PayerTable::Place> next_place_;
  std::deque<PayerTable::Place> queue_;
  // What the reviews of some of those will find, so that a batch of refusals works it out only once.
  mutable std::map<PublicKey, PendingSpends> previews_;
  Pass naming_;                                         // entries that `poll_coverage_change` has yet to name
  std::optional<std::set<Position>> coverage_changes_;  // none are kept until somebody polls
};

}  // namespace larkspur
