#include "lab/estimators/stem_ends.hpp"

namespace larkspur::lab {

std::vector<StemEnd> find_stem_ends(const Knowledge& knowledge, const Sightings& sightings,
                                    const KeyHistory& key) {
  constexpr Duration kBetweenRepeats = std::chrono::seconds(3);
  std::vector<StemEnd> all;
  for (const std::uint32_t tx : key) {
    std::vector<NodeIndex> shown_by;
    for (const Sighting& seen : sightings[tx].sightings) {
      const bool stem = seen.phase == Phase::kStem;
      // A relay that launches what a spy swallowed adds nothing.
      if (knowledge.nodes[seen.from].spy) continue;
      if (!stem && (!seen.launch || std::ranges::count(shown_by, seen.from) > 0)) continue;
      const NodeIndex to = seen.traced_to != kNoNode ? seen.traced_to : seen.spy;
      all.push_back({seen.at, seen.from, stem ? to : kNoNode, seen.hops, !shown_by.empty()});
      shown_by.push_back(seen.from);
      if (seen.passed_to != kNoNode) break;  // the rest of its way is the spy's choice
    }
  }
  std::vector<StemEnd> kept;
  for (std::size_t index = 0; index < all.size(); ++index) {
    const StemEnd& clue = all[index];
    const bool inside_run = index > 0 && index + 1 < all.size() && clue.same_place(all[index - 1]) &&
                            clue.same_place(all[index + 1]);
    if (!inside_run || clue.at >= kept.back().at + kBetweenRepeats) kept.push_back(clue);
  }
  return kept;
}

}  // namespace larkspur::lab
