// Which nodes each fault hits and when, and what follows when faults overlap.
#pragma once

#include "lab/scenario/format/scenario.hpp"
#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct Fault {
  FaultKind kind = FaultKind::kCrash;
  Span span;
  std::vector<NodeIndex> nodes;  // ascending; never the supernode or the censor, which stay with the rest
};

enum class NodeState : std::uint8_t { kRunning, kPaused, kDown };

// A node is down while any crash, power loss or wipe holds it, and otherwise paused while any pause does. Two
// nodes are cut off from each other while any partition has exactly one of them. Queries cost a look at the
// faults that name the nodes in question, so next to nothing for most.
class FaultSchedule {
 public:
  FaultSchedule() = default;
  FaultSchedule(std::vector<Fault> faults, std::size_t node_count);

  // In the order of the scenario's [[fault]] entries, each as often as it strikes, and then those of its
  // [discovery].
  const std::vector<Fault>& all() const { return faults_; }
  // The places in `all` of the faults that name this node, ascending.
  const std::vector<std::uint32_t>& of(NodeIndex node) const { return by_node_[node]; }

  NodeState state(NodeIndex node, Duration at) const;
  bool running(NodeIndex node, Duration at) const { return state(node, at) == NodeState::kRunning; }
  // The first moment from `at` on at which the node is running.
  Duration running_from(NodeIndex node, Duration at) const;

  bool cut(NodeIndex a, NodeIndex b, Duration at) const { return joined_from(a, b, at) != at; }
  // The first moment from `at` on at which no partition lies between the two.
  Duration joined_from(NodeIndex a, NodeIndex b, Duration at) const {
    return partitioned_.contains(at) ? next_joined(a, b, at) : at;
  }

 private:
  Duration next_joined(NodeIndex a, NodeIndex b, Duration at) const;

  std::vector<Fault> faults_;
  std::vector<std::vector<std::uint32_t>> by_node_;
  Span partitioned_;  // from the first partition's start to the last heal
};

}  // namespace larkspur::lab
