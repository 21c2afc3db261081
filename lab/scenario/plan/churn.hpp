// What a scenario's [discovery] adds to its plan: seeds, and the faults that replace nodes or kill the seeds.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Sets `plan.seeds` and `plan.later_seeds`, and appends to `faults`. It needs the roles and `load_end`.
void draw_discovery(Plan& plan, std::vector<Fault>& faults);

}  // namespace larkspur::lab
