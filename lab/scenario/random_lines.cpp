#include "lab/scenario/random_lines.hpp"

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {

Scenario on_random_lines(Scenario scenario) {
  Dice dice(scenario.seed, "swarm lines");
  scenario.network.transport = dice.chance(0.8) ? Transport::kBbr : Transport::kCubic;
  scenario.network.queue = dice.pick<double>({0.02, 0.1, 0.1, 0.5, 1});
  double load_seconds = 0;
  for (const Scenario::Load& load : scenario.load) load_seconds += load.seconds;

  // Each kind of trouble is drawn once, so that it never adds up beyond those limits.
  const auto add = [&](Scenario::LineTrouble trouble) {
    if (dice.chance(0.5)) return;
    trouble.among = dice.pick<Among>({Among::kHome, Among::kHome, Among::kPublic, Among::kAll});
    trouble.share = dice.pick<double>({0.1, 0.25, 0.5, 1});
    if (dice.chance(0.7)) trouble.at = dice.between(1, 1 + static_cast<std::uint32_t>(load_seconds));
    if (dice.chance(0.7)) trouble.seconds = dice.between(2, 20);
    scenario.lines.push_back(trouble);
  };
  add({.loss = dice.pick<double>({0.002, 0.01, 0.03})});
  add({.delay_ms = dice.pick<double>({20, 60, 150})});
  add({.speed = dice.pick<double>({0.75, 0.5, 0.25})});
  add({.queue = dice.pick<double>({0.02, 2})});
  return scenario;
}

}  // namespace larkspur::lab
