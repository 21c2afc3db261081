// The chain of a capacity run. It funds every account, and then confirms what the first node's pool shows.
//
// `BlockMaker` settles anybody's payments. This knows them beforehand, which lets it keep up with any node.
// It steps over the nonce of a payment that was refused, so that one refusal does not stall a busy payer.
#pragma once

#include "lab/blocks/made_block.hpp"
#include "lab/capacity/workload.hpp"

namespace larkspur::lab {

// It keeps only its newest block, and every block is final.
class BusyChain final : public ChainView {
 public:
  // With an empty first block. A payment waits so long at least, or blocks would overtake a healthy relay.
  BusyChain(Workload& workload, double wait_seconds);

  void make_block();
  // Every node has taken the last one.
  void block_taken();

  std::uint64_t height() const override { return block_.height; }
  const MadeBlock* block_at(std::uint64_t at) const override { return at == height() ? &block_ : nullptr; }
  // Only the second has the idle ones.
  std::vector<AccountUpdate> all_accounts() const override;
  AccountCursor accounts_by_key() const override;

 private:
  void start_block();

  Workload& workload_;
  double wait_seconds_;
  std::vector<Account> accounts_;
  std::vector<std::uint32_t> turn_;  // by account: the nonce that is to be confirmed or stepped over next
  std::vector<Workload::Index> in_last_block_;
  Workload::Index first_open_ = 0;
  MadeBlock block_;
};

}  // namespace larkspur::lab
