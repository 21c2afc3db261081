#include "chain/heard_spends.hpp"

namespace larkspur {

bool HeardSpends::has(const Header& spend) const {
  const auto found = payers_.find(spend.sender);
  if (found == payers_.end()) return false;
  const auto& [expiries, merged] = found->second;
  return expiries.contains(key_of(spend)) || (merged && merged->includes(spend));
}

bool HeardSpends::has_rival_to(const Header& spend, const TxId& besides) const {
  const auto found = payers_.find(spend.sender);
  if (found == payers_.end()) return false;
  const auto& expiries = found->second.expiries;
  const std::uint64_t nonce = spend.conflict_key;
  for (auto each = expiries.lower_bound({nonce, {}}); each != expiries.end() && each->first.first == nonce;
       ++each) {
    const std::array known{spend.id, besides};
    if (std::ranges::count(known, each->first.second, &TxId::fingerprint) == 0) return true;
  }
  return false;
}

void HeardSpends::add(const Header& spend) {
  if (has(spend)) return;
  Payer& payer = payers_[spend.sender];
  if (count_ < kMost && payer.expiries.size() < kMostOfOnePayer) {
    payer.expiries.emplace(key_of(spend), spend.expiry);
    ++count_;
    return;
  }
  if (!payer.merged) payer.merged.emplace();
  payer.merged->add(DroppedRange::of(spend));
}

bool HeardSpends::remove(const Header& spend) {
  const auto found = payers_.empty() ? payers_.end() : payers_.find(spend.sender);
  if (found == payers_.end() || found->second.expiries.erase(key_of(spend)) == 0) return false;
  --count_;
  return true;
}

std::vector<PublicKey> HeardSpends::expire(Minute minute) {
  const auto is_over = [&](std::uint64_t expiry) { return !counts_as_rival(expiry, minute); };
  std::vector<PublicKey> changed;
  for (auto& [key, payer] : payers_) {
    const std::size_t gone =
        std::erase_if(payer.expiries, [&](const auto& each) { return is_over(each.second); });
    count_ -= gone;
    const bool range_is_over = payer.merged && is_over(payer.merged->expiry);
    if (range_is_over) payer.merged.reset();
    if (gone > 0 || range_is_over) changed.push_back(key);
  }
  boost::unordered::erase_if(
      payers_, [](const auto& each) { return each.second.expiries.empty() && !each.second.merged; });
  return changed;
}

std::uint64_t HeardSpends::first_in_doubt(const PublicKey& payer, std::uint64_t next_nonce) const {
  const auto found = payers_.empty() ? payers_.end() : payers_.find(payer);
  if (found == payers_.end()) return UINT64_MAX;
  const auto& [expiries, merged] = found->second;
  const auto first = expiries.lower_bound({next_nonce, {}});
  const std::uint64_t nonce = first == expiries.end() ? UINT64_MAX : first->first.first;
  return merged ? std::min(nonce, first_nonce_in(*merged, next_nonce)) : nonce;
}

}  // namespace larkspur
