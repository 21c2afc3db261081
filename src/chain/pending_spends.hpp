// One payer's spends in the pool, held against its account: which further ones the pool takes, and which are
// covered. The account is fixed. A block or an expiry makes a new `PendingSpends`.
//
// A spend is *covered* if the pool holds exactly one spend of each nonce from the account's next up to its
// own, and together they fit the payer's limits: its balance, and the cap on unsettled bytes. `AccountPolicy`
// asks for more before it tells a shop so.
//
// A nonce is *within reach* if a spend of it could yet be covered here. That is, the lower nonces leave room
// for the smallest payment there is, when each nonce that is missing counts as such a payment too.
//
// The rule: the pool takes two spends of a nonce, if each is affordable by itself, and if either
//   - the nonce is within reach, whatever the payer's higher nonces occupy; or
//   - all the payer's spends together still fit its limits. This serves an honest payer that skips nonces.
//
// So no rival stays silent. Say that a payment is covered at some node. Another node declines one of the
// spends that lead up to it only if it holds a different spend of that nonce or a lower one. The first node
// has that nonce within reach, so it takes the different spend, and the payment is no longer covered.
// journal/covered.md has the full argument.
//
// Order of arrival does not matter to a spend that is covered elsewhere, so nothing waits for a gap to close.
// Adding a spend never turns a refusal into an acceptance.
//
// On Larkspur, reach spans one nonce for each 163 coins, and 3,216 for each 512 KiB at most. A payer can
// therefore make a pool hold under 15 bytes for each coin that it owns, and under 7.2 MB for each 512 KiB of
// its cap. Both grow with a chain's `max_size / min_size`. Each arrival costs a few lookups, on average.
//
// That argument needs the different spend to count at the first node. It may have expired there, if our clock
// is slow. So a peer's spend is also taken if it would be without the *decoys*: the spends that expire within
// 8 minutes, and at least 5 minutes before it does. With such expiries, a payer can make a pool hold three
// times as much, for 8 minutes.
#pragma once

#include <vector>

#include "chain/spends_by_nonce.hpp"
#include "larkspur/policy.hpp"

namespace larkspur {

// A payer's cap on unsettled bytes. A new one has `Settings::sender_cap`, and earns as much again with each
// 512 payments that the chain has taken fees for. So a busy payer has room for its traffic, fresh keys get no
// more than before, and all nodes agree, since it follows from the account. journal/earned-cap.md
inline std::size_t cap_of(const Account& account, std::size_t sender_cap) {
  constexpr std::uint64_t kPaymentsForEach = 512;
  constexpr std::uint64_t kMost = 8;  // a spend that comes out of order moves all the higher ones
  const std::uint64_t times = std::min(1 + (account.next_nonce / kPaymentsForEach), kMost);
  return sender_cap > SIZE_MAX / times ? SIZE_MAX : sender_cap * times;
}

enum class SpendVerdict : std::uint8_t {
  kTake,
  kSpent,  // the chain has settled its nonce otherwise
  kThirdSpend,
  kUnfunded,  // it costs more than its payer owns, alone or with the payer's other spends
  kOverCap,
};

class PendingSpends {
 public:
  static constexpr std::size_t kMostSpends = Policy::kMostRivals;

  // No transaction of the chain is smaller than `min_size`.
  PendingSpends(const Account& account, std::size_t cap, std::size_t min_size);

  SpendVerdict verdict(const Spend& spend) const;
  // The same, unless only decoys keep it from being a first or second spend within reach.
  SpendVerdict verdict_past_decoys(const Spend& spend, Minute now) const;
  // Whether the payer's limits allow this much more than it has here. Reach plays no part.
  SpendVerdict room_for(const Exposure& more) const { return limits_allow(spends_.total() + more); }
  // Whether the cap might let it in, had the chain settled the lower nonces. So it is if a run of the
  // smallest payments could reach its nonce, or if the spends beyond such a run fit a cap of their own.
  bool fits_if_ledger_lags(const Spend& spend) const {
    return !is_far(spend) || far_bytes_ + spend.size <= cap_;
  }
  // Takes it, whatever the verdict. Its nonce is the account's next or higher.
  const SpendsByNonce::Entry& add(const Spend& spend, std::uint64_t handle);

  const SpendsByNonce& spends() const { return spends_; }
  std::size_t cap() const { return cap_; }
  std::uint64_t balance() const { return account_.balance; }
  std::uint64_t next_nonce() const { return account_.next_nonce; }
  // The lowest nonce that is not covered.
  std::uint64_t covered_end() const { return account_.next_nonce + covered_; }

 private:
  // A pass over the spends that expire after a minute. The first `fit` nonces leave room for one more.
  struct Outlasting {
    Minute after = 0;
    std::uint64_t fit = 0;
    Exposure exposure;  // of those nonces
  };

  // Of the smallest payment there is.
  std::uint64_t least_cost() const { return min_size_ * kChainFeePerByte; }
  Exposure least() const { return {least_cost(), min_size_}; }
  bool is_far(const Spend& spend) const;
  bool within_reach_of_those_after(Minute after, std::uint64_t offset) const;
  SpendVerdict limits_allow(const Exposure& exposure) const;
  // How many nonces the limits allow, if they cost the least and `surplus_` besides.
  std::uint64_t nonces_that_fit() const;
  // By how much a nonce's spends exceed the smallest payment.
  Exposure surplus_at(std::uint64_t nonce) const;
  void shorten_reach();
  void extend_cover();

  Account account_;
  std::size_t cap_;
  SpendsByNonce spends_;
  Exposure surplus_;  // of all the nonces within reach but the last
  Exposure covered_exposure_;
  // Both count nonces from the account's next.
  std::uint64_t reach_ = 0;
  std::uint64_t covered_ = 0;
  std::size_t far_bytes_ = 0;  // of the spends that no run could reach
  Minute soonest_expiry_ = ~Minute{0};
  std::uint32_t min_size_;
  mutable std::vector<Outlasting> passes_;  // kept so that each refusal need not make one
};

}  // namespace larkspur
