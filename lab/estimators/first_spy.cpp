#include "lab/estimators/first_spy.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

// Own payments leave by outbound links, and home nodes relay the fewest stems.
double suspicion(const Knowledge& knowledge, NodeIndex from, NodeIndex spy, Phase phase) {
  if (phase == Phase::kStem && knowledge.nodes[from].has_quiet_link_to(spy)) return 5;
  const double at_home = knowledge.nodes[from].kind == NodeKind::kHome ? 1 : 0;
  return 1 + at_home + (phase == Phase::kStem && knowledge.link(from, spy).outbound ? 2 : 0);
}

}  // namespace

bool came_by_quiet_link(const Knowledge& knowledge, const Sighting& seen) {
  return seen.phase == Phase::kStem && seen.traced_to == kNoNode &&
         knowledge.nodes[seen.from].has_quiet_link_to(seen.spy);
}

Guess first_spy(const Knowledge& knowledge, const SeenTransaction& seen) {
  for (const Sighting& sighting : seen.sightings) {
    if (knowledge.nodes[sighting.from].spy) continue;
    return {sighting.from, suspicion(knowledge, sighting.from, sighting.spy, sighting.phase)};
  }
  return {knowledge.suspects.front()};
}

Guess first_stem(const Knowledge& knowledge, const SeenTransaction& seen) {
  for (const Phase phase : {Phase::kStem, Phase::kFluff}) {
    const std::vector<Report> found = reports(knowledge, seen.sightings, phase);
    if (!found.empty()) return {found[0].from, suspicion(knowledge, found[0].from, found[0].spy, phase)};
  }
  return {knowledge.suspects.front()};
}

std::vector<Report> reports(const Knowledge& knowledge, std::span<const Sighting> sightings, Phase phase) {
  std::vector<Report> all, earliest;
  for (const Sighting& sighting : sightings) {
    if (sighting.phase != phase || knowledge.nodes[sighting.from].spy) continue;
    all.push_back({sighting.from,
                   to_seconds(sighting.at) - knowledge.link(sighting.from, sighting.spy).latency,
                   sighting.spy, sighting.launch});
  }
  std::ranges::stable_sort(all, {}, &Report::at);
  for (const Report& report : all) {
    const auto known = std::ranges::find(earliest, report.from, &Report::from);
    (known == earliest.end() ? earliest.emplace_back(report) : *known).launch |= report.launch;
  }
  return earliest;
}

}  // namespace larkspur::lab
