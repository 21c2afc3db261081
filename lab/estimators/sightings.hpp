// What the spies saw. Nothing here says where a transaction came from.
#pragma once

#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

enum class Phase : std::uint8_t { kStem, kFluff };

// A node that is no spy showed a transaction to a spy or the supernode: its body, or an offer of it.
struct Sighting {
  Duration at{};
  NodeIndex spy = 0;
  NodeIndex from = 0;
  Phase phase = Phase::kFluff;
  NodeIndex passed_to = kNoNode;  // for a stem that the spy passed on
};

// Of each transaction, every stem sighting is kept, and this many of the earliest fluff sightings. Stems that
// one spy passes to another may be noted too; fluff between spies must not be.
inline constexpr std::size_t kFluffSightingsKept = 32;

struct SeenTransaction {
  std::uint32_t payer = 0;          // equal for equal keys, and otherwise meaningless
  std::vector<Sighting> sightings;  // in order of time; empty if no spy ever saw it
};

// In random order.
using Sightings = std::vector<SeenTransaction>;

}  // namespace larkspur::lab
