#include "lab/sim/graph_watch.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kLookEvery = 1s;

}  // namespace

GraphWatch::GraphWatch(Stage& stage, std::span<const std::unique_ptr<Host>> hosts, Duration start)
    : stage_(stage),
      hosts_(hosts.first(stage.nodes())),
      start_(start),
      next_look_(stage.plan.discovers() ? start : kForever) {
  if (stage.plan.discovers()) stage.record.discovery.emplace();
}

Graph GraphWatch::look() const {
  Graph graph;
  for (const auto& host : hosts_) graph.push_back(host->outbound());
  return graph;
}

void GraphWatch::advance(Duration now) {
  if (now + stage_.window < next_look_) return;
  next_look_ += kLookEvery;
  const Plan& plan = stage_.plan;
  DiscoveryFigures& figures = *stage_.record.discovery;
  if (figures.formed_after == kForever && is_formed(plan, look())) figures.formed_after = now - start_;
  if (now + stage_.window >= Duration{} && !std::exchange(load_began_, true)) {
    figures.at_start = GraphFigures::of(plan, look());
    stage_.find_hostile_neighbours(with_graph(plan, look()));
  }
  if (const std::chrono::minutes next(figures.by_minute.size() + 1); now >= next && next <= plan.load_end)
    figures.by_minute.push_back(GraphFigures::of(plan, look()));
  if (stage_.graph.empty() && now >= plan.load_end / 2) stage_.graph = look();
}

void GraphWatch::finish() {
  if (!stage_.plan.discovers()) return;
  if (stage_.graph.empty()) stage_.graph = look();
  stage_.record.discovery->at_end = GraphFigures::of(stage_.plan, look());
}

}  // namespace larkspur::lab
