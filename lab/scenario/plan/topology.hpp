// Who links to whom: fills in each node's `connect` and `links`.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// An adversary's nodes, and the share of the public nodes' spare slots that they take.
struct SlotFillers {
  std::vector<NodeIndex> nodes;
  double share = 0;
};

// `nodes` is without the supernode. The ordinary links are drawn first, so fillers change none of them.
void draw_topology(const Scenario& scenario, const std::vector<SlotFillers>& fillers, bool quiet_links,
                   std::span<NodePlan> nodes);

}  // namespace larkspur::lab
