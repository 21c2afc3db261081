#include "lab/scenario/plan/churn.hpp"

#include <algorithm>

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

// Nodes leave in batches, since the judge's work grows with the number of faults.
constexpr Duration kBatchEvery = 10s;
// Long enough that no reset from the newcomer tells the old node's peers of its going.
constexpr Duration kVacancy = 6s;

void draw_churn(const Plan& plan, NodeKind kind, std::vector<Fault>& batches) {
  std::vector<NodeIndex> mortal;
  double of_kind = 0;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (plan.nodes[node].kind != kind) continue;
    ++of_kind;
    if (plan.nodes[node].honest() && plan.moves_when_wiped(node)) mortal.push_back(node);
  }
  Dice dice(plan.scenario.seed, "churn", static_cast<std::uint64_t>(kind));
  double owed = dice.uniform();
  for (Fault& batch : batches) {
    owed += plan.scenario.discovery.churn * of_kind * to_seconds(kBatchEvery) / 60;
    for (std::size_t place = 0; owed >= 1 && place < mortal.size(); ++place, --owed) {
      std::swap(mortal[place], mortal[place + dice.below(mortal.size() - place)]);
      batch.nodes.push_back(mortal[place]);
    }
    std::ranges::sort(batch.nodes);
  }
}

}  // namespace

void draw_discovery(Plan& plan, std::vector<Fault>& faults) {
  const Scenario::Discovery& discovery = plan.scenario.discovery;
  if (discovery.seeds == 0) return;
  for (NodeIndex node = 0; node < plan.scenario.network.public_nodes; ++node) {
    std::vector<NodeIndex>& seeds = plan.seeds.size() < discovery.seeds ? plan.seeds : plan.later_seeds;
    if (plan.nodes[node].honest() && seeds.size() < discovery.seeds) seeds.push_back(node);
  }
  if (plan.seeds.empty()) plan.seeds = {0};
  if (!discovery.kill_seeds || plan.later_seeds.empty()) plan.later_seeds = plan.seeds;
  if (discovery.kill_seeds) faults.push_back({FaultKind::kCrash, {0s, plan.load_end}, plan.seeds});

  std::vector<Fault> batches;
  for (Duration at{}; discovery.churn > 0 && at < plan.load_end; at += kBatchEvery) {
    batches.push_back({FaultKind::kWipe, {at, at + kVacancy}});
  }
  for (const NodeKind kind : {NodeKind::kPublic, NodeKind::kHome}) draw_churn(plan, kind, batches);
  std::ranges::copy_if(batches, std::back_inserter(faults),
                       [](const Fault& batch) { return !batch.nodes.empty(); });
}

}  // namespace larkspur::lab
