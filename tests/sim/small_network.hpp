// Plans that simulate in a fraction of a second.
#pragma once

#include "lab/sim/simulation.hpp"
#include "lab/sim/simulator.hpp"

namespace larkspur::lab {

// 20 public and 40 home nodes, under 50 transactions a second for 6 s, unless the overrides say otherwise.
inline Plan small_plan(const Overrides& overrides = {}) {
  constexpr std::string_view kScenario = R"(
    drain = 12
    network = {public = 20, home = 40}
    load = [{seconds = 6, rate = 50}])";
  const auto scenario = parse_scenario(kScenario, "small", overrides);
  if (!scenario) throw std::invalid_argument(scenario.error());
  return make_plan(*scenario);
}

inline Result run_small(const Overrides& overrides = {}) {
  return simulate(small_plan(overrides), {.threads = 1, .estimators = false}).value();
}

// A finished run, with its record open to view.
struct WatchedRun {
  explicit WatchedRun(Plan given) : plan(std::move(given)) { simulation.run(); }

  std::vector<Delivery> deliveries(NodeIndex node) const {
    std::vector<Delivery> all;
    stage.record.deliveries(node, all);
    return all;
  }
  std::size_t acknowledged() const {
    return static_cast<std::size_t>(std::ranges::count_if(stage.record.answers, &Answer::acknowledged));
  }

  Plan plan;
  Stage stage{plan};
  Simulation simulation{stage};
};

}  // namespace larkspur::lab
