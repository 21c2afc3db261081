// The one place where sightings meet the truth: it hides the truth, runs every estimator, and scores them.
#pragma once

#include <filesystem>

#include "lab/estimators/privacy.hpp"
#include "lab/estimators/sightings.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// What a shell gathers from its spies.
struct SpyLog {
  struct Entry {
    TxIndex tx = 0;
    std::vector<Sighting> sightings;  // in any order; fluff sightings beyond those kept are ignored
  };
  // One for each transaction that its own wallet's node acknowledged, seen or not.
  std::vector<Entry> transactions;
};

// Runs in parallel in the caller's oneTBB arena, with the same result for any number of threads.
Privacy assess_privacy(const Plan& plan, const SpyLog& log);

// Writes the sightings.csv, links.csv and truth.csv of docs/interfaces.md, making the folder if need be.
tl::expected<void, std::string> export_sightings(const Plan& plan, const SpyLog& log,
                                                 const std::filesystem::path& folder);

}  // namespace larkspur::lab
