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
  bool launch = false;            // fluff that came unasked, in the way in which a node starts a fluff
  std::uint8_t hops = 0;          // how many more a stem asked for
  // If the spy traced the stem back, `from` and `hops` are of the earliest link that it found. This is the
  // relay at that link's other end.
  NodeIndex traced_to = kNoNode;
};

// Of each transaction, every stem and every launch is kept, and this many of the earliest fluff sightings.
// A late launch matters, since it shows who lost patience. Stems that one spy passes to another may be noted
// too; fluff between spies must not be.
inline constexpr std::size_t kFluffSightingsKept = 32;

struct SeenTransaction {
  std::uint32_t payer = 0;          // keys are numbered from 0, in an order that says nothing
  std::vector<Sighting> sightings;  // in order of time; empty if no spy ever saw it
};

// In random order.
using Sightings = std::vector<SeenTransaction>;

// A key's transactions that some spy saw, earliest first, as places in `Sightings`.
using KeyHistory = std::vector<std::uint32_t>;

}  // namespace larkspur::lab
