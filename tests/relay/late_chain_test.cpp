// What a pool takes while its chain or its clock is late, and beside decoys.
#include <gtest/gtest-spi.h>

#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;
constexpr std::uint64_t kHonest = 2;

TEST(LateChain, ANodeTakesWhatOnlyItsOldLedgerPutsOverTheCapUntilItsNextBlock) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  network.settle(node, funding(kHonest, kRich));
  const std::vector<RawTx> made = spends(kHonest, 0, 40);
  network.inject(node, {made.begin(), made.begin() + 25});
  ASSERT_FALSE(node.has(made[24]));
  network.restart(node);
  network.inject(node, {made.begin(), made.begin() + 30});
  EXPECT_EQ(fate(node, made[29]), Fate::kOpen);
  EXPECT_FALSE(covered(node, made[29]));
  network.inject(node, spends(kHonest, 100, 20));  // they use up the cap for nonces beyond any run
  network.inject(node, {made[39]});
  EXPECT_FALSE(node.has(made[39]));
  network.settle(node, {});
  network.inject(node, {made[30]});
  EXPECT_FALSE(node.has(made[30]));
}

TEST(LateChain, NoncesBeyondAnyRunHaveOneCapOfTheirOwnUntilTheNextBlock) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  network.settle(node, funding(kHonest, kRich));
  const std::vector<RawTx> far = spends(kHonest, 100, 25);
  network.inject(node, spends(kHonest, 0, 25));
  network.restart(node);
  network.inject(node, far);
  EXPECT_EQ(fate(node, far[19]), Fate::kOpen);
  EXPECT_FALSE(node.has(far[20]));
}

TEST(LateChain, ANodeFetchesWhatItDeclinedForTheCapOnceABlockIsOverdue) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(kHonest, kRich));
  network.dial(node, peer);
  network.run(3s);
  network.settle(node, {});
  const std::vector<RawTx> made = spends(kHonest, 0, 25);
  network.inject(node, {made.begin(), made.begin() + 20});
  network.inject(peer, made);
  network.run(7s);
  ASSERT_EQ(node.pool.end(), 20);
  network.run(2s);
  EXPECT_EQ(node.pool.end(), 25);
  EXPECT_FALSE(covered(node, made[24]));
}

TEST(LateChain, ANodeFetchesWhatItDeclinedForTheCapOnceItHasBeenFrozen) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(kHonest, kRich));
  network.dial(node, peer);
  network.run(3s);
  network.settle(node, {});
  const std::vector<RawTx> made = spends(kHonest, 0, 25);
  network.inject(node, {made.begin(), made.begin() + 20});
  network.inject(peer, made);
  network.run(3s);
  ASSERT_EQ(node.pool.end(), 20);
  network.freeze(tuning::kFreeze + 500ms);
  network.run(kPromised);
  EXPECT_EQ(node.pool.end(), 25);
}

TEST(LateChain, ASlowChainsUsualIntervalLoosensNoCapButOneLongWaitIsNotTakenForIt) {
  for (const int waits : {1, 2}) {
    TestNetwork network;
    TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
    network.settle(node, funding(kHonest, kRich));
    for (int wait = 0; wait < waits; ++wait) {
      network.run(8s);
      network.settle(node, {.partial = true});
      network.settle(node, {});
    }
    network.run(7s);
    network.inject(node, spends(kHonest, 0, 25));
    EXPECT_EQ(node.pool.end(), waits == 1 ? 25 : 20);
  }
}

TEST(LateChain, WhatAnOutboundPeerSentOutlastsItsLinkButNoForgeryGetsIn) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& peer = network.script(node, Direction::kOutbound);
  const RawTx forged = make({.nonce = 1, .signed_well = false, .payer = kHonest, .fee = 300});
  network.say(peer, wire::Bodies{.transactions = {spend(kHonest, 0), forged}});
  network.hang_up(peer);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(forged));
}

TEST(LateChain, ANodeLooksForOtherPeersOnlyWhileItHasALedgerAndNearlyAllOfThemLackOne) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  std::vector<TestLink*> links;
  while (links.size() < 8) links.push_back(&network.dial(node, network.add(chained())));
  const auto replaceable_after_a_block_at = [&](TestNode& each) {
    network.settle(each, funding(kHonest, kRich));
    network.run(1s);
    return std::vector(node.relay->replaceable().begin(), node.relay->replaceable().end());
  };
  network.run(1s);
  EXPECT_TRUE(node.relay->replaceable().empty());
  EXPECT_EQ(replaceable_after_a_block_at(node), (std::vector{links[6]->near_id, links[7]->near_id}));
  EXPECT_EQ(replaceable_after_a_block_at(*links[7]->far), std::vector{links[6]->near_id});
  EXPECT_TRUE(replaceable_after_a_block_at(*links[0]->far).empty());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(LateChain, APeerThatLacksALedgerIsNotAskedToPushWhileAnotherHasOne) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  std::vector<TestLink*> links;
  while (links.size() < 8) links.push_back(&network.dial(node, network.add(chained())));
  network.run(1s);
  for (TestNode* each : {&node, links[7]->far}) network.settle(*each, funding(kHonest, kRich));
  network.run(1s);
  for (const PeerStatus& peer : network.status(node).peers)
    EXPECT_EQ(peer.slices_pushed, peer.id == links[7]->near_id ? wire::kSliceCount : 0);
}

TEST(LateChain, ANodeWithNoLedgerTakesNothingUntilItsFirstBlockAndThenNeedsNoSecondFetch) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained());
  network.settle(peer, funding(kHonest, kRich));
  network.settle(peer, funding(kCheat, kRich));
  network.dial(node, peer);
  network.inject(peer, {spend(kHonest, 0), spend(kCheat, 0)});
  network.run(kSettle);
  ASSERT_EQ(node.pool.end(), 0);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(spend(kCheat, 0)));
}

TEST(LateChain, ItKeepsWhatInboundPeersSentTooButNoForgeryGetsIn) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& honest = network.script(node, Direction::kInbound);
  TestLink& forger = network.script(node, Direction::kInbound);
  const RawTx forged = make({.nonce = 1, .signed_well = false, .payer = kHonest, .fee = 300});
  network.say(honest, wire::Bodies{.transactions = {spend(kHonest, 0)}});
  network.say(forger, wire::Bodies{.transactions = {forged}});
  network.run(1s);
  ASSERT_EQ(node.pool.end(), 0);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(forged));
}

// The slow node is the only way across. Its decoys have expired too long ago to count anywhere else.
class SlowNodeWithDecoys : public ::testing::TestWithParam<int> {
 protected:
  SlowNodeWithDecoys() {
    line.settle_all(funding(kCheat, 5000));
    line.cut();
    slow.clock_error = -GetParam();
    slow.pool = {};
    line.network.restart(slow);
  }
  void expect_rivals_to_be_found_out() {
    line.heal();
    line.network.run(100ms);
    line.settle_all(funding(kCheat, 5000));  // so that the payer is reviewed
    EXPECT_TRUE(line.rivals_are_found_out());
  }

  LineOfNodes line;
  TestNode& slow = *line.line[2];
};

TEST_P(SlowNodeWithDecoys, PassesOnRivalsOfTheSameNonce) {
  line.network.inject(
      slow, {sized(kCheat, 0, 300, 1000, 1, kToday - 2), sized(kCheat, 0, 300, 1000, 2, kToday - 2)});
  ASSERT_EQ(slow.pool.end(), 2);
  line.pay_both_ends({sized(kCheat, 0, 300, 1000, 3, kToday + 3)}, {spend(kCheat, 0, 4)});
  expect_rivals_to_be_found_out();
}

TEST_P(SlowNodeWithDecoys, PassesOnRivalsThoughALowerNonceUsesUpTheBalance) {
  line.network.inject(slow, {sized(kCheat, 0, 300, 5000, 1, kToday - 2)});
  ASSERT_EQ(slow.pool.end(), 1);
  line.pay_both_ends({spend(kCheat, 0), spend(kCheat, 1, 3)}, {spend(kCheat, 0), spend(kCheat, 1, 4)});
  expect_rivals_to_be_found_out();
}

INSTANTIATE_TEST_SUITE_P(MinutesSlow, SlowNodeWithDecoys, ::testing::Values(3, 10));

// Both are invalid by the slow node's own clock, until a block corrects it.
TEST(LateChain, ASlowNodeThatIsTheOnlyWayAcrossPassesOnRivalsThatAreDatedFarAhead) {
  LineOfNodes line;
  line.settle_all(funding(kCheat, 5000));
  line.cut();
  line.line[2]->clock_error = -10;
  line.line[2]->pool = {};
  line.network.restart(*line.line[2]);
  line.settle_all(line.network.dated());
  line.pay_both_ends({sized(kCheat, 0, 300, 1000, 1, kToday + 65)},
                     {sized(kCheat, 0, 300, 1000, 2, kToday + 65)});
  line.heal();
  EXPECT_TRUE(line.rivals_are_found_out(30s));
}

// The second is unaffordable. It is open only so that peers are shown it, and counts against nothing.
TEST(KnownIssue, APoolTakesNoThirdSpendBesideARivalThatItOnlyShows) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(kCheat, 1000));
  network.inject(node, {spend(kCheat, 0, 1), sized(kCheat, 0, 300, 5000)});
  ASSERT_EQ(node.pool.end(), 2);
  network.inject(node, {spend(kCheat, 0, 2)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node.pool.end(), 2), "pool.end");
}

// The middle node's neighbours get the unaffordable spend first, and turn it away. So only the third spend
// can end the other's cover at the far end.
TEST(ShownRival, LetsAThirdSpendThroughThatIsCoveredElsewhere) {
  LineOfNodes line;
  line.settle_all(funding(kCheat, 5000));
  line.cut();
  line.network.inject(*line.line[2], {sized(kCheat, 0, 300, 5000)});
  line.settle_all(funding(kCheat, 1000));
  line.network.inject(*line.line[2], {spend(kCheat, 0, 2)});
  line.pay_both_ends({spend(kCheat, 0, 1)}, {spend(kCheat, 0, 2)});
  line.heal();
  EXPECT_TRUE(line.rivals_are_found_out(30s));
  EXPECT_EQ(fate(*line.line[2], sized(kCheat, 0, 300, 5000)), Fate::kDeferred);
}

TEST(Decoys, MakeRoomForThreeTimesWhatAPayerMayHoldAndNoMore) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(kCheat, 2000));
  for (Minute expiry = kToday + 1; expiry <= kToday + 70; ++expiry) {
    for (std::uint64_t number = 0; number < 12; ++number)
      network.inject(node, {sized(kCheat, number / 3, 300, 1000, number, expiry)});
  }
  EXPECT_EQ(node.pool.end(), 3 * 4);
}

}  // namespace
}  // namespace larkspur::testing
