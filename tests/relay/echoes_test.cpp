// Attacks on a sender by its own outbound peers: swallowing its payment and echoing it back, being dialled
// again, and holding up the payment's return.
#include <gmock/gmock.h>

#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// The ways in which a peer can put a transaction in a node's pool.
enum class Echo : std::uint8_t { kPush, kOffer, kInventory, kListing };

// A sender whose first hop has swallowed `secret` and echoed it. The payment is in one of that hop's slices,
// if it has any.
struct Echoed : Watched {
  Echoed(const Settings& settings, Echo echo, std::uint64_t seed) : Watched(settings, seed) {
    hop = &pay(payment(2));
    network.settle(node, {.confirmed = {payment(2).id()}});
    network.run(kSettle);
    restart();  // so that the hop is not proven
    hop = peers.at(static_cast<std::size_t>(node.routes.first_hops.at(0)) - 1);
    network.run(kSettle);
    for (std::uint64_t nonce = 3; nonce < 100 && !pushes(*hop, secret); ++nonce) secret = payment(nonce);

    give(*hop, {secret});
    if (echo == Echo::kListing) hold_a_listing_open();
    EXPECT_EQ(&pay(secret), hop);
    sent_at = network.time();
    const auto ids = long_ids(*hop, {secret});
    const std::array<wire::Message, 4> echoes{wire::Bodies{{secret}}, offer_of({secret}),
                                              wire::Inventory{wire::Inventory::Kind::kUnasked, ids},
                                              wire::Inventory{wire::Inventory::Kind::kLastPage, ids}};
    network.say(*hop, echoes.at(static_cast<std::size_t>(echo)));
  }
  void hold_a_listing_open() {
    const std::size_t before = hop->out.all<wire::Itemize>().size();
    const auto answer = std::exchange(hop->hears, nullptr);
    hop->hears = [answer](const wire::Message& message) {
      if (!std::holds_alternative<wire::Itemize>(message)) answer(message);
    };
    EXPECT_TRUE(network.run_until([&] { return hop->out.all<wire::Itemize>().size() > before; }, kPromised));
    network.run(kSlack);
    hop->hears = answer;
  }

  TestLink* hop = nullptr;
  RawTx secret = kSecret;
  Time sent_at;
};

TEST(Echo, HoweverItComesTheSenderTriesOneOtherHopOnTimeAndFluffsOnlyAfterThat) {
  for (const Settings& settings : {home(), listening()}) {
    for (const Echo echo : {Echo::kPush, Echo::kOffer, Echo::kInventory, Echo::kListing}) {
      int taken = 0;
      for (std::uint64_t seed = 0; seed < 6; ++seed) {
        SCOPED_TRACE(::testing::Message() << settings.listens << int(echo) << seed);
        Echoed world(settings, echo, seed);
        // A public node leaves its subscribers the time to spread it.
        const Duration timer = settings.origin_embargo + wait_for_hops(settings) +
                               (settings.listens ? tuning::kOriginPatience : tuning::kWaitForWitness);
        world.network.run(settings.origin_embargo - kSlack);
        EXPECT_EQ(world.given(world.secret).size(), 1);
        taken += world.node.has(world.secret) ? 1 : 0;
        EXPECT_TRUE(world.network.run_until([&] { return world.given(world.secret).size() > 1; },
                                            world.sent_at + timer + kSlack - world.network.time()));
        world.network.run(settings.origin_embargo - kSlack);
        EXPECT_EQ(world.given(world.secret).size(), 2);
        EXPECT_TRUE(world.node.relay->relaying(world.secret.id()));
        world.network.run(kPromised);
        for (TestLink* peer : world.outbound())
          EXPECT_THAT(world.given(world.secret), ::testing::Contains(peer));
        EXPECT_TRUE(world.node.has(world.secret));
      }
      const bool ignored = !settings.listens && echo == Echo::kInventory;
      EXPECT_TRUE(taken > 0 || ignored) << "the attack was never made";
    }
  }
}

TEST(Echo, FromOneAccompliceOfTheFirstHopDoesNotStopTheSecondAttempt) {
  for (const Settings& settings : {home(), listening()}) {
    Watched world(settings);
    const TestLink* hop = &world.pay(kSecret);
    const auto accomplice = std::ranges::find_if(
        world.peers, [&](const TestLink* peer) { return peer != hop && Watched::pushes(*peer, kSecret); });
    ASSERT_NE(accomplice, world.peers.end());
    world.network.say(**accomplice, wire::Bodies{{kSecret}});
    ASSERT_TRUE(world.fluffed(kSecret));
    EXPECT_TRUE(world.node.relay->relaying(kSecret.id()));
    EXPECT_TRUE(world.network.run_until([&] { return world.given(kSecret).size() > 1; }, kPromised / 2));
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1) << "what the pool has goes as a body";
  }
}

TEST(Echo, AfterASecondAttemptItTakesThreeWitnessesBesideTheHops) {
  for (const std::size_t witnesses : {1, 2, 3}) {
    Watched world(listening());
    world.pay(kSecret);
    ASSERT_TRUE(world.network.run_until([&] { return world.given(kSecret).size() == 2; }, kPromised));
    const std::vector<TestLink*> hops = world.given(kSecret);
    for (std::size_t others = 0; TestLink * peer : world.outbound()) {
      if (std::ranges::count(hops, peer) > 0 || ++others <= witnesses)
        world.network.say(*peer, wire::Bodies{{kSecret}});
    }
    EXPECT_EQ(world.node.relay->relaying(kSecret.id()), witnesses < 3);
  }
}

// Their word takes the payment out of the outbox. But it is in the pool on disk by then, and tallies hand it
// on.
TEST(Echo, OfAnyNumberOfAccomplicesAfterASecondAttemptKeepsThePaymentFromNoHonestPeer) {
  for (const bool listens : {false, true}) {
    int fooled = 0;
    for (std::size_t turn = 0; turn < 2 * Watched::kOutbound; ++turn) {
      const std::size_t accomplices = turn / 2;
      const bool restarts = turn % 2 == 1;
      SCOPED_TRACE(::testing::Message() << listens << accomplices << restarts);
      Watched world(listens ? listening() : home());
      world.node.routes.first_hops = {AddressKey{1}, AddressKey{2}, AddressKey{3}};  // all hostile
      world.restart();
      TestNode& honest = world.network.add(listening());
      honest.address = AddressKey{99};
      world.network.dial(honest, world.network.add(listening()));  // so it asks the sender for nothing
      TestLink& link = world.network.dial(world.node, honest);
      link.out.latency = 50ms;  // so it pushes nothing
      world.network.run(kSettle);
      const Time due = world.network.time() + kPromised - tuning::kUsualSpread;
      world.pay(kSecret);
      ASSERT_TRUE(world.network.run_until([&] { return world.given(kSecret).size() == 2; }, kPromised));
      const std::vector<TestLink*> hops = world.given(kSecret);
      for (std::size_t others = 0; TestLink * peer : world.outbound()) {
        if (std::ranges::count(hops, peer) == 0 && ++others > accomplices) continue;
        world.give(*peer, {kSecret});
        world.network.say(*peer, wire::Bodies{{kSecret}});
        world.network.say(*peer, offer_of({kSecret}));
      }
      // The honest link stalls meanwhile, or the payment would be out before the echoes had worked.
      link.out.frozen = true;
      world.network.run_until([&] { return world.node.outbox.empty(); }, tuning::kTallyPeriod);
      link.out.frozen = false;
      ASSERT_FALSE(honest.has(kSecret));
      if (world.node.outbox.empty()) {
        EXPECT_GE(accomplices, 3);
        ++fooled;
        if (restarts) {
          world.restart();
          world.network.dial(world.node, honest);
        }
      }
      EXPECT_TRUE(world.network.run_until([&] { return honest.has(kSecret); }, due - world.network.time()));
    }
    EXPECT_GE(fooled, 2) << "the attack never emptied the outbox";
  }
}

TEST(Echo, AHomeNodeNeitherTakesNorAsksForWhatItDidNotSubscribeTo) {
  Watched world(home());
  world.pay(kSecret);
  std::vector<TestLink*> uninvited = world.peers;
  std::erase_if(uninvited, [](const TestLink* peer) {
    const auto asked = peer->out.all<wire::Subscribe>();
    return Watched::pushes(*peer, kSecret) || (!asked.empty() && asked.back().offer != 0);
  });
  ASSERT_GE(uninvited.size(), 6);
  for (TestLink* peer : uninvited) {
    world.network.say(*peer, offer_of({kSecret}));
    world.network.say(*peer, wire::Inventory{wire::Inventory::Kind::kUnasked, long_ids(*peer, {kSecret})});
    world.network.say(*peer, wire::Bodies{{kSecret}});
  }
  ASSERT_TRUE(
      world.network.run_until([&] { return stemmed_to(world.peers, kSecret).size() == 2; }, kPromised));
  EXPECT_FALSE(world.fluffed(kSecret));
  for (const TestLink* peer : uninvited) EXPECT_FALSE(peer->out.carried<wire::Request>(kSecret));
}

TEST(Echo, ThatFoolsTheSenderOrARelayStillGetsThePaymentToTheOneHonestPeer) {
  for (const auto& [listens, own] : {std::pair{false, true}, {true, true}, {true, false}}) {
    Watched world(listens ? listening() : home());
    world.pay(payment(2));  // so the first hop is one of the hostile peers
    TestNode& honest = world.network.add(listening());
    honest.address = AddressKey{99};
    TestLink& link = world.network.dial(world.node, honest);
    link.out.tamper = [](wire::Message& sent) { return !std::holds_alternative<wire::Stem>(sent); };
    link.out.latency = 50ms;  // so it pushes nothing
    world.network.run(kSettle);

    if (own) world.pay(kSecret);
    if (!own) world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
    world.bring_back(kSecret);
    ASSERT_TRUE(world.fluffed(kSecret));
    EXPECT_TRUE(world.network.run_until([&] { return honest.has(kSecret); }, kPromised / 2));
  }
}

TEST(Echo, ThatWasPushedOnIsNotSentAgainAtTheLaunchThoughThePeerHasGivenUpItsSlice) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.script(node, Direction::kOutbound);
  TestLink& reader = network.script(node, Direction::kInbound);
  network.say(reader, wire::Subscribe{.push = wire::kAllSlices});
  network.say(network.script(node, Direction::kInbound), wire::Stem{{payment(1)}, 1});
  network.inject(node, {payment(1)});
  network.run(60ms);
  ASSERT_EQ(reader.out.all<wire::Bodies>().size(), 1U);
  network.say(reader, wire::Subscribe{.offer = wire::kAllSlices});
  network.run(kPromised);
  EXPECT_EQ(reader.out.all<wire::Bodies>().size(), 1U);
}

TEST(Echo, ThatPeersThenConfirmGetsTheSameAnswerWhoeverHoldsTheStem) {
  enum class Holds : std::uint8_t { kNothing, kRelayed, kOwn };
  const auto heard = [](std::uint64_t seed, Holds holds) {
    Watched world(listening(), seed);
    if (holds == Holds::kOwn) world.network.submit(world.node, kSecret);
    if (holds == Holds::kRelayed) world.network.say(*world.peers[0], wire::Stem{{kSecret}, 1});
    world.network.run(tuning::kRelayEmbargo);
    for (TestLink* peer : world.peers) peer->out.log.clear();
    world.network.say(*world.peers[8], wire::Bodies{{kSecret}});
    world.network.run(100ms);
    for (TestLink* peer : world.outbound()) world.network.say(*peer, offer_of({kSecret}));
    world.network.run(kPromised);
    std::vector<std::vector<std::pair<Time, Bytes>>> all;
    for (const TestLink* peer : world.peers) all.push_back(transcript(*peer));
    return all;
  };
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    EXPECT_TRUE(heard(seed, Holds::kNothing) == heard(seed, Holds::kRelayed));
    EXPECT_TRUE(heard(seed, Holds::kNothing) == heard(seed, Holds::kOwn));
  }
}

TEST(Redial, AFirstHopThatHangsUpAndIsDialledAgainDoesNotGetTheSecondAttemptToo) {
  for (const bool replaced : {false, true}) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      Watched world(home(), seed);
      TestLink& hop = world.pay(kSecret);
      world.network.hang_up(hop);
      if (replaced) world.add(kOutbound, 77);  // it takes the old link's number
      world.network.run(tuning::kOriginEmbargo / 2);
      const TestLink& again = world.add(kOutbound, world.index_of(&hop) + 1);
      world.await_fluff(kSecret, kPromised);
      EXPECT_FALSE(again.out.carried<wire::Stem>(kSecret));
      EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 2);
    }
  }
}

// A sender among real public nodes. The nearest, which is not on the stem, sends it no bodies. If it
// `offers`, it offers what it should have pushed, and then sits on the request.
struct Probed {
  Probed(const Settings& settings, bool offers, std::uint64_t seed)
      : network(seed), sender(network.add(settings)) {
    std::vector<TestNode*> others;
    while (others.size() < tuning::kOutboundLinks) others.push_back(&network.add(listening()));
    for (std::size_t from = 0; from < others.size(); ++from) {
      for (std::size_t step = 1; step <= 3; ++step)
        network.dial(*others[from], *others[(from + step) % others.size()]);
    }
    sender.routes.first_hops = {others.back()->address};
    network.restart(sender);
    for (TestNode* other : others) {
      links.push_back(&network.dial(sender, *other));
      links.back()->out.latency = links.back()->back.latency = other == others.front() ? 1ms : 50ms;
    }
    links.front()->back.tamper = [offers](wire::Message& sent) {
      const auto* bodies = std::get_if<wire::Bodies>(&sent);
      if (bodies == nullptr) return true;
      const bool pushed = !bodies->ends_a_request();
      sent = offer_of(bodies->transactions);
      return offers && pushed;
    };
    network.run(kSettle);
  }

  TestNetwork network;
  TestNode& sender;
  std::vector<TestLink*> links;
};

TEST(SourceProbe, APeerThatHoldsUpAPaymentsReturnDoesNotMakeItsSenderFluffIt) {
  for (const Settings& settings : {home(), listening()}) {
    for (const bool offers : {true, false}) {
      for (std::uint64_t seed = 0; seed < 6; ++seed) {
        SCOPED_TRACE(::testing::Message() << settings.listens << offers << seed);
        Probed world(settings, offers, seed);
        const TestLink& prober = *world.links.front();
        std::uint64_t nonce = 0;
        while (nonce < 100 && !Watched::pushes(prober, payment(nonce))) ++nonce;
        const RawTx raw = payment(nonce);
        ASSERT_TRUE(Watched::pushes(prober, raw));
        world.network.submit(world.sender, raw);
        world.network.run(kPromised);
        EXPECT_TRUE(world.sender.has(raw) && world.sender.outbox.empty());
        EXPECT_EQ(stemmed_to(world.links, raw), std::vector{world.links.back()});
        for (const TestLink* link : world.links) EXPECT_FALSE(link->out.sent_of_itself(raw));
      }
    }
  }
}

}  // namespace
}  // namespace larkspur::testing
