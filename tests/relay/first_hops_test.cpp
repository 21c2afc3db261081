// Which peers ever see a node's own stems: relay/stem/first_hops.hpp.
#include "tests/relay/router.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// The usual hop swallows a payment, and is returned.
PeerId swallow(Router& router) {
  const PeerId hop = router.first_hop().value();
  router.routes->first_hops().swallowed(router.time, Router::address_of(hop));
  return hop;
}

TEST(FirstHop, AReserveThatSwallowsIsDroppedOnceAnotherHasDeliveredButOnlyNowAndThen) {
  Router router(home());
  const auto drops = [&](std::uint16_t number) {
    router.links.open(router.time, PeerId{number},
                      {.address = AddressKey{number}, .quiet = true, .reserve = true}, number);
    EXPECT_EQ(router.first_hop(), PeerId{number});
    router.routes->first_hops().swallowed(router.time, router.links[PeerId{number}].address);
    EXPECT_FALSE(router.links.any_to_disconnect()) << "the fault may be the sender's own";
    router.routes->first_hops().delivered(Router::address_of(router.first_hop().value()));
    const auto drop = router.links.poll_disconnect();
    router.links.close(PeerId{number});
    return drop && drop->peer == PeerId{number} && drop->why == Drop::Why::kUnwanted;
  };
  EXPECT_TRUE(drops(20));
  router.time += tuning::kHopForgiven - 1s;
  EXPECT_FALSE(drops(21)) << "each successor is another chance of a spy";
  router.time += 1s;
  EXPECT_TRUE(drops(22));
}

TEST(FirstHop, IsAnyOutboundPeerEquallyOften) {
  std::map<PeerId, int> counts;
  for (std::uint64_t seed = 0; seed < 1600; ++seed) ++counts[Router(listening(), seed).first_hop().value()];
  EXPECT_EQ(counts.size(), 8);
  for (const auto& [hop, count] : counts) {
    EXPECT_LT(hop, PeerId{Router::kFirstInbound});
    EXPECT_NEAR(count, 200, 50);
  }
}

TEST(FirstHop, AndTheSecondLastAcrossRestartsWhateverPeersHaveJoined) {
  Router router(listening());
  const PeerId first = router.first_hop().value();
  const PeerId second = router.first_hop({first}).value();
  EXPECT_NE(first, second);
  const RouteMemory memory = router.routes->poll_memory().value();
  for (std::uint64_t seed = 1; seed < 20; ++seed) {
    Router restarted(listening(), seed, memory);
    for (std::uint16_t number = 200; number < 250; ++number) restarted.open(number);
    EXPECT_EQ(restarted.first_hop(), first);
    EXPECT_EQ(restarted.first_hop({first}), second);
    EXPECT_FALSE(restarted.routes->poll_memory());
  }
}

TEST(FirstHop, IsTheSameAfterACrashThatLostTheList) {
  Router router(home());
  const RouteMemory secret_alone = router.routes->poll_memory().value();
  ASSERT_TRUE(secret_alone.first_hops.empty());
  for (std::uint64_t seed = 1; seed < 20; ++seed)
    EXPECT_EQ(Router(home(), seed, secret_alone).first_hop(), router.first_hop());
}

TEST(FirstHop, ThatSwallowsAPaymentIsPassedOverUntilAllThreeHave) {
  Router router(home());
  std::set<PeerId> hops;
  for (std::size_t count = 0; count < tuning::kFirstHopsInUse; ++count)
    EXPECT_TRUE(hops.insert(swallow(router)).second);
  for (int count = 0; count < 20; ++count) {
    const PeerId hop = swallow(router);
    EXPECT_TRUE(hops.contains(hop) && hops.contains(router.first_hop({hop}).value()));
  }
}

TEST(FirstHop, ThatDeliversMovesToTheFrontAndIsRemembered) {
  Router router(home());
  swallow(router);
  const PeerId second = router.first_hop().value();
  EXPECT_FALSE(router.routes->first_hops().proven());
  router.routes->poll_memory();
  router.routes->first_hops().delivered(Router::address_of(second));
  EXPECT_TRUE(router.routes->first_hops().proven());
  EXPECT_EQ(Router(home(), 1, router.routes->poll_memory().value()).first_hop(), second);
}

TEST(FirstHop, IsNotAPeerThatWasDialledDuringTheOutage) {
  Router router(home());
  router.links.close(router.first_hop().value());
  for (std::uint16_t number = 200; number < 300; ++number) router.open(number);
  EXPECT_LT(router.first_hop().value(), PeerId{200});
}

TEST(FirstHop, KeepsItsPlaceWhileItIsAwayAndItsStandInIsJudgedLikeAnyOther) {
  Router router(home());
  const PeerId first = router.first_hop().value();
  router.links.close(first);
  const PeerId stand_in = swallow(router);
  EXPECT_NE(router.first_hop(), stand_in);
  router.open(static_cast<std::uint16_t>(first));
  EXPECT_EQ(router.first_hop(), first);
}

TEST(FirstHop, IsNotPushedOutByTheComingAndGoingOfLaterHops) {
  Router router(home());
  const PeerId first = router.first_hop().value();
  for (std::uint16_t number = 200; number < 300; ++number) {
    router.links.close(router.first_hop({first}).value());
    router.open(number);
    ASSERT_EQ(router.first_hop(), first) << number;
  }
  EXPECT_EQ(router.routes->poll_memory().value().first_hops.size(), tuning::kMostFirstHops);
}

TEST(FirstHop, NeitherCrashesNorPeersThatSwallowEverythingAndRedialShowStemsToMoreThanThree) {
  for (const Settings& settings : {home(), listening()}) {
    Watched world(settings);
    std::set<std::size_t> shown;
    for (std::uint64_t round = 0; round < 12; ++round) {
      world.pay(payment(round));
      world.network.run(round * (tuning::kOriginEmbargo + wait_for_hops(settings)) / 2);
      for (TestLink* peer : world.peers) {
        if (!peer->out.all<wire::Stem>().empty()) shown.insert(world.index_of(peer));
        world.network.hang_up(*peer);
      }
      round % 4 == 0 ? world.restart() : world.connect();
    }
    EXPECT_EQ(shown.size(), tuning::kFirstHopsInUse);
  }
}

TEST(FirstHop, ThatSwallowsPaymentsCostsOnlyTheFirstOfThemATimerEvenAcrossARestart) {
  Watched world(home());
  const std::size_t black_hole = world.index_of(&world.pay(payment(0)));
  ASSERT_TRUE(world.network.run_until([&] { return world.given(payment(0)).size() == 2; }, kPromised));
  const std::size_t second = world.index_of(stemmed_to(world.peers, payment(0)).at(1));
  ASSERT_NE(second, black_hole);
  world.bring_back(payment(0));
  // Those two hops are no witnesses. If one of them is a source of this slice, it takes another's tally.
  for (TestLink* peer : world.peers) world.give(*peer, {payment(0)});
  for (std::uint64_t nonce = 1; nonce <= 6; ++nonce) {
    if (nonce == 4) world.restart();
    world.network.run(1s);
    EXPECT_EQ(world.index_of(&world.pay(payment(nonce))), second);
    world.bring_back(payment(nonce));
    world.network.run(1s);
  }
}

Settings trusting(std::uint64_t address) {
  Settings settings = home();
  settings.trusted_hop = AddressKey{address};
  return settings;
}

TEST(TrustedHop, TakesEveryPaymentFirstWithAPublicSendersStemBeyondItAndIsWaitedForPatiently) {
  for (std::uint64_t address = 1; address <= 4; ++address) {
    Watched world(trusting(address));
    for (const RawTx& raw : payments(1, 3)) {
      const TestLink& hop = world.pay(raw);
      EXPECT_EQ(&hop, world.peers[address - 1]) << "although it has swallowed the others";
      EXPECT_EQ(hops_after(hop, raw), tuning::kStemHops + 2);
      world.network.run(tuning::kOriginEmbargo + tuning::kOriginPatience);
      EXPECT_EQ(world.given(raw).size(), 1);
      world.await_fluff(raw, kPromised);
      EXPECT_EQ(hops_after(*stemmed_to(world.peers, raw).at(1), raw), tuning::kStemHops - 1);
    }
  }
}

TEST(TrustedHop, IsNeitherOneOfTheOrdinaryHopsNorAStandInForThem) {
  constexpr PeerId kTrusted{3};
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Router router(trusting(3), seed);
    router.routes->first_hops().delivered(Router::address_of(router.first_hop({kTrusted}).value()));
    EXPECT_EQ(std::ranges::count(router.routes->poll_memory().value().first_hops, AddressKey{3}), 0);
    EXPECT_EQ(router.routes->first_hop({}, {}).value().hops, tuning::kStemHops + 2);
  }
}

TEST(TrustedHop, IsWaitedForAfterAStartAndDoneWithoutIfItDoesNotCome) {
  for (const bool comes : {true, false}) {
    Watched world(trusting(99));
    world.pay(payment(2));  // by an ordinary hop, which is remembered
    world.restart();
    world.network.submit(world.node, kSecret);
    world.network.run(tuning::kWaitForFirstHop / 2);
    if (comes) world.add(kOutbound, 99);
    EXPECT_EQ(world.index_of(&world.pay(kSecret)) == Watched::kOutbound, comes);
  }
}

TEST(TrustedHop, CannotBeImpersonatedByAnInboundPeer) {
  Watched world(listening(trusting(Watched::kOutbound + 1)));
  EXPECT_LT(world.index_of(&world.pay(kSecret)), Watched::kOutbound);
}

}  // namespace
}  // namespace larkspur::testing
