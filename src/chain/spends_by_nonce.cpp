#include "chain/spends_by_nonce.hpp"

#include <algorithm>

namespace larkspur {

Terms Terms::of(const Header& header) {
  const auto [amount, fee] = header.terms;
  const Spend spend{.nonce = header.conflict_key,
                    .cost = amount + std::min(fee, UINT64_MAX - amount),
                    .size = header.size,
                    .underpaid = fee < kChainFeePerByte * header.size,
                    .expiry = header.expiry,
                    .fee = fee};
  return {spend, header.sender};
}

// Spends mostly come in order, so it looks at the last two first.
std::span<const SpendsByNonce::Entries::value_type> SpendsByNonce::of(std::uint64_t nonce) const {
  std::span all(entries_.sequence().data(), entries_.size());
  if (all.size() > 1 && all[all.size() - 2].first < nonce) all = all.last(1);
  return std::ranges::equal_range(all, nonce, {}, &Entries::value_type::first);
}

Exposure SpendsByNonce::at(std::uint64_t nonce) const {
  Exposure exposure;
  for (const auto& each : of(nonce)) {
    const Spend& spend = each.second.spend;
    exposure = {std::max<Coins>(exposure.cost, spend.cost), exposure.bytes + spend.size};
  }
  return exposure;
}

Exposure SpendsByNonce::added_by(const Spend& spend) const {
  return {spend.cost - std::min<Coins>(spend.cost, at(spend.nonce).cost), spend.size};
}

const SpendsByNonce::Entry& SpendsByNonce::add(const Spend& spend, std::uint64_t handle) {
  total_ = total_ + added_by(spend);
  // After any others of its nonce.
  return entries_.emplace_hint(entries_.end(), spend.nonce, Entry{spend, handle})->second;
}

}  // namespace larkspur
