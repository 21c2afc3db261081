// Who leaves a full table of strangers' connections: the oldest connection of the machine that has most.
//
// So one machine's flood pushes out only that machine. While there is room, nobody is pushed out, however
// many share an address. That matters for a Tor exit, whose visitors take a second or more to say anything.
//
// A flood from many machines pushes out everybody who is slow. So a quarter of the table is safe for machines
// whose places are being kept, the oldest places first: peers/kept_places.hpp.
#pragma once

#include <algorithm>
#include <vector>

#include "larkspur/protocol/net_address.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

struct CrowdMember {
  NetAddress machine;
  Duration standing{};  // the age of its machine's place, if it has one
};

// `callers` has an entry for each connection, the oldest first, and is not empty. Returns an index into it.
inline std::size_t oldest_of_most_crowded(const std::vector<CrowdMember>& callers) {
  std::vector<std::size_t> safe;
  for (std::size_t index = 0; index < callers.size(); ++index) {
    if (callers[index].standing > Duration{}) safe.push_back(index);
  }
  std::ranges::stable_sort(safe, std::greater(), [&](std::size_t index) { return callers[index].standing; });
  safe.resize(std::min(safe.size(), callers.size() / 4));

  std::vector<std::pair<NetAddress, std::size_t>> places;
  places.reserve(callers.size());
  for (const CrowdMember& caller : callers) places.emplace_back(caller.machine, places.size());
  std::ranges::sort(places);

  std::size_t oldest = 0;
  std::size_t most = 0;
  for (std::size_t first = 0, end = 0; first < places.size(); first = end) {
    while (end < places.size() && places[end].first == places[first].first) ++end;
    if (end - first == 1 && std::ranges::find(safe, places[first].second) != safe.end()) continue;
    if (end - first < most || (end - first == most && places[first].second > oldest)) continue;
    most = end - first;
    oldest = places[first].second;
  }
  return oldest;
}

}  // namespace larkspur
