// Who leaves a full table of strangers' connections: the oldest connection of the machine that has most.
//
// So one machine's flood pushes out only that machine. While there is room, nobody is pushed out, however
// many share an address. That matters for a Tor exit, whose visitors take a second or more to say anything.
#pragma once

#include <algorithm>
#include <vector>

#include "larkspur/protocol/net_address.hpp"

namespace larkspur {

// `machines` has an entry for each connection, the oldest first, and is not empty. Returns a place in it.
inline std::size_t oldest_of_most_crowded(const std::vector<NetAddress>& machines) {
  std::vector<std::pair<NetAddress, std::size_t>> places;
  places.reserve(machines.size());
  for (const NetAddress& machine : machines) places.emplace_back(machine, places.size());
  std::ranges::sort(places);

  std::size_t oldest = 0;
  std::size_t most = 0;
  for (std::size_t first = 0, end = 0; first < places.size(); first = end) {
    while (end < places.size() && places[end].first == places[first].first) ++end;
    if (end - first < most || (end - first == most && places[first].second > oldest)) continue;
    most = end - first;
    oldest = places[first].second;
  }
  return oldest;
}

}  // namespace larkspur
