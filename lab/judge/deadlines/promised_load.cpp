#include "lab/judge/deadlines/promised_load.hpp"

#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/processor.hpp"

namespace larkspur::lab {
namespace {

// To listen or to drop stems sends nothing. Nor is it an excuse that a tenth of the nodes feign lag.
bool is_under_attack(const Scenario& scenario) {
  double feigning = 0;
  for (const Scenario::Adversary& adversary : scenario.adversaries) {
    const Behaviour& behaviour = adversary.behaviour;
    const bool is_quiet = behaviour.role == Role::kSpy || behaviour.role == Role::kSupernode ||
                          behaviour.role == Role::kBlackHole || behaviour.role == Role::kMalingerer;
    if (!is_quiet || behaviour.greedy || behaviour.delays || adversary.fills_slots > 0) return true;
    feigning += behaviour.role == Role::kMalingerer ? adversary.share : 0;
  }
  return feigning > kPromisedSpyShare || scenario.spam.rate > 0;
}

double rate_of(const Plan& plan, const Scenario::Load& load) {
  const auto sends = [&](const NodePlan& node) { return node.honest() && includes(load.among, node.kind); };
  return load.once_each ? static_cast<double>(std::ranges::count_if(plan.nodes, sends)) / load.seconds
                        : load.rate;
}

Bandwidth least_during(const LineSchedule& line, Span phase) {
  Bandwidth least = state_at(line, phase.begin).mbit;
  for (const LineState& state : line) {
    if (phase.contains(state.from))
      least = {std::min(least.down_mbit, state.mbit.down_mbit), std::min(least.up_mbit, state.mbit.up_mbit)};
  }
  return least;
}

// A home node takes each payment once and a public node twice, evenly from the peers that it dialled.
std::vector<NodeIndex> short_during(const Plan& plan, const Scenario::Load& load, Span phase) {
  const double rate = kSpare * rate_of(plan, load);
  const double mbit = rate * (load.min_size + load.max_size) / 2 * 8e-6;
  std::vector<Bandwidth> needs(plan.nodes.size());
  for (NodeIndex index = 0; index < plan.network_size(); ++index) {
    const NodePlan& node = plan.nodes[index];
    needs[index].down_mbit = node.kind == NodeKind::kHome ? mbit : 2 * mbit;
    for (const NodeIndex peer : node.linked()) needs[peer].up_mbit += needs[index].down_mbit / node.links;
  }
  for (const Submission& own : plan.submissions) {
    if (phase.contains(own.at)) needs[own.node].up_mbit += kSpare * own.size * 8e-6 / load.seconds;
  }
  std::vector<NodeIndex> short_ones;
  for (NodeIndex index = 0; index < plan.network_size(); ++index) {
    const Bandwidth line = least_during(plan.line(index), phase);
    const bool is_short = line.down_mbit < needs[index].down_mbit || line.up_mbit < needs[index].up_mbit ||
                          plan.nodes[index].cpu < rate * to_seconds(kPaymentTime);
    if (is_short && plan.nodes[index].honest()) short_ones.push_back(index);
  }
  return short_ones;
}

}  // namespace

std::vector<Span> beyond_the_promise(const Plan& plan) {
  std::vector<Span> spans;
  Span phase;
  for (const Scenario::Load& load : plan.scenario.load) {
    phase = {phase.end, phase.end + from_seconds(load.seconds)};
    const double rate = rate_of(plan, load);
    if (rate <= kPeakRate) continue;
    if (rate > kNationalRate || is_under_attack(plan.scenario) || !short_during(plan, load, phase).empty())
      spans.push_back(phase);
  }
  return spans;
}

std::vector<Span> beyond_its_processor(const Plan& plan, NodeIndex node) {
  std::vector<Span> spans;
  Span phase;
  for (const Scenario::Load& load : plan.scenario.load) {
    phase = {phase.end, phase.end + from_seconds(load.seconds)};
    if (plan.nodes[node].cpu < rate_of(plan, load) * to_seconds(kPaymentTime)) spans.push_back(phase);
  }
  return spans;
}

std::vector<bool> short_of_the_load(const Plan& plan) {
  std::vector<bool> is_short(plan.nodes.size());
  Span phase;
  for (const Scenario::Load& load : plan.scenario.load) {
    phase = {phase.end, phase.end + from_seconds(load.seconds)};
    for (const NodeIndex node : short_during(plan, load, phase)) is_short[node] = true;
  }
  return is_short;
}

}  // namespace larkspur::lab
