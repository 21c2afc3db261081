#include "lab/estimators/route_odds.hpp"

#include <numeric>

namespace larkspur::lab {
namespace {

// Each level of detail starts as if it had seen this many examples like those of the level before.
constexpr double kBorrowedExamples = 3;

Manner at_level(Manner manner, std::size_t level) {
  if (level < 2) manner.detail = 0;
  if (level < 1) std::tie(manner.after, manner.rare) = std::pair(Manner::After::kNothing, false);
  return manner;
}

// Of the way by which the stem first reached `node`.
std::size_t shape_to(const Knowledge& knowledge, const Route& route, NodeIndex node) {
  std::vector<Step> steps;  // the last one first
  while (node != route.source) {
    const auto hop = std::ranges::find(route.stem, node, &Route::Hop::to);
    if (hop == route.stem.end() || knowledge.nodes[hop->from].spy || steps.size() == 3)
      return shape::kUnknown;
    steps.push_back(step_to(knowledge.nodes[node].kind, knowledge.link(hop->from, node).outbound));
    node = hop->from;
  }
  if (steps.empty()) return shape::kAtSender;
  if (steps.back() != Step::kOutward) return shape::kUnknown;
  if (steps.size() == 1) return shape::kAtFirstHop;
  return steps.size() == 2 ? shape::beyond_first_hop(steps[0]) : shape::beyond_first_hop(steps[1], steps[0]);
}

bool leaves_by_a_peer(const KnownNode& source, const Route& route) {
  return std::ranges::any_of(route.stem, [&](const Route::Hop& hop) {
    return hop.from == route.source && std::ranges::count(source.side(true), hop.to, &KnownLink::peer) > 0;
  });
}

double sum_of(const RouteOdds::ByShape& counts) { return std::reduce(counts.begin(), counts.end()); }

}  // namespace

void RouteOdds::count(const Lessons& lessons, const KeyHistory& key, std::span<const Surfacing> surfacings) {
  if (key.empty()) return;
  const NodeKind sender = lessons.knowledge.nodes[lessons.routes[key.front()].source].kind;
  ++keys_[sender];
  for (const Surfacing& surfacing : surfacings) {
    const Route& route = lessons.routes[key[surfacing.payments.front()]];
    if (const KnownNode& source = lessons.knowledge.nodes[route.source]; source.has_quiet_links()) {
      ++of_quiet_senders_;
      by_peers_ += leaves_by_a_peer(source, route);
    }
    for (const auto& [node, chance, manner] : surfacing.places) {
      // A launcher's chance already allows for its being the wrong node, unless the right one is a spy.
      const bool knowable = manner.how == Manner::How::kFirstLaunch && route.launcher != kNoNode &&
                            !lessons.knowledge.nodes[route.launcher].spy;
      const double weight = knowable ? static_cast<double>(node == route.launcher) : chance;
      for (std::size_t level = 0; level < counts_.size(); ++level)
        counts_[level][at_level(manner, level)][sender][shape_to(lessons.knowledge, route, node)] += weight;
    }
    for (const std::uint32_t payment : surfacing.payments) {
      if (payment + 1 == key.size()) continue;
      ++chances_to_change_;
      changes_ += !surfacing.keeps(payment);
    }
  }
}

double RouteOdds::share_of(NodeKind sender) const {
  return (keys_[sender] + 0.5) / (keys_[NodeKind::kPublic] + keys_[NodeKind::kHome] + 1);
}

RouteOdds::ByShape RouteOdds::odds(NodeKind sender, Manner manner) const {
  // Of a manner that the rehearsal never showed, it is safest to think that the node was the sender.
  ByShape chances;
  chances.fill(0.2 / (shape::kCount - 2));
  chances[shape::kUnknown] = chances[shape::kAtSender] = 0.4;
  double of_this_kind = share_of(sender);
  for (std::size_t level = 0; level < counts_.size(); ++level) {
    const auto found = counts_[level].find(at_level(manner, level));
    if (found == counts_[level].end()) break;
    const ByKind<ByShape>& counts = found->second;
    const double examples = sum_of(counts[sender]);
    for (std::size_t each = 0; each < shape::kCount; ++each)
      chances[each] =
          (counts[sender][each] + kBorrowedExamples * chances[each]) / (examples + kBorrowedExamples);
    of_this_kind = (examples + kBorrowedExamples * of_this_kind) /
                   (sum_of(counts[NodeKind::kPublic]) + sum_of(counts[NodeKind::kHome]) + kBorrowedExamples);
  }
  for (double& chance : chances) chance *= of_this_kind / share_of(sender);
  return chances;
}

}  // namespace larkspur::lab
