// A home node that is down for the first part of a capacity run, and then catches up beside its chain.
//
// The chain's software keeps the blocks that it misses, and posts them in steps of the size that the clients'
// feeders use. The other nodes' blocks don't wait for it.
#pragma once

#include <future>
#include <mutex>

#include "lab/capacity/pool_audit.hpp"

namespace larkspur::lab {

class AbsentNode {
 public:
  // The seconds count from the start of its process. Those of a payment that never came are infinite.
  struct Return {
    double ledger_seconds = 0;     // until it had the chain's newest block
    double caught_up_seconds = 0;  // until it had all that was acknowledged before its start
    double slowest_later = 0;      // of the later payments, from their acknowledgement
    std::size_t wrong = 0;         // as in `PoolAudit::Verdict`
  };

  // Gives the node the chain's first block, and kills it.
  AbsentNode(Workload& workload, std::unique_ptr<MeasuredNode> node, const ChainView& chain);

  // Call for every later block, from any one thread.
  void block_made(const MadeBlock& block);
  void come_back_at(double wall);
  // Call once nothing is sent or confirmed any more.
  Return finish();

 private:
  std::vector<MadeBlock> take_missed();  // for one step
  // False if it has every block.
  bool post_step();
  Return judge();

  Workload& workload_;
  std::unique_ptr<MeasuredNode> node_;
  PoolAudit audit_;
  std::mutex mutex_;
  std::deque<MadeBlock> missed_;  // guarded by the mutex
  std::vector<MadeBlock> next_blocks_;
  NextStep next_step_;  // of those
  double started_at_ = 0;
  std::optional<double> level_at_;
  std::future<Return> return_;
  std::jthread thread_;  // the node's process ends with it
};

}  // namespace larkspur::lab
