// One test for each way in which shipped systems have given a stem, or its sender, away.
#include <cmath>

#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;

TEST_P(HeldStem, DoesNotChangeTheAnswerToARequest) {
  const TxId id = kSecret.id();
  expect_no_difference(says({wire::Request{false, {id.short_id()}, {id}},
                             wire::Request{true, {id.short_id()}, {id}}, wire::GetFullIds{{id.short_id()}}}));
}

TEST_P(HeldStem, DoesNotChangeTheAnswerToAnOffer) {
  expect_no_difference(says({offer_of({kSecret})}));
  expect_no_difference(says({wire::Offer{.short_ids = {kSecret.id().short_id()}}}));
}

TEST_P(HeldStem, DoesNotChangeACatchUpInEitherDirection) {
  const Minute expiry = Draft{}.expiry;
  expect_no_difference(says({wire::GetSummary{}, wire::Digests{{{expiry, {0, 0, 0}}}}}));
  wire::Offer page = offer_of({kSecret});
  page.kind = wire::Offer::Kind::kLastPage;
  expect_no_difference(says({wire::Summary{{{expiry, 500, 1}}}, page, wire::ResyncHint{}}));
}

TEST_P(HeldStem, DoesNotChangeATallyInEitherDirection) {
  expect_no_difference([](Watched& world, TestLink& prober) {
    for (const auto& tally : prober.out.all<wire::Tally>())
      world.network.say(prober, wire::Itemize{tally.number, {0}});
    world.network.say(prober, wire::Tally{.buckets = {1}});
    return "";
  });
}

TEST_P(HeldStem, DoesNotChangeWhatBecomesOfAConflictingTransaction) {
  const RawTx rival = make({.nonce = 1, .memo = 1});
  expect_no_difference(says({wire::Stem{{rival}}}));
  expect_no_difference(says({wire::Bodies{{rival}}}));
  expect_no_difference([&](Watched& world, TestLink&) {
    world.node.disk_works = false;  // the answer is what matters here, so the rival goes no further
    const auto answer = world.network.submit(world.node, rival);
    return std::string(answer ? "accepted" : code(answer.error()));
  });
}

TEST_P(HeldStem, DoesNotChangeWhatBecomesOfAReplayOfIt) {
  expect_no_difference(says({wire::Stem{{kSecret}}}));
}

TEST_P(HeldStem, DoesNotChangeTheStatusOrThePoolThatMetricsAreMadeOf) {
  expect_no_difference([](Watched& world, TestLink&) {
    const RelayStatus status = world.node.relay->status(world.network.now(world.node));
    std::ostringstream text;
    text << status.ready << status.behind << world.node.pool.count() << ' ' << world.node.pool.bytes();
    for (const PeerStatus& peer : status.peers) text << ' ' << peer.slices_pushed << peer.catching_up;
    return text.str();
  });
}

std::string case_name(const ::testing::TestParamInfo<HeldStem::ParamType>& test) {
  const auto& [name, listens, own] = test.param;
  return name + (listens ? "_public" : "_home") + (own ? "_own" : "_relayed");
}

INSTANTIATE_TEST_SUITE_P(Leaks, HeldStem,
                         ::testing::Combine(::testing::Values("default", "textbook"), ::testing::Bool(),
                                            ::testing::Bool()),
                         case_name);

TEST(Leaks, TheApiTreatsAnotherNodesStemAsUnknown) {
  Watched world(stem_relay());
  world.network.say(*world.peers[0], wire::Stem{{kSecret}});
  EXPECT_FALSE(world.node.relay->relaying(kSecret.id()));
  EXPECT_FALSE(world.node.has(kSecret));
  world.node.disk_works = false;
  EXPECT_EQ(world.network.submit(world.node, kSecret), Accepted::kAfterSync);
  world.network.run(1ms);
  EXPECT_EQ(world.node.unsynced.size(), 1);
}

TEST(Leaks, ARepeatedStemIsNotFluffed) {
  Watched world(stem_relay());
  for (const int peer : {8, 8, 9, 0}) world.network.say(*world.peers[peer], wire::Stem{{kSecret}});
  EXPECT_GE(world.await_fluff(kSecret), kSettings.relay_embargo.least);
}

TEST(Leaks, TheSenderOfAStemIsOfferedItLikeAnyoneElse) {
  for (const Settings& settings : {stem_relay(), diffuser(), diffuser(design("textbook"))}) {
    Watched world(settings);
    world.network.say(*world.peers[8], wire::Stem{{kSecret}});
    world.await_fluff(kSecret);
    world.network.run(60s);
    const auto offered = world.peers[8]->out.carried<wire::Offer>(kSecret);
    ASSERT_TRUE(offered);
    EXPECT_EQ(offered, world.peers[9]->out.carried<wire::Offer>(kSecret));
  }
}

TEST(Leaks, TheSenderOfAStemThatEndsHereIsHandedItLikeAnyoneElse) {
  Watched world(diffuser());
  world.network.say(*world.peers[0], wire::Stem{{kSecret}});
  world.network.run(100ms);
  const auto handed = world.peers[0]->out.carried<wire::Bodies>(kSecret);
  ASSERT_TRUE(handed);
  EXPECT_EQ(handed, world.peers[1]->out.carried<wire::Bodies>(kSecret));
}

TEST(Leaks, ADiffuserStemsItsOwnPayments) {
  for (const char* name : {"default", "textbook"}) {
    Watched world(diffuser(design(name)));
    world.network.say(*world.peers[0], wire::Stem{{payment(2)}});
    world.network.submit(world.node, kSecret);
    world.network.run(100ms);
    EXPECT_TRUE(world.fluffed(payment(2)));
    EXPECT_FALSE(world.fluffed(kSecret));
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  }
}

TEST(Leaks, AnOwnPaymentWaitsForPeersAndThenLeavesAsAStem) {
  for (const bool had_left : {false, true}) {
    Watched world(home());
    if (had_left) {
      world.network.submit(world.node, kSecret);
      world.network.run(kSettings.restems * longest(kSettings.origin_embargo) + 100ms);
    }
    for (TestLink* peer : world.peers) world.network.hang_up(*peer);
    world.network.submit(world.node, kSecret);
    world.network.run(60s);
    world.connect();
    ASSERT_TRUE(
        world.network.run_until([&] { return !stemmed_to(world.peers, kSecret).empty(); }, kPromised));
    EXPECT_FALSE(world.fluffed(kSecret));
  }
}

TEST(Leaks, AnOwnPaymentIsNotFluffedBecauseTheLineHasGoneQuiet) {
  Settings settings = home();
  settings.dead_after = 60s;
  Watched world(settings);
  for (TestLink* peer : world.peers) peer->keeps_alive = false;
  world.network.submit(world.node, kSecret);
  world.network.run(50s);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(Leaks, AfterARestartAnOwnPaymentLeavesAsAStemByTheSameHop) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Watched world(home(), seed);
    const auto hop = [&] {
      return std::ranges::find(world.peers, stemmed_to(world.peers, kSecret).at(0)) - world.peers.begin();
    };
    world.network.submit(world.node, kSecret);
    world.network.run(100ms);
    const auto before = hop();
    world.network.restart(world.node);
    world.connect();
    ASSERT_TRUE(
        world.network.run_until([&] { return !stemmed_to(world.peers, kSecret).empty(); }, kPromised));
    EXPECT_EQ(hop(), before);
    EXPECT_FALSE(world.fluffed(kSecret));
  }
}

TEST(Leaks, APinnedRelayThatHangsUpDoesNotGetARouteDrawnAgain) {
  Watched world(pinned(stem_relay()));
  world.network.say(*world.peers[8], wire::Stem{{payment(2)}});
  world.network.run(10ms);
  world.network.hang_up(*stemmed_to(world.peers, payment(2)).at(0));
  world.peers.push_back(&world.network.script(world.node, kInbound));
  world.network.say(*world.peers[8], wire::Stem{{kSecret}});
  world.network.run(10ms);
  EXPECT_TRUE(stemmed_to(world.peers, kSecret).empty());
  EXPECT_TRUE(world.fluffed(kSecret));
}

TEST(Leaks, NoPeerBecomesTheFirstHopByHangingUp) {
  Watched world(home());
  world.network.submit(world.node, payment(2));
  world.network.run(10ms);
  TestLink* first = stemmed_to(world.peers, payment(2)).at(0);
  for (TestLink*& peer : world.peers) {
    if (peer == first) continue;
    world.network.hang_up(*peer);
    peer = &world.network.script(world.node, kOutbound);
  }
  world.network.submit(world.node, kSecret);
  world.network.run(10ms);
  EXPECT_EQ(stemmed_to(world.peers, kSecret), std::vector{first});
}

TEST(Leaks, RoutesDoNotDependOnWhatPeersClaim) {
  const auto routes = [](const Settings& settings, std::uint64_t seed, bool half_boast) {
    TestNetwork network(seed);
    TestNode& node = network.add(settings);
    std::vector<TestLink*> peers;
    for (int number = 0; number < 16; ++number) {
      const bool boasts = half_boast && number % 2 == 0;
      peers.push_back(&network.script(node, number < 8 ? kOutbound : kInbound, 0, boasts));
      if (boasts) network.say(*peers.back(), wire::Subscribe{.push = wire::kAllSlices, .tallies = true});
    }
    network.run(kSettle);
    for (std::uint64_t nonce = 0; nonce < 16; ++nonce)
      network.say(*peers[nonce], wire::Stem{{payment(nonce)}});
    network.submit(node, payment(16));
    network.run(10ms);
    std::vector<PeerId> hops;
    for (const RawTx& raw : payments(0, 17)) hops.push_back(stemmed_to(peers, raw).at(0)->near_id);
    return hops;
  };
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    for (const Settings& settings : {stem_relay(), stem_relay(design("textbook"))}) {
      EXPECT_EQ(routes(settings, seed, false), routes(settings, seed, true));
    }
  }
}

TEST(Leaks, BatchesAreNotInOrderOfArrival) {
  // What is sent must be the same whichever way round the transactions came.
  const auto sent = [](const Settings& settings, bool reversed) {
    Watched world(stem_relay(settings));
    world.network.say(*world.peers[9], wire::Subscribe{.push = wire::kAllSlices});
    auto stems = payments(1, 20);
    auto bodies = payments(21, 20);
    if (reversed) {
      std::ranges::reverse(stems);
      std::ranges::reverse(bodies);
    }
    world.network.say(*world.peers[8], wire::Stem{stems});
    world.network.say(*world.peers[8], wire::Bodies{bodies});
    world.network.run(1ms);
    Bytes bytes;
    std::size_t largest = 0;
    for (const TestLink* peer : world.peers) {
      for (const wire::Stem& batch : peer->out.all<wire::Stem>()) {
        wire::encode(batch, bytes);
        largest = std::max(largest, batch.transactions.size());
      }
    }
    EXPECT_GE(largest, 3);
    world.network.run_until(
        [&] { return world.peers[10]->out.fluffed(bodies[0]) && world.peers[9]->out.fluffed(bodies[0]); },
        60s);
    wire::encode(world.peers[10]->out.all<wire::Offer>().at(0), bytes);
    wire::encode(world.peers[9]->out.all<wire::Bodies>().at(0), bytes);
    return bytes;
  };
  for (const Settings& settings : {kSettings, pinned(kSettings), design("quick-textbook")}) {
    EXPECT_TRUE(sent(settings, false) == sent(settings, true));
  }
}

TEST(Leaks, AllInboundLinksShareOneTimer) {
  for (const char* name : {"default", "textbook"}) {
    Watched world(listening(design(name)));
    for (const RawTx& raw : payments(1, 5)) {
      world.network.inject(world.node, {raw});
      ASSERT_TRUE(world.network.run_until([&] { return world.peers[8]->out.fluffed(raw); }, 100s));
      for (const TestLink* peer : std::span(world.peers).subspan(8)) {
        EXPECT_EQ(peer->out.carried<wire::Offer>(raw), world.network.time());
      }
    }
  }
}

// The embargoes, in seconds and sorted, that a relay puts on stems that arrive together.
std::vector<double> embargoes(const Settings& settings, const std::function<void(Watched&)>& meanwhile = {}) {
  Watched world(stem_relay(settings));
  const Time start = world.network.time();
  const std::size_t before = world.node.pool.count();
  for (std::uint64_t batch = 0; batch < 10; ++batch) {
    world.network.say(*world.peers[8], wire::Stem{payments(10'000 + batch * 200, 200)});
  }
  std::vector<double> seconds;
  while (seconds.size() < 2000 && world.network.time() < start + 100s) {
    world.network.run(1ms);
    if (meanwhile) meanwhile(world);
    seconds.resize(world.node.pool.count() - before,
                   std::chrono::duration<double>(world.network.time() - start).count());
  }
  return seconds;
}

TEST(Leaks, AnExponentialEmbargoIsNotPoisson) {
  Settings settings = design("textbook");
  EXPECT_EQ(settings.relay_embargo, Delay::exponential(39s));
  settings.relay_embargo = Delay::exponential(3900ms);
  const auto seconds = embargoes(settings);
  ASSERT_EQ(seconds.size(), 2000);
  // A Poisson count with this mean would have all of these near the mean.
  for (const double share : {0.1, 0.5, 0.9}) {
    const auto quicker = std::ranges::lower_bound(seconds, -3.9 * std::log(1 - share)) - seconds.begin();
    EXPECT_NEAR(static_cast<double>(quicker) / 2000, share, 0.04);
  }
}

TEST(Leaks, AnEmbargoIsDrawnOnceAndNotAtEachSweep) {
  // Drawing anew at each look would crowd them towards the least.
  const auto seconds = embargoes(kSettings);
  ASSERT_EQ(seconds.size(), 2000);
  const Delay& delay = kSettings.relay_embargo;
  Random random(seed_of(1));
  std::vector<double> drawn;
  while (drawn.size() < 2000) drawn.push_back(std::chrono::duration<double>(random.draw(delay)).count());
  std::ranges::sort(drawn);
  // Kolmogorov and Smirnov's test, which holds for a delay of any shape: 0.062 is its bound at one in 1,000.
  const auto share_by = [](const std::vector<double>& sorted, double limit) {
    return static_cast<double>(std::ranges::upper_bound(sorted, limit) - sorted.begin()) / 2000;
  };
  // At every millisecond, since an embargo that was always late would agree at its own values.
  for (int step = 0; step <= 1000 * std::max(seconds.back(), drawn.back()) + 1; ++step) {
    const double limit = step / 1000.0 + 1e-7;
    EXPECT_NEAR(share_by(seconds, limit), share_by(drawn, limit), 0.062) << limit;
  }
  EXPECT_EQ(seconds, embargoes(kSettings, [](Watched& world) {
              world.node.relay->tick(world.network.now(world.node));
            }));
}

TEST(Leaks, AnEchoFromOnePeerDoesNotCancelTheEmbargo) {
  for (const bool own : {false, true}) {
    for (const Settings& settings : {home(), stem_relay()}) {
      Watched world(settings);
      if (own) world.network.submit(world.node, kSecret);
      if (!own) world.network.say(*world.peers[0], wire::Stem{{kSecret}});
      world.network.run(10ms);
      TestLink& hop = *stemmed_to(world.peers, kSecret).at(0);
      world.network.say(hop, offer_of({kSecret}));
      world.network.say(hop, wire::Offer{.short_ids = {kSecret.id().short_id()}});
      // With the body too, the pool may take it, and must then pass it on.
      world.network.run(100ms);
      world.network.say(hop, wire::Bodies{{kSecret}});
      world.network.run(kPromised);
      for (const TestLink* peer : world.peers) EXPECT_TRUE(peer == &hop || peer->out.fluffed(kSecret));
    }
  }
}

TEST(Leaks, BodiesAreNotHandedOnInOrderOfArrival) {
  const auto handed = [](bool reversed) {
    Settings settings = stem_relay();
    settings.quarantine_share = 1;
    Watched world(settings);
    std::vector<RawTx> bodies;
    for (std::uint64_t payer = 1; payer <= 40; ++payer) bodies.push_back(make({.payer = payer}));
    if (reversed) std::ranges::reverse(bodies);
    world.network.say(*world.peers[8], wire::Bodies{bodies});
    world.network.run(1ms);
    Bytes bytes;
    for (const TestLink* peer : world.peers) {
      for (const wire::Bodies& batch : peer->out.all<wire::Bodies>()) wire::encode(batch, bytes);
    }
    EXPECT_GT(bytes.size(), 40 * 300);
    return bytes;
  };
  EXPECT_TRUE(handed(false) == handed(true));
}

TEST(Leaks, AnOwnTimerThatEndsDuringTheQuarantineChangesNothingThatPeersHear) {
  const auto heard = [](bool own) {
    Settings settings = stem_relay();
    settings.quarantine_share = 1;
    Watched world(settings);
    if (own) world.network.submit(world.node, kSecret);
    world.network.run(kSettings.origin_embargo.least - 100ms);
    for (TestLink* peer : world.peers) peer->out.log.clear();
    world.network.say(*world.peers[8], wire::Bodies{{kSecret}});
    world.network.run(kPromised);
    Bytes bytes;
    for (const TestLink* peer : world.peers) {
      for (const Pipe::Sent& sent : peer->out.log) wire::encode(sent.message, bytes);
    }
    return bytes;
  };
  EXPECT_TRUE(heard(true) == heard(false));
}

TEST(Leaks, ThePeerThatConnectsFirstAfterARestartDoesNotGetTheWaitingPayments) {
  Watched world(home());
  world.network.submit(world.node, kSecret);
  world.network.run(10ms);
  world.network.restart(world.node);
  const TestLink& quickest = world.network.script(world.node, kOutbound);
  world.network.run(600ms);
  world.connect();
  world.network.run(1s);
  EXPECT_FALSE(quickest.out.carried<wire::Stem>(kSecret));
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
}

// Otherwise a black hole could offer a stem back, and its sender would be the first to spread it.
TEST(Leaks, AHomeNodeStemsAgainBeforeItFetchesAnEchoThatItDidNotSubscribeTo) {
  for (const auto kind : {wire::Offer::Kind::kFresh, wire::Offer::Kind::kItemized}) {
    Watched world(home());
    world.network.run(kSettle);
    world.network.submit(world.node, kSecret);
    world.network.run(10ms);
    wire::Offer echo = offer_of({kSecret});
    echo.kind = kind;
    std::vector<TestLink*> others = world.peers;
    std::erase_if(others, [](const TestLink* peer) {
      return (peer->out.all<wire::Subscribe>().back().push & wire::slice_of(kSecret.id().short_id())) != 0;
    });
    for (TestLink* peer : others) world.network.say(*peer, echo);
    world.network.run(3s);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 2);
    for (const TestLink* peer : others) EXPECT_FALSE(peer->out.carried<wire::Request>(kSecret));
  }
}

TEST(Leaks, PaymentsThatNoHopDeliveredDoNotChangeTheFirstHop) {
  TestNetwork network;
  TestNode& node = network.add(home());
  std::vector<TestLink*> links;
  while (links.size() < 2) {
    links.push_back(&network.dial(node, network.add(listening())));
    links.back()->out.tamper = [](wire::Message& sent) { return !std::holds_alternative<wire::Stem>(sent); };
  }
  network.submit(node, payment(0));
  network.run(kPromised);
  const std::vector<AddressKey> first_hops = node.first_hops;
  network.submit(node, payment(1));
  network.run(kPromised);
  ASSERT_TRUE(node.outbox.empty());
  EXPECT_EQ(node.first_hops, first_hops);
}

}  // namespace
}  // namespace larkspur::testing
