// Which wallet sends what, and when.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Needs the plan's scenario, nodes and faults.
void draw_submissions(Plan& plan);

}  // namespace larkspur::lab
