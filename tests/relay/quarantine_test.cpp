// What a public node does with a fluff that few peers have shown it.
#include <gmock/gmock.h>

#include "tests/relay/chained.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

const Duration kWait = Settings{}.quarantine_wait;

Settings wary(Settings settings = stem_relay()) {
  settings.quarantine_share = 1;
  return settings;
}

template <typename Message>
std::vector<TestLink*> told(const Watched& world, const RawTx& raw) {
  std::vector<TestLink*> peers = world.peers;
  std::erase_if(peers, [&](const TestLink* peer) { return !peer->out.carried<Message>(raw); });
  return peers;
}

// The peer offers it, and answers if it is asked.
void offer(Watched& world, TestLink& peer, const RawTx& raw) {
  const std::size_t asked = peer.out.all<wire::Request>().size();
  world.network.say(peer, offer_of({raw}));
  world.network.run(1ms);
  if (peer.out.all<wire::Request>().size() > asked) world.network.say(peer, wire::Bodies{{raw}});
}

TEST(Quarantine, AnEchoedSenderHandsItsPaymentToOnePeerAndAnnouncesItOnlyLater) {
  for (const bool pushed : {false, true}) {
    Watched world(wary());
    world.network.submit(world.node, kSecret);
    world.network.run(10ms);
    TestLink& hole = *stemmed_to(world.peers, kSecret).at(0);
    pushed ? world.network.say(hole, wire::Bodies{{kSecret}}) : offer(world, hole, kSecret);
    world.network.run(10ms);
    EXPECT_EQ(told<wire::Bodies>(world, kSecret).size(), pushed ? 1 : 0);
    world.network.run(kWait - 20ms);
    EXPECT_TRUE(told<wire::Offer>(world, kSecret).empty());
    const std::vector<TestLink*> handed = told<wire::Bodies>(world, kSecret);
    ASSERT_EQ(handed.size(), 1);
    EXPECT_NE(handed[0], &hole);
    EXPECT_THAT(std::span(world.peers).first(8), ::testing::Contains(handed[0]));

    world.network.run(kPromised);
    for (const TestLink* peer : world.peers)
      EXPECT_EQ(peer->out.carried<wire::Offer>(kSecret).has_value(), peer != &hole && peer != handed[0]);
    EXPECT_EQ(told<wire::Bodies>(world, kSecret), handed);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  }
}

TEST(Quarantine, FourOutboundPeersAreBelievedAndNeitherInboundOnesNorRepeatsCount) {
  Watched world(wary());
  for (TestLink* peer : std::span(world.peers).subspan(8)) offer(world, *peer, kSecret);
  for (const int peer : {0, 1, 2, 0, 1, 2}) offer(world, *world.peers[peer], kSecret);
  EXPECT_FALSE(world.fluffed(kSecret));
  offer(world, *world.peers[3], kSecret);
  EXPECT_TRUE(world.fluffed(kSecret));
  std::size_t requests = 0;
  for (const TestLink* peer : world.peers) requests += peer->out.all<wire::Request>().size();
  EXPECT_EQ(requests, 1);
}

TEST(Quarantine, OffersThatComeWhileTheBodyIsOnItsWayCount) {
  Watched world(wary());
  for (TestLink* peer : std::span(world.peers).first(4)) world.network.say(*peer, offer_of({kSecret}));
  world.network.say(*world.peers[0], wire::Bodies{{kSecret}});
  EXPECT_TRUE(world.fluffed(kSecret));
}

TEST(Quarantine, HangingUpNeitherHurriesNorLosesIt) {
  Watched world(wary());
  world.network.inject(world.node, {kSecret});
  const Duration waited = world.await_fluff(kSecret, kWait + 110ms);
  EXPECT_GE(waited, kWait);
}

TEST(Quarantine, ANodeIsWaryOfASecretHalfOfThePayersAndTreatsAllOfOnesPaymentsAlike) {
  constexpr std::uint64_t kPayers = 100;
  const auto handed_to = [](Watched& world, std::uint64_t nonce) {
    std::vector<int> peers;  // -1 for a payment that was believed at once
    for (std::uint64_t payer = 1; payer <= kPayers; ++payer) {
      const RawTx raw = make({.nonce = nonce, .payer = payer});
      world.network.inject(world.node, {raw});
      world.network.run(1ms);
      const auto handed = told<wire::Bodies>(world, raw);
      EXPECT_NE(handed.empty(), !world.fluffed(raw));
      const auto place =
          handed.empty() ? -1 : std::ranges::find(world.peers, handed[0]) - world.peers.begin();
      peers.push_back(static_cast<int>(place));
    }
    world.network.run(2 * kWait);
    return peers;
  };
  Watched world(stem_relay(), 1);
  Watched other(stem_relay(), 2);
  const std::vector<int> first = handed_to(world, 0);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(first, -1)), 0.5 * kPayers, 15);
  EXPECT_EQ(first, handed_to(world, 1));
  EXPECT_NE(first, handed_to(other, 0));
}

TEST(Quarantine, AnEchoGetsTheSameAnswerWhoeverHoldsTheStem) {
  enum class Holds : std::uint8_t { kNothing, kRelayed, kOwn };
  const auto answer = [](std::uint64_t seed, Holds holds) {
    Watched world(stem_relay(), seed);
    if (holds == Holds::kOwn) world.network.submit(world.node, kSecret);
    if (holds == Holds::kRelayed) world.network.say(*world.peers[0], wire::Stem{{kSecret}});
    world.network.run(1s);  // so that its timer runs out during the wait
    world.network.say(*world.peers[8], wire::Bodies{{kSecret}});
    const std::size_t stems = stemmed_to(world.peers, kSecret).size();
    world.network.run(kPromised);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), stems);
    std::vector<std::optional<Time>> times;
    for (const TestLink* peer : world.peers) {
      times.push_back(peer->out.carried<wire::Offer>(kSecret));
      times.push_back(peer->out.carried<wire::Bodies>(kSecret));
    }
    return times;
  };
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    EXPECT_EQ(answer(seed, Holds::kNothing), answer(seed, Holds::kRelayed));
    EXPECT_EQ(answer(seed, Holds::kNothing), answer(seed, Holds::kOwn));
  }
}

TEST(Quarantine, ItsStemIsNotPassedOnAfterItsBody) {
  Watched world(wary());
  world.network.inject(world.node, {kSecret});
  world.network.say(*world.peers[0], wire::Stem{{kSecret}});
  world.network.run(kPromised);
  EXPECT_TRUE(stemmed_to(world.peers, kSecret).empty());
  EXPECT_TRUE(world.fluffed(kSecret));
}

TEST(Quarantine, ARivalEndsTheWaitSoADoubleSpendShowsAtOnceAndAThirdSpendIsNotHandedOn) {
  Watched world(wary());
  world.network.inject(world.node, {spend(1, 0, 0), spend(1, 0, 1), spend(1, 0, 2)});
  EXPECT_TRUE(world.fluffed(spend(1, 0, 0)));
  EXPECT_TRUE(world.fluffed(spend(1, 0, 1)));
  world.network.run(kPromised);
  EXPECT_FALSE(world.fluffed(spend(1, 0, 2)));
  EXPECT_TRUE(told<wire::Bodies>(world, spend(1, 0, 2)).empty());
}

TEST(Quarantine, AFloodIsBelievedBeyondTheLimitAndTheRestAfterTheWait) {
  Watched world(wary());
  const std::size_t before = world.node.pool.count();
  for (std::uint64_t payer = 1; payer <= 5000;) {
    wire::Bodies bodies;
    while (bodies.transactions.size() < 200) bodies.transactions.push_back(make({.payer = payer++}));
    world.network.say(*world.peers[8], bodies);
  }
  EXPECT_EQ(world.node.pool.count() - before, 5000 - 4096);
  world.network.run(kWait + 110ms);
  EXPECT_EQ(world.node.pool.count() - before, 5000);
}

TEST(Quarantine, FourSilentOutboundPeersDoNotEndTheWaitingButFiveDo) {
  for (const std::size_t silent : {4, 5}) {
    Watched world(wary());
    for (TestLink* peer : std::span(world.peers).first(silent)) peer->keeps_alive = false;
    world.network.run(1500ms);
    world.network.inject(world.node, {kSecret});
    EXPECT_EQ(world.fluffed(kSecret), silent == 5);
  }
}

TEST(Quarantine, ANodeWithTooFewOutboundPeersForWitnessesDoesNotWait) {
  Watched world(wary());
  for (TestLink* peer : std::span(world.peers).first(3)) world.network.hang_up(*peer);
  world.network.inject(world.node, {kSecret});
  EXPECT_TRUE(world.fluffed(kSecret));
}

}  // namespace
}  // namespace larkspur::testing
