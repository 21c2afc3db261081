// The chain of a capacity run. It funds every account, and then confirms what the first node's pool shows.
//
// `BlockMaker` settles anybody's payments. This knows them beforehand, which lets it keep up with any node.
// It steps over the nonce of a payment that was refused, so that one refusal does not stall a busy payer.
#pragma once

#include "lab/capacity/workload.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur::lab {

class BusyChain {
 public:
  explicit BusyChain(Workload& workload);

  // Call until it gives nothing, before any other block is made.
  std::optional<Block> fund_more();
  Block make_block();
  // Every node has taken the last one.
  void block_taken();

 private:
  Block next_block();

  Workload& workload_;
  std::vector<Account> accounts_;
  std::vector<std::uint32_t> turn_;  // by account: the nonce that is to be confirmed or stepped over next
  std::vector<Workload::Index> in_last_block_;
  std::size_t funded_ = 0;
  Workload::Index first_open_ = 0;
  std::uint64_t height_ = 0;
};

}  // namespace larkspur::lab
