#include "lab/sim/stage/journeys.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace larkspur::lab {

Journeys::Journeys(const Plan& plan, std::span<const TxIndex> followed) : by_tx_(plan.submissions.size()) {
  journeys_.reserve(followed.size());
  for (const TxIndex tx : followed) {
    if (by_tx_[tx] != nullptr) continue;
    journeys_.push_back({.tx = tx, .arrivals = std::vector<Journey::Arrival>(plan.nodes.size())});
    by_tx_[tx] = &journeys_.back();
  }
}

void Journeys::stemmed(TxIndex tx, Journey::StemHop hop) {
  if (tx >= by_tx_.size() || by_tx_[tx] == nullptr) return;
  const std::lock_guard lock(stems_mutex_);
  by_tx_[tx]->stem.push_back(hop);
}

void Journeys::delivered(TxIndex tx, NodeIndex node, Journey::Arrival arrival) {
  if (tx >= by_tx_.size() || by_tx_[tx] == nullptr) return;
  Journey::Arrival& first = by_tx_[tx]->arrivals[node];
  if (first.at == kForever) first = arrival;
}

std::vector<Journey> Journeys::finish() {
  const auto order = [](const Journey::StemHop& hop) { return std::tuple(hop.at, hop.from, hop.to); };
  for (Journey& journey : journeys_) std::ranges::sort(journey.stem, {}, order);
  by_tx_.clear();
  return std::move(journeys_);
}

std::vector<std::string> tell(const Plan& plan, const Journey& journey, const Answer& answer) {
  const auto describe = [&](NodeIndex index) {
    const NodePlan& node = plan.nodes[index];
    return fmt::format("{} {}{}", node.kind == NodeKind::kHome ? "home" : "public", index,
                       node.honest() ? "" : fmt::format(" ({})", name(node.behaviour.role)));
  };
  const std::vector<Journey::Arrival>& arrivals = journey.arrivals;
  std::multimap<Duration, std::string> steps;
  steps.emplace(answer.sent, "a wallet submits it to " + describe(plan.submissions[journey.tx].node));
  steps.emplace(answer.answered, answer.refusal.empty() ? "acknowledged" : "refused: " + answer.refusal);
  for (const Journey::StemHop& hop : journey.stem)
    steps.emplace(hop.at, fmt::format("stem   {} -> {}", describe(hop.from), describe(hop.to)));

  std::vector<NodeIndex> reached;
  for (NodeIndex node = 0; node < arrivals.size(); ++node) {
    if (arrivals[node].at != kForever) reached.push_back(node);
    if (arrivals[node].starts_fluff()) steps.emplace(arrivals[node].at, "fluff starts at " + describe(node));
  }
  std::ranges::stable_sort(reached, {}, [&](NodeIndex node) { return arrivals[node].at; });
  if (!reached.empty()) {
    for (const unsigned percent : {50, 99}) {
      steps.emplace(arrivals[reached[(reached.size() - 1) * percent / 100]].at,
                    fmt::format("{}% of its {} deliveries are made", percent, reached.size()));
    }
    for (NodeIndex node = reached.back(); arrivals[node].from < arrivals.size(); node = arrivals[node].from) {
      const auto [at, from, frame] = arrivals[node];
      steps.emplace(
          at, fmt::format("fluff  {} -> {}, on the way to the last node", describe(from), describe(node)));
      if (arrivals[from].at >= at) break;  // an echo, or handed on by a node that awaited witnesses
    }
  }
  std::vector<std::string> lines{fmt::format("transaction {}:", journey.tx)};
  for (const auto& [at, text] : steps) {
    if (at != kForever) lines.push_back(fmt::format("  {:8.3f} s  {}", to_seconds(at), text));
  }
  return lines;
}

}  // namespace larkspur::lab
