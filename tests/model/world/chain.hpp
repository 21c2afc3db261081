// The reference chain.
#pragma once

#include <boost/json/object.hpp>

#include "tests/model/world/payment.hpp"

namespace larkspur::model {

using Accounts = std::array<Account, kPayers>;

struct ChainBlock {
  std::uint64_t height = 0;
  std::uint64_t serial = 0;  // stands for its hash. That of height 0 is all zeros.
  Duration made_at{};
  Accounts before{};
  Accounts accounts{};  // all of them, after it
  PaymentSet listed{};
  PaymentSet failed{};

  std::string hash() const;
  boost::json::object name() const { return {{"height", height}, {"hash", hash()}}; }
  // As a step has it.
  boost::json::object json(const Payments& payments, Duration time) const;
};

class ReferenceChain {
 public:
  // A block is final once so many have followed it.
  explicit ReferenceChain(std::uint64_t depth) : depth_(depth) {}

  const ChainBlock& at(std::uint64_t height) const { return branch_.at(height); }
  const ChainBlock& tip() const { return branch_.back(); }
  std::uint64_t final_height() const { return final_height_; }
  bool has(const ChainBlock& block) const {
    return block.height <= tip().height && at(block.height).serial == block.serial;
  }
  // The newest height at which no block had been made after that date.
  std::uint64_t height_at(Duration date) const;

  // Adds a block with those of `offered` that are valid now. It first sets the balances that are given.
  void extend(const Payments& payments, const PaymentSet& offered, const PaymentSet& failing = {},
              const std::array<std::optional<std::uint64_t>, kPayers>& balances = {});
  void drop(std::uint64_t blocks);

 private:
  std::uint64_t depth_;
  std::vector<ChainBlock> branch_{1};
  std::uint64_t final_height_ = 0;
  std::uint64_t blocks_made_ = 0;
};

}  // namespace larkspur::model
