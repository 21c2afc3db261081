// What a relay does with other nodes' stems: relay/stem/embargo.hpp and stem_queues.hpp.
#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

// How long the node holds a stem that its next hop swallows.
Duration embargo_on(Watched& world, const RawTx& raw, std::uint8_t hops = 1) {
  world.network.say(*world.peers[8], wire::Stem{{raw}, hops});
  return world.await_fluff(raw);
}

void expect_about(Duration measured, Duration expected) {
  EXPECT_GE(measured, expected);
  EXPECT_LE(measured, expected + kSlack);
}

// For a stem that came with this many hops to follow, on a way that is not proven, among near peers.
Duration usual_embargo(unsigned hops) { return kPeersEmbargo + (hops - 1) * tuning::kEmbargoPerHop; }

TEST(Embargo, ARelayPassesAStemOnAtOnceAndIfItIsSwallowedLaunchesItAStepLaterForEachHopToCome) {
  Watched world(listening());
  for (std::uint8_t hops = 1; hops <= wire::kMaxStemHops; ++hops) {
    const RawTx raw = payment(hops);
    const Time start = world.network.time();
    expect_about(embargo_on(world, raw, hops), usual_embargo(hops));
    const TestLink& next = *stemmed_to(world.peers, raw).at(0);
    EXPECT_EQ(next.out.carried<wire::Stem>(raw), start + 1ms);
    EXPECT_EQ(hops_after(next, raw), hops - 1);
    for (const TestLink* peer : world.peers)
      EXPECT_EQ(peer->out.carried<wire::Bodies>(raw), world.network.time());
  }
}

TEST(Embargo, TheLastHopLaunchesAtOnceToEveryPublicPeerAndNoHomeNode) {
  Watched world(listening());
  const TestLink& at_home = world.network.script(world.node, Direction::kInbound, 0, false);
  EXPECT_EQ(embargo_on(world, kSecret, 0), 0s);
  world.network.run(1ms);
  EXPECT_TRUE(stemmed_to(world.peers, kSecret).empty());
  EXPECT_EQ(world.given(kSecret), world.peers);
  EXPECT_FALSE(at_home.out.fluffed(kSecret));
}

TEST(Embargo, AStemThatTheNextHopHandsBackInABacklogIsStillLaunchedAndOnlyOnce) {
  Watched world(listening());
  for (const std::size_t from : {8, 9}) world.network.say(*world.peers[from], wire::Stem{{kSecret}, 1});
  world.node.pool.append(Transaction::checked_earlier(kSecret), true);
  world.network.run(kPeersEmbargo + kSlack);
  for (const TestLink* peer : world.peers) EXPECT_EQ(bodies_in(peer->out), 1);
}

TEST(Embargo, ALaunchSkipsTheFirstHopThatWasHandedAConfirmedOwnPayment) {
  Watched world(listening());
  world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
  world.network.settle(world.node, Block{.confirmed = {kSecret.id()}});
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.network.run(kPeersEmbargo + kSlack);
  for (const TestLink* peer : world.peers) EXPECT_EQ(bodies_in(peer->out), 1);
}

TEST(Embargo, AHomeNodeTakesNoStems) {
  Watched world(home());
  for (const std::uint8_t hops : {0, 1}) world.network.say(*world.peers[0], wire::Stem{{kSecret}, hops});
  world.network.run(kPromised);
  EXPECT_TRUE(world.given(kSecret).empty());
  EXPECT_FALSE(world.fluffed(kSecret));
}

// Gives the node a stem that comes back in time, and returns its next hop.
const TestLink* prove_way(Watched& world, const RawTx& raw, std::uint8_t hops = 1) {
  world.network.say(*world.peers[8], wire::Stem{{raw}, hops});
  world.network.run(1ms);
  world.bring_back(raw);
  world.network.run(tuning::kLongestEmbargo);
  return stemmed_to(world.peers, raw).at(0);
}

TEST(Embargo, AWayThatHasDoneWellGetsPatienceUntilItFails) {
  Watched world(listening());
  prove_way(world, payment(1));
  expect_about(embargo_on(world, payment(2)), kPeersEmbargo + tuning::kRelayPatience);
  expect_about(embargo_on(world, payment(3)), kPeersEmbargo);
}

TEST(Embargo, ANextHopThatHasDoneWellForOneSenderGetsNoLongerForAnother) {
  Watched world(listening());
  const TestLink* proven = prove_way(world, payment(1));
  int by_the_same_hop = 0;
  for (std::uint64_t payer = 1; payer <= 40; ++payer) {
    const RawTx raw = make({.payer = payer});
    expect_about(embargo_on(world, raw), kPeersEmbargo);
    by_the_same_hop += stemmed_to(world.peers, raw).at(0) == proven ? 1 : 0;
  }
  EXPECT_GT(by_the_same_hop, 0);
}

TEST(Embargo, AProvenWayGetsLittlePatienceWhileItsNextHopIsSilentOrOnceAnotherHasItsPlace) {
  for (const bool replaced : {false, true}) {
    Watched world(listening());
    TestLink& next = *world.peers[world.index_of(prove_way(world, payment(1)))];
    next.keeps_alive = false;
    next.hears = nullptr;
    world.network.say(*world.peers.back(), wire::Stem{{payment(2)}, 1});
    ASSERT_TRUE(
        world.network.run_until([&] { return next.out.carried<wire::Stem>(payment(2)).has_value(); }, 1s));
    if (replaced) {
      world.network.hang_up(next);
      world.add(Direction::kOutbound, 99);
    }
    world.await_fluff(payment(2), kPeersEmbargo + tuning::kSilentRelayPatience + kSlack);
  }
}

TEST(Embargo, AStemThatHasGoneRoundInALoopIsLaunchedAtOnce) {
  Watched world(listening());
  world.network.say(*world.peers.back(), wire::Stem{{kSecret}, 3});
  world.network.say(*world.peers[9], wire::Stem{{kSecret}, 2});
  EXPECT_FALSE(world.fluffed(kSecret));
  world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
  EXPECT_TRUE(world.fluffed(kSecret));
}

TEST(Embargo, AFeignedLoopDoesNotShowWhetherTheStemWasHeld) {
  for (const std::size_t quiet_links : {0, 2}) {
    for (const bool holds : {false, true}) {
      Watched world(listening());
      world.node.relay->expect_hops(quiet_links);
      if (holds) world.network.say(*world.peers[9], wire::Stem{{kSecret}, 1});
      for (const std::uint8_t hops : {3, 1}) world.network.say(*world.peers[8], wire::Stem{{kSecret}, hops});
      EXPECT_EQ(world.fluffed(kSecret), quiet_links == 0);
    }
  }
}

TEST(Embargo, ADetourGetsNoPatienceForWhatTheUsualWayProved) {
  Watched world(listening());
  world.network.hang_up(*world.peers[world.index_of(prove_way(world, payment(1)))]);
  expect_about(embargo_on(world, payment(2)), usual_embargo(1 + tuning::kDetourHops));
}

TEST(Embargo, AWayStaysProvenWhenItsNextHopRestarts) {
  Watched world(listening());
  const std::size_t next = world.index_of(prove_way(world, payment(1)));
  world.network.hang_up(*world.peers[next]);
  world.add(Direction::kOutbound, next + 1);
  world.network.run(kSettle);
  expect_about(embargo_on(world, payment(2)), kPeersEmbargo + tuning::kRelayPatience);
}

// Otherwise a swallowed stem would make the sender try another first hop, although a relay was about to
// launch it.
TEST(Embargo, ARelaysLongestWaitIsShorterThanAPatientSenders) {
  for (const Settings& settings : {home(), listening()}) {
    for (const bool stands_in : {false, true}) {
      Watched sender(settings);
      TestLink& usual = sender.pay(payment(1));
      sender.bring_back(payment(1));
      sender.network.run(1s);
      if (stands_in) sender.network.hang_up(usual);
      const int hops = hops_after(sender.pay(payment(2)), payment(2));

      // The relay's own next hop is away, and the detour has done well before.
      Watched relay(listening());
      relay.network.hang_up(*relay.peers[relay.index_of(prove_way(relay, payment(1)))]);
      prove_way(relay, payment(3), hops);
      const Duration held = embargo_on(relay, payment(2), hops);
      ASSERT_GT(held, tuning::kRelayPatience + 2 * tuning::kEmbargoPerHop);
      sender.network.run(held + tuning::kLongestRelayTrip);
      EXPECT_EQ(sender.given(payment(2)).size(), 1) << settings.listens << stands_in;
    }
  }
}

TEST(Embargo, GrowsWithTheRoundTripButANextHopCannotStretchItWithoutEnd) {
  for (const bool all_are_slow : {true, false}) {
    Watched world(listening());
    embargo_on(world, payment(1));
    const std::size_t next = world.index_of(stemmed_to(world.peers, payment(1)).at(0));
    world.restart();
    for (TestLink* peer : world.peers)
      peer->out.latency = all_are_slow || peer == world.peers[next] ? 1500ms : 10ms;
    world.network.run(kSettle);
    const Duration held = embargo_on(world, payment(2));
    EXPECT_GE(held, kPeersEmbargo + (all_are_slow ? 1500ms : tuning::kLongestRelayTrip));
    EXPECT_TRUE(all_are_slow || held < kPeersEmbargo + tuning::kLongestRelayTrip + kSlack);
  }
}

TEST(Embargo, GrowsWhenMostPeersAreFarApartOrTheirLinksQueue) {
  constexpr Duration kMore = 400ms;
  for (const bool queues : {true, false}) {
    Watched world(listening());
    queues ? world.queue_up(kMore) : world.spread_out(kMore);
    expect_about(embargo_on(world, kSecret, 2),
                 usual_embargo(2) + (queues ? kMore * 9 / 8 : (tuning::kRoundTripsToReturn - 1) * kMore));
  }
}

TEST(Embargo, AStemThatComesBackAsFluffIsNotLaunchedAgain) {
  for (const Duration after : {Duration(10ms), kPeersEmbargo}) {
    Watched world(listening());
    world.network.say(*world.peers[0], wire::Stem{{kSecret}, 1});
    world.network.run(after);
    world.network.inject(world.node, {kSecret});
    world.network.run(kPromised);
    for (const TestLink* peer : world.peers) {
      EXPECT_TRUE(peer->out.all<wire::Bodies>().empty());
      EXPECT_EQ(peer->out.all<wire::Offer>().size(), 1);
    }
  }
}

TEST(Embargo, AStemIsPassedOnOnceOnHoweverManyLinksItRepeatsAndNotAtAllIfItIsAlreadyFluff) {
  Watched world(listening());
  for (int repeat = 0; repeat < 5; ++repeat) {
    for (std::size_t peer = 8; peer < 16; ++peer, world.network.run(1ms))
      world.network.say(*world.peers[peer], wire::Stem{{kSecret, payment(1000)}, 1});
  }
  EXPECT_EQ(stemmed_to(world.peers, kSecret).at(0)->out.all<wire::Stem>().size(), 1);
  EXPECT_TRUE(stemmed_to(world.peers, payment(1000)).empty());
}

TEST(Embargo, AStemThatComesAgainWithFewerHopsOrFromItsNextHopIsNotPassedOnAgain) {
  Watched world(listening());
  for (std::uint8_t hops = wire::kMaxStemHops; hops > 0; --hops, world.network.run(1ms)) {
    for (TestLink* peer : world.peers) world.network.say(*peer, wire::Stem{{kSecret}, hops});
  }
  world.await_fluff(kSecret, kPeersEmbargo + kSlack);
  ASSERT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).front()->out.all<wire::Stem>().size(), 1);
}

// Two suspects have one relay as their only peer, and its next hop is a spy. Returns how often the stem comes
// to the spy, which replays it through one of them. The first is the sender.
std::size_t copies_after_replays(std::size_t suspect, int replays, std::uint8_t hops) {
  TestNetwork network;
  TestNode& relay = network.add(listening());
  const TestLink& spy = network.script(relay, Direction::kOutbound);
  const std::array suspects{&network.add(listening()), &network.add(listening())};
  for (TestNode* each : suspects) network.dial(*each, relay);
  network.run(3s);
  EXPECT_TRUE(network.submit(*suspects[0], kSecret));
  EXPECT_TRUE(network.run_until([&] { return spy.out.carried<wire::Stem>(kSecret).has_value(); }, 1s));
  for (int replay = 0; replay < replays; ++replay, network.run(30ms))
    network.say(network.script(*suspects.at(suspect), Direction::kInbound), wire::Stem{{kSecret}, hops});
  return spy.out.all<wire::Stem>().size();
}

TEST(Embargo, ASpyOnTheStemCannotTellTheSenderFromABystanderByReplayingItThroughThem) {
  for (std::uint8_t hops = 2; hops <= wire::kMaxStemHops; ++hops) {
    for (int replays = 1; replays <= 4; ++replays) {
      SCOPED_TRACE(::testing::Message() << replays << " replays with " << int{hops} << " hops");
      const std::size_t by_a_bystander = copies_after_replays(1, replays, hops);
      EXPECT_EQ(by_a_bystander, 1);
      EXPECT_EQ(copies_after_replays(0, replays, hops), by_a_bystander);
    }
  }
}

// Or whoever has heard the launch could tell, from a replay's fate, which links the stem had crossed.
TEST(Embargo, AReplayThatIsNearerItsEndIsHandledAlikeWhetherOrNotItsLinkHasCarriedTheStem) {
  for (const std::uint8_t hops : {0, 1}) {
    const auto heard = [&](std::size_t replayed_by) {
      Watched world(listening());
      world.network.say(*world.peers[8], wire::Stem{{kSecret}, 2});
      world.network.run(10ms);
      world.network.say(*world.peers[replayed_by], wire::Stem{{kSecret}, hops});
      world.network.run(kPromised);
      std::vector<std::vector<std::pair<Time, Bytes>>> all;
      for (const TestLink* peer : world.peers) all.push_back(transcript(*peer));
      return all;
    };
    EXPECT_TRUE(heard(8) == heard(9)) << int{hops};
  }
}

TEST(Embargo, AStemThatExpiresWhileItIsHeldGoesNoFurther) {
  for (const bool in_a_backlog : {false, true}) {
    Watched world(listening());
    const RawTx brief = make({.expiry = kToday + 1});
    world.network.run(Time{1min} - kPeersEmbargo - world.network.time());
    for (TestLink* peer : world.peers) peer->out.frozen = true;
    world.network.say(*world.peers[8], wire::Stem{{brief}, 1});
    if (in_a_backlog) world.node.pool.append(Transaction::checked_earlier(brief), true);
    const Position end = world.node.pool.end();
    world.network.run(kPeersEmbargo - 1ms);
    for (TestLink* peer : world.peers) peer->out.frozen = false;
    world.network.run(1s);
    EXPECT_EQ(world.node.pool.end(), end);
    EXPECT_TRUE(world.given(brief).empty());
  }
}

// Or its sender would take the node for a black hole, and show itself to another first hop.
TEST(Embargo, AStemIsPassedOnWhileTheDiskLags) {
  Watched world(listening());
  world.node.pool.disk_lags = true;
  world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
  world.network.run(kPromised);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(Embargo, AStemOutlivesTheLinkThatBroughtIt) {
  Watched world(listening());
  world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
  world.network.hang_up(*world.peers[8]);
  world.network.script(world.node, Direction::kInbound);
  world.await_fluff(kSecret, kPeersEmbargo + kSlack);
}

TEST(Embargo, OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers) {
  Watched world(listening());
  // That peer's link has the number of an earlier one, whose stem ran out after it had gone.
  world.network.say(*world.peers[9], wire::Stem{{kSecret}, 1});
  world.network.hang_up(*world.peers[9]);
  TestLink& honest = world.add(Direction::kInbound, 99);
  world.await_fluff(kSecret);
  for (std::uint64_t nonce = 10'000; nonce < 30'000; ++nonce) {
    world.network.say(*world.peers[8], wire::Stem{{make({.nonce = nonce, .size = layout::kMaxSize})}, 1});
  }
  world.network.run(10ms);
  // What there was no room to hold has been launched.
  EXPECT_EQ(world.node.pool.count(), 100 + 1 + 20'000 - tuning::kSharedStemBytes / layout::kMaxSize);
  const RawTx another = make({.payer = 1});
  world.network.say(honest, wire::Stem{{another}, 1});
  EXPECT_FALSE(world.fluffed(another));
  world.network.run(kPeersEmbargo + kSlack);
  EXPECT_EQ(stemmed_to(world.peers, another).size(), 1);
  EXPECT_EQ(world.node.pool.count(), 100 + 2 + 20'000);
}

TEST(Embargo, LinksThatFloodAndHangUpNeitherMakeItHoldMoreThanItsLimitNorShutOutAnothersStem) {
  Settings settings = listening();
  settings.relay_embargo = 2s;
  Watched world(settings);
  std::uint64_t sent = 0;
  while (sent < 3 * tuning::kSharedStemBytes / layout::kMaxSize) {
    TestLink& flooder = world.network.script(world.node, Direction::kInbound);
    for (std::size_t bytes = 0; bytes < tuning::kAssuredStemBytes; bytes += layout::kMaxSize)
      world.network.say(flooder, wire::Stem{{make({.nonce = 10'000 + ++sent, .size = layout::kMaxSize})}, 1});
    world.network.hang_up(flooder);
    world.network.run(1ms);
  }
  const std::size_t held = 100 + sent - world.node.pool.count();
  EXPECT_LE(held * layout::kMaxSize, tuning::kSharedStemBytes);
  const RawTx another = make({.payer = 1});
  world.network.say(*world.peers[8], wire::Stem{{another}, 1});
  world.network.run(10ms);
  EXPECT_EQ(stemmed_to(world.peers, another).size(), 1);
  EXPECT_FALSE(world.fluffed(another));
}

// A stranger fills the node by a link of its own, and an honest relay's link by stemming through that relay.
TEST(Embargo, AFloodThatAnHonestLinkHasPassedOnCutsNoOtherStemOfThatLinkShort) {
  Watched world(listening());
  std::uint64_t nonce = 10'000;
  for (const auto& [peer, flood] : {std::pair{8, tuning::kSharedStemBytes}, {9, tuning::kAssuredStemBytes}}) {
    for (std::size_t bytes = 0; bytes < flood; bytes += layout::kMaxSize)
      world.network.say(*world.peers[peer],
                        wire::Stem{{make({.nonce = ++nonce, .size = layout::kMaxSize})}, 1});
  }
  const RawTx another = make({.payer = 1});
  world.network.say(*world.peers[9], wire::Stem{{another}, 2});
  EXPECT_FALSE(world.fluffed(another));
  world.network.run(10ms);
  EXPECT_FALSE(world.fluffed(another));
  EXPECT_EQ(world.node.pool.count(), 100 + 1) << "the link that holds the most has paid for its room";
}

// The stranger spreads its flood over so many links that none holds more than the honest one.
TEST(Embargo, AFloodOnEveryLinkAtOnceCutsNoOtherStemShort) {
  Watched world(listening());
  std::uint64_t nonce = 10'000;
  TestLink* link = nullptr;
  for (std::size_t links = 0; links < tuning::kAllLinks; ++links) {
    link = &world.network.script(world.node, Direction::kInbound);
    for (std::size_t bytes = 0; bytes < tuning::kAssuredStemBytes; bytes += layout::kMaxSize)
      world.network.say(*link, wire::Stem{{make({.nonce = ++nonce, .size = layout::kMaxSize})}, 1});
  }
  const RawTx another = make({.payer = 1});
  world.network.say(*link, wire::Stem{{another}, 2});
  for (int more = 0; more < 1000; ++more)
    world.network.say(*link, wire::Stem{{make({.nonce = ++nonce, .size = layout::kMaxSize})}, 1});
  world.network.run(10ms);
  EXPECT_FALSE(world.fluffed(another));
  EXPECT_EQ(world.node.pool.count(), 100 + 1000) << "the flood has paid for its room";
}

// Only the honest link's share of the flood needs a payer for each stem.
TEST(Embargo, AFloodOnEveryLinkWithSomeHundredPayersCutsNoOtherStemShort) {
  Watched world(listening());
  std::uint64_t nonce = 10'000;
  for (std::size_t total = 0; total <= tuning::kSharedStemBytes; total += tuning::kAssuredStemBytes) {
    TestLink& link = world.network.script(world.node, Direction::kInbound);
    for (std::size_t bytes = 0; bytes < tuning::kAssuredStemBytes; bytes += layout::kMaxSize)
      world.network.say(link, wire::Stem{{make({.nonce = ++nonce, .size = layout::kMaxSize})}, 1});
  }
  for (std::uint64_t payer = 2; payer < 1000; ++payer)
    world.network.say(*world.peers[8], wire::Stem{{make({.payer = payer})}, 1});
  const RawTx another = make({.payer = 1});
  world.network.say(*world.peers[8], wire::Stem{{another}, 2});
  for (std::uint64_t payer = 1000; payer < 1200; ++payer)
    world.network.say(*world.peers[8], wire::Stem{{make({.payer = payer})}, 1});
  world.network.run(10ms);
  EXPECT_FALSE(world.fluffed(another));
}

TEST(Embargo, TheLinkThatHoldsTheMostPaysWithTheFloodAndNotWithTheStemsAmongIt) {
  Watched world(listening());
  std::uint64_t nonce = 10'000;
  std::vector<RawTx> others;
  for (std::uint64_t payer = 1; payer <= 200; ++payer) others.push_back(make({.payer = payer}));
  world.network.say(*world.peers[8], wire::Stem{others, 2});
  for (const auto& [peer, flood] : {std::pair{8, tuning::kSharedStemBytes}, {9, std::size_t{1} << 20}}) {
    for (std::size_t bytes = 0; bytes < flood; bytes += layout::kMaxSize)
      world.network.say(*world.peers[peer],
                        wire::Stem{{make({.nonce = ++nonce, .size = layout::kMaxSize})}, 1});
  }
  world.network.run(10ms);
  EXPECT_EQ(std::ranges::count_if(others, [&](const RawTx& raw) { return world.fluffed(raw); }), 0);
}

TEST(Embargo, APayersStemsCountAgainstItsLimitsAndReplaysOfOneCountOnce) {
  Watched world(chained());
  world.network.settle(world.node, funding(1, 1000));
  for (TestLink* peer : world.peers) world.network.say(*peer, wire::Stem{{spend(1, 0)}, 1});
  world.network.say(*world.peers[8], wire::Stem{spends(1, 1, 100), 1});
  world.network.run(1ms);
  EXPECT_EQ(stemmed_to(world.peers, spend(1, 1)).size(), 1);
  EXPECT_TRUE(stemmed_to(world.peers, spend(1, 10)).empty());
}

TEST(StemQueue, ThatIsFullDropsNewcomersWhoseTimersStillLaunchThem) {
  Settings settings = listening();
  settings.relay_embargo = 2s;
  Watched world(settings);
  for (TestLink* peer : world.peers) peer->out.frozen = true;
  constexpr std::size_t kFit = tuning::kMostStemQueueBytes / layout::kMaxSize;
  std::vector<RawTx> flood;
  while (flood.size() < 2 * kFit) {
    flood.push_back(make({.nonce = 10'000 + flood.size(), .size = layout::kMaxSize}));
    world.network.say(*world.peers[8], wire::Stem{{flood.back()}, 1});
  }
  for (TestLink* peer : world.peers) peer->out.frozen = false;
  world.network.run(1s);
  EXPECT_EQ(stemmed_to(world.peers, flood[kFit - 1]).size(), 1);
  EXPECT_TRUE(stemmed_to(world.peers, flood[kFit]).empty());
  world.network.run(2s);
  EXPECT_TRUE(world.node.has(flood));
}

TEST(StemQueue, StemsThatLeaveTogetherKeepTheirOwnCountsOfHops) {
  Watched world(listening());
  for (std::uint8_t hops = 1; hops <= 4; ++hops)
    world.network.say(*world.peers[8], wire::Stem{{payment(hops)}, hops});
  world.network.run(1ms);
  for (int hops = 1; hops <= 4; ++hops)
    EXPECT_EQ(hops_after(*stemmed_to(world.peers, payment(hops)).at(0), payment(hops)), hops - 1);
}

TEST(StemQueue, AStemThatItsFluffOvertookInTheQueueIsNotSent) {
  TestNetwork network;
  TestNode& sender = network.add(home());
  TestLink& link = network.script(sender, Direction::kOutbound);
  network.run(kSettle);
  link.out.frozen = true;
  network.submit(sender, payment(1));
  network.run(100ms);
  network.say(link, wire::Bodies{{payment(1)}});
  link.out.frozen = false;
  network.run(100ms);
  EXPECT_FALSE(link.out.carried<wire::Stem>(payment(1)));
}

}  // namespace
}  // namespace larkspur::testing
