// Every estimator, by name. They get sightings, knowledge and lessons from another network, and no type that
// could tell them the truth.
#pragma once

#include "lab/estimators/lessons.hpp"

namespace larkspur::lab {

// For each estimator, one guess for each of `sightings`. journal/estimators.md compares them.
// It adds to `over_budget`.
GuessesByEstimator run_estimators(const Lessons& lessons, const Knowledge& knowledge,
                                  const Sightings& sightings, OverBudget* over_budget = nullptr);

}  // namespace larkspur::lab
