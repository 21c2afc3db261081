#include "lab/scenario/plan/spam.hpp"

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

// For each route that is in use, the nodes at which its spam starts.
std::vector<std::vector<NodeIndex>> entrances(const Plan& plan) {
  std::vector<NodeIndex> honest, spammers;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (plan.nodes[node].honest()) honest.push_back(node);
    if (plan.nodes[node].behaviour.role == Role::kSpammer) spammers.push_back(node);
  }
  std::vector<std::vector<NodeIndex>> routes;
  if (plan.scenario.spam.through != SpamRoute::kNodes && !honest.empty()) routes.push_back(honest);
  if (plan.scenario.spam.through != SpamRoute::kWallets && !spammers.empty()) routes.push_back(spammers);
  return routes;
}

}  // namespace

std::vector<Submission> draw_spam(const Plan& plan) {
  const Scenario::Spam& spam = plan.scenario.spam;
  const auto routes = entrances(plan);
  Dice dice(plan.scenario.seed, "spam");
  std::vector<Submission> drawn;
  for (std::int64_t turn = 0; turn < std::llround(spam.rate * spam.seconds); ++turn) {
    const Duration at = from_seconds(spam.at + static_cast<double>(turn) / spam.rate);
    for (const std::vector<NodeIndex>& nodes : routes) {
      const NodeIndex node = dice.pick(nodes);
      const auto size = static_cast<std::uint16_t>(dice.between(spam.min_size, spam.max_size));
      if (!plan.faults.running(node, at)) continue;
      drawn.push_back({at, node, static_cast<TxIndex>(plan.submissions.size() + drawn.size()), size});
    }
  }
  return drawn;
}

}  // namespace larkspur::lab
