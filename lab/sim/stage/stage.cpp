#include "lab/sim/stage/stage.hpp"

namespace larkspur::lab {
namespace {

Duration unix_time_at_start(const Plan& plan) {
  return std::chrono::minutes(30'000'000) + start_in_minute(plan.scenario);
}

}  // namespace

Stage::Stage(const Plan& given)
    : plan(given),
      record{.unix_time_at_start = unix_time_at_start(given), .end = given.end},
      catalogue(given, record.unix_time_at_start),
      spies(given, catalogue) {
  record.answers.resize(plan.submissions.size());
  record.spam_answers.resize(plan.spam.size());
  if (plan.scenario.chain.exists()) {
    timetable.emplace(plan);
    chain.emplace(plan, std::bind_front(&Catalogue::raw, &catalogue));
  }
  find_hostile_neighbours(plan);
  if (plan.scenario.network.transport != Transport::kIdeal) {
    for (NodeIndex node = 0; node < plan.nodes.size(); ++node) lines.push_back(plan.line(node));
  }

  // Latency depends on region and kind alone, so one node of each stands for all.
  std::map<std::pair<std::uint8_t, NodeKind>, NodeIndex> samples;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    samples.try_emplace({plan.nodes[node].region, plan.nodes[node].kind}, node);
  }
  for (const auto& a : samples) {
    for (const auto& b : samples) window = std::min(window, latency(a.second, b.second));
  }
}

void Stage::find_hostile_neighbours(const Plan& linked) {
  hostile_neighbours.assign(nodes(), {});
  for (NodeIndex node = 0; node < nodes(); ++node) {
    for (const NodeIndex peer : linked.nodes[node].linked()) {
      if (!plan.nodes[peer].honest()) hostile_neighbours[node].push_back(peer);
      if (!plan.nodes[node].honest()) hostile_neighbours[peer].push_back(node);
    }
  }
}

bool Stage::has_shop(HostIndex host) const {
  constexpr std::size_t kMostDeliveriesWatched = 4'000'000;
  return chain && plan.has_shop(host) &&
         host % (nodes() * plan.submissions.size() / kMostDeliveriesWatched + 1) == 0;
}

bool Stage::has_witness(HostIndex host) const {
  constexpr std::size_t kMostDeliveriesWitnessed = 1'000'000;
  return host < nodes() && host % (nodes() * plan.submissions.size() / kMostDeliveriesWitnessed + 1) == 0;
}

}  // namespace larkspur::lab
