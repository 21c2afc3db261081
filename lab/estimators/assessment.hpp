// The one place where sightings meet the truth: it hides the truth, runs every estimator, and scores them.
#pragma once

#include "lab/estimators/blinding.hpp"
#include "lab/estimators/proxy_estimators.hpp"

namespace larkspur::lab {

// Runs in parallel in the caller's oneTBB arena, with the same result for any number of threads.
// If some nodes have a send proxy, `clues` needs its first four members. The rest are filled in here.
Privacy assess_privacy(const Plan& plan, const SpyLog& log, const Lessons& lessons,
                       std::optional<ProxyClues> clues = std::nullopt);

}  // namespace larkspur::lab
