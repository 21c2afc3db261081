#include "chain/pending_spends.hpp"

#include <algorithm>
#include <utility>

#include "chain/fees.hpp"

namespace larkspur {
namespace {

// A covered spend expires in the third minute from now or later, and a rival counts for two past its expiry.
constexpr Minute kDecoyExpiresSooner = 3 + kMinutesRivalsLinger;
// A node whose clock is over ten minutes slow refuses honest payments too.
constexpr Minute kDecoyExpiresWithin = 10 - kMinutesRivalsLinger;

}  // namespace

PendingSpends::PendingSpends(const Account& account, std::size_t cap, std::size_t min_size)
    : account_(account), cap_(cap), min_size_(static_cast<std::uint32_t>(min_size)) {
  reach_ = nonces_that_fit();
}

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

SpendVerdict PendingSpends::verdict_past_decoys(const Spend& spend, Minute now) const {
  const SpendVerdict found = verdict(spend);
  if (found == SpendVerdict::kTake || found == SpendVerdict::kSpent || spend.cost > account_.balance)
    return found;
  const Minute after =
      std::min(spend.expiry - std::min(spend.expiry, kDecoyExpiresSooner), now + kDecoyExpiresWithin);
  if (after < soonest_expiry_) return found;
  const auto outlasts = [&](const auto& each) { return each.second.spend.expiry > after; };
  const bool taken = std::cmp_less(std::ranges::count_if(spends_.of(spend.nonce), outlasts), kMostSpends) &&
                     within_reach_of_those_after(after, spend.nonce - account_.next_nonce);
  return taken ? SpendVerdict::kTake : found;
}

bool PendingSpends::is_far(const Spend& spend) const {
  return (Coins{spend.nonce - account_.next_nonce} + 1) * min_size_ > cap_;
}

bool PendingSpends::within_reach_of_those_after(Minute after, std::uint64_t offset) const {
  if (offset >= cap_ / min_size_ || limits_allow(least()) != SpendVerdict::kTake) return false;
  auto pass = std::ranges::find(passes_, after, &Outlasting::after);
  if (pass == passes_.end()) pass = passes_.insert(pass, {after, 0, {}});
  auto next = spends_.entries().lower_bound(account_.next_nonce + pass->fit);
  for (; pass->fit < offset; ++pass->fit) {
    Exposure held;
    for (; next != spends_.entries().end() && next->first == account_.next_nonce + pass->fit; ++next) {
      const Spend& spend = next->second.spend;
      if (spend.expiry > after) held = {std::max<Coins>(held.cost, spend.cost), held.bytes + spend.size};
    }
    const Exposure with_it =
        pass->exposure + Exposure{std::max(held.cost, least().cost), std::max(held.bytes, least().bytes)};
    if (limits_allow(with_it + least()) != SpendVerdict::kTake) return false;
    pass->exposure = with_it;
  }
  return true;
}

std::uint64_t PendingSpends::nonces_that_fit() const {
  if (limits_allow(surplus_) != SpendVerdict::kTake) return 0;
  const auto coins = static_cast<std::uint64_t>(account_.balance - surplus_.cost);
  return std::min<std::uint64_t>(coins / kChainFeePerByte, cap_ - surplus_.bytes) / min_size_;
}

Exposure PendingSpends::surplus_at(std::uint64_t nonce) const {
  const Exposure held = spends_.at(nonce);
  return held - Exposure{std::min<Coins>(held.cost, least_cost()), std::min(held.bytes, least().bytes)};
}

const SpendsByNonce::Entry& PendingSpends::add(const Spend& spend, std::uint64_t handle) {
  const std::uint64_t offset = spend.nonce - account_.next_nonce;
  far_bytes_ += is_far(spend) ? spend.size : 0;
  soonest_expiry_ = std::min(soonest_expiry_, spend.expiry);
  std::erase_if(passes_, [&](const Outlasting& pass) { return offset < pass.fit; });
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
