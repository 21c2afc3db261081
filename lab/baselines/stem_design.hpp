// The ways of routing stems that the lab can plug into a relay. The default values are the node's own way.
#pragma once

#include "larkspur/settings.hpp"

namespace larkspur::lab {

struct StemDesign {
  enum class Routes : std::uint8_t {
    kNone,      // no stem: own payments fluff at once
    kTextbook,  // two outbound relays an epoch
    kWoven,     // inbound to inbound and outbound to outbound, so home nodes relay too
  };
  // Where `fluff_chance` applies.
  enum class Ends : std::uint8_t {
    kDiffusers,  // in each epoch, a public node ends all its stems or none
    kTurns,      // a stem from an outbound peer may end
  };

  Routes routes = Routes::kWoven;
  Ends ends = Ends::kTurns;
  // All of a peer's stems go one way for the epoch. A woven route whose next hop hangs up ends here until the
  // next epoch. Otherwise a peer could have routes drawn again until it liked one.
  bool pinned_routes = false;
  bool lasting_first_hop = true;  // own payments keep their first hop across epochs and restarts

  bool operator==(const StemDesign&) const = default;
};

// Makes relays with these settings follow the design.
void plug_in(Settings& settings, const StemDesign& design);
// The design that relays with these settings follow.
const StemDesign& stem_design(const Settings& settings);
// The chance that a stem ends at a node of that kind, having come by a link of that direction.
double end_chance(const Settings& settings, bool at_public_node, bool by_outbound);

}  // namespace larkspur::lab
