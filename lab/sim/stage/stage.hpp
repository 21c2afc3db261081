// What all the hosts of one run share.
#pragma once

#include "lab/adversary/heard_ids.hpp"
#include "lab/adversary/spy_ring.hpp"
#include "lab/blocks/block_history.hpp"
#include "lab/blocks/stand_in_chain.hpp"
#include "lab/judge/record/record.hpp"
#include "lab/sim/stage/catalogue.hpp"
#include "lab/sim/stage/compact_sizes.hpp"
#include "lab/sim/stage/journeys.hpp"
#include "lab/sim/stage/packet.hpp"

namespace larkspur::lab {

struct Stage {
  // Links shorter than this would make the windows of time too many.
  static constexpr Duration kLeastLatency = std::chrono::milliseconds(1);

  explicit Stage(const Plan& given);

  // The plan's nodes, without the supernode and the censor.
  NodeIndex nodes() const { return plan.network_size(); }
  HostIndex first_censor_host() const { return nodes() * (plan.supernode ? 2 : 1); }
  HostIndex hosts() const {
    return first_censor_host() + (plan.censor ? plan.scenario.network.public_nodes : 0);
  }
  NodeIndex node_of(HostIndex host) const {
    return host < first_censor_host() ? std::min(host, nodes())
                                      : static_cast<NodeIndex>(plan.nodes.size() - 1);
  }
  bool is_supernode(HostIndex host) const { return host >= nodes() && host < first_censor_host(); }
  Duration latency(HostIndex a, HostIndex b) const {
    return std::max(plan.latency(node_of(a), node_of(b)), kLeastLatency);
  }
  // A witness keeps a few bytes for each link and transaction. So every node of a small run has one, and
  // evenly spaced ones in a large run. They only listen.
  bool has_witness(HostIndex host) const;
  // With a chain, honest nodes have a shop. It costs some bytes for each transaction, so the same goes for
  // it.
  bool has_shop(HostIndex host) const;
  // From the links of `linked`, which is the plan or a copy with the graph that discovery made.
  void find_hostile_neighbours(const Plan& linked);

  const Plan& plan;
  Record record;  // each answer is written by the one host that gives it
  Catalogue catalogue;
  CompactSizes compact_sizes{catalogue};
  Duration window = kForever;
  std::vector<LineSchedule> lines;                         // by node, under TCP
  std::vector<std::vector<NodeIndex>> hostile_neighbours;  // by node, when the load starts
  Graph graph;  // as discovery has made it halfway through the load
  SpyRing spies;
  TorWorld tor{plan};
  HeardIds censor_heard;             // published between windows
  std::optional<Journeys> journeys;  // only if some are to be followed
  // If there is a chain. Blocks are added between windows.
  std::optional<Timetable> timetable;
  std::optional<StandInChain> chain;
  BlockHistory blocks;
};

}  // namespace larkspur::lab
