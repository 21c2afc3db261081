#include "lab/judge/record/graph.hpp"

#include <boost/pending/disjoint_sets.hpp>
#include <set>

namespace larkspur::lab {

bool is_formed(const Plan& plan, const Graph& graph) {
  boost::disjoint_sets_with_storage<> islands(graph.size());
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    if (plan.nodes[node].honest() &&
        graph[node].size() < std::min<std::size_t>(plan.nodes[node].links, plan.peer_slots(node)))
      return false;
    for (const NodeIndex peer : graph[node]) islands.union_set(node, peer);
  }
  std::set<std::size_t> honest_islands;
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    if (plan.nodes[node].honest()) honest_islands.insert(islands.find_set(std::size_t{node}));
  }
  return honest_islands.size() <= 1;
}

Plan with_graph(Plan plan, const Graph& graph) {
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    plan.nodes[node].connect = graph[node];
    plan.nodes[node].links = static_cast<std::uint32_t>(graph[node].size());
  }
  return plan;
}

GraphFigures GraphFigures::of(const Plan& plan, const Graph& graph) {
  GraphFigures figures;
  const auto hostile = [&](NodeIndex node) { return !plan.nodes[node].honest(); };
  std::vector<std::size_t> inbound(graph.size());
  double nodes = 0, links = 0, hostile_links = 0, home_links = 0, hostile_home_links = 0;
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    for (const NodeIndex peer : graph[node]) {
      if (!hostile(peer)) figures.most_inbound = std::max(figures.most_inbound, ++inbound[peer]);
    }
    if (hostile(node)) continue;
    const auto to_adversaries = std::ranges::count_if(graph[node], hostile);
    ++nodes;
    links += static_cast<double>(graph[node].size());
    hostile_links += static_cast<double>(to_adversaries);
    if (plan.nodes[node].kind == NodeKind::kHome) {
      home_links += static_cast<double>(graph[node].size());
      hostile_home_links += static_cast<double>(to_adversaries);
    }
    if (to_adversaries > 0 && to_adversaries == std::ssize(graph[node])) ++figures.eclipsed;
  }
  figures.outbound = links / std::max(nodes, 1.0);
  figures.hostile_share = hostile_links / std::max(links, 1.0);
  figures.hostile_share_home = hostile_home_links / std::max(home_links, 1.0);
  return figures;
}

}  // namespace larkspur::lab
