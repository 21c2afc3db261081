#include "chain/spends_by_nonce.hpp"

#include <algorithm>

namespace larkspur {

Terms Terms::of(const Header& header) {
  const auto [amount, fee] = header.terms;
  return {{header.conflict_key, amount + std::min(fee, UINT64_MAX - amount), header.size, header.expiry},
          header.sender,
          fee};
}

Exposure SpendsByNonce::at(std::uint64_t nonce) const {
  Exposure exposure;
  for (auto [each, last] = entries_.equal_range(nonce); each != last; ++each) {
    const Spend& spend = each->second.spend;
    exposure = {std::max<Coins>(exposure.cost, spend.cost), exposure.bytes + spend.size};
  }
  return exposure;
}

Exposure SpendsByNonce::added_by(const Spend& spend) const {
  return {spend.cost - std::min<Coins>(spend.cost, at(spend.nonce).cost), spend.size};
}

const SpendsByNonce::Entry& SpendsByNonce::add(const Spend& spend, std::uint64_t handle) {
  total_ = total_ + added_by(spend);
  return entries_.emplace(spend.nonce, Entry{spend, handle})->second;
}

}  // namespace larkspur
