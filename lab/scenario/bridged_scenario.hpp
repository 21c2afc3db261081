// Random scenarios in which one node with a wrong clock is the only way between two parts of a network.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

// Whether `swarm --edges` gives this seed a bridge. It does so for one in three.
bool draws_a_bridge(std::uint64_t seed);

// `scenario_at_the_edges`, split in two, with rivals that the bridge is meant to turn away. It has no
// discovery, which would join the parts. Nor has it partitions or small pools: the judge knows that those
// hold up a node, but not that they hold up all behind a bridge.
Scenario scenario_with_a_bridge(std::uint64_t seed);

}  // namespace larkspur::lab
