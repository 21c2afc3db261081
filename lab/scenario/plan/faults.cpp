#include "lab/scenario/plan/faults.hpp"

#include <algorithm>

namespace larkspur::lab {

FaultSchedule::FaultSchedule(std::vector<Fault> faults, std::size_t node_count)
    : faults_(std::move(faults)), by_node_(node_count), partitioned_{kForever, Duration::min()} {
  for (std::uint32_t index = 0; index < faults_.size(); ++index) {
    const Fault& fault = faults_[index];
    for (const NodeIndex node : fault.nodes) by_node_[node].push_back(index);
    if (fault.kind != FaultKind::kPartition) continue;
    partitioned_ = {std::min(partitioned_.begin, fault.span.begin),
                    std::max(partitioned_.end, fault.span.end)};
  }
}

NodeState FaultSchedule::state(NodeIndex node, Duration at) const {
  NodeState state = NodeState::kRunning;
  for (const std::uint32_t index : by_node_[node]) {
    const Fault& fault = faults_[index];
    if (fault.kind == FaultKind::kPartition || !fault.span.contains(at)) continue;
    if (fault.kind != FaultKind::kPause) return NodeState::kDown;
    state = NodeState::kPaused;
  }
  return state;
}

Duration FaultSchedule::running_from(NodeIndex node, Duration at) const {
  for (Duration before = kForever; before != at;) {
    before = at;
    for (const std::uint32_t index : by_node_[node]) {
      const Fault& fault = faults_[index];
      if (fault.kind != FaultKind::kPartition && fault.span.contains(at)) at = fault.span.end;
    }
  }
  return at;
}

Duration FaultSchedule::next_joined(NodeIndex a, NodeIndex b, Duration at) const {
  const auto wait_out = [&](NodeIndex inside, NodeIndex other) {
    for (const std::uint32_t index : by_node_[inside]) {
      const Fault& fault = faults_[index];
      if (fault.kind != FaultKind::kPartition || !fault.span.contains(at)) continue;
      if (!std::ranges::binary_search(by_node_[other], index)) at = fault.span.end;
    }
  };
  for (Duration before = kForever; before != at;) {
    before = at;
    wait_out(a, b);
    wait_out(b, a);
  }
  return at;
}

}  // namespace larkspur::lab
