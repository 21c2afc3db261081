// Which wallet sends what, and when.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Needs the plan's scenario, nodes and faults.
std::vector<Submission> draw_submissions(const Plan& plan);

}  // namespace larkspur::lab
