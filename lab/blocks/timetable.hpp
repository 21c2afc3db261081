// When the stand-in chain makes its blocks, and when each node is told of them. It follows from the plan
// alone.
//
// Block 1 funds the wallets, and every node has it before time 0. In a partition the chain stays with the
// rest, so the drawn nodes can still get the blocks that were made before it began, and no later ones. Two
// nodes on one side are therefore never further apart than the scenario's `spread`, unless the chain's
// software beside one of them is still starting. Makers are the chain, so they are told at once.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

class Timetable {
 public:
  // The plan must have a chain.
  explicit Timetable(const Plan& plan);

  Duration made_at(BlockNumber block) const { return block == 1 ? kLongAgo : (block - 1) * interval_; }
  BlockNumber made_by(Duration at) const;
  // A long `interval` is filled with blocks that confirm nothing, since no gap may be over 90 s.
  bool is_filler(BlockNumber block) const { return (block - 1) % blocks_in_interval_ != 0; }
  // Unless it is stopped, cut off or still without an earlier block.
  Duration told_at(NodeIndex node, BlockNumber block) const;
  // While the chain's software beside a node is still starting after this fault, and posts nothing.
  Span starting_after(const Fault& fault) const;
  // The first moment from `at` on at which it is not.
  Duration started_by(NodeIndex node, Duration at) const;
  // The last block that a running node should have been told of by then.
  BlockNumber due(NodeIndex node, Duration at) const;
  // A wallet skips its turn if its node has not taken this block, as it would wait to see its money. Fresh
  // funds come in this very block.
  BlockNumber awaited_by(TxIndex submission) const;

  // Since when the node has been running and on the chain's side; kForever if it is not now.
  Duration in_touch_since(NodeIndex node, Duration at) const;

 private:
  static constexpr Duration kLongAgo = -std::chrono::hours(24);

  const Plan& plan_;
  BlockNumber blocks_in_interval_;
  Duration interval_;
  Duration spread_;
};

}  // namespace larkspur::lab
