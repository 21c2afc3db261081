#include "relay/stem/stem_routes.hpp"
#include "tests/relay/test_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// Routes over links whose addresses are their numbers: outbound from 0, and inbound from 100.
struct Router {
  explicit Router(const Settings& given, std::uint64_t seed = 0, std::vector<AddressKey> first_hops = {})
      : settings(given),
        random(seed_of(seed)),
        owner(make_stem_routes(Time{}, {settings, pool, random, links}, std::move(first_hops))) {
    for (std::uint16_t number = 0; number < 8; ++number) open(number, kOutbound);
    for (std::uint16_t number = 100; settings.listens && number < 120; ++number) open(number, kInbound);
  }
  void open(std::uint16_t number, Direction direction) {
    links.open(Time{}, PeerId{number}, {direction, AddressKey{number}}, number + 1U);
  }
  void close(PeerId peer) {
    links.close(peer);
    routes.disconnected(peer);
  }
  // For a stem never seen before.
  std::optional<PeerId> next_hop(PeerId from) {
    return routes.next_hop(from, TxId::of(std::bit_cast<std::array<std::uint8_t, 4>>(++stems)));
  }
  void next_epoch() { routes.rotate_if_due(time += 100 * settings.epoch); }
  void swallow(PeerId hop, int payments) {
    for (int count = 0; count < payments && routes.first_hop(0) == hop; ++count) {
      routes.first_hop(1);
      routes.judge_first_hop(links[hop].address, false);
    }
  }

  Settings settings;
  NaivePool pool;
  Random random;
  Links links{settings};
  std::unique_ptr<StemRoutes> owner;
  StemRoutes& routes = *owner;
  Time time{};
  std::uint32_t stems = 0;
};

TEST(Routes, EachPeerIsPinnedForTheEpoch) {
  for (const char* name : {"default", "textbook"}) {
    Router router(pinned(stem_relay(design(name))));
    for (const PeerId from : router.links.all()) {
      const auto hop = router.next_hop(from);
      ASSERT_TRUE(hop);
      for (int count = 0; count < 20; ++count) EXPECT_EQ(router.next_hop(from), hop);
    }
  }
}

TEST(Routes, ByDefaultEachStemDrawsItsOwnWayInItsDirectionAndInwardsThatMayBeBack) {
  Router router(stem_relay());
  for (const auto& [from, choices] : {std::pair{PeerId{100}, 20}, std::pair{PeerId{0}, 7}}) {
    std::map<PeerId, int> counts;
    for (int stem = 0; stem < 1000 * choices; ++stem) ++counts[router.next_hop(from).value()];
    EXPECT_EQ(counts.size(), choices);
    EXPECT_EQ(counts.contains(from), router.links[from].direction == kInbound);
    for (const auto& [hop, count] : counts) {
      EXPECT_EQ(router.links[hop].direction, router.links[from].direction);
      EXPECT_NEAR(count, 1000, 120);
    }
  }
}

TEST(Routes, EachStemFromAnOutboundPeerTossesItsOwnCoinButOnlyOnceInAnEpoch) {
  Router router(home());
  int ended = 0;
  for (int stem = 0; stem < 5000; ++stem) ended += router.next_hop(PeerId{0}) ? 0 : 1;
  EXPECT_NEAR(ended / 5000.0, router.settings.fluff_chance, 0.025);

  std::set<std::optional<PeerId>> ever;
  for (int epoch = 0; epoch < 200; ++epoch, router.next_epoch()) {
    const auto hop = router.routes.next_hop(PeerId{0}, TxId{});
    for (int again = 0; again < 5; ++again) ASSERT_EQ(router.routes.next_hop(PeerId{0}, TxId{}), hop);
    ever.insert(hop);
  }
  EXPECT_EQ(ever.size(), 8);
}

TEST(Routes, ByDefaultAPublicNodeEndsItsShareOfStemsFromOutboundPeersAndNoneFromInboundOnes) {
  Router router(listening());
  int ended = 0;
  for (int stem = 0; stem < 5000; ++stem) {
    ASSERT_TRUE(router.next_hop(PeerId{100}));
    ended += router.next_hop(PeerId{0}) ? 0 : 1;
  }
  EXPECT_NEAR(ended / 5000.0, router.settings.fluff_chance, 0.025);
}

TEST(Routes, PinnedWovenOnesKeepTheirDirectionAndNeverTurnBack) {
  for (const Settings& settings : {pinned(stem_relay()), pinned(home_relay())}) {
    Router router(settings);
    for (int epoch = 0; epoch < 50; ++epoch, router.next_epoch()) {
      for (const PeerId from : router.links.all()) {
        const PeerId hop = router.next_hop(from).value();
        EXPECT_NE(hop, from);
        EXPECT_EQ(router.links[hop].direction, router.links[from].direction);
      }
    }
  }
}

TEST(Routes, TheTextbookUsesTwoOutboundRelaysAnEpoch) {
  Router router(stem_relay(design("textbook")));
  std::set<PeerId> ever;
  for (int epoch = 0; epoch < 50; ++epoch, router.next_epoch()) {
    std::set<PeerId> relays{router.routes.first_hop(0).value()};
    for (const PeerId from : router.links.inbound()) relays.insert(router.next_hop(from).value());
    EXPECT_EQ(relays.size(), 2);
    ever.merge(relays);
  }
  EXPECT_EQ(std::vector(ever.begin(), ever.end()), router.links.outbound());
}

TEST(Routes, RotationDrawsEveryOtherPeerEquallyOften) {
  Router router(home_relay());
  std::map<PeerId, int> counts;
  for (int epoch = 0; epoch < 7000; ++epoch, router.next_epoch()) ++counts[*router.next_hop(PeerId{0})];
  EXPECT_EQ(counts.size(), 7);
  for (const auto& [peer, count] : counts) EXPECT_NEAR(count, 1000, 120);
}

TEST(Routes, PinnedWovenOnesSeldomMerge) {
  Router router(pinned(stem_relay()));
  for (int epoch = 0; epoch < 50; ++epoch, router.next_epoch()) {
    std::set<PeerId> used;
    for (const PeerId from : router.links.all()) used.insert(router.next_hop(from).value());
    // The last peer of each direction may find only itself unused.
    EXPECT_GE(used.size(), router.links.all().size() - 2);
  }
}

TEST(Routes, EachRouteFromAnOutboundPeerEndsByItselfAndNoneFromAnInboundOneDoes) {
  for (const Settings& settings : {listening(), home()}) {
    Router router(pinned(settings));
    const double chance = router.settings.fluff_chance;
    int first = 0;
    int both = 0;
    for (int epoch = 0; epoch < 5000; ++epoch, router.next_epoch()) {
      ASSERT_TRUE(!settings.listens || router.next_hop(PeerId{100}));
      if (router.next_hop(PeerId{0})) continue;
      ASSERT_FALSE(router.next_hop(PeerId{0}));
      ++first;
      both += router.next_hop(PeerId{1}) ? 0 : 1;
    }
    EXPECT_NEAR(first / 5000.0, chance, 0.025);
    EXPECT_NEAR(both / 5000.0, chance * chance, 0.015);
  }
}

TEST(Routes, ATextbookPublicNodeEndsStemsInItsShareOfEpochs) {
  Router router(listening(design("textbook")));
  int ended = 0;
  for (int epoch = 0; epoch < 5000; ++epoch, router.next_epoch()) {
    ended += router.next_hop(PeerId{100}) ? 0 : 1;
  }
  EXPECT_NEAR(ended / 5000.0, router.settings.fluff_chance, 0.025);
}

TEST(FirstHop, IsOutboundAndLastsAcrossEpochsAndRestarts) {
  Router router(listening());
  const std::array hops{router.routes.first_hop(0), router.routes.first_hop(1), router.routes.first_hop(2)};
  EXPECT_EQ(std::set(hops.begin(), hops.end()).size(), 3);
  const auto remembered = router.routes.poll_first_hops().value();
  for (std::uint64_t seed = 1; seed < 20; ++seed) {
    router.next_epoch();
    Router restarted(listening(), seed, remembered);
    for (unsigned attempt = 0; attempt < hops.size(); ++attempt) {
      EXPECT_EQ(router.links[hops[attempt].value()].direction, kOutbound);
      EXPECT_EQ(router.routes.first_hop(attempt), hops[attempt]);
      EXPECT_EQ(restarted.routes.first_hop(attempt), hops[attempt]);
    }
  }
}

TEST(FirstHop, LosesItsPlaceToTheSecondBySwallowingPaymentsButNotByOneMishap) {
  Router router(home());
  const PeerId first = *router.routes.first_hop(0);
  const PeerId second = *router.routes.first_hop(1);
  for (int round = 0; round < 10; ++round) {
    router.swallow(first, 1);
    router.routes.judge_first_hop(router.links[first].address, true);
  }
  EXPECT_EQ(router.routes.first_hop(0), first);
  router.swallow(first, 10);
  EXPECT_EQ(router.routes.first_hop(0), second);
}

TEST(FirstHop, AStandInForOneThatHasLeftIsDemotedLikeAnyOther) {
  Router router(home());
  router.close(*router.routes.first_hop(0));
  const PeerId stand_in = *router.routes.first_hop(0);
  router.swallow(stand_in, 10);
  EXPECT_NE(router.routes.first_hop(0), stand_in);
}

TEST(FirstHop, IsNotPushedOutByTheComingAndGoingOfLaterHops) {
  Router router(home());
  const auto first = router.routes.first_hop(0);
  for (std::uint16_t number = 200; number < 300; ++number) {
    router.close(*router.routes.first_hop(1));
    router.open(number, kOutbound);
    ASSERT_EQ(router.routes.first_hop(0), first) << number;
  }
  EXPECT_LE(router.routes.poll_first_hops()->size(), 32);
}

}  // namespace
}  // namespace larkspur::testing
