// What wallets and nodes saw, with no excuse at all: the figures that keep a verdict honest.
//
// A payment's time to a node runs from its first acknowledgement, for as long as that node runs. No
// partition, slow line, full pool or lost sender stops it.
//
// Blocks must not stand in for the relay. So this also counts what they brought first, in all and at the
// nodes that the plan gives no fault, no trouble on the line and no shortage of line, processor or pool.
#pragma once

#include <atomic>

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

class PlainTimes {
 public:
  explicit PlainTimes(const Evidence& evidence);

  // Once for each honest node, from any thread.
  void add(NodeIndex node, const Stream& stream);
  // `reached` is by transaction: when 99% had it, or kForever if no clock measured that. Its last node then
  // counts instead.
  void conclude(std::span<const Duration> reached, Result& result) const;

 private:
  const Evidence& evidence_;
  std::vector<bool> is_short_;  // by node
  // By transaction.
  std::vector<Tick> acknowledged_;
  std::vector<Tick> longest_;
  std::vector<std::atomic<int>> slow_nodes_;  // that it took over 10 s to
  std::vector<Tick> last_arrival_;
  std::atomic<std::size_t> by_block_ = 0;
  std::atomic<std::size_t> healthy_deliveries_ = 0;
  std::atomic<std::size_t> healthy_by_block_ = 0;
};

}  // namespace larkspur::lab
