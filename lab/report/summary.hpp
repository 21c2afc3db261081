// Results as a few lines for a person to read.
#pragma once

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// The first line of a report, which names the lab's release and commit.
std::string made_by();
// The figures, then the verdict.
std::string summary(const Result& result);
// How often a shop's promises were put to the test, without a line break.
// How many payments had no deadline, and why.
std::string excuses(const Result& result);
std::string summary(const ShopFigures& shops);
// How often the fourth promise applied.
std::string pledges(const ShopFigures& shops);
// That every promise was kept; or which were not, with examples and the command that replays the run.
std::string verdict(const Result& result);
// The mean, least and greatest of each figure over several runs.
std::string summary_of_runs(std::span<const Result> results);

// The lines that stand above every verdict.
std::string plain_counts(const Unexcused& unexcused, const ByBlockOnly& by_block);

}  // namespace larkspur::lab
