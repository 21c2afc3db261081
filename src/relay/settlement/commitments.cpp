#include "relay/settlement/commitments.hpp"

#include <algorithm>

namespace larkspur {

Terms Terms::of(const RawTx& raw) {
  const ByteView bytes = raw.bytes();
  const auto amount = load<std::uint64_t>(bytes, layout::kAmount);
  const auto fee = load<std::uint64_t>(bytes, layout::kFee);
  return {{load<std::uint64_t>(bytes, layout::kNonce), amount + std::min(fee, UINT64_MAX - amount),
           static_cast<std::uint32_t>(raw.size())},
          load<PublicKey>(bytes, layout::kPayer)};
}

Exposure Commitments::at(std::uint64_t nonce) const {
  Exposure exposure;
  for (auto [each, last] = entries_.equal_range(nonce); each != last; ++each) {
    const Spend& spend = each->second.spend;
    exposure = {std::max<Coins>(exposure.cost, spend.cost), exposure.bytes + spend.size};
  }
  return exposure;
}

Exposure Commitments::added_by(const Spend& spend) const {
  return {spend.cost - std::min<Coins>(spend.cost, at(spend.nonce).cost), spend.size};
}

void Commitments::add(const Spend& spend, std::uint64_t handle) {
  total_ = total_ + added_by(spend);
  entries_.emplace(spend.nonce, Entry{spend, handle});
}

void Commitments::remove(std::uint64_t nonce, std::uint64_t handle) {
  const auto [first, last] = entries_.equal_range(nonce);
  const auto found =
      std::find_if(first, last, [&](const auto& each) { return each.second.handle == handle; });
  if (found == last) return;
  const Spend spend = found->second.spend;
  entries_.erase(found);
  total_ = total_ - added_by(spend);
}

}  // namespace larkspur
