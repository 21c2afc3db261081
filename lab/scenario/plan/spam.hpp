// Draws when and where a scenario's [spam] is sent.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Needs the plan's nodes, faults and submissions.
std::vector<Submission> draw_spam(const Plan& plan);

}  // namespace larkspur::lab
