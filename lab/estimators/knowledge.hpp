// What an attacker knows besides its sightings: the peer graph, its own nodes, and the protocol's rules. It
// is not told who sends, how often, or which nodes are black holes.
#pragma once

#include <span>

#include "lab/baselines/stem_design.hpp"
#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct KnownLink {
  NodeIndex peer = 0;
  bool outbound = false;  // for the node whose link this is
  float latency = 0;      // the expected seconds, one way
};

struct KnownNode {
  NodeKind kind = NodeKind::kPublic;
  bool spy = false;
  bool supernode = false;        // or the censor: it passes nothing on
  bool swallows = false;         // a spy that passes no stem on
  std::vector<KnownLink> links;  // outbound ones first
  std::uint32_t outbound = 0;

  std::span<const KnownLink> side(bool outward) const {
    return outward ? std::span(links).first(outbound) : std::span(links).subspan(outbound);
  }
};

struct Knowledge {
  Settings settings;
  std::vector<KnownNode> nodes;
  std::vector<NodeIndex> suspects;  // every node that is no spy
  double black_holes = 0;  // the share of the suspects that swallow stems, which probing would reveal
  double echoers = 0;      // the share of all nodes that swallow stems and echo them to their senders

  // A link that was dialled after the start is not in the graph, and is taken for a typical outbound one.
  KnownLink link(NodeIndex node, NodeIndex peer) const {
    for (const KnownLink& link : nodes[node].links) {
      if (link.peer == peer) return link;
    }
    return {peer, true, 0.05F};
  }
};

// A value for each kind of node.
template <typename Value>
struct ByKind {
  std::array<Value, 2> values{};

  Value& operator[](NodeKind kind) { return values[static_cast<std::size_t>(kind)]; }
  const Value& operator[](NodeKind kind) const { return values[static_cast<std::size_t>(kind)]; }
};
inline constexpr NodeKind kNodeKinds[] = {NodeKind::kPublic, NodeKind::kHome};

// An estimator's answer for one transaction. Only the order of confidences matters.
struct Guess {
  NodeIndex source = 0;
  double confidence = 0;
};

}  // namespace larkspur::lab
