// Every choice and tuning constant of the protocol. journal/ has the measurement behind each default.
#pragma once

#include <memory>
#include <optional>

#include "relay/boundary/random.hpp"
#include "wire/versions.hpp"

namespace larkspur {

using namespace std::chrono_literals;

struct StemRoutesFactory;  // relay/stem/stem_routes.hpp

// What the lab changes to run other protocols for comparison (lab/baselines). No key of a node's
// configuration sets these.
struct Variant {
  std::shared_ptr<const StemRoutesFactory> routes;  // if given, it makes the node's `StemRoutes`
  bool slices = true;                               // false: home nodes take offers, as public nodes do
  bool short_ids = true;                            // false: offers carry full ids
  std::optional<Delay> outbound_delay;              // if given, each outbound peer has its own offer timer

  bool operator==(const Variant&) const = default;
};

struct Settings {
  // What the node is. The shell sets these; they are not keys of [protocol].
  bool listens = false;
  wire::Features features = wire::kFeatures;
  bool chain_ledger = false;  // the chain's policy holds senders to the accounts that blocks state
  std::size_t pool_bytes = std::size_t{512} << 20;
  // Pool entries, for repeated catch-ups: relay/catch_up/scan_budget.hpp.
  std::uint64_t scanned_per_second = 20'000'000;
  // And in one call, which is a few milliseconds. Any stranger can ask for a pass over the whole pool.
  std::uint64_t scanned_at_once = 262'144;

  Variant variant;

  // The stem: journal/stem-routes.md.
  Duration epoch = 600s;       // the mean time between rotations of the routes
  double fluff_chance = 0.25;  // that a stem which came from an outbound peer ends here
  // A home node takes a stem from each peer this often at most; the rest are left to that peer's timer.
  Duration home_stem_interval = 10ms;

  // The embargo: journal/embargo.md.
  Delay relay_embargo = Delay::between(1150ms, 1250ms);   // a public node's, on a stem from a peer
  Delay home_embargo = Delay::exponential(3s, 1s);        // a home node's
  Delay origin_embargo = Delay::between(1850ms, 1950ms);  // on an own payment
  unsigned restems = 1;                                   // further first hops to try before fluffing it

  // The fluff: journal/fluff.md.
  Delay inbound_delay = Delay::between(20ms, 60ms);  // between offers; one timer for all peers
  Delay push_delay = Delay::between(80ms, 120ms);    // one timer for all
  // A peer that would push this much later than the median one is not asked to.
  Duration remote_margin = 50ms;
  unsigned launch_pushes = 8;  // outbound peers that get the body at once from the node that starts a fluff

  // Echoes: journal/embargo.md.
  double wary_share = 0.5;        // of the senders, whose transactions a public node wants witnesses for
  Duration hearsay_wait = 750ms;  // before it does without; a third of the way it hands the body on

  // Repair: journal/tallies.md.
  Duration tally_period = 2s;
  Duration grace = 800ms;  // how much later than another peer an honest one may be with a transaction

  // Requests: journal/requests.md.
  Duration request_timeout = 700ms;
  // How long a request to an inbound peer keeps an outbound peer from being asked for the same id.
  Duration inbound_head_start = 200ms;

  // Admission: journal/overload.md. Twice the designed peak.
  std::uint64_t overload_per_second = 6000;

  // With the chain's ledger, the unsettled bytes that one sender may have: journal/settlement.md. All nodes
  // of a network need the same.
  std::size_t sender_cap = std::size_t{512} << 10;

  // After a start, how long expiry can be undone by putting the clock right: journal/leaving-the-pool.md.
  Duration clock_probation = 600s;

  // Links.
  Duration keep_alive = 2200ms;  // above the tally period, so that tallies stand in for keep-alives
  Duration dead_after = 5s;

  // The room in the pool that wallets must leave for what other nodes have acknowledged: 128 MiB, or nearly
  // half of a small pool. Not quite half, since nobody outside can tell to the millisecond when it crossed.
  std::size_t headroom() const { return std::min(std::size_t{128} << 20, pool_bytes * 15 / 32); }
  bool operator==(const Settings&) const = default;
};

}  // namespace larkspur
