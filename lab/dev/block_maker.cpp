#include "lab/dev/block_maker.hpp"

#include <set>

namespace larkspur::lab {
namespace {

BlockHash hash_of(const MadeBlock& block, const BlockHash& parent) {
  Bytes contents(parent.begin(), parent.end());
  for (const RawTx& payment : block.transactions)
    std::ranges::copy(payment.id().bytes, std::back_inserter(contents));
  return TxId::of(contents).bytes;
}

}  // namespace

BlockMaker::BlockMaker(const Balances& balances, Duration confirm_after, std::size_t kept)
    : confirm_after_(confirm_after), kept_(kept) {
  for (const auto& [key, balance] : balances) accounts_[key].balance = balance;
}

const MadeBlock& BlockMaker::make_block(Now now, std::span<const RawTx> proposal,
                                        std::optional<Roster> makers) {
  MadeBlock block{.height = height() + 1,
                  .time = block_time(now),
                  .final_height = height() + 1,
                  .makers = std::move(makers)};
  const auto parent_time = blocks_.empty() ? std::chrono::sys_seconds{} : blocks_.back().time;
  std::set<PublicKey> changed;
  for (const RawTx& payment : proposal) {
    const Waiting& waiting = waiting_.try_emplace(payment.id(), payment, now.time, parent_time).first->second;
    const bool may_be_pledged =
        block.makers && is_last_call(expiry_time(payment), waiting.newest_block, block.time);
    if (now.time < waiting.since + confirm_after_ && !may_be_pledged) continue;
    const Header& header = payment.header();
    const Account payer = Account::of(account(header.sender));
    const std::uint64_t cost = amount_of(payment) + fee_of(payment);
    if (header.conflict_key != payer.next_nonce || cost > payer.balance || header.expiry <= now.minute)
      continue;
    accounts_[header.sender] = {payer.balance - cost, payer.next_nonce + 1};
    accounts_[payee_of(payment)].balance += amount_of(payment);
    changed.insert({header.sender, payee_of(payment)});
    block.transactions.push_back(payment);
  }
  for (const PublicKey& key : changed) block.accounts.push_back({key, account(key)});
  block.hash = hash_of(block, blocks_.empty() ? BlockHash{} : blocks_.back().hash);
  blocks_.push_back(std::move(block));
  if (blocks_.size() > kept_) blocks_.pop_front();
  std::erase_if(waiting_, [&](const auto& each) { return is_over(each.second.payment); });
  return blocks_.back();
}

bool BlockMaker::is_over(const RawTx& payment) const {
  return Account::of(account(payment.header().sender)).next_nonce > payment.header().conflict_key ||
         (!blocks_.empty() && expiry_time(payment) <= blocks_.back().time);
}

PolicyData BlockMaker::account(const PublicKey& key) const {
  const auto found = accounts_.find(key);
  return found == accounts_.end() ? Account{} : found->second;
}

const MadeBlock* BlockMaker::block_at(std::uint64_t height) const {
  if (blocks_.empty() || height < blocks_.front().height || height > blocks_.back().height) return nullptr;
  return &blocks_[height - blocks_.front().height];
}

std::vector<AccountUpdate> BlockMaker::all_accounts() const {
  std::vector<AccountUpdate> all;
  all.reserve(accounts_.size());
  for (const auto& [key, account] : accounts_) all.push_back({key, account});
  return all;
}

}  // namespace larkspur::lab
