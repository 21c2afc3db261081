#include "relay/overload.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

// One of `nodes` like nodes, so the pool takes that many times what this one admits.
struct Steady {
  // Returns the network's rate over the last second.
  std::uint64_t run(std::uint64_t offered, Duration span, std::uint64_t extra_deliveries = 0) {
    std::uint64_t second_ago = deliveries;
    for (const Time end = now + span; now < end; now += 1ms) {
      if (end - now == 1s) second_ago = deliveries;
      for (owed += offered; owed >= 1000 * nodes; owed -= 1000 * nodes) {
        const bool admitted = overload.admit(now);
        deliveries += admitted ? nodes : 0;
        refused += admitted ? 0 : 1;
      }
      deliveries += extra_deliveries / 1000;
      overload.review(now, deliveries);
    }
    return deliveries - second_ago;
  }

  std::uint64_t nodes = 10;
  Settings settings;
  Time now{};
  Overload overload{now, settings};
  std::uint64_t owed = 0;
  std::uint64_t deliveries = 0;
  std::uint64_t refused = 0;
};

TEST(Overload, NothingIsRefusedUpToTwiceThePeakNorInARushOfTwoSeconds) {
  Steady network;
  network.run(5900, 60s);
  network.run(3000, 10s);
  network.run(3000, 2s, 15'000);
  network.run(3000, 10s);
  EXPECT_EQ(network.refused, 0);
}

TEST(Overload, FarAboveThePeakTheNetworkSettlesJustAboveItAndRefusesNothingOnceItIsOver) {
  for (const std::uint64_t offered : {9000, 30'000}) {
    Steady network;
    EXPECT_NEAR(network.run(offered, 10s), 3600, 200);
    EXPECT_NEAR(network.run(offered, 60s), 3600, 200);
    network.run(3000, 100ms);
    const std::uint64_t refused = network.refused;
    network.run(3000, 5s);
    EXPECT_NEAR(network.run(5500, 10s), 5500, 20);
    EXPECT_EQ(network.refused, refused);
  }
}

TEST(Overload, BurstsThatAverageUnderThePeakDoNotKeepTheCapOn) {
  Steady network{.nodes = 1};
  network.run(100, 20s, 30'000);
  ASSERT_GT(network.refused, 0);
  const auto bursts = [&] {
    for (int count = 0; count < 5; ++count) {
      network.run(100, 1s, 4000);
      network.run(100, 1s);
    }
  };
  bursts();
  const std::uint64_t refused = network.refused;
  bursts();
  EXPECT_EQ(network.refused, refused);
}

TEST(Overload, AQuietWalletIsNotRefusedHoweverOthersFloodTheNetwork) {
  Steady network{.nodes = 1};
  network.run(15, 120s, 30'000);
  EXPECT_EQ(network.refused, 0);
}

}  // namespace
}  // namespace larkspur
