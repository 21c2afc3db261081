// What partitions give away. No stem crosses a cut, so a payment that is made during one surfaces on its
// sender's side. Each cut thus narrows the crowd, whatever the route.
#pragma once

#include <cmath>

#include "lab/estimators/uptime.hpp"

namespace larkspur::lab {

// By node: how well its sides fit those on which the key's payments surfaced. The best suspects have 1.
inline std::vector<double> fit_of_sides(const Knowledge& knowledge, const Sightings& sightings,
                                        const KeyHistory& key) {
  // The weight of a payment that crossed before the cut, and then stayed unseen for longer than
  // `kLongestUnseen`.
  constexpr double kOnTheOtherSide = 0.01;
  std::vector<int> misses(knowledge.nodes.size());  // less those of a node that is never cut off
  for (const auto& [span, cut_off] : knowledge.cuts) {
    int beyond = 0;
    for (const std::uint32_t tx : key) {
      const Sighting& first = sightings[tx].sightings.front();
      if (first.at > span.begin + kLongestUnseen && first.at < span.end)
        beyond += std::ranges::binary_search(cut_off, first.from) ? 1 : -1;
    }
    for (const NodeIndex node : cut_off) misses[node] -= beyond;
  }
  int least = std::numeric_limits<int>::max();
  for (const NodeIndex node : knowledge.suspects) least = std::min(least, misses[node]);
  std::vector<double> fit(misses.size());
  for (const NodeIndex node : knowledge.suspects) fit[node] = std::pow(kOnTheOtherSide, misses[node] - least);
  return fit;
}

}  // namespace larkspur::lab
