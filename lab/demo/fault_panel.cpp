#include "lab/demo/fault_panel.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

using enum Condition;

tl::unexpected<std::string> too_many_faults() {
  return tl::unexpected(
      fmt::format("The demo keeps {} faults at most, each for about 20 minutes.", Logbook::kMostFaults));
}

}  // namespace

std::string_view name(Condition condition) {
  constexpr std::array<std::string_view, 5> kNames = {"running", "killed", "paused", "cut off", "starting"};
  return kNames.at(static_cast<std::size_t>(condition));
}

FaultPanel::FaultPanel(const Plan& plan, LocalNetwork& network, const Stopwatch& stopwatch, Logbook& logbook)
    : plan_(plan), network_(network), stopwatch_(stopwatch), logbook_(logbook), nodes_(plan.nodes.size()) {}

Done FaultPanel::strike(NodeIndex node, Condition condition) {
  if (nodes_[node].condition != kRunning)
    return tl::unexpected(fmt::format("Node {} is {}.", node, name(nodes_[node].condition)));
  if (!logbook_.has_room_for_fault()) return too_many_faults();
  const FaultKind kind = condition == kKilled   ? FaultKind::kCrash
                         : condition == kPaused ? FaultKind::kPause
                                                : FaultKind::kPartition;
  nodes_[node] = {condition, logbook_.begin_fault(kind, {node}, stopwatch_.now())};
  if (condition == kKilled) network_.members()[node]->kill(kind);
  if (condition == kPaused) network_.members()[node]->pause();
  if (condition == kCutOff) set_sides();
  return {};
}

void FaultPanel::restore(NodeIndex node) {
  Condition& condition = nodes_[node].condition;
  if (condition == kRunning || condition == kStarting) return;
  const Condition was = std::exchange(condition, kStarting);
  // A pause ends first, or the node might catch up before the logbook says that it is back.
  if (was != kKilled) end_fault(node);
  if (was != kCutOff) network_.members()[node]->run();
}

void FaultPanel::imitate(const FaultPanel& other) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const Condition wanted = other.condition(node);
    if (condition(node) == wanted) continue;
    restore(node);
    // A node that is still starting is struck by a later call.
    if (wanted != kRunning && wanted != kStarting) std::ignore = strike(node, wanted);
  }
  if (other.is_split()) std::ignore = split();
  if (!other.is_split() && is_split()) heal();
}

void FaultPanel::step() {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].condition == kStarting && network_.members()[node]->poll_up()) end_fault(node);
  }
}

void FaultPanel::end_fault(NodeIndex node) {
  nodes_[node].condition = kRunning;
  set_sides();
  logbook_.end_fault(nodes_[node].fault, stopwatch_.now());
}

Done FaultPanel::split() {
  if (split_) return {};
  if (!logbook_.has_room_for_fault()) return too_many_faults();
  std::vector<NodeIndex> half;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (in_first_half(node)) half.push_back(node);
  }
  split_ = logbook_.begin_fault(FaultKind::kPartition, std::move(half), stopwatch_.now());
  set_sides();
  return {};
}

void FaultPanel::heal() {
  const auto fault = std::exchange(split_, std::nullopt);
  set_sides();
  if (fault) logbook_.end_fault(*fault, stopwatch_.now());
}

bool FaultPanel::in_first_half(NodeIndex node) const {
  const Scenario::Network& network = plan_.scenario.network;
  return node < network.public_nodes ? 2 * node < network.public_nodes
                                     : 2 * (node - network.public_nodes) < network.home_nodes;
}

std::uint32_t FaultPanel::side(NodeIndex node) const {
  if (nodes_[node].condition == kCutOff) return 2 + node;
  return split_ && in_first_half(node) ? 1 : 0;
}

void FaultPanel::set_sides() {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) network_.links().set_side(node, side(node));
}

bool FaultPanel::is_alone(NodeIndex node) const {
  const auto is_public = [&](NodeIndex index) { return plan_.nodes[index].kind == NodeKind::kPublic; };
  for (NodeIndex other = 0; other < plan_.network_size(); ++other) {
    if (other != node && (is_public(node) || is_public(other)) && condition(other) == kRunning &&
        side(other) == side(node))
      return false;
  }
  return true;
}

std::uint16_t FaultPanel::api_port(NodeIndex node) const {
  const bool answers = condition(node) == kRunning || condition(node) == kCutOff;
  return answers && plan_.nodes[node].honest() ? network_.wallets().port(node) : 0;
}

bool FaultPanel::has_spread(const Trace& trace) const {
  if (trace.pools == 0) return false;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (plan_.nodes[node].honest() && trace.arrivals[node] == kForever && condition(node) == kRunning &&
        side(node) == side(trace.first_pool))
      return false;
  }
  return true;
}

}  // namespace larkspur::lab
