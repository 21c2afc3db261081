#include "relay/admission/recent_headers.hpp"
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

// A public node whose thousand entries all have one short id, and a peer that names them.
class GroundGroup : public ::testing::TestWithParam<int> {
 protected:
  GroundGroup() {
    network.run(20ms);
    for (Position position = 0; position < kSize; ++position) node.pool.ground_matches.push_back(position);
  }

  // Each way in which a peer can name an entry. None of these long ids is in the pool.
  void name(std::size_t count) {
    const std::vector ids(count, long_id(payment(0).id().fingerprint(), 1));
    const std::array<wire::Message, 3> ways{wire::Request{.only = ids},
                                            wire::Inventory{wire::Inventory::Kind::kUnasked, ids},
                                            wire::Offer{std::vector(count, wire::short_id(ids[0]))}};
    network.say(link, ways.at(GetParam()));
  }
  std::size_t read() const { return std::max(node.pool.entries_read, node.pool.ground_matches_read); }

  static constexpr std::size_t kSize = 1000;
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, kSize));
  TestLink& link = network.script(node, Direction::kInbound);
};
INSTANTIATE_TEST_SUITE_P(InRequestsListsAndOffers, GroundGroup, ::testing::Range(0, 3));

TEST_P(GroundGroup, IsReadOnceForAMessageHoweverManyOfItsIdsThatNames) {
  network.run(1s);
  const std::size_t before = read();
  for (int round = 0; round < 8; ++round, network.run(10ms)) name(wire::kMaxIds);
  EXPECT_GE(read() - before, kSize);
  EXPECT_LE(read() - before, 8 * 2 * kSize);
}

TEST(Collisions, AStrangerPaysForTheEntriesThatItsLongIdsAreComparedWith) {
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 10'000));
  for (Position position = 0; position < 10'000; ++position) node.pool.ground_matches.push_back(position);
  TestLink& link = network.script(node, Direction::kInbound);
  const wire::LongId decoy = long_id(payment(0).id().fingerprint(), 1);
  const std::size_t before = node.pool.entries_read;
  for (int round = 0; round < 2000; ++round, network.run(1ms))
    network.say(link, wire::Request{.only = {decoy}});
  EXPECT_LT((node.pool.entries_read - before) / tuning::kEntriesReadPerByte, 2 * tuning::kMostSavedUp);
}

TEST(Collisions, OnlyAFewExpiredHeadersWithOneShortIdAreRemembered) {
  RecentHeaders headers(SaltedHasher{});
  Header header = payment(0).header();
  for (std::uint8_t twin = 0; twin < 200; ++twin) {
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(TxId)>>(header.id);
    bytes[8] = twin;
    header.id = std::bit_cast<TxId>(bytes);
    headers.add(header, ExpiryRange::from_peer(header.expiry));
  }
  std::size_t read = 0;
  headers.find(header.id.short_id(), [&](const Header&) { return ++read == 0; });
  EXPECT_EQ(read, tuning::kMostDeclinedTwins);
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
