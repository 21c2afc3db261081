#include "lab/dev/block_maker.hpp"

#include <set>

namespace larkspur::lab {
namespace {

BlockHash hash_of(const Block& block) {
  Bytes contents(block.parent->begin(), block.parent->end());
  for (const TxId& id : block.confirmed) contents.insert(contents.end(), id.bytes.begin(), id.bytes.end());
  return TxId::of(contents).bytes;
}

}  // namespace

BlockMaker::BlockMaker(const Balances& balances, Duration confirm_after) : confirm_after_(confirm_after) {
  for (const auto& [key, balance] : balances) accounts_[key].balance = balance;
}

std::vector<TxId> BlockMaker::propose(std::vector<TxId> ids, Time now) {
  proposal_ = std::move(ids);
  std::vector<TxId> lacking;
  auto before = std::exchange(waiting_, {});
  for (const TxId& id : proposal_) {
    waiting_.insert(before.extract(id));
    if (!waiting_.try_emplace(id, Waiting{.since = now}).first->second.payment) lacking.push_back(id);
  }
  return lacking;
}

void BlockMaker::show(const RawTx& payment) {
  if (const auto found = waiting_.find(payment.id()); found != waiting_.end())
    found->second.payment = payment;
}

Block BlockMaker::make_block(Now now) {
  Block block{.height = ++height_, .parent = tip_};
  block.time.emplace(std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
  std::set<PublicKey> changed;
  for (const TxId& id : proposal_) {
    const auto& [payment, since] = waiting_.at(id);
    if (!payment || now.time < since + confirm_after_) continue;
    const Header& header = payment->header();
    Account& payer = accounts_[header.sender];
    const std::uint64_t cost = amount_of(*payment) + fee_of(*payment);
    if (header.conflict_key != payer.next_nonce || cost > payer.balance || header.expiry <= now.minute)
      continue;
    payer = {payer.balance - cost, payer.next_nonce + 1};
    accounts_[payee_of(*payment)].balance += amount_of(*payment);
    changed.insert({header.sender, payee_of(*payment)});
    block.confirmed.push_back(id);
  }
  block.accounts = accounts();
  if (height_ > 1)
    std::erase_if(block.accounts, [&](const AccountUpdate& update) { return !changed.contains(update.key); });
  block.hash = tip_ = hash_of(block);
  return block;
}

std::vector<AccountUpdate> BlockMaker::accounts() const {
  std::vector<AccountUpdate> all;
  all.reserve(accounts_.size());
  for (const auto& [key, account] : accounts_) all.push_back({key, account});
  return all;
}

}  // namespace larkspur::lab
