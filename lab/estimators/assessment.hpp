// The one place where sightings meet the truth: it hides the truth, runs every estimator, and scores them.
#pragma once

#include "lab/estimators/blinding.hpp"

namespace larkspur::lab {

// Runs in parallel in the caller's oneTBB arena, with the same result for any number of threads.
Privacy assess_privacy(const Plan& plan, const SpyLog& log, const Lessons& lessons);

}  // namespace larkspur::lab
