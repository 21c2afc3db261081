// Holds the record of a run against the promises of docs/interfaces.md. It excuses only what that page
// excuses; journal/judge.md says how each clause is read.
#pragma once

#include "lab/judge/record/record.hpp"
#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// Runs in parallel in the caller's oneTBB arena, with the same result for any number of threads. It holds the
// deliveries of a few hundred nodes at a time.
Result judge(const Plan& plan, const Record& record);

}  // namespace larkspur::lab
