// How long discovery waits before it tries an address again. journal/discovery.md has the reasons.
#pragma once

#include <algorithm>

#include "larkspur/protocol/time.hpp"

namespace larkspur::retry {

inline constexpr Duration kShortestWait = std::chrono::milliseconds(250);
// The longest waits. Public nodes heal a partition, and the 30 s to catch up start at the heal. A home node
// that has links saves its bytes.
inline constexpr Duration kAloneWait = std::chrono::seconds(2);
inline constexpr Duration kPublicWait = std::chrono::seconds(8);
inline constexpr Duration kIdleWait = std::chrono::minutes(30);

// The wait for a node that is missing and needed. It is a small share of the absence, so finding the node
// adds little to the outage itself. Doubling would add up to half.
inline Duration after_absence(Duration absence, Duration longest) {
  constexpr int kTriesInAnAbsence = 32;
  return std::clamp(absence / kTriesInAnAbsence, kShortestWait, longest);
}

// The wait for any other. It doubles with every second failure.
inline Duration backoff(Duration first, std::uint8_t failures, Duration longest) {
  return std::min(first * (1 << std::min(failures / 2, 16)), longest);
}

inline void count_failure(std::uint8_t& failures) { failures += failures < UINT8_MAX ? 1 : 0; }

}  // namespace larkspur::retry
