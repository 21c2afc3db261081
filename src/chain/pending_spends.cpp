#include "chain/pending_spends.hpp"

#include "chain/fees.hpp"

namespace larkspur {
namespace {

constexpr std::uint64_t kLeastCost = layout::kMinSize * kChainFeePerByte;

}  // namespace

PendingSpends::PendingSpends(const Account& account, std::size_t cap)
    : account_(account), cap_(cap), reach_(nonces_that_fit()) {}

SpendVerdict PendingSpends::limits_allow(const Exposure& exposure) const {
  if (exposure.cost > account_.balance) return SpendVerdict::kUnfunded;
  return exposure.bytes > cap_ ? SpendVerdict::kOverCap : SpendVerdict::kTake;
}

SpendVerdict PendingSpends::verdict(const Spend& spend) const {
  if (spend.nonce < account_.next_nonce) return SpendVerdict::kSpent;
  if (spend.cost > account_.balance) return SpendVerdict::kUnfunded;
  if (spends_.of(spend.nonce).size() >= kMostSpends) return SpendVerdict::kThirdSpend;
  if (spend.nonce - account_.next_nonce < reach_) return SpendVerdict::kTake;
  return room_for(spends_.added_by(spend));
}

std::uint64_t PendingSpends::nonces_that_fit() const {
  if (limits_allow(surplus_) != SpendVerdict::kTake) return 0;
  const auto coins = static_cast<std::uint64_t>(account_.balance - surplus_.cost);
  return std::min<std::uint64_t>(coins / kLeastCost, (cap_ - surplus_.bytes) / layout::kMinSize);
}

Exposure PendingSpends::surplus_at(std::uint64_t nonce) const {
  const Exposure held = spends_.at(nonce);
  return held - Exposure{std::min<Coins>(held.cost, kLeastCost), std::min(held.bytes, layout::kMinSize)};
}

const SpendsByNonce::Entry& PendingSpends::add(const Spend& spend, std::uint64_t handle) {
  const std::uint64_t offset = spend.nonce - account_.next_nonce;
  const Exposure before = surplus_at(spend.nonce);
  const SpendsByNonce::Entry& entry = spends_.add(spend, handle);
  if (reach_ > 0 && offset < reach_ - 1) {
    surplus_ = surplus_ + (surplus_at(spend.nonce) - before);
    shorten_reach();
  }
  // A rival ends the cover at its nonce, and nothing extends it again.
  covered_ = std::min(covered_, offset);
  if (offset == covered_) extend_cover();
  return entry;
}

// Each turn takes one nonce out of `surplus_` for good, or ends the loop.
void PendingSpends::shorten_reach() {
  const std::uint64_t first = account_.next_nonce;
  const SpendsByNonce::Entries& entries = spends_.entries();
  while (nonces_that_fit() < reach_) {
    const bool wraps = reach_ - 1 > UINT64_MAX - first;
    const std::uint64_t highest =
        std::prev(wraps ? entries.end() : entries.lower_bound(first + reach_ - 1))->first;
    const std::uint64_t through_highest = highest - first + 1;
    reach_ = std::max(nonces_that_fit(), through_highest);
    if (reach_ == through_highest) surplus_ = surplus_ - surplus_at(highest);
  }
}

void PendingSpends::extend_cover() {
  // The very last nonce is left out, since no account could move past it.
  while (covered_end() < UINT64_MAX && spends_.of(covered_end()).size() == 1) {
    const Exposure with_next = covered_exposure_ + spends_.at(covered_end());
    if (limits_allow(with_next) != SpendVerdict::kTake) return;
    covered_exposure_ = with_next;
    ++covered_;
  }
}

}  // namespace larkspur
