#include <gtest/gtest-spi.h>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

TEST(Collisions, TheTwinsDifferAndShareAShortId) {
  EXPECT_NE(twins()[0].id(), twins()[1].id());
  EXPECT_EQ(twins()[0].id().short_id(), twins()[1].id().short_id());
}

TEST(Collisions, TheTwinOfWhatWeHoldComesByATallyWhenItIsOfferedAndNotPushed) {
  for (const Settings& settings : {home(), listening()}) {
    Star star(settings, 8, {twins()[0]});
    for (TestLink* feed : star.feeds) {
      feed->back.tamper = [](wire::Message& message) {
        const auto* bodies = std::get_if<wire::Bodies>(&message);
        return bodies == nullptr || bodies->ends != wire::Bodies::Ends::kNothing;
      };
    }
    star.spread({twins()[1]});
    EXPECT_TRUE(star.reaches_leaf(twins(), 1s));
  }
}

TEST(Collisions, ARequestIsAnsweredWithEveryMatchHoweverManyDecoysShareItsShortId) {
  TestNetwork network;
  const std::vector<RawTx> held = payments(0, 100);
  TestNode& node = network.add(listening(), held);
  for (Position position = 0; position < held.size(); ++position)
    node.pool.ground_matches.push_back(position);
  TestLink& link = network.script(node, Direction::kInbound);
  network.say(link, request_for({held[0]}));
  network.run(10ms);
  for (const RawTx& raw : held) EXPECT_TRUE(link.out.carried<wire::Bodies>(raw));
}

TEST(Collisions, APeerThatOffersOneTwinBesideAnIdThatIsGoneIsStillToldOfTheOther) {
  TestNetwork network;
  TestNode& first = network.add(listening());
  TestNode& second = network.add(listening());
  TestLink& link = network.dial(first, second);
  network.run(kSettle);
  link.back.frozen = true;
  network.inject(second, {twins()[1]});
  network.inject(first, {twins()[0]});
  network.say(link, wire::Offer{{twins()[1].id().short_id(), ShortId{1}}});
  link.back.tamper = lose<wire::Offer>;
  link.back.frozen = false;
  EXPECT_TRUE(network.run_until([&] { return second.has(twins()); }, kPromised));
}

TEST(Collisions, APeerThatOffersOneTwinIsStillToldOfTheOther) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    TestNetwork network(seed);
    TestNode& first = network.add(listening());
    TestNode& second = network.add(listening());
    network.dial(first, second);
    network.run(kSettle);
    network.inject(first, {twins()[0]});
    network.inject(second, {twins()[1]});
    EXPECT_TRUE(network.run_until([&] { return first.has(twins()) && second.has(twins()); }, kRepair))
        << seed;
  }
}

TEST(Collisions, TwinsOfferedAtOnceByTwoPeersBothArrive) {
  TestNetwork network;
  TestNode& middle = network.add(listening());
  TestNode& left = network.add(listening());
  TestNode& right = network.add(listening());
  network.dial(middle, left).back.latency = 100ms;
  network.dial(middle, right).back.latency = 100ms;
  network.run(kSettle);
  network.inject(left, {twins()[0]});
  network.inject(right, {twins()[1]});
  EXPECT_TRUE(network.run_until([&] { return left.has(twins()) && right.has(twins()); }, 5s));
}

TEST(Collisions, ATallyExposesTheTwinOfWhatAHomeNodeHoldsInBothDirections) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    TestNetwork network(seed);
    TestNode& bridge = network.add(home());
    TestNode& left = network.add(listening());
    TestNode& right = network.add(listening());
    for (TestNode* peer : {&left, &right}) {
      network.scripts(*peer, Direction::kOutbound,
                      tuning::kEnoughOutbound);  // so that it does not subscribe to home nodes
      network.dial(bridge, *peer);
    }
    network.run(kSettle);
    network.inject(left, {twins()[0]});
    network.inject(right, {twins()[1]});
    const auto everywhere = [&] { return bridge.has(twins()) && left.has(twins()) && right.has(twins()); };
    EXPECT_TRUE(network.run_until(everywhere, kPromised)) << seed;
  }
}

TEST(Collisions, CatchUpBringsEachSideTheOtherTwin) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    auto ours = payments(0, 1000);
    auto theirs = ours;
    ours.push_back(twins()[0]);
    theirs.push_back(twins()[1]);
    TestNode& first = network.add(settings, ours);
    TestNode& second = network.add(listening(), theirs);
    network.dial(first, second);
    EXPECT_TRUE(network.run_until([&] { return first.has(twins()) && second.has(twins()); }, kPromised));
  }
}

TEST(Collisions, CatchUpBringsBothTwinsToAnEmptyPool) {
  TestNetwork network;
  TestNode& empty = network.add(home());
  network.dial(empty, network.add(listening(), twins()));
  EXPECT_TRUE(network.run_until([&] { return empty.has(twins()); }, kPromised));
}

TEST(Collisions, AnAskerIsNotBlamedForHowManyEntriesMatch) {
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 2000));
  for (Position position = 0; position < 14; ++position) node.pool.ground_matches.push_back(position);
  TestLink& link = network.script(node, Direction::kInbound);
  network.say(link, request_for(payments(0, 2000)));
  network.run(1s);
  EXPECT_TRUE(link.open);
}

// Each long id is compared with every entry that has its short id.
TEST(KnownIssue, AStrangerPaysForTheEntriesThatItsLongIdsAreComparedWith) {
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 1000));
  for (Position position = 0; position < 1000; ++position) node.pool.ground_matches.push_back(position);
  TestLink& link = network.script(node, Direction::kInbound);
  const wire::LongId decoy = long_id(payment(0).id().fingerprint(), 1);
  const std::size_t before = node.pool.entries_read;
  for (int round = 0; round < 8; ++round, network.run(10ms))
    network.say(link, wire::Request{.only = std::vector(wire::kMaxIds, decoy)});
  const std::size_t price = (node.pool.entries_read - before) / tuning::kEntriesReadPerByte;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(price, 2 * tuning::kMostSavedUp), "price");
}

TEST(Collisions, ANodeThatHoldsOneTwinIsNotSentItAgainWhenItAsksForTheOther) {
  TestNetwork network;
  TestNode& node = network.add(home(), {twins()[0]});
  const TestLink& link = network.dial(node, network.add(listening(), twins()));
  network.run(kSettle);
  EXPECT_TRUE(node.has(twins()));
  EXPECT_EQ(bodies_in(link.back), 1);
}

TEST(Collisions, ANodeThatLacksBothTwinsIsSentEachOnce) {
  TestNetwork network;
  const TestLink& link = network.dial(network.add(home()), network.add(listening(), twins()));
  network.run(kSettle);
  EXPECT_EQ(bodies_in(link.back), 2);
}

}  // namespace
}  // namespace larkspur::testing
