// Own payments that leave by quiet links, and the hops that take them: relay/stem/first_hops.hpp.
#include "tests/relay/router.hpp"
#include "tests/relay/scripted_peer.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

// A sender with two scripted quiet hops, which swallow stems. They are peers of it too.
struct QuietSender : Watched {
  explicit QuietSender(const Settings& settings = home(), std::uint64_t seed = 0) : Watched(settings, seed) {
    node.relay->expect_hops(2);
    for (const std::size_t index : {0, 1}) dial_hop(index);
    network.run(kSettle);
  }
  void dial_hop(std::size_t index) {
    TestLink& hop = network.script(node, Direction::kOutbound, index + 1, true, wire::kQuiet);
    network.say(hop, wire::KeepAlive{});
    hops.at(index) = &hop;
  }
  TestLink& dial_reserve() { return network.script(node, Direction::kOutbound, 0, true, wire::kQuiet, true); }
  bool wants_reserve() { return node.relay->wants_reserve(network.now(node).time); }
  static void silence(TestLink& link) {
    link.keeps_alive = false;
    link.hears = nullptr;
  }
  // Submits a payment, and returns the index of its hop.
  std::size_t send(const RawTx& raw) {
    EXPECT_TRUE(network.submit(node, raw));
    EXPECT_TRUE(network.run_until([&] { return !stemmed_to(hops, raw).empty(); }, kPromised));
    return hops[0]->out.carried<wire::Stem>(raw) ? 0 : 1;
  }
  std::size_t deliver(const RawTx& raw) {
    const std::size_t hop = send(raw);
    bring_back(raw);
    network.run(1s);
    return hop;
  }
  bool refuses(const RawTx& raw) {
    const auto answer = network.submit(node, raw);
    return !answer && answer.error() == Refusal(Busy::kFirstHopAway);
  }

  std::vector<TestLink*> hops{nullptr, nullptr};
};

TEST(QuietStems, EitherKindOfSenderTriesBothOlderHopsWithinASecondAndAPeerOnceTalliesLackThePayment) {
  for (const Settings& settings : {home(), listening()}) {
    QuietSender world(settings);
    const std::size_t usual = world.send(kSecret);
    const Time start = world.network.time();
    ASSERT_TRUE(world.network.run_until([&] { return !world.given(kSecret).empty(); }, kPromised));
    const Duration waited = world.network.time() - start;
    EXPECT_GE(waited, 2 * tuning::kOriginEmbargo - kSlack);
    EXPECT_LT(waited, 1s + kProof);
    EXPECT_LT(world.hops[1 - usual]->out.carried<wire::Stem>(kSecret).value_or(kNever),
              world.network.time() - waited + 500ms);
    EXPECT_EQ(hops_after(*world.hops[usual], kSecret), 1);
    EXPECT_EQ(hops_after(*world.hops[1 - usual], kSecret), 0);
    EXPECT_EQ(hops_after(*world.given(kSecret).at(0), kSecret), 0);
    EXPECT_FALSE(world.fluffed(kSecret));
    world.await_fluff(kSecret, tuning::kLatestLaunch - waited);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), tuning::kFurtherHops);
  }
}

TEST(QuietStems, AQuietLinkCarriesNothingElseWhateverItIsAsked) {
  QuietSender world(listening());
  TestLink& inbound = world.network.script(world.node, Direction::kInbound, 0, false, wire::kQuiet);
  for (TestLink* link : {world.hops[0], &inbound}) {
    world.network.say(*link, wire::Subscribe{wire::kAllSlices, wire::kAllSlices});
    world.network.say(*link, wire::GetTally{});
    world.network.say(*link, request_for({payment(1000)}));
    world.network.say(*link, wire::Bodies{{payment(7)}});
  }
  world.network.say(*world.hops[0], wire::Stem{{payment(7)}, 0});
  for (std::uint64_t payer = 1; payer < 40; ++payer)
    world.network.say(*world.peers[8], wire::Stem{{make({.payer = payer})}, 1});
  world.network.run(kPromised);
  EXPECT_FALSE(world.node.has(payment(7)));
  for (const TestLink* link : {world.hops[0], &inbound}) {
    EXPECT_TRUE(link->open);
    EXPECT_EQ(link->out.log.size(), link->out.all<wire::KeepAlive>().size() + 1);
  }
  EXPECT_FALSE(world.hops[0]->out.all<wire::Hello>().at(0).listens);
  EXPECT_EQ(world.node.relay->status(world.network.now(world.node)).peers.size(), world.peers.size());
}

TEST(QuietStems, AHopAnswersTheHelloPassesAStemOnAndSoonLaunchesIt) {
  Watched hop(listening());
  TestLink& sender = hop.network.script(hop.node, Direction::kInbound, 0, false, wire::kQuiet);
  hop.network.run(1s);
  hop.network.say(sender, wire::Stem{{kSecret}, 1});
  EXPECT_LE(hop.await_fluff(kSecret), tuning::kRelayEmbargo + kSlack);
  EXPECT_EQ(stemmed_to(hop.peers, kSecret).size(), 1);
  EXPECT_EQ(sender.out.all<wire::KeepAlive>().size(), 1);
}

TEST(QuietStems, TheUsualHopIsDrawnBySecretAndKeepsItsPlaceWhileItIsAway) {
  std::set<std::size_t> usuals;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    QuietSender world(home(), seed);
    const std::size_t usual = *usuals.insert(world.deliver(payment(2))).first;
    world.network.hang_up(*world.hops[usual]);
    EXPECT_EQ(world.deliver(payment(3)), 1 - usual);
    EXPECT_EQ(hops_after(*world.hops[1 - usual], payment(3)), 1);
    world.restart();
    world.node.relay->expect_hops(2);
    world.dial_hop(1 - usual);
    ASSERT_TRUE(world.network.submit(world.node, payment(4)));
    world.network.run(tuning::kWaitForFirstHop / 2);
    world.dial_hop(usual);
    EXPECT_EQ(world.send(payment(4)), usual);
  }
  EXPECT_EQ(usuals.size(), 2);
}

TEST(QuietStems, WalletsAreRefusedOnlyWhileBothHopsAreAwayAndForUnderTwentySeconds) {
  QuietSender world;
  world.network.hang_up(*world.hops[0]);
  world.deliver(payment(2));
  QuietSender::silence(*world.hops[1]);
  world.network.run(4s);
  EXPECT_TRUE(world.refuses(kSecret));
  EXPECT_FALSE(world.refuses(payment(2))) << "a repeat gets the same answer";
  world.network.run(14s);
  EXPECT_TRUE(world.refuses(kSecret));
  world.network.run(3s);
  EXPECT_FALSE(world.refuses(kSecret));
  world.network.run(kSlack);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
}

TEST(QuietStems, AHopThatComesAndGoesDoesNotStartTheRefusalsAgain) {
  for (const Duration stays : {10ms, 1000ms, 4000ms}) {
    QuietSender world;
    for (TestLink* hop : world.hops) world.network.hang_up(*hop);
    for (const Time end = world.network.time() + 20s; world.network.time() < end; world.network.run(1s)) {
      world.dial_hop(0);
      world.network.run(stays);
      world.network.hang_up(*world.hops[0]);
    }
    EXPECT_FALSE(world.refuses(kSecret));
    world.await_fluff(kSecret, kPromised);
  }
}

TEST(QuietStems, ALinkCountsOnlyOnceItsFarEndHasAdmittedTheNode) {
  QuietSender world;
  for (TestLink* hop : world.hops) world.network.hang_up(*hop);
  Relay& relay = *world.node.relay;
  Now now = world.network.now(world.node);
  relay.connected(now, PeerId{40}, {.address = AddressKey{40}, .quiet = true, .awaits_admission = true});
  relay.connected(now, PeerId{41}, {.address = AddressKey{41}, .awaits_admission = true});
  for (const PeerId link : {PeerId{40}, PeerId{41}}) relay.receive(now, link, wire::Unknown{});
  EXPECT_FALSE(world.refuses(payment(2))) << "its hello may be on the way";
  world.network.run(tuning::kSlowLink);
  now = world.network.now(world.node);
  EXPECT_TRUE(world.refuses(kSecret));
  EXPECT_EQ(relay.status(now).peers.size(), world.peers.size());
  for (const PeerId link : {PeerId{40}, PeerId{41}}) relay.receive(now, link, wire::Hello{.listens = true});
  EXPECT_FALSE(world.refuses(kSecret));
  EXPECT_EQ(relay.status(now).peers.size(), world.peers.size() + 1);
}

TEST(QuietStems, APaymentLeavesThoughNoLinkLivesForASecond) {
  for (const std::size_t hops : {0, 2}) {
    Watched world(home());
    world.node.relay->expect_hops(hops);
    for (TestLink* peer : world.peers) world.network.hang_up(*peer);
    ASSERT_TRUE(world.network.submit(world.node, kSecret));
    for (int round = 0; round < 8; ++round) {
      world.network.run(500ms);
      TestLink& peer = world.add(Direction::kOutbound, 1);
      world.network.run(900ms);
      world.network.hang_up(peer);
    }
    EXPECT_FALSE(world.given(kSecret).empty());
  }
}

TEST(QuietStems, ANodeWhoseOwnLineIsDownRefusesNobodyAndLaunchesNothing) {
  QuietSender world;
  for (const auto& links : {world.peers, world.hops}) {
    for (TestLink* link : links) QuietSender::silence(*link);
  }
  for (const RawTx& raw : payments(1, 40)) {
    EXPECT_TRUE(world.network.submit(world.node, raw));
    world.network.run(300ms);
  }
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(QuietStems, TheSettingsRefuseAlsoForTheUsualHopAloneOrNever) {
  QuietSender strict(home({.usual_hop_wait = 15s}));
  const std::size_t usual = strict.deliver(payment(2));
  strict.network.hang_up(*strict.hops[usual]);
  strict.network.run(14s);
  EXPECT_TRUE(strict.refuses(kSecret));
  strict.network.run(2s);
  EXPECT_EQ(strict.send(kSecret), 1 - usual);

  QuietSender lenient(home({.first_hop_wait = 0s}));
  for (TestLink* hop : lenient.hops) lenient.network.hang_up(*hop);
  EXPECT_FALSE(lenient.refuses(kSecret));
}

TEST(QuietStems, APaymentWhoseHopsGoDownWaitsForThemAndTakesAPeerOnlyAsTheLastResort) {
  for (const bool returns : {true, false}) {
    QuietSender world;
    const std::size_t usual = world.send(kSecret);
    for (TestLink* hop : world.hops) world.network.hang_up(*hop);
    world.network.run(4500ms);
    EXPECT_TRUE(world.given(kSecret).empty());
    if (returns) world.dial_hop(usual);
    world.network.run(returns ? 300ms : 1300ms);
    EXPECT_EQ(hops_after(*world.hops[usual], kSecret), 1);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), returns ? 0 : 1);
    world.await_fluff(kSecret, 4s);
  }
}

TEST(QuietStems, AWaryNodeCallsAReserveInTimeAndItIsTheLastResortInPlaceOfAPeer) {
  QuietSender world;
  world.network.hang_up(*world.hops[0]);
  world.dial_hop(0);
  for (TestLink* hop : world.hops) QuietSender::silence(*hop);
  world.deliver(payment(2));
  world.send(kSecret);
  EXPECT_FALSE(world.wants_reserve());
  ASSERT_TRUE(world.network.run_until([&] { return world.wants_reserve(); }, 4500ms));
  const TestLink& reserve = world.dial_reserve();
  world.network.run(1s);
  EXPECT_FALSE(reserve.out.carried<wire::Stem>(kSecret)) << "a hop might have come back";
  EXPECT_TRUE(world.refuses(payment(3)));
  world.network.run(1s);
  EXPECT_TRUE(reserve.out.carried<wire::Stem>(kSecret));
  EXPECT_TRUE(world.given(kSecret).empty());

  world.network.hang_up(*world.hops[0]);
  world.dial_hop(0);
  world.network.run(kPromised);
  EXPECT_FALSE(world.wants_reserve());
}

// Both hops fall silent, and have been noticed.
void cut_power(QuietSender& world) {
  for (TestLink* hop : world.hops) QuietSender::silence(*hop);
  world.network.run(3500ms);
}

TEST(StandingIn, TheReserveServesAtOnceForHopsThatFallSilentButNotAgainSoonAfter) {
  QuietSender world;
  cut_power(world);
  EXPECT_FALSE(world.wants_reserve()) << "it has not paid";
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.network.run(300ms);
  ASSERT_TRUE(world.wants_reserve());
  const TestLink& reserve = world.dial_reserve();
  world.network.run(100ms);
  EXPECT_EQ(hops_after(reserve, kSecret), 1);
  EXPECT_TRUE(world.given(kSecret).empty());
  world.bring_back(kSecret);

  for (const Duration calm : {Duration(1min), tuning::kHopForgiven}) {
    for (const std::size_t index : {0, 1}) {
      world.network.hang_up(*world.hops[index]);
      world.dial_hop(index);
    }
    world.network.run(calm);
    cut_power(world);
    EXPECT_EQ(world.refuses(payment(2)), calm < tuning::kHopForgiven);
  }
}

TEST(StandingIn, APeerServesIfNoReserveComesButOnlyWhileTheUploadWorks) {
  for (const bool works : {true, false}) {
    QuietSender world;
    cut_power(world);
    for (TestLink* peer : world.peers) {
      if (!works) peer->hears = nullptr;
    }
    ASSERT_TRUE(world.network.submit(world.node, kSecret));
    world.network.run(tuning::kWaitForReserve - kSlack);
    EXPECT_TRUE(world.given(kSecret).empty());
    world.network.run(400ms);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), works ? 1 : 0);
  }
}

TEST(StandingIn, WalletsAreRefusedIfMostPeersHaveGoneToo) {
  for (const std::size_t gone : {2, 5}) {
    QuietSender world;
    for (TestLink* peer : world.outbound().first(gone)) QuietSender::silence(*peer);
    cut_power(world);
    EXPECT_EQ(world.refuses(kSecret), gone == 5);
  }
}

TEST(StandingIn, TheyAreNotIfMostPaymentsStillCome) {
  for (const std::size_t after : {6, 18}) {
    QuietSender world(listening());
    std::uint64_t nonce = 5000;
    const auto load = [&](std::size_t at_once) {
      for (int step = 0; step < 50; ++step, nonce += at_once, world.network.run(100ms))
        world.network.inject(world.node, payments(nonce, at_once));
    };
    load(20);
    for (TestLink* peer : world.outbound().first(5)) QuietSender::silence(*peer);
    for (TestLink* hop : world.hops) QuietSender::silence(*hop);
    load(after);
    EXPECT_EQ(world.refuses(kSecret), after == 6);
  }
}

TEST(StandingIn, HopsThatAreCutOffForSixSecondsCostNoThirdAndForLongerNoLaunch) {
  for (const bool heals : {true, false}) {
    QuietSender world;
    world.deliver(payment(2));
    for (TestLink* peer : world.outbound().first(5)) QuietSender::silence(*peer);
    for (TestLink* hop : world.hops) QuietSender::silence(*hop);
    const std::size_t usual = world.send(kSecret);
    world.network.run(6300ms);
    EXPECT_TRUE(world.given(kSecret).empty());
    if (heals) world.dial_hop(usual);
    world.network.run(700ms);
    EXPECT_EQ(hops_after(*world.hops[usual], kSecret), 1);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), heals ? 0 : 1);
    EXPECT_FALSE(world.fluffed(kSecret));
  }
}

TEST(QuietStems, FurtherHopsAreAskedFromTheNearestOn) {
  for (const bool rising : {true, false}) {
    QuietSender world;
    for (TestLink* peer : world.peers)
      peer->out.latency = 1ms * (rising ? 1 + world.index_of(peer) : 8 - world.index_of(peer));
    world.network.run(2 * tuning::kTallyPeriod);
    world.send(kSecret);
    world.await_fluff(kSecret);
    std::vector<TestLink*> asked = stemmed_to(world.peers, kSecret);
    ASSERT_EQ(asked.size(), tuning::kFurtherHops);
    std::ranges::sort(asked, {}, [](TestLink* peer) { return peer->out.carried<wire::Stem>(kSecret); });
    EXPECT_TRUE(std::ranges::is_sorted(asked, {}, [](TestLink* peer) { return peer->out.latency; }));
  }
}

TEST(QuietStems, ANodeThatHasAllItsNamedPeersAndNoQuietLinksSendsAtOnce) {
  for (const std::size_t named : {Watched::kOutbound, Watched::kOutbound + 1}) {
    Watched world(home({.named_peers = named}));
    world.restart();
    ASSERT_TRUE(world.network.submit(world.node, kSecret));
    world.network.run(kSlack);
    EXPECT_EQ(world.given(kSecret).size(), named == Watched::kOutbound ? 1 : 0);
  }
}

TEST(QuietStems, NoPeerGetsAPaymentWhileReservesAreKnockedOutInTurn) {
  QuietSender world;
  for (TestLink* hop : world.hops) world.network.hang_up(*hop);
  ASSERT_TRUE(world.network.run_until([&] { return world.wants_reserve(); }, tuning::kFirstHopWait - 1s));
  TestLink* reserve = &world.dial_reserve();
  world.network.run(2s);
  for (const RawTx& raw : payments(1, 3)) {
    world.network.hang_up(*reserve);
    ASSERT_TRUE(world.network.submit(world.node, raw));
    world.network.run(1s);
    reserve = &world.dial_reserve();
    EXPECT_TRUE(
        world.network.run_until([&] { return reserve->out.carried<wire::Stem>(raw).has_value(); }, 1s));
    EXPECT_TRUE(world.given(raw).empty());
    world.bring_back(raw);
    world.network.run(1s);
  }
}

TEST(QuietStems, APaymentWaitsWhileAHopThatHasEvictedTheSenderIsDialledAgain) {
  QuietSender world;
  const std::size_t usual = world.deliver(payment(2));
  world.network.hang_up(*world.hops[usual]);
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.network.run(tuning::kRedial - 100ms);
  world.dial_hop(usual);
  EXPECT_EQ(world.send(kSecret), usual);
  EXPECT_EQ(stemmed_to(world.hops, kSecret).size(), 1);
}

TEST(QuietStems, APaymentThatWasOnTheLinkAtAnEvictionGoesToTheSameHopAgain) {
  QuietSender world;
  const std::size_t usual = world.deliver(payment(2));
  ASSERT_EQ(world.send(kSecret), usual);
  world.network.run(50ms);
  world.network.hang_up(*world.hops[usual]);
  world.network.run(300ms);
  world.dial_hop(usual);
  world.network.run(1s);
  EXPECT_EQ(stemmed_to(world.hops, kSecret), std::vector{world.hops[usual]});
}

TEST(QuietStems, AHopThatHangsUpAtEachStemPutsOffTheStandInByUnderASecond) {
  QuietSender world;
  const std::size_t usual = world.deliver(payment(2));
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  for (int step = 0; step < 100; ++step, world.network.run(10ms)) {
    if (!world.hops[usual]->out.carried<wire::Stem>(kSecret)) continue;
    world.network.hang_up(*world.hops[usual]);
    world.dial_hop(usual);
  }
  EXPECT_TRUE(world.hops[1 - usual]->out.carried<wire::Stem>(kSecret));
}

TEST(QuietStems, AHomeSenderLaunchesAtNoPeerThatCouldHaveHeldThePaymentBack) {
  QuietSender world(home({.restems = 0}));
  world.send(kSecret);
  world.await_fluff(kSecret);
  world.network.run(kSlack);
  std::size_t sources = 0;
  for (const TestLink* peer : world.outbound()) {
    const auto asked = peer->out.all<wire::Subscribe>();
    const bool is_source = !asked.empty() && ((asked.back().push | asked.back().offer) &
                                              wire::slice_of(kSecret.id().short_id())) != 0;
    sources += is_source ? 1 : 0;
    EXPECT_NE(peer->out.carried<wire::Bodies>(kSecret).has_value(), is_source);
  }
  EXPECT_EQ(sources, 2);
}

TEST(QuietStems, HopsThatTurnOutToBeAwayAreNotTakenForBlackHoles) {
  QuietSender world;
  world.send(kSecret);
  world.await_fluff(kSecret);
  EXPECT_TRUE(world.wants_reserve());
  for (TestLink* hop : world.hops) QuietSender::silence(*hop);
  world.network.run(3500ms);
  for (const std::size_t index : {0, 1}) {
    world.network.hang_up(*world.hops[index]);
    world.dial_hop(index);
  }
  EXPECT_FALSE(world.wants_reserve());
  world.send(payment(2));
  EXPECT_TRUE(world.given(payment(2)).empty());
}

TEST(QuietStems, SparesServeOnceOneHopHasLongSwallowedWhileTheOtherWasAway) {
  QuietSender world;
  world.network.hang_up(*world.hops[1 - world.send(kSecret)]);
  world.network.run(2s);
  EXPECT_TRUE(world.given(kSecret).empty());
  world.network.run(tuning::kFirstHopWait);
  EXPECT_TRUE(world.wants_reserve());
  ASSERT_TRUE(world.network.submit(world.node, payment(2)));
  world.network.run(kSlack);
  EXPECT_EQ(stemmed_to(world.peers, payment(2)).size(), 1);
}

TEST(QuietStems, TwoBlackHolesGetOnlyTheFirstPaymentAndTheSenderLaunchesNone) {
  QuietSender world;
  world.pay(kSecret);
  EXPECT_FALSE(world.fluffed(kSecret));
  world.bring_back(kSecret);
  world.network.run(kProof);
  world.pay(payment(2));
  EXPECT_TRUE(stemmed_to(world.hops, payment(2)).empty());
}

TEST(QuietStems, OneThatAnEchoHasPutInThePoolStillGoesToTheStandIn) {
  QuietSender world;
  const std::size_t usual = world.send(kSecret);
  for (TestLink* peer : world.peers) {
    if (Watched::pushes(*peer, kSecret)) world.network.say(*peer, wire::Bodies{{kSecret}});
  }
  ASSERT_TRUE(world.fluffed(kSecret));
  world.network.run(tuning::kOriginEmbargo + tuning::kWaitForWitness + kSlack);
  EXPECT_EQ(hops_after(*world.hops[1 - usual], kSecret), 0);
}

TEST(QuietStems, ARelaysNextHopsAreItsNearestPeers) {
  Router router(listening());
  for (std::uint16_t number = 0; number < 8; ++number)
    router.links[PeerId{number}].round_trip = (9 - number) * 10ms;
  std::set<PeerId> hops;
  for (std::uint64_t payer = 0; payer < 100; ++payer)
    hops.insert(router.next_hop(PeerId{Router::kFirstInbound}, payer).value_or(PeerId{}));
  EXPECT_EQ(hops, (std::set{PeerId{4}, PeerId{5}, PeerId{6}, PeerId{7}}));
}

}  // namespace
}  // namespace larkspur::testing
