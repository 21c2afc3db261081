#include "tests/model/world/chain.hpp"

#include <fmt/format.h>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {

using namespace std::chrono_literals;
namespace json = boost::json;

std::string Post::hash() const { return fmt::format("{:064x}", serial); }

std::uint64_t ReferenceChain::height_at(Duration date) const {
  return std::ranges::upper_bound(branch_.begin() + 1, branch_.end(), date, {}, &Post::made_at)[-1].height;
}

void ReferenceChain::extend(const Payments& payments, const PaymentSet& offered,
                            const std::array<std::optional<std::uint64_t>, kPayers>& balances) {
  Post block{tip().height + 1, ++blocks_made_, true_date(), tip().accounts, {}, tip().height};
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
    account = {account.balance - next->cost, account.next_nonce + 1};
    block.listed.set(next->number);
  }
  branch_.push_back(block);
}

void ReferenceChain::drop(std::uint64_t blocks) {
  branch_.resize(branch_.size() - std::min(blocks, tip().height));
}

Post ReferenceChain::snapshot(std::uint64_t builds_on, std::uint64_t since) const {
  Post post = tip();
  post.builds_on = builds_on;
  post.since = since;
  post.listed.reset();
  for (std::uint64_t height = since + 1; height <= post.height; ++height) post.listed |= at(height).listed;
  return post;
}

std::vector<json::object> ReferenceChain::requests(const Post& post, const Payments& payments,
                                                   std::size_t parts, bool with_time) const {
  json::object head{{"height", post.height},
                    {"hash", post.hash()},
                    {"parent", at(post.builds_on).hash()},
                    {"catching_up", post.height < tip().height},
                    {"confirmed", json::array()},
                    {"accounts", json::array()}};
  if (with_time) head["time"] = post.made_at / 1s;
  if (post.since) head["snapshot"] = true, head["since"] = *post.since;
  std::vector<json::object> all(parts, head);
  if (parts == 2) {
    all[0]["height"] = post.height - 1, all[0]["catching_up"] = true;
    all[1]["parent"] = all[0]["hash"] = Post{.serial = post.serial << 32}.hash();
  }

  for (const SignedPayment& payment : payments) {
    if (post.listed[payment.number]) all[0]["confirmed"].as_array().emplace_back(payment.id);
  }
  for (std::size_t payer = 0; payer < kPayers; ++payer) {
    const Account& account = post.accounts[payer];
    if (account == at(post.builds_on).accounts[payer]) continue;
    all[payer % parts]["accounts"].as_array().push_back(
        {{"key", payer_key(payer)}, {"balance", account.balance}, {"next_nonce", account.next_nonce}});
  }
  return all;
}

}  // namespace larkspur::model
