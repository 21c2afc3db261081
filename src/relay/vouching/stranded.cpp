#include "relay/vouching/stranded.hpp"

namespace larkspur {

std::vector<wire::SenderTag> Stranded::review() {
  std::vector<wire::SenderTag> changed;
  if (!context_.settings.chain_ledger || !context_.settings.listens || rounds_ == checker_.rounds())
    return changed;
  const Pool& pool = context_.pool;
  const PositionSet lacked = checker_.lacked_by_most_outbound();
  const auto is_stranded = [&](Position position) {
    const PoolEntry entry = entry_at(pool, position);
    return lacked.contains(position) && entry.present && entry.fate == Fate::kOpen && !entry.backlog;
  };
  std::erase_if(entries_, [&](const auto& each) {
    if (is_stranded(each.first)) return false;
    changed.push_back(each.second.first);
    keys_.erase(keys_.find(each.second));
    return true;
  });
  std::size_t read = 0;
  lacked.for_each([&](Position position) {
    if (read == tuning::kStrandedAtOnce || !is_stranded(position) || entries_.contains(position)) return;
    ++read;
    const auto raw = pool.body(position);
    if (!raw) return;
    const Key key{wire::tag_of(raw->header().sender), raw->header().conflict_key};
    entries_.emplace(position, key);
    keys_.insert(key);
    changed.push_back(key.first);
  });
  if (read < tuning::kStrandedAtOnce) rounds_ = checker_.rounds();
  return changed;
}

std::uint64_t Stranded::from(const wire::SenderTag& sender) const {
  const auto lowest = keys_.lower_bound({sender, 0});
  return lowest != keys_.end() && lowest->first == sender ? lowest->second : kNoDoubt;
}

}  // namespace larkspur
