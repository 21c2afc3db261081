#include "lab/sim/rehearsal.hpp"

#include <numeric>
#include <set>

#include "lab/estimators/blinding.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/scenario/plan/payers.hpp"
#include "lab/sim/simulation.hpp"

namespace larkspur::lab {
namespace {

constexpr double kMostRehearsedNodes = 2100;
constexpr double kMostRehearsedPayments = 4000, kRehearsedPaymentsPerNode = 4;
constexpr double kRehearsedSeconds = 10, kLongestRehearsedDrain = 35, kShortestRehearsedFault = 3;
// More keys teach more than busier ones.
constexpr double kMostPaymentsPerRehearsedKey = 8;

// On average, each node keeps as many peers of each kind as it had.
void shrink(Scenario::Network& network) {
  const double scale = kMostRehearsedNodes / (network.public_nodes + network.home_nodes);
  if (scale >= 1) return;
  network.graph.clear();
  network.public_nodes = static_cast<std::uint32_t>(std::ceil(scale * network.public_nodes));
  network.home_nodes = static_cast<std::uint32_t>(scale * network.home_nodes);
}

// One phase, with the real run's kinds of sender, and with keys that are reused if those are.
Scenario::Load rehearsed_load(const Plan& real, double nodes) {
  std::set<Payer> keys;
  std::set<NodeKind> kinds;
  for (const Submission& submission : real.submissions) {
    keys.insert(spend_of(real, submission.tx).payer);
    kinds.insert(real.nodes[submission.node].kind);
  }
  const double payments = std::min(kMostRehearsedPayments, kRehearsedPaymentsPerNode * nodes);
  const double per_key =
      static_cast<double>(real.submissions.size()) / std::max(1.0, static_cast<double>(keys.size()));
  Scenario::Load load{.seconds = kRehearsedSeconds, .rate = payments / kRehearsedSeconds};
  for (const Scenario::Load& phase : real.scenario.load)
    load.retry_for = std::max(load.retry_for, phase.retry_for);
  if (kinds.size() == 1) load.among = kinds.contains(NodeKind::kHome) ? Among::kHome : Among::kPublic;
  if (per_key < 2) {
    load.keys = WalletKeys::kFresh;
  } else {
    load.senders =
        static_cast<std::uint32_t>(std::ceil(payments / std::min(per_key, kMostPaymentsPerRehearsedKey)));
  }
  return load;
}

Scenario rehearsed_scenario(const Plan& real) {
  const Scenario& given = real.scenario;
  Scenario scenario{.seed = Dice(given.seed, "rehearsal").bits() / 2,
                    .drain = std::min(given.drain, kLongestRehearsedDrain),
                    .network = given.network,
                    .protocol = given.protocol,
                    .slow = given.slow,
                    .adversaries = given.adversaries};
  shrink(scenario.network);
  scenario.network.send_proxy = 0;
  scenario.network.light_wallets = 0;
  scenario.network.pool_mb = Scenario::Network().pool_mb;
  scenario.load = {rehearsed_load(real, scenario.network.public_nodes + scenario.network.home_nodes)};
  for (Scenario::Adversary& adversary : scenario.adversaries) adversary.behaviour.poisons = false;

  // A longer run is squeezed, with its faults and its epochs.
  const double squeeze = std::min(1.0, kRehearsedSeconds / to_seconds(real.load_end));
  scenario.network.epoch *= squeeze;
  for (Scenario::Fault fault : given.faults) {
    fault.at *= squeeze;
    fault.seconds = std::clamp(fault.seconds * squeeze, std::min(fault.seconds, kShortestRehearsedFault),
                               kRehearsedSeconds);
    if (fault.every > 0) fault.every = std::max(fault.every * squeeze, fault.seconds);
    if (fault.at < kRehearsedSeconds) scenario.faults.push_back(fault);
  }
  return scenario;
}

Route route_of(const Plan& plan, const Journey& journey) {
  Route route{.source = plan.submissions[journey.tx].node};
  for (const Journey::StemHop& hop : journey.stem) route.stem.push_back({hop.from, hop.to});
  const auto first = std::ranges::min_element(journey.arrivals, {}, &Journey::Arrival::at);
  if (first->at != kForever) route.launcher = static_cast<NodeIndex>(first - journey.arrivals.begin());
  return route;
}

}  // namespace

Lessons rehearse(const Plan& real) {
  const Plan plan = make_plan(rehearsed_scenario(real));
  std::vector<TxIndex> every_transaction(plan.submissions.size());
  std::iota(every_transaction.begin(), every_transaction.end(), 0);
  Stage stage(plan);
  stage.journeys.emplace(plan, every_transaction);
  Simulation(stage).run({});

  const std::vector<Journey> journeys = stage.journeys->finish();
  Blinded blinded = blind(plan, stage.spies.log(stage.record));
  Lessons lessons{std::move(blinded.knowledge), std::move(blinded.sightings)};
  for (const TxIndex tx : blinded.transactions) lessons.routes.push_back(route_of(plan, journeys[tx]));
  return lessons;
}

}  // namespace larkspur::lab
