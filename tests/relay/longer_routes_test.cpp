// Routes that grow, shrink and flap, on lines with room to spare: relay/links/plateau.hpp and uplink.hpp.
#include <gtest/gtest-spi.h>

#include "relay/links/plateau.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

// A public node, and a home node that has no other peer.
struct Relayed {
  Relayed() { star.load(kSettle); }

  void set_round_trips(Duration trip, bool at_home) {
    for (TestLink* link : star.feeds) link->out.latency = link->back.latency = trip / 2;
    if (at_home) to_home.out.latency = to_home.back.latency = trip / 2;
  }
  // Goes on at the usual rate, and notes how long the home node lacks anything.
  void load(Duration time) {
    for (const Time end = star.network.time() + time; star.network.time() < end;) {
      awaited.emplace_back(star.network.time(), star.load(200ms));
      while (!awaited.empty() && home_node.has(awaited.front().second)) awaited.pop_front();
      if (!awaited.empty()) slowest = std::max(slowest, star.network.time() - awaited.front().first);
    }
  }

  Star star{listening()};
  TestNode& home_node = star.network.add(home());
  TestLink& to_home = star.network.dial(home_node, star.leaf);
  std::deque<std::pair<Time, std::vector<RawTx>>> awaited;
  Duration slowest{};
};

// Public nodes that hear of each payment from one of their number.
struct Meshed {
  Meshed() { load(5s); }

  void set_round_trips(Duration trip) {
    for (TestLink* link : star.mesh) link->out.latency = link->back.latency = trip / 2;
  }
  void load(Duration time) {
    for (const Time end = star.network.time() + time; star.network.time() < end; star.nonce += 40) {
      awaited.emplace_back(star.network.time(), payments(star.nonce, 40));
      star.network.inject(*star.hubs[star.nonce / 40 % star.hubs.size()], awaited.back().second);
      star.network.run(100ms);
      const auto has_oldest = [&](const TestNode* hub) { return hub->has(awaited.front().second); };
      while (!awaited.empty() && std::ranges::all_of(star.hubs, has_oldest)) awaited.pop_front();
      if (!awaited.empty()) slowest = std::max(slowest, star.network.time() - awaited.front().first);
    }
  }
  void grow_slowly_and_shrink() {
    for (const Duration trip : {500ms, 875ms, 1250ms, 1625ms}) {
      set_round_trips(trip);
      load(1s);
    }
    load(4s);
    set_round_trips(20ms);
  }

  Star star;
  std::deque<std::pair<Time, std::vector<RawTx>>> awaited;
  Duration slowest{};
};

TEST(LongerRoutes, OfAPublicNodeDoNotHoldUpItsHomeNode) {
  Relayed world;
  world.set_round_trips(1100ms, false);
  world.load(20s);
  EXPECT_LT(world.slowest, 2s);
}

TEST(LongerRoutes, ToAHomeNodesOnlyPeerDoNotKeepItsRequestsSmall) {
  for (const Duration trip : {600ms, 1100ms}) {
    Relayed world;
    world.set_round_trips(trip, true);
    world.load(15s);
    EXPECT_LT(world.slowest, 6s);
  }
}

TEST(LongerRoutes, ThatFlapMakeNoPaymentLate) {
  for (const auto& [trip, period] : {std::pair(1100ms, 4s), std::pair(1600ms, 2s)}) {
    Relayed world;
    for (Duration time{}; time < 40s; time += 2 * period) {
      world.set_round_trips(trip, true);
      world.load(period);
      world.set_round_trips(20ms, true);
      world.load(period);
    }
    EXPECT_LT(world.slowest, 6s);
  }
}

TEST(LongerRoutes, AllOverANetworkMakeNoPaymentLateAndLeaveNoTraceOnceTheyShrink) {
  for (const Duration time : {6s, 16s}) {
    Meshed world;
    world.set_round_trips(1200ms);
    world.load(time);
    world.set_round_trips(20ms);
    world.load(6s);
    EXPECT_LT(world.slowest, kPromised);
    EXPECT_LT(world.awaited.size(), 10);
  }
}

// That looks like a queue, until the window has drained.
TEST(LongerRoutes, ThatGrowLittleByLittleBringOnlyABriefLimit) {
  Relayed world;
  for (Duration trip = 130ms; trip <= 1300ms; trip += 130ms) {
    world.set_round_trips(trip, false);
    world.load(400ms);
  }
  world.load(20s);
  EXPECT_LT(world.slowest, kPromised);
}

TEST(LongerRoutes, ThatLimitEveryNodeAtOnceDoNotLeaveTheLimitsKeepingEachOtherInForce) {
  Meshed world;
  world.grow_slowly_and_shrink();
  world.load(35s);
  EXPECT_LT(world.awaited.size(), 20);
}

TEST(LongerRoutes, ThatGrowLittleByLittleAllOverANetworkMakeNoPaymentLate) {
  Meshed world;
  world.grow_slowly_and_shrink();
  world.load(15s);
  EXPECT_LT(world.slowest, kPromised);
}

TEST(LongerRoutes, AreStatedOnceTheyHaveSettledAndOnlyUntilTheyShrink) {
  Relayed world;
  const auto stated = [&] { return world.to_home.back.all<wire::Status>().back().distance_centiseconds; };
  world.set_round_trips(600ms, false);
  world.load(tuning::kRouteSettles / 2);
  EXPECT_EQ(stated(), 2);
  world.load(tuning::kRouteSettles);
  EXPECT_EQ(stated(), 60);
  world.set_round_trips(20ms, false);
  world.load(2 * tuning::kTallyPeriod);
  EXPECT_EQ(stated(), 2);
}

TEST(Plateau, ShowsDistanceOnlyIfTheDelayStaysWhileTheLoadHalvesOrIsNone) {
  const auto ignores_load = [](Duration last_trip, std::size_t first_load, std::size_t last_load) {
    Plateau plateau;
    plateau.note(Time{0s}, 600ms, first_load);
    plateau.note(Time{1s}, 600ms, first_load);
    EXPECT_FALSE(plateau.ignores_load());
    plateau.note(Time{2s}, last_trip, last_load);
    return plateau.ignores_load();
  };
  EXPECT_TRUE(ignores_load(650ms, 400, 200));
  EXPECT_TRUE(ignores_load(650ms, 0, 0));
  EXPECT_FALSE(ignores_load(600ms, 400, 300));
  EXPECT_FALSE(ignores_load(300ms, 400, 200));
}

}  // namespace
}  // namespace larkspur::testing
