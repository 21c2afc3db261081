// One machine's share of a testnet that spans several: what the run is told, and what it tells as it goes.
//
// The machines agree on nothing but the plan and the time. So a share keeps to the timetable whatever the
// others do, and runs to the plan's end, since it can't know that all is everywhere.
#pragma once

#include "lab/estimators/sightings.hpp"
#include "lab/testnet/clients/pool_history.hpp"
#include "lab/testnet/links/placement.hpp"
#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {

// What discovery made of the nodes on some machines.
struct Discovered {
  Duration formed_after{};
  Graph peers;  // when the load began
  Graph peers_at_end;
  std::vector<std::vector<OutboundLink>> hops;  // by node

  // These are the nodes' quiet links now.
  void note_hops(Duration now, const Graph& up) {
    hops.resize(up.size());
    for (NodeIndex node = 0; node < up.size(); ++node) {
      std::vector<NodeIndex> fresh = up[node];
      for (auto& [hop, span, reserve] : hops[node]) {
        if (span.end == kForever && std::erase(fresh, hop) == 0) span.end = now;
      }
      for (const NodeIndex hop : fresh) hops[node].push_back({hop, {now, kForever}});
    }
  }

  void add(const Discovered& more) {
    formed_after = std::max(formed_after, more.formed_after);
    const auto join = [](auto& all, const auto& part) {
      all.resize(std::max(all.size(), part.size()));
      for (NodeIndex node = 0; const auto& links : part)
        std::ranges::copy(links, std::back_inserter(all[node++]));
    };
    join(peers, more.peers);
    join(peers_at_end, more.peers_at_end);
    join(hops, more.hops);
  }
  void add_to(Record& record, const Plan& plan) const {
    if (peers.empty()) return;
    record.discovery = {formed_after, GraphFigures::of(plan, peers), GraphFigures::of(plan, peers_at_end)};
    record.quiet_links = hops;
    record.quiet_links.resize(plan.nodes.size());
  }
};

// A node was sent a block. It is told again once the span has its end.
struct Hearing {
  NodeIndex node = 0;
  std::size_t disk = 0;
  BlockNumber block = 0;
  Span span;
};

// A shop was sent an event.
struct Told {
  NodeIndex node = 0;
  std::uint32_t shop = 0;
  std::string cursor;
  ShopEvent event;
};

// How the share has gone since this machine's lab started. Each takes the place of the last.
struct ShareReport {
  Duration up_at{};           // when all its nodes had started
  std::size_t unsettled = 0;  // honest nodes that lacked links, or were not ready, at time 0
  Conditions conditions;
  std::vector<Traffic> traffic;  // by slot
  std::vector<Span> fault_spans;

  bool finished = false;  // only the last has what the adversaries and the chain saw:
  std::vector<Witnessed> witnessed;
  std::vector<std::pair<TxIndex, Sighting>> sightings;
  Settlements settlements;  // on machine 0, and without what the nodes heard
  Discovered discovered;
  Duration shops_until = kForever;
};

// The default is a whole testnet, and tells nobody.
struct Share {
  Placement placement;
  Duration nodes_start{};  // before time 0
  bool rejoins = false;    // the nodes' folders are as an earlier lab left them

  // All are called from many threads. An answer is told when it is sent for, and again when it comes.
  std::function<void(TxIndex submission, const Answer&)> on_answer;
  std::function<void(NodeIndex, const PoolHistory::Step&)> on_pool_step;
  std::function<void(const Hearing&)> on_hearing;
  std::function<void(const Witnessed&)> on_witnessed;  // by the chain
  std::function<void(const Told&)> on_told;
  std::function<void(std::string_view)> on_news;  // the next piece of machine 0's bulletin
  std::function<void(const ShareReport&)> on_report;
  // Tells a new history what earlier labs on this machine had read.
  std::function<void(NodeIndex, PoolHistory&)> recall;
  std::map<NodeIndex, Settlements::Hearings> heard;  // under those labs
  std::span<const Told> told;
  std::span<const std::string_view> news;
  std::filesystem::path stock;  // for the plan's payments; if none, they are kept beside the nodes
};

}  // namespace larkspur::lab
