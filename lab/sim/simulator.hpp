// The discrete-event simulator: every node of a plan runs the relay that ships, in virtual time.
//
// No frame arrives sooner than the shortest link's latency after it was sent. So time advances in windows
// of that length, within which every node can run by itself, and the result depends on the plan alone: not
// on the number of threads, nor on which of them runs a node. docs/research/simulator.md says what is
// modelled.
#pragma once

#include <filesystem>
#include <functional>

#include "lab/judge/record/record.hpp"
#include "lab/judge/record/result.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// `trace`, `sightings` and `details` show more of a run. That gain was not measured. They are off, since the
// verdict needs none of them. Turn them on to follow a late payment, to try an estimator of your own, or for
// `--html`. journal/report.md, journal/attack.md
struct SimOptions {
  unsigned threads = 0;                            // 0: all cores
  std::optional<TxIndex> trace;                    // tell this transaction's journey
  std::function<void(const std::string&)> print;   // to this, a line at a time
  std::optional<std::filesystem::path> sightings;  // export what the spies saw to this folder
  std::function<void(double)> progress;            // from 0 to 1
  bool estimators = true;                          // false: leave privacy unmeasured
  bool details = false;                            // fill in the result's
  // If set, every valid payment is followed, and its journey is passed here after the run.
  std::function<void(const Journey&, const Answer&)> each_journey;
};

// Fills in all of the result but `replay`. Fails only on options that can't be carried out.
tl::expected<Result, std::string> simulate(const Plan& plan, const SimOptions& options = {});

}  // namespace larkspur::lab
