#include "lab/judge/shops/hostile_majority.hpp"

namespace larkspur::lab {

std::vector<Span> hostile_majorities(const Evidence& evidence, NodeIndex node) {
  struct Change {
    int links = 0, hostile = 0;
  };
  std::map<Duration, Change> changes;
  for (const auto& [peer, span, reserve] : evidence.record.links_of(evidence.plan, node)) {
    for (const auto& [at, step] : {std::pair(span.begin, 1), {span.end, -1}}) {
      changes[at].links += step;
      changes[at].hostile += evidence.plan.nodes[peer].honest() ? 0 : step;
    }
  }
  std::vector<Span> spans;
  int links = 0, hostile = 0;
  bool was_most = false;
  for (const auto& [at, change] : changes) {
    links += change.links;
    hostile += change.hostile;
    const bool is_most = hostile > 0 && 2 * hostile >= links;
    if (is_most && !was_most) spans.push_back({at, kForever});
    if (was_most && !is_most) spans.back().end = at;
    was_most = is_most;
  }
  return spans;
}

}  // namespace larkspur::lab
