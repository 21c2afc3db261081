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

// A scenario for shops, moved to the edges at which honest nodes differ: clocks that are seconds apart,
// blocks that come up to 5 s apart, new money, full pools, new accounts, and every trick with an expiry.
Scenario scenario_at_the_edges(std::uint64_t seed);

// A small network under a heavy load, in which a few busy wallets and some public nodes have thin uploads. A
// seed costs as much as twenty others.
Scenario scenario_with_thin_uploads(std::uint64_t seed);

}  // namespace larkspur::lab
