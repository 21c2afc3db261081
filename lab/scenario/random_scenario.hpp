// Small random scenarios for the swarm: everything that can go wrong, but only what the promises cover.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

enum class Cheats : std::uint8_t {
  kNever,  // the same scenario as with `kSometimes`, but for any chain, cheats, their partition and a censor
  kSometimes,
  kAlways,  // with the chain's ledger and overspenders, and mostly with reorganisations
};

// The same seed gives the same scenario, which has that seed. Unless cheats are `kNever`, one in fifty is
// a run of several minutes instead.
Scenario random_scenario(std::uint64_t seed, Cheats cheats = Cheats::kSometimes);

}  // namespace larkspur::lab
