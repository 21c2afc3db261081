#include "lab/blocks/block_history.hpp"

#include <algorithm>
#include <set>

#include "lab/blocks/idle_accounts.hpp"

namespace larkspur::lab {

void BlockHistory::add(MadeBlock block) {
  const auto number = static_cast<BlockNumber>(entries_.size() + 1);
  const BlockNumber parent = standing_.at(block.height - 1);
  Entry& added = entries_.emplace_back(Entry{std::move(block), parent});
  if (parent != standing_.back()) added.rollback = drop_blocks_after(parent, number);
  standing_.push_back(number);
  added.newest_final = standing_.at(added.block.final_height);
  for (const AccountUpdate& update : added.block.accounts) {
    std::vector<Version>& versions = accounts_[update.key];
    while (versions.size() > 1 && versions[1].from <= first_kept_) versions.erase(versions.begin());
    versions.push_back({number, Account::of(update.account)});
  }
  if (first_kept_ > 0) return;
  added.settled = {.height = added.block.height, .accounts = added.block.accounts};
  added.settled.transactions = added.block.transactions;
  for (const RawTx& payment : added.block.transactions) {
    added.settled.confirmed.push_back(payment.id());
    confirmations_[payment.id().bytes].push_back({number, 0, true});
  }
}

void BlockHistory::forget_before(BlockNumber block) {
  for (; first_kept_ < std::min(block, size()); ++first_kept_) {
    if (first_kept_ == 0) continue;
    Entry& old = entries_[first_kept_ - 1];
    old.block.transactions = std::vector<RawTx>();
    old.block.accounts = std::vector<AccountUpdate>();
    old.settled = {};
  }
}

Rollback BlockHistory::drop_blocks_after(BlockNumber parent, BlockNumber by) {
  Rollback rollback;
  std::set<PublicKey> changed;
  for (; standing_.back() != parent; standing_.pop_back()) {
    const Block& dropped = (*this)[standing_.back()].settled;
    for (const TxId& id : dropped.confirmed) {
      confirmations_.at(id.bytes).back().dropped_by = by;
      rollback.unconfirmed.push_back(id);
    }
    for (const AccountUpdate& update : dropped.accounts) changed.insert(update.key);
  }
  for (const PublicKey& key : changed) {
    rollback.accounts.push_back({key, account(key, parent)});
    accounts_.at(key).push_back({by, account(key, parent)});
  }
  rollback.height = standing_.size() - 1;
  return rollback;
}

Account BlockHistory::account(const PublicKey& key, BlockNumber as_of) const {
  const auto found = accounts_.find(key);
  if (found == accounts_.end()) return {};
  const auto later = std::ranges::upper_bound(found->second, as_of, {}, &Version::from);
  return later == found->second.begin() ? Account{} : std::prev(later)->account;
}

std::vector<AccountUpdate> BlockHistory::all_accounts(BlockNumber as_of) const {
  std::vector<AccountUpdate> all;
  for (const auto& [key, versions] : accounts_) {
    if (versions.front().from <= as_of) all.push_back({key, account(key, as_of)});
  }
  return all;
}

bool BlockHistory::confirmed(const TxId& id, BlockNumber as_of) const {
  const auto found = confirmations_.find(id.bytes);
  return found != confirmations_.end() &&
         std::ranges::any_of(found->second, [&](const Settling& each) { return each.holds_at(as_of); });
}

void LedgerView::take_next_block(Now now, Relay& relay, bool newest) {
  if (const Rollback* rollback = go_back()) relay.unsettle(now, *rollback);
  relay.settle(now, advance());
  relay.hear_time(now, newest, /*has_blocks=*/true);
}

ChainHead LedgerView::chain_head() const {
  if (tip_ == 0) return {};
  const MadeBlock& newest = history_[tip_].block;
  ChainHead head{newest.height, newest.hash, newest.time, newest.final_height, std::nullopt, newest.makers};
  if (const BlockNumber last = history_[tip_].newest_final; last != 0)
    head.final_time = history_[last].block.time;
  return head;
}

const MadeBlock* LedgerView::block_at(std::uint64_t height) const {
  BlockNumber block = tip_;
  while (block != 0 && history_[block].block.height > height) block = history_[block].parent;
  return block != 0 && history_.keeps(block) && history_[block].block.height == height
             ? &history_[block].block
             : nullptr;
}

ChainView::AccountCursor LedgerView::accounts_by_key() const {
  return with_idle_accounts(ChainView::accounts_by_key(), idle_accounts_);
}

const Rollback* LedgerView::go_back() {
  const BlockHistory::Entry& next = history_[taken_ + 1];
  tip_ = next.parent;
  return next.rollback ? &*next.rollback : nullptr;
}

const Block& LedgerView::advance() { return history_[tip_ = ++taken_].settled; }

}  // namespace larkspur::lab
