// The peer graph that discovery made, and its figures.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// Each node's outbound peers at one moment. The supernode's links are not in it.
using Graph = std::vector<std::vector<NodeIndex>>;

// Whether every honest node has as many outbound links as the plan would have given it, and all honest nodes
// are joined by some path.
bool is_formed(const Plan& plan, const Graph& graph);

// The plan, with these links in the place of those that it drew: what the estimators are given.
Plan with_graph(Plan plan, const Graph& graph);

struct GraphFigures {
  double outbound = 0;            // the mean of honest nodes
  std::size_t most_inbound = 0;   // at any honest node
  double hostile_share = 0;       // of honest nodes' outbound links
  double hostile_share_home = 0;  // of home nodes' alone
  std::size_t eclipsed = 0;       // honest nodes whose outbound peers are all adversaries

  static GraphFigures of(const Plan& plan, const Graph& graph);
};

struct DiscoveryFigures {
  Duration formed_after = kForever;     // from the nodes' start
  GraphFigures at_start;                // of the load
  GraphFigures at_end;                  // of the run
  std::vector<GraphFigures> by_minute;  // after each minute of the load
};

}  // namespace larkspur::lab
