#include "lab/estimators/next_hop_odds.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

// Relay 0 dials 1, which is near, and 2. Node 3 sends a payment for each of 400 keys by it.
NextHopOdds learnt_from(std::uint32_t by_the_near_peer) {
  Lessons lessons{{.nodes = std::vector<KnownNode>(4), .suspects = {0, 1, 2, 3}}};
  lessons.knowledge.nodes[0] = {.links = {{1, true, 0.01F}, {2, true, 0.1F}}, .outbound = 2};
  for (std::uint32_t key = 0; key < 400; ++key) {
    lessons.sightings.push_back({key});
    lessons.routes.push_back({3, {{3, 0}, {0, key < by_the_near_peer ? 1U : 2U}}});
  }
  return {lessons, lessons.knowledge};
}

TEST(NextHopOdds, FollowAClearPreferenceForNearPeers) {
  EXPECT_NEAR(learnt_from(380).of(0, 1), 1.9, 0.01);
  EXPECT_NEAR(learnt_from(380).of(0, 2), 0.1, 0.01);
}

TEST(NextHopOdds, AreEvenIfTheCountsCouldBeChance) { EXPECT_EQ(learnt_from(220).of(0, 1), 1); }

}  // namespace
}  // namespace larkspur::lab
