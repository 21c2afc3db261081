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

void BlockMaker::show(const RawTx& payment, Time now) {
  const Header& header = payment.header();
  waiting_.emplace(std::pair(header.sender, header.conflict_key),
                   Waiting{header, payee_of(payment), amount_of(payment), fee_of(payment), now});
}

Block BlockMaker::make_block(Now now) {
  Block block{.height = ++height_, .parent = tip_};
  block.time.emplace(std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
  std::set<PublicKey> changed;
  std::erase_if(waiting_, [&](const auto& item) {
    const Waiting& payment = item.second;
    const std::uint64_t nonce = payment.header.conflict_key;
    Account& payer = accounts_[payment.header.sender];
    if (nonce < payer.next_nonce || payment.header.expiry <= now.minute) return true;
    const std::uint64_t cost = payment.amount + payment.fee;
    if (nonce > payer.next_nonce || cost > payer.balance || now.time < payment.since + confirm_after_)
      return false;
    payer = {payer.balance - cost, nonce + 1};
    accounts_[payment.payee].balance += payment.amount;
    changed.insert({payment.header.sender, payment.payee});
    block.confirmed.push_back(payment.header.id);
    return true;
  });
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
