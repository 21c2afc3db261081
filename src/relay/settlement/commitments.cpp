#include "relay/settlement/commitments.hpp"

namespace larkspur {

Terms Terms::of(const RawTx& raw) {
  const ByteView bytes = raw.bytes();
  const auto amount = load<std::uint64_t>(bytes, layout::kAmount);
  const auto fee = load<std::uint64_t>(bytes, layout::kFee);
  return {load<PublicKey>(bytes, layout::kPayer), load<std::uint64_t>(bytes, layout::kNonce),
          amount + std::min(fee, UINT64_MAX - amount), static_cast<std::uint32_t>(raw.size())};
}

std::uint64_t Commitments::Payer::dearest(std::uint64_t nonce) const {
  std::uint64_t cost = 0;
  for (auto [at, last] = spends.equal_range(nonce); at != last; ++at) cost = std::max(cost, at->second.cost);
  return cost;
}

Commitments::Spends::iterator Commitments::Payer::erase(Spends::iterator spend) {
  const std::uint64_t nonce = spend->first;
  exposure.cost -= dearest(nonce);
  exposure.bytes -= spend->second.size;
  const auto next = spends.erase(spend);
  exposure.cost += dearest(nonce);
  exposure.double_spends -= spends.contains(nonce) ? 1 : 0;
  return next;
}

void Commitments::add(const Terms& terms, std::uint64_t handle) {
  Payer& payer = payers_[terms.payer];
  const std::uint64_t before = payer.dearest(terms.nonce);
  payer.exposure += {std::max(before, terms.cost) - before, terms.size, payer.spends.contains(terms.nonce)};
  payer.spends.emplace(terms.nonce, Spend{terms.cost, handle, terms.size});
}

void Commitments::remove(const PublicKey& payer, std::uint64_t nonce, std::uint64_t handle) {
  const auto found = payers_.find(payer);
  if (found == payers_.end()) return;
  const auto [first, last] = found->second.spends.equal_range(nonce);
  const auto spend =
      std::find_if(first, last, [&](const auto& each) { return each.second.handle == handle; });
  if (spend != last) found->second.erase(spend);
  if (found->second.spends.empty()) payers_.erase(found);
}

void Commitments::remove_if(const std::function<bool(std::uint64_t)>& gone) {
  for (auto& [key, payer] : payers_) {
    for (auto spend = payer.spends.begin(); spend != payer.spends.end();)
      spend = gone(spend->second.handle) ? payer.erase(spend) : std::next(spend);
  }
  boost::unordered::erase_if(payers_, [](const auto& payer) { return payer.second.spends.empty(); });
}

Exposure Commitments::exposure(const PublicKey& payer) const {
  const auto found = payers_.find(payer);
  return found == payers_.end() ? Exposure{} : found->second.exposure;
}

const Commitments::Spends& Commitments::spends(const PublicKey& payer) const {
  static const Spends kNone;
  const auto found = payers_.find(payer);
  return found == payers_.end() ? kNone : found->second.spends;
}

}  // namespace larkspur
