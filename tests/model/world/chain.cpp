#include "tests/model/world/chain.hpp"

#include <fmt/format.h>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {

using namespace std::chrono_literals;

std::string ChainBlock::hash() const { return fmt::format("{:064x}", serial); }

boost::json::object ChainBlock::json(const Payments& payments, Duration time) const {
  boost::json::object block = name();
  block["time"] = time / 1s;
  for (const auto& [member, set] : {std::pair("transactions", listed), {"failed", failed}}) {
    boost::json::array& bodies = block[member].emplace_array();
    for (const SignedPayment& payment : payments) {
      if (set[payment.number]) bodies.emplace_back(to_hex(payment.raw.bytes()));
    }
  }
  return block;
}

std::uint64_t ReferenceChain::height_at(Duration date) const {
  return std::ranges::upper_bound(branch_.begin() + 1, branch_.end(), date, {}, &ChainBlock::made_at)[-1]
      .height;
}

void ReferenceChain::extend(const Payments& payments, const PaymentSet& offered, const PaymentSet& failing,
                            const std::array<std::optional<std::uint64_t>, kPayers>& balances) {
  ChainBlock block{tip().height + 1, ++blocks_made_, true_date(), tip().accounts, tip().accounts};
  for (std::size_t payer = 0; payer < kPayers; ++payer)
    block.accounts[payer].balance = balances[payer].value_or(block.accounts[payer].balance);
  const auto is_valid = [&](const Payment& payment) {
    const Account& account = block.accounts[payment.payer];
    return offered[payment.number] && payment.nonce == account.next_nonce &&
           payment.cost <= account.balance && payment.expiry > block.made_at &&
           payment.expiry <= block.made_at + 60min;
  };
  for (auto next = std::ranges::find_if(payments, is_valid); next != payments.end();
       next = std::ranges::find_if(payments, is_valid)) {
    Account& account = block.accounts[next->payer];
    const bool fails = failing[next->number];
    account = {account.balance - (fails ? 0 : next->cost), account.next_nonce + 1};
    (fails ? block.failed : block.listed).set(next->number);
  }
  branch_.push_back(block);
  final_height_ = std::max(final_height_, block.height - std::min(block.height, depth_));
}

void ReferenceChain::drop(std::uint64_t blocks) {
  branch_.resize(branch_.size() - std::min(blocks, tip().height - final_height_));
}

}  // namespace larkspur::model
