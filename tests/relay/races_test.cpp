// A payer who overspends, and races other nonces to every node so that they decline the halves of its double
// spend: journal/conflicts.md.
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// Five public nodes in a line with a home node at each end. The payer can afford one spend.
class Race : public ::testing::Test {
 protected:
  Race() {
    for (int count = 0; count < 5; ++count) line.push_back(&network.add(chained()));
    for (std::size_t at = 1; at < line.size(); ++at) links.push_back(&network.dial(*line[at], *line[at - 1]));
    network.dial(shop, *line.front());
    network.dial(other_home, *line.back());
    settle_all(funding(1, 1000));
    network.run(kSettle);
  }
  std::vector<TestNode*> all() {
    std::vector<TestNode*> nodes = line;
    nodes.insert(nodes.end(), {&shop, &other_home});
    return nodes;
  }
  void settle_all(const Block& block) {
    for (TestNode* node : all()) network.settle(*node, block);
  }
  // The ends of the line get a half each, and at that moment every node on it gets `count` other nonces.
  void race(std::uint64_t nonce, std::uint64_t first_other, std::size_t count) {
    network.inject(*line.front(), {spend(1, nonce)});
    network.inject(*line.back(), {spend(1, nonce, 1)});
    for (std::size_t at = 0; at < line.size(); ++at)
      network.inject(*line[at], spends(1, first_other + at * count, count));
  }
  bool all_learn_of(std::uint64_t nonce, Duration within = kPromised) {
    const auto knows = [&](TestNode* node) { return node->has({spend(1, nonce), spend(1, nonce, 1)}); };
    return network.run_until([&] { return std::ranges::all_of(all(), knows); }, within);
  }

  TestNetwork network;
  std::vector<TestNode*> line;
  std::vector<TestLink*> links;
  TestNode& shop = network.add(chained(home()));
  TestNode& other_home = network.add(chained(home()));
};

TEST_F(Race, FourOtherNoncesHideNoDoubleSpend) {
  race(0, 1, 4);
  EXPECT_TRUE(all_learn_of(0));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Race, MoreHigherNoncesThanANodeCanKeepHideNoDoubleSpendAndDoNotDelayIt) {
  for (std::size_t at = 0; at < line.size(); ++at) {
    for (std::uint64_t batch = 0; batch < 2; ++batch)
      network.inject(*line[at], spends(1, 100'000 * (at + 1) + 10'000 * batch, 10'000));
  }
  network.run(5s);
  network.inject(*line.front(), {spend(1, 7)});
  network.inject(*line.back(), {spend(1, 7, 1)});
  EXPECT_TRUE(all_learn_of(7, 3s));
  EXPECT_TRUE(network.nobody_was_dropped());
  for (TestNode* node : all()) EXPECT_EQ(node->pool.count(), 6) << "its balance, its overdraft and the pair";
}

TEST_F(Race, AThousandLowerNoncesHideNoDoubleSpend) {
  race(5000, 0, 200);
  EXPECT_TRUE(all_learn_of(5000));
}

TEST_F(Race, NorDoesAPayerThatIsAtItsCapEverywhere) {
  settle_all(funding(1, kRich));
  for (TestNode* node : {line[1], line[2], line[3]}) network.inject(*node, spends(1, 0, 1747));
  race(2000, 3000, 0);
  EXPECT_TRUE(all_learn_of(2000));
}

TEST_F(Race, HalvesThatWereAcknowledgedAndThenOvertakenInTheirOwnPoolsMeet) {
  ASSERT_EQ(answer(network, shop, spend(1, 9)), "after-sync");
  ASSERT_EQ(answer(network, other_home, spend(1, 9, 1)), "after-sync");
  for (TestNode* node : line) network.inject(*node, spends(1, 0, 4));
  EXPECT_TRUE(all_learn_of(9));
}

TEST_F(Race, HalvesOnTwoSidesOfAPartitionMeetWhenItHeals) {
  network.hang_up(*links[2]);
  for (TestNode* node : line) network.inject(*node, spends(1, 0, 4));
  race(9, 10, 4);
  network.run(60s);
  network.dial(*line[3], *line[2]);
  EXPECT_TRUE(all_learn_of(9));
}

TEST_F(Race, ANodeThatWasAwayLearnsOfItHoweverManyDeclinedSpendsComeBetweenTheHalves) {
  race(9, 10, 4);
  ASSERT_TRUE(all_learn_of(9));
  TestNode& late = network.add(chained());
  network.settle(late, funding(1, 1000));
  network.inject(late, spends(1, 100, 4));
  network.inject(late, {spend(1, 9)});
  network.inject(late, spends(1, 200, 2000));
  network.dial(late, *line.front());
  network.run(kPromised);
  EXPECT_TRUE(late.has({spend(1, 9), spend(1, 9, 1)}));
}

TEST_F(Race, ABlockThatStrandsTheOtherNoncesLeavesRoomForThePair) {
  settle_all(funding(1, kRich));
  for (TestNode* node : line) network.inject(*node, spends(1, 0, 100));
  network.run(kSettle);
  settle_all(confirming({spend(1, 0)}, funding(1, 1000, 1)));
  race(200, 300, 0);
  EXPECT_TRUE(all_learn_of(200));
}

TEST_F(Race, WhatAPayerCanPushOverALinkIsBoundedHoweverItOrdersItsNonces) {
  const std::size_t before = links[3]->back.bytes;
  for (std::uint64_t second = 0; second < 60; ++second) {
    network.inject(*line.front(), spends(1, 1'000'000 - 1000 * second, 1000));
    network.run(1s);
  }
  EXPECT_GT(links[3]->back.bytes - before, 60 * 16'000);
  EXPECT_LT(links[3]->back.bytes - before, 60 * 16'500 + (300 << 10));
  EXPECT_TRUE(network.nobody_was_dropped());
  for (TestNode* node : all()) EXPECT_LE(node->pool.count(), 4);
  EXPECT_EQ(shop.signatures.checks, 4) << "a home node hears nothing of it";
}

TEST_F(Race, OnceAllKnowOfOneDoubleSpendThePayersExcessStopsWhereItArrives) {
  race(0, 1, 4);
  ASSERT_TRUE(all_learn_of(0));
  network.run(kSettle);
  const std::size_t messages = links[0]->back.all<wire::Excess>().size();
  network.inject(*line.front(), spends(1, 100, 1000));
  network.run(kSettle);
  EXPECT_EQ(links[0]->back.all<wire::Excess>().size(), messages);
  EXPECT_EQ(links[0]->back.all<wire::Conflict>().size(), 1);
}

TEST_F(Race, AnotherPayersFloodDoesNotHoldADoubleSpendBack) {
  settle_all(funding(2, 1000));
  for (TestNode* node : line) network.inject(*node, spends(2, 0, 4));
  for (const std::uint64_t first : {10, 10'010}) network.inject(*line[2], spends(2, first, 10'000));
  network.run(5s);
  race(9, 10, 4);
  EXPECT_TRUE(all_learn_of(9, 3s));
}

TEST(Conflict, WithAForgedHalfOrNoRivalsGetsNothingIntoAHomePoolAndEndsTheLink) {
  const RawTx forged = make({.signed_well = false, .payer = 1, .fee = 300});
  for (const std::vector<RawTx>& halves : std::vector<std::vector<RawTx>>{
           {spend(1, 0), forged}, {spend(1, 0), spend(1, 1)}, {spend(1, 0), spend(1, 0)}, {spend(1, 0)}}) {
    TestNetwork network;
    TestNode& node = network.add(chained(home()));
    network.settle(node, funding(1, kRich));
    TestLink& peer = network.script(node, kOutbound);
    network.say(peer, wire::Excess{{spend(1, 0)}});
    network.say(peer, wire::Conflict{halves});
    EXPECT_EQ(node.pool.count(), 0);
    EXPECT_EQ(peer.dropped, Drop::Why::kMisbehaved);
  }
}

TEST(Excess, BeyondItsPaceIsNotCheckedAndEndsTheLink) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 1000));
  TestLink& peer = network.script(node, kInbound);
  for (std::uint64_t first = 0; first < 4000; first += 100)
    network.say(peer, wire::Excess{spends(1, first, 100)});
  EXPECT_EQ(peer.dropped, Drop::Why::kMisbehaved);
  EXPECT_LE(node.signatures.checks, (512 << 10) / 300 + 100);
}

}  // namespace
}  // namespace larkspur::testing
