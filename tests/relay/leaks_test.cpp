// One test for each way in which shipped systems have given a stem, or its sender, away.
#include <cmath>

#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Leaks, TheApiTreatsAnotherNodesStemAsUnknown) {
  Watched world(listening());
  world.network.say(*world.peers[0], wire::Stem{{kSecret}, 1});
  EXPECT_FALSE(world.node.relay->relaying(kSecret.id()));
  EXPECT_FALSE(world.node.has(kSecret));
  world.node.disk_works = false;
  EXPECT_EQ(world.network.submit(world.node, kSecret), Accepted::kAfterSync);
  world.network.run(1ms);
  EXPECT_EQ(world.node.unsynced.size(), 1);
}

// A search that finds an own payment costs a look-up in the pool. Many of those could be timed.
TEST(Leaks, RepeatingABodyAddsNoMoreWorkForAnOwnPaymentThanForAnother) {
  const auto lookups = [](bool own, std::size_t peer, std::size_t copies) {
    Watched world(listening());
    world.pay(own ? kSecret : payment(2));
    const std::size_t before = world.node.pool.lookups;
    world.network.say(*world.peers[peer], wire::Bodies{std::vector(copies, kSecret)});
    return world.node.pool.lookups - before;
  };
  for (const std::size_t peer : {0, 8})
    EXPECT_EQ(lookups(true, peer, 100) - lookups(true, peer, 1),
              lookups(false, peer, 100) - lookups(false, peer, 1));
}

TEST(Leaks, ADrainChangesNothingThatAPeerHearsButForOneWordToThoseWhoDialled) {
  const auto heard = [](bool drains) {
    Watched world(listening());
    world.pay(kSecret);
    world.network.say(*world.peers[8], wire::Stem{{payment(2)}, 1});
    if (drains) world.node.relay->drain();
    world.network.run(15s);
    std::vector<std::tuple<std::size_t, Time, wire::Type>> messages;
    for (const TestLink* peer : world.peers) {
      const std::size_t index = world.index_of(peer);
      EXPECT_EQ(peer->out.all<wire::LedgerStatus>().size(), drains && index >= Watched::kOutbound ? 1 : 0);
      for (const Pipe::Sent& sent : peer->out.log) {
        const wire::Type type = wire::type_of(sent.message);
        if (type != wire::LedgerStatus::kType && type != wire::KeepAlive::kType)
          messages.emplace_back(index, sent.at, type);
      }
    }
    return messages;
  };
  EXPECT_EQ(heard(true), heard(false));
}

TEST(Leaks, ARepeatedStemIsNotFluffed) {
  Watched world(listening());
  for (const int peer : {8, 8, 9, 0}) world.network.say(*world.peers[peer], wire::Stem{{kSecret}, 1});
  EXPECT_GE(world.await_fluff(kSecret), tuning::kRelayEmbargo);
}

TEST(Leaks, TheSenderOfAStemIsOfferedItLikeAnyoneElse) {
  for (const char* name : {"default", "textbook"}) {
    Watched world(listening(design(name)));
    world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
    world.bring_back(kSecret);
    world.network.run(60s);
    const auto offered = world.peers[8]->out.carried<wire::Offer>(kSecret);
    ASSERT_TRUE(offered);
    EXPECT_EQ(offered, world.peers[9]->out.carried<wire::Offer>(kSecret));
  }
}

TEST(Leaks, TheSenderOfAStemThatEndsHereIsHandedItLikeAnyoneElse) {
  for (const std::uint8_t hops : {0, 1}) {
    Watched world(listening());
    world.network.say(*world.peers[0], wire::Stem{{kSecret}, hops});
    world.network.run(1s);
    const auto handed = world.peers[0]->out.carried<wire::Bodies>(kSecret);
    ASSERT_TRUE(handed);
    EXPECT_EQ(handed, world.peers[1]->out.carried<wire::Bodies>(kSecret));
  }
}

TEST(Leaks, AnOwnPaymentWaitsForPeersAndThenLeavesAsAStem) {
  for (const bool had_left : {false, true}) {
    Watched world(home());
    if (had_left) {
      world.network.submit(world.node, kSecret);
      world.network.run(tuning::kRestems * tuning::kOriginEmbargo + 100ms);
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
  for (TestLink* peer : world.peers) {
    peer->keeps_alive = false;
    peer->hears = nullptr;
  }
  world.network.submit(world.node, kSecret);
  world.network.run(50s);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(Leaks, AfterARestartAnOwnPaymentLeavesAsAStemByTheSameHop) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Watched world(home(), seed);
    const auto hop = [&] { return world.index_of(stemmed_to(world.peers, kSecret).at(0)); };
    world.network.submit(world.node, kSecret);
    world.network.run(100ms);
    const auto before = hop();
    world.restart();
    ASSERT_TRUE(
        world.network.run_until([&] { return !stemmed_to(world.peers, kSecret).empty(); }, kPromised));
    EXPECT_EQ(hop(), before);
    EXPECT_FALSE(world.fluffed(kSecret));
  }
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
    TestNode& node = network.add(Watched::lasting(settings));
    std::vector<TestLink*> peers;
    for (int number = 0; number < 16; ++number) {
      const bool boasts = half_boast && number % 2 == 0;
      peers.push_back(&network.script(node, number < 8 ? kOutbound : kInbound, 0, boasts));
      if (boasts) network.say(*peers.back(), wire::Subscribe{.push = wire::kAllSlices});
      network.say(*peers.back(),
                  wire::Status{.distance_centiseconds = boasts ? std::uint8_t{0} : std::uint8_t{9}});
    }
    network.run(kSettle);
    for (std::uint64_t nonce = 0; nonce < 16; ++nonce)
      network.say(*peers[nonce], wire::Stem{{make({.payer = nonce + 1})}, 1});
    network.submit(node, payment(0));
    network.run(10ms);
    std::vector<PeerId> hops;
    for (std::uint64_t payer = 0; payer <= 16; ++payer)
      hops.push_back(stemmed_to(peers, make({.payer = payer})).at(0)->near_id);
    return hops;
  };
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    for (const Settings& settings : {listening(), listening(design("textbook"))}) {
      EXPECT_EQ(routes(settings, seed, false), routes(settings, seed, true));
    }
  }
}

TEST(Leaks, BatchesAreNotInOrderOfArrival) {
  // What is sent must be the same whichever way round the transactions came.
  const auto sent = [](const Settings& settings, bool reversed) {
    Watched world(listening(settings));
    world.network.say(*world.peers[9], wire::Subscribe{.push = wire::kAllSlices});
    auto stems = payments(1, 20);
    auto bodies = payments(21, 20);
    if (reversed) {
      std::ranges::reverse(stems);
      std::ranges::reverse(bodies);
    }
    world.network.say(*world.peers[8], wire::Stem{stems, wire::kMaxStemHops});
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
  for (const Settings& settings : {Settings{}, design("quick-textbook")}) {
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
  Watched world(listening(settings));
  const Time start = world.network.time();
  const std::size_t before = world.node.pool.count();
  for (std::uint64_t batch = 0; batch < 10; ++batch) {
    world.network.say(*world.peers[8], wire::Stem{payments(10'000 + batch * 200, 200), 2});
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
  EXPECT_EQ(lab::stem_design(settings).embargo, Delay::exponential(39s));
  lab::plug_in_embargo(settings, Delay::exponential(3900ms));
  const auto seconds = embargoes(settings);
  ASSERT_EQ(seconds.size(), 2000);
  // A Poisson count with this mean would have all of these near the mean.
  for (const double share : {0.1, 0.5, 0.9}) {
    const auto quicker = std::ranges::lower_bound(seconds, -3.9 * std::log(1 - share)) - seconds.begin();
    EXPECT_NEAR(static_cast<double>(quicker) / 2000, share, 0.04);
  }
}

TEST(Leaks, NothingThatAPeerSendsMovesAnEmbargo) {
  Settings settings = design("textbook");
  lab::plug_in_embargo(settings, Delay::between(1s, 2s));
  for (const Settings& each : {Settings{}, settings}) {
    EXPECT_EQ(embargoes(each), embargoes(each, [](Watched& world) {
                world.node.relay->tick(world.network.now(world.node));
                if (world.network.time().time_since_epoch() % 50ms != 0ms) return;
                world.network.say(*world.peers[8], wire::Stem{payments(10'000, 200), wire::kMaxStemHops});
                for (TestLink* peer : world.outbound())
                  world.network.say(*peer, offer_of(payments(10'000, 20)));
              }));
  }
}

TEST(Leaks, NeitherLaunchesNorListingsAreInOrderOfArrival) {
  const auto sent = [](bool reversed) {
    Watched world(listening());
    std::vector<RawTx> stems = payments(1, 20);
    if (reversed) std::ranges::reverse(stems);
    TestLink& peer = *world.peers[9];
    world.network.say(peer, wire::GetTally{});
    world.network.say(*world.peers[8], wire::Stem{stems, 0});
    world.network.run(5s);
    world.network.say(peer, wire::GetTally{});
    world.network.run(1ms);
    world.network.say(peer, wire::Itemize{{0}});
    world.network.run(1ms);
    EXPECT_EQ(peer.out.all<wire::Bodies>().at(0).transactions.size(), stems.size());
    EXPECT_EQ(peer.out.all<wire::Inventory>().at(0).ids.size(), stems.size());
    return std::pair(transcript(peer), transcript(*world.peers[0]));
  };
  EXPECT_TRUE(sent(false) == sent(true));
}

// The next hop has the stem anyway. But somebody who watches that link sees sizes, and could send payments
// with a guessed key to see whether they shrink.
TEST(Leaks, NoBodyShrinksForSharingAKeyWithAStemOnAnyLink) {
  const RawTx secret = make({.nonce = 1, .payer = 77});
  const auto bodies_heard = [&](bool own, bool holds) {
    Settings settings = listening();
    settings.relay_embargo = settings.origin_embargo = tuning::kLongestEmbargo;
    Watched world(settings);
    for (TestLink* peer : world.peers) world.network.say(*peer, wire::Subscribe{.push = wire::kAllSlices});
    if (holds && own) world.pay(secret);
    if (holds && !own) world.network.say(*world.peers[8], wire::Stem{{secret}, 1});
    world.network.run(100ms);
    EXPECT_EQ(stemmed_to(world.peers, secret).size(), holds ? 1 : 0);
    world.network.inject(world.node, {make({.nonce = 2, .payer = 77})});
    world.network.run(200ms);
    EXPECT_FALSE(world.fluffed(secret));
    std::vector<Bytes> heard;
    for (const TestLink* peer : world.peers) {
      for (const auto& [at, bytes] : transcript(*peer)) {
        if (bytes[0] == wire::kCompactBodiesType && bytes.size() > 2) heard.push_back(bytes);
      }
    }
    EXPECT_EQ(heard.size(), world.peers.size());
    return heard;
  };
  for (const bool own : {false, true}) EXPECT_TRUE(bodies_heard(own, true) == bodies_heard(own, false));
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
  const std::vector<AddressKey> first_hops = node.routes.first_hops;
  network.submit(node, payment(1));
  network.run(kPromised);
  ASSERT_TRUE(node.outbox.empty());
  EXPECT_EQ(node.routes.first_hops, first_hops);
}

}  // namespace
}  // namespace larkspur::testing
