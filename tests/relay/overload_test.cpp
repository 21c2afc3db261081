#include "relay/overload.hpp"

#include <gtest/gtest-spi.h>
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
      overload.review(now, deliveries, heard);
    }
    return deliveries - second_ago;
  }

  std::uint64_t nodes = 10;
  std::ptrdiff_t heard = 5;
  Settings settings;
  Time now{};
  Overload overload{now, settings};
  std::uint64_t owed = 0;
  std::uint64_t deliveries = 0;
  std::uint64_t refused = 0;
};

TEST(Overload, NothingIsRefusedJustAboveThePeakNorInARushOfHeldBackPayments) {
  Steady network;
  network.run(3500, 60s);
  network.run(3000, 10s);
  network.run(3000, 8s, 15'000);
  network.run(3000, 10s);
  EXPECT_EQ(network.refused, 0);
}

TEST(Overload, ANodeThatStartsDuringARushRefusesNothing) {
  Steady network;
  network.run(3000, 8s, 15'000);
  EXPECT_EQ(network.refused, 0);
}

TEST(Overload, ANodeThatStartsDuringAShortRushRefusesNothing) {
  Steady network;
  network.run(3000, 2500ms, 15'000);
  network.run(3000, 5s, 2000);
  EXPECT_EQ(network.refused, 0);
}

TEST(Overload, NorDoesOneThatWasFrozenAsASpikeBegan) {
  Steady network;
  network.run(400, 5s);
  network.now += 3s;
  network.run(3000, 4s, 9000);
  network.run(3000, 5s);
  EXPECT_EQ(network.refused, 0);
}

TEST(Overload, OneThatFoundTheNetworkIdleCutsWithinFiveSeconds) {
  Steady network;
  network.overload.found_idle();
  EXPECT_NEAR(network.run(9000, 5s), 3200, 150);
}

TEST(Overload, AnEmptyPoolDoesNotMakeItForgetWhatItsWalletsHaveBeenSending) {
  Steady network;
  network.run(3000, 5s);
  network.overload.found_idle();
  network.run(3000, 3s, 15'000);
  EXPECT_EQ(network.refused, 0);
}

TEST(KnownIssue, AWalletThatBeginsJustBeforeARushIsNotRefused) {
  Steady network;
  network.run(0, 5s);
  network.run(1000, 1s);
  network.run(1000, 3s, 15'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(network.refused, 0), "refused");
}

// For its first seconds that looks just like a rush.
TEST(Overload, ButOneThatStartsIntoThriceThePeakCutsOnceARushWouldBeOver) {
  Steady network;
  EXPECT_NEAR(network.run(9000, 5s + tuning::kPromisedSpread), 3200, 150);
}

TEST(Overload, FarAboveThePeakTheNetworkSoonSettlesJustAboveItAndRefusesNothingOnceItIsOver) {
  for (const std::uint64_t offered : {5000, 9000, 30'000}) {
    Steady network;
    network.run(400, 5s);
    EXPECT_NEAR(network.run(offered, offered == 5000 ? 5s : 3s), 3200, 150);
    EXPECT_NEAR(network.run(offered, 60s), 3200, 150);
    network.run(3000, 100ms);
    const std::uint64_t refused = network.refused;
    network.run(3000, 5s);
    EXPECT_NEAR(network.run(3500, 10s), 3500, 20);
    EXPECT_EQ(network.refused, refused);
  }
}

TEST(Overload, WalletsThatSlowDownAreSparedEvenIfTheCutWasTooDeep) {
  Steady network;
  network.run(400, 5s);
  ASSERT_LT(network.run(9000, 3s, 5000) - 5000, 2500);
  network.run(3000, 1s);
  const std::uint64_t refused = network.refused;
  network.run(3000, 5s);
  EXPECT_EQ(network.refused, refused);
}

TEST(Overload, ACutEndsSoonAfterOthersFloodButOutlastsAFaultThatStopsSomeNodes) {
  for (const std::uint64_t nodes_left : {1, 7}) {
    Steady network;
    network.run(400, 5s);
    network.run(9000, 5s);
    network.nodes = nodes_left;
    EXPECT_NEAR(network.run(900 * nodes_left, 4s) / nodes_left, nodes_left == 1 ? 900 : 320, 30);
    EXPECT_NEAR(network.run(900 * nodes_left, 10s), nodes_left == 1 ? 900 : 3200, 150);
  }
}

TEST(Overload, ANodeThatIsCutOffDuringOneTakesNextToNothingButNotForEver) {
  Steady network;
  network.run(400, 5s);
  network.run(9000, 5s);
  network.nodes = 1;
  network.heard = 2;
  EXPECT_NEAR(network.run(900, 12s), tuning::kLeastWalletRate, 2);
  EXPECT_NEAR(network.run(900, tuning::kPromisedCatchUp), 900, 2);
}

TEST(Overload, AChainOnFastLinksCanRaiseThePoint) {
  Steady network{.settings = {.overload_per_second = 36'000}};
  network.run(400, 5s);
  EXPECT_NEAR(network.run(30'000, 20s), 30'000, 20);
  EXPECT_NEAR(network.run(90'000, 20s), 32'000, 1500);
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
