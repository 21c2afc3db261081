// The blocks that a node has been given and that still stand, and what follows from them.
#pragma once

#include "tests/model/world/chain.hpp"

namespace larkspur::model {

struct ToldBlock : ChainBlock {
  Duration time{};       // that the chain's software gave it
  PaymentSet skipped{};  // what the blocks confirmed that the node was not given, just before this one
};

class ToldLedger {
 public:
  enum class Verdict : std::uint8_t {
    kNone,
    kConfirmed,
    kReplaced,
    kUnproven,  // a skipped block spent its nonce
  };

  const std::vector<ToldBlock>& blocks() const { return blocks_; }  // the first is of height 0
  const ToldBlock& tip() const { return blocks_.back(); }
  const Account& account_of(const Payment& payment) const { return tip().accounts[payment.payer]; }
  // The newest that is still on the chain's branch.
  const ToldBlock& last_on(const ReferenceChain& chain) const {
    return *std::find_if(blocks_.rbegin(), blocks_.rend(), [&](const auto& each) { return chain.has(each); });
  }

  const ToldBlock* listing(const Payment& payment) const {
    return listed_[payment.number] ? spending(payment) : nullptr;
  }
  // The first after which its nonce is spent.
  const ToldBlock* spending(const Payment& payment) const {
    const auto spent = std::ranges::partition_point(
        blocks_, [&](const auto& each) { return each.accounts[payment.payer].next_nonce <= payment.nonce; });
    return spent == blocks_.end() ? nullptr : &*spent;
  }
  Verdict verdict(const Payment& payment) const {
    if (listed_[payment.number]) return Verdict::kConfirmed;
    const ToldBlock* block = spending(payment);
    if (block == nullptr) return Verdict::kNone;
    return block->before[payment.payer].next_nonce <= payment.nonce ? Verdict::kReplaced : Verdict::kUnproven;
  }

  void add(const ToldBlock& block) {
    blocks_.push_back(block);
    listed_ |= block.listed;
  }
  void drop_above(std::uint64_t height) {
    while (tip().height > height) blocks_.pop_back();
    listed_.reset();
    for (const ToldBlock& block : blocks_) listed_ |= block.listed;
  }

  std::uint64_t final_height = 0;
  std::uint64_t snapshot_height = 0;  // the node's, at its last snapshot
  bool is_lost = false;               // since then, so the node may demand the next

 private:
  std::vector<ToldBlock> blocks_{1};
  PaymentSet listed_;
};

}  // namespace larkspur::model
