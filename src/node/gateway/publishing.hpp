// The rules of a gateway's lists that wallets depend on.
#pragma once

#include <bit>

#include "larkspur/protocol/time.hpp"

namespace larkspur::publishing {

// An entry is published between one and two of these after it reached the pool.
inline constexpr Duration kPeriod = std::chrono::milliseconds(500);
// Whoever is asked about a payment knows that it is new. So only the ids of this last stretch hide it.
inline constexpr Duration kRecent = std::chrono::seconds(10);
// A payment lives at least this long, so none is missed in a shorter absence.
inline constexpr Duration kShortestLife = std::chrono::minutes(4);

// The longest prefix that hides an id among so many recent ones. If 150 are to be expected, fewer than 100
// match once in 100,000 times.
inline unsigned prefix_bits_among(std::size_t ids) {
  return static_cast<unsigned>(std::bit_width(ids / 150 / 2));
}

}  // namespace larkspur::publishing
