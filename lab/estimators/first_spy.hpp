// The estimators that blame whoever first showed a transaction to a spy.
#pragma once

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

// The Dandelion++ paper's: the first node to show it, in either phase. It is surest of stems from home nodes.
Guess first_spy(const Knowledge& knowledge, const SeenTransaction& seen);

// The first node to show its stem; failing that, the first to announce it once latency is taken off.
Guess first_stem(const Knowledge& knowledge, const SeenTransaction& seen);

// Whether it is a stem that came by a quiet link, and so from its sender.
bool came_by_quiet_link(const Knowledge& knowledge, const Sighting& seen);

// When a node let go of a transaction, in seconds: the sighting's time less the link's latency.
struct Report {
  NodeIndex from = 0;
  double at = 0;
  NodeIndex spy = 0;
  bool launch = false;  // some spy saw it start a fluff
};

// The earliest report of each suspect in one phase, earliest first.
std::vector<Report> reports(const Knowledge& knowledge, std::span<const Sighting> sightings, Phase phase);

}  // namespace larkspur::lab
