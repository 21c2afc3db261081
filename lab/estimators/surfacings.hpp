// The places at which a key's payments first came into the spies' view: a node that gave a spy a stem,
// or one that started a fluff.
//
// Payments that surfaced at the same place probably took the same route. Together they say more surely what
// that place is, but no more about the way to it. So they make one surfacing, and only a new place is new
// evidence.
#pragma once

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

// The circumstances of a surfacing. `RouteOdds` learns what each says of the way that the payment took.
struct Manner {
  enum class How : std::uint8_t { kStemOutward, kStemInward, kFirstLaunch, kLaterLaunch, kQuietStem };
  // What spies had done with the payment's stem by then.
  enum class After : std::uint8_t { kNothing, kSwallowed, kPassedOn };

  How how = How::kFirstLaunch;
  NodeKind kind = NodeKind::kPublic;  // of the node at which it surfaced
  After after = After::kNothing;
  bool rare = false;  // most of the key's payments surfaced elsewhere
  // A class of the time between the stem and the fluff. Where no stem was seen: whether spies saw the launch,
  // should have seen it, or could not have.
  std::uint8_t detail = 0;
  std::uint8_t hops = 0;  // that a stem asked for

  auto operator<=>(const Manner&) const = default;
};

struct Surfacing {
  struct Place {
    NodeIndex node = 0;  // that last held the payment unseen
    float chance = 1;
    Manner manner;
  };
  std::vector<Place> places;            // one for a stem; for a launch, the likely launchers
  std::vector<std::uint32_t> payments;  // as places in the key's history, ascending

  // Whether the next payment in the key's history surfaced here too.
  bool keeps(std::uint32_t payment) const { return std::ranges::binary_search(payments, payment + 1); }
};

// Those with the most payments come first. `launchers` has an entry for each of `sightings`.
std::vector<Surfacing> find_surfacings(const Knowledge& knowledge, const Sightings& sightings,
                                       std::span<const Candidates> launchers, const KeyHistory& key);

}  // namespace larkspur::lab
