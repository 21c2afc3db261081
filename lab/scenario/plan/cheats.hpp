// Draws what a scenario's spammer and overspenders sign, when they send it, and where.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Fills in `spam`, `spam_spends` and `overspenders`. The plan must have its nodes, faults and submissions.
void draw_cheats(Plan& plan);

// A pool filler owns one coin for every hundred bytes of the pool. It shares them among as many accounts as
// it takes to keep each under the cap, and this is what each of those owns.
std::uint64_t pool_filler_balance(const Plan& plan);

}  // namespace larkspur::lab
