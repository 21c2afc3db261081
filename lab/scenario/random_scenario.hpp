// Small random scenarios for the swarm: everything that can go wrong, but only what the promises cover.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

// The same seed gives the same scenario, which has that seed.
// Without `with_cheats` it is the same but for any chain, double spends and spam.
Scenario random_scenario(std::uint64_t seed, bool with_cheats = true);

}  // namespace larkspur::lab
