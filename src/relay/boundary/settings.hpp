// Every choice and tuning constant of the protocol. journal/ has the measurement behind each default.
#pragma once

#include <map>
#include <string>

#include "relay/boundary/random.hpp"
#include "wire/versions.hpp"

namespace larkspur {

using namespace std::chrono_literals;

struct Settings {
  // What the node is. The shell sets these; they are not keys of [protocol].
  Network network = Network::kLark;
  bool listens = false;
  wire::Features features = wire::kFeatures;
  bool chain_ledger = false;  // payers must be funded and pay the chain's least fee
  std::size_t pool_bytes = std::size_t{512} << 20;
  // Pool entries, for repeated catch-ups: relay/catch_up/scan_budget.hpp.
  std::uint64_t scanned_per_second = 20'000'000;
  // And in one call, which is a few milliseconds. Any stranger can ask for a pass over the whole pool.
  std::uint64_t scanned_at_once = 262'144;

  // The stem: journal/stem-routes.md.
  enum class Routes : std::uint8_t {
    kNone,      // no stem: own payments fluff at once
    kTextbook,  // two outbound relays an epoch
    kWoven,     // inbound to inbound and outbound to outbound, so home nodes relay too
  };
  Routes routes = Routes::kWoven;
  bool pinned_routes = false;  // a peer's stems all go one way for the epoch
  Duration epoch = 600s;       // the mean time between rotations of the routes
  enum class Ends : std::uint8_t {
    kDiffusers,  // a public node ends all its stems or none
    kTurns,      // a stem from an outbound peer, so mostly at a home node, may end
  };
  Ends ends = Ends::kTurns;
  double fluff_chance = 0.25;  // of that: in an epoch, or for each stem if routes are not pinned
  // A home node takes a stem from each peer this often at most; the rest are left to that peer's timer.
  Duration home_stem_interval = 10ms;
  bool lasting_first_hop = true;  // own payments keep their first hop across epochs and restarts

  // The embargo: journal/embargo.md.
  Delay relay_embargo = Delay::between(1150ms, 1250ms);   // a public node's, on a stem from a peer
  Delay home_embargo = Delay::exponential(3s, 1s);        // a home node's
  Delay origin_embargo = Delay::between(1850ms, 1950ms);  // on an own payment
  unsigned restems = 1;                                   // further first hops to try before fluffing it

  // The fluff: journal/fluff.md.
  enum class Fluff : std::uint8_t {
    kOffers,  // on every link
    kSlices,  // offers between public nodes; home nodes have each slice of the ids pushed by one peer
  };
  Fluff fluff = Fluff::kSlices;
  bool short_ids = true;
  Delay outbound_delay = Delay::between(20ms, 60ms);  // between offers; a timer for each outbound peer
  Delay inbound_delay = Delay::between(20ms, 60ms);   // one timer for all inbound peers
  bool one_offer_timer = true;                        // outbound peers share the inbound peers' timer
  Delay push_delay = Delay::between(80ms, 120ms);     // one timer for all
  // A peer that would push this much later than the median one is not asked to.
  Duration remote_margin = 50ms;
  unsigned launch_pushes = 8;  // outbound peers that get the body at once from the node that starts a fluff

  // Echoes: journal/embargo.md.
  double wary_share = 0.5;        // of the payers, whose transactions a public node wants witnesses for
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

  // With the chain's ledger, the unsettled bytes that one payer may have: journal/settlement.md. All nodes of
  // a network need the same.
  std::size_t payer_cap = std::size_t{512} << 10;

  // After a start, how long expiry can be undone by putting the clock right: journal/leaving-the-pool.md.
  Duration clock_probation = 600s;

  // Links.
  Duration keep_alive = 2200ms;  // above the tally period, so that tallies stand in for keep-alives
  Duration dead_after = 5s;

  // The chance that a stem ends at a node of that kind, having come by a link of that direction.
  double end_chance(bool at_public_node, bool by_outbound) const {
    return (ends == Ends::kDiffusers ? at_public_node : by_outbound) ? fluff_chance : 0;
  }
  bool operator==(const Settings&) const = default;
};

// The keys of a [protocol] table, in a node's configuration or a scenario, with each value as plain text.
// They have the names of the fields above. Times are seconds. A delay is "4", "0.3..1" (uniform),
// "exp(39)", "2+exp(3)" or, with a cap, "2+exp(3)..7".
using ProtocolKeys = std::map<std::string, std::string>;

struct BadSetting {
  std::string key;
  std::string problem;
};

// Starts from the design that `design` names, and then applies the other keys.
tl::expected<Settings, BadSetting> make_settings(const ProtocolKeys& keys);
// Every key that it takes.
std::vector<std::string> protocol_key_names();

}  // namespace larkspur
