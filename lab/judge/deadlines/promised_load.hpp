// The loads at which promise 4 lets a node refuse for the network's sake.
//
// Up to 3,000 payments a second it may only if its own processor can't carry them. Up to 10,000 it
// may only under attack, or if some honest node's line or processor could not carry half as much again. What
// a node must carry is worked out from the plan alone, so no waste or trouble of the node's own making can
// excuse it.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// The load phases in which any node may refuse.
std::vector<Span> beyond_the_promise(const Plan& plan);
// Those in which this one may as well.
std::vector<Span> beyond_its_processor(const Plan& plan, NodeIndex node);
// By node: whether its line or its processor lacks that margin, in any phase.
std::vector<bool> short_of_the_load(const Plan& plan);

}  // namespace larkspur::lab
