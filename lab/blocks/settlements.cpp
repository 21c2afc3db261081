#include "lab/blocks/settlements.hpp"

#include <algorithm>

namespace larkspur::lab {

Settlements::History Settlements::history(TxIndex tx) const {
  History all;
  if (tx >= first_unrelayed) {
    if (const auto found = unrelayed.find(tx - first_unrelayed); found != unrelayed.end())
      all.push_back({found->first, found->second, true});
    return all;
  }
  for (auto [each, end] = undone.equal_range(tx); each != end; ++each) all.push_back(each->second);
  if (last_block(tx) != 0) all.push_back({.in = settled_in[tx], .confirmed = confirmed[tx]});
  return all;
}

std::optional<Settling> Settlements::as_of(TxIndex tx, BlockNumber block) const {
  for (const Settling& settling : history(tx)) {
    if (settling.holds_at(block)) return settling;
  }
  return std::nullopt;
}

bool Settlements::replaced(TxIndex tx) const {
  return !std::ranges::all_of(history(tx), &Settling::confirmed);
}

Duration Settlements::replaced_at(TxIndex tx) const {
  for (const Settling& settling : history(tx)) {
    if (!settling.confirmed) return made_at(settling.in);
  }
  return kForever;
}

Span Settlements::heard_of(NodeIndex node, std::size_t disk, BlockNumber block) const {
  if (block == 0 || disk >= heard[node].size() || block > heard[node][disk].size())
    return {kForever, kForever};
  return heard[node][disk][block - 1];
}

BlockNumber Settlements::first_block(TxIndex tx) const {
  const auto first = undone.lower_bound(tx);
  return first != undone.end() && first->first == tx ? first->second.in : last_block(tx);
}

}  // namespace larkspur::lab
