#include "lab/chain/block_history.hpp"

#include <algorithm>

namespace larkspur::lab {

void BlockHistory::add(Block block) {
  const Block& added = blocks_.emplace_back(std::move(block));
  for (const TxId& id : added.confirmed) confirmed_in_.emplace(id.bytes, height());
  for (const AccountUpdate& update : added.accounts)
    accounts_[update.key].push_back({height(), update.account});
}

Account BlockHistory::account(const PublicKey& key, Height as_of) const {
  const auto found = accounts_.find(key);
  if (found == accounts_.end()) return {};
  const auto later = std::ranges::upper_bound(found->second, as_of, {}, &Version::height);
  return later == found->second.begin() ? Account{} : std::prev(later)->account;
}

bool BlockHistory::confirmed(const TxId& id, Height as_of) const {
  const auto found = confirmed_in_.find(id.bytes);
  return found != confirmed_in_.end() && found->second <= as_of;
}

}  // namespace larkspur::lab
