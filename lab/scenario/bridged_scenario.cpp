#include "lab/scenario/bridged_scenario.hpp"

#include "lab/scenario/plan/dice.hpp"
#include "lab/scenario/random_scenario.hpp"

namespace larkspur::lab {

bool draws_a_bridge(std::uint64_t seed) { return Dice(seed, "swarm has bridge").below(3) == 0; }

Scenario scenario_with_a_bridge(std::uint64_t seed) {
  Scenario scenario = scenario_at_the_edges(seed);
  Dice dice(seed, "swarm bridge");
  const auto hundredths = [&](std::uint32_t least, std::uint32_t most) {
    return dice.between(least, most) / 100.0;
  };
  Scenario::Network& network = scenario.network;
  network.public_nodes = std::max(network.public_nodes, 10U);
  network.home_nodes = std::max(network.home_nodes, 10U);
  network.crowded = 0;
  network.pool_mb = Scenario::Network{}.pool_mb;
  network.bridged = hundredths(20, 45);
  network.bridge_clock =
      dice.pick<double>({hundredths(100, 300), hundredths(300, 5500), -hundredths(1000, 5500)});
  // Mostly the others agree, so that most of them take what the bridge does not.
  if (dice.chance(0.7)) network.clock_skew = hundredths(0, 50);
  scenario.discovery = {};
  std::erase_if(scenario.faults,
                [](const Scenario::Fault& fault) { return fault.kind == FaultKind::kPartition; });

  scenario.chain.races_last = std::max(scenario.chain.races_last, 35.0);
  scenario.overspenders.push_back({.race = Race::kAtTheEdges,
                                   .through = SpamRoute::kBoth,
                                   .accounts = dice.between(4, 8),
                                   .seconds = scenario.overspenders.front().seconds});
  return scenario;
}

}  // namespace larkspur::lab
