// The spies' practice run. They have the relay's code, so they simulate a small network of their own that is
// like the real one, watch every hop in it, and fit their estimators to that. So the estimators follow any
// change to the protocol, and any baseline.
//
// It has the scenario's protocol, links, roles and faults, and another seed. So it shares no graph, secret,
// black hole or sender with the real run, though a small graph from a file is kept.
#pragma once

#include "lab/estimators/lessons.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Runs in the caller's oneTBB arena. It costs at most as much as 4,000 payments on 2,100 nodes.
Lessons rehearse(const Plan& real);

}  // namespace larkspur::lab
