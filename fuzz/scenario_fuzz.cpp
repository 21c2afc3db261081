// A scenario file, and after each zero byte an override for it. What is accepted can be written out and
// planned.
#include <ranges>

#include "fuzz/input.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::fuzz {
namespace {

bool quick_to_plan(const lab::Scenario& scenario) {
  double submissions = 0;
  for (const auto& load : scenario.load)
    submissions += (load.rate * load.seconds + 50) * (1 + load.invalid + load.duplicate) * load.burst;
  return scenario.network.public_nodes + scenario.network.home_nodes <= 50 && submissions <= 20'000;
}

}  // namespace

void run(Input input) {
  std::vector<std::string> parts;
  for (const auto part : std::views::split(text_of(input.rest()), '\0'))
    parts.emplace_back(part.begin(), part.end());
  if (parts.empty()) return;
  const auto scenario = lab::parse_scenario(parts[0], "fuzz.toml", {parts.begin() + 1, parts.end()});
  if (!scenario) return require(!scenario.error().empty(), "a refusal says why");
  require(lab::parse_scenario(lab::to_toml(*scenario), "again.toml") == *scenario,
          "a scenario survives being written out");
  if (!quick_to_plan(*scenario)) return;
  const lab::Plan plan = lab::make_plan(*scenario);
  require(std::ranges::is_sorted(plan.submissions, {}, &lab::Submission::at), "submissions are in order");
}

}  // namespace larkspur::fuzz
