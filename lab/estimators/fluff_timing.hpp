// Which node started a fluff, from the latency-corrected times at which many observers first heard of it.
//
// Each report is evidence for the reporter, for its peers and for theirs. Its weight depends on the report's
// rank, on the links between, and on whether its time fits their latency. The weights are fitted to the
// rehearsal's fluffs, as a softmax over all suspects.
#pragma once

#include "lab/estimators/first_spy.hpp"
#include "lab/estimators/lessons.hpp"

namespace larkspur::lab {

class FluffTiming {
 public:
  explicit FluffTiming(const Lessons& lessons);

  // For each transaction, its likeliest launchers, the likeliest first. There are none without a report.
  std::vector<Candidates> launchers(const Knowledge& knowledge, const Sightings& sightings) const;

 private:
  double time_step_;  // the seconds that one class of times spans
  std::vector<float> weights_;
};

// Whether a spy is among the node's outbound peers, and so would see it launch.
bool dials_a_spy(const Knowledge& knowledge, NodeIndex node);

}  // namespace larkspur::lab
