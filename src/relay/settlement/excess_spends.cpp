#include "relay/settlement/excess_spends.hpp"

#include <algorithm>

namespace larkspur {

bool ExcessSpends::has_proof(const PublicKey& payer) const {
  const auto found = payers_.find(payer);
  if (found == payers_.end()) return false;
  const std::optional<Exhibit>& first = slots_[found->second.begin()->second];
  return first && first->rival;
}

std::optional<ExcessSpends::Slot> ExcessSpends::find(const Terms& terms) const {
  const auto payer = payers_.find(terms.payer);
  if (payer == payers_.end() || has_proof(terms.payer)) return std::nullopt;
  const auto found = payer->second.find(terms.nonce);
  return found == payer->second.end() ? std::nullopt : std::optional(found->second);
}

std::optional<ExcessSpends::Slot> ExcessSpends::weakest(const Terms& newcomer) const {
  const auto own = payers_.find(newcomer.payer);
  const auto& [most, heaviest] = *by_count_.rbegin();
  if (most > (own == payers_.end() ? 0 : own->second.size()) + 1)
    return payers_.at(heaviest).rbegin()->second;
  if (own == payers_.end() || own->second.rbegin()->first < newcomer.nonce) return std::nullopt;
  return own->second.rbegin()->second;
}

bool ExcessSpends::has_room_for(const Terms& terms) const {
  return !has_proof(terms.payer) && !find(terms) && (count() < most_ || weakest(terms));
}

std::optional<ExcessSpends::Slot> ExcessSpends::keep(Exhibit exhibit) {
  const Terms terms = Terms::of(exhibit.spend.raw());
  while (exhibit.rival && knows(terms.payer)) erase(payers_.at(terms.payer).begin()->second);
  if (!has_room_for(terms)) return std::nullopt;
  if (const auto victim = count() == most_ ? weakest(terms) : std::nullopt) erase(*victim);
  if (free_.empty()) {
    free_.push_back(static_cast<Slot>(slots_.size()));
    slots_.emplace_back();
  }
  const Slot slot = free_.back();
  free_.pop_back();
  slots_[slot] = std::move(exhibit);
  Nonces& nonces = payers_[terms.payer];
  by_count_.erase({nonces.size(), terms.payer});
  nonces.emplace(terms.nonce, slot);
  by_count_.emplace(nonces.size(), terms.payer);
  return slot;
}

void ExcessSpends::erase(Slot slot) {
  const std::optional<Exhibit> gone = std::exchange(slots_[slot], std::nullopt);
  if (!gone) return;
  free_.push_back(slot);
  const PublicKey payer = gone->spend.payer();
  Nonces& nonces = payers_.at(payer);
  by_count_.erase({nonces.size(), payer});
  nonces.erase(gone->spend.nonce());
  if (nonces.empty()) {
    payers_.erase(payer);
  } else {
    by_count_.emplace(nonces.size(), payer);
  }
}

void ExcessSpends::erase_if(const std::function<bool(const Exhibit&)>& gone) {
  for (Slot slot = 0; slot < slots_.size(); ++slot) {
    if (const std::optional<Exhibit>& exhibit = slots_[slot]; exhibit && gone(*exhibit)) erase(slot);
  }
}

std::vector<ExcessSpends::Slot> ExcessSpends::by_urgency() const {
  std::vector<std::ranges::subrange<Nonces::const_iterator>> rests;
  rests.reserve(payers_.size());
  for (const auto& [payer, nonces] : payers_) rests.emplace_back(nonces.begin(), nonces.end());
  std::vector<Slot> order;
  while (!rests.empty()) {
    for (auto& rest : rests) {
      order.push_back(rest.front().second);
      rest.advance(1);
    }
    std::erase_if(rests, [](const auto& rest) { return rest.empty(); });
  }
  return order;
}

}  // namespace larkspur
