// The ways of routing and timing stems that the lab can plug into a relay. The default values are the node's
// own way.
#pragma once

#include "larkspur/settings.hpp"

namespace larkspur::lab {

struct StemDesign {
  enum class Routes : std::uint8_t {
    kNone,      // no stem: own payments fluff at once
    kTextbook,  // two outbound relays an epoch, and all of a peer's stems go to the same one
    kKeyed,     // a counted number of hops, each picked by the payer's key
    kWalk,      // each stem takes a random outbound peer at each hop, and only `fluff_chance` ends it
  };

  // Other routes and a `fluff_chance` gain only a comparison; `Variant` in larkspur/settings.hpp has figures.
  // They are off, so that the lab runs what ships. Turn them on to try another stem. journal/outward-stems.md
  Routes routes = Routes::kKeyed;
  // That a relay ends a stem. The textbook's draw is made once an epoch, and the others' for each stem.
  double fluff_chance = 0;
  Duration epoch = std::chrono::minutes(10);  // on average
  std::optional<Delay> embargo{};             // if given, every stem's timer is drawn from it

  bool has_our_routes() const {
    return routes == Routes::kKeyed && fluff_chance == 0;
  }  // which have no epochs
  bool operator==(const StemDesign&) const = default;
};

// Makes relays with these settings follow the design. Plug in their fluff first.
void plug_in(Settings& settings, const StemDesign& design);
// The same, but it changes only the timers.
void plug_in_embargo(Settings& settings, const Delay& embargo);
// The design that relays with these settings follow.
const StemDesign& stem_design(const Settings& settings);

}  // namespace larkspur::lab
