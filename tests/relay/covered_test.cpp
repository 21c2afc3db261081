// What is covered: journal/covered.md.
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Covered, NeedsOneSpendOfEachNonceAndTheFundsForAllAndEachChangeIsNamed) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 3500));
  network.inject(node, {spend(1, 1), spend(1, 2), spend(1, 3)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 2})) << "the first call names everything";
  EXPECT_FALSE(covered(node, spend(1, 1)));
  network.inject(node, {spend(1, 0)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 3}));
  EXPECT_TRUE(covered(node, spend(1, 2)));
  EXPECT_FALSE(covered(node, spend(1, 3)));
  network.inject(node, {spend(1, 1, 1)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1}));
  EXPECT_TRUE(covered(node, spend(1, 0)));
  EXPECT_FALSE(covered(node, spend(1, 1)) || covered(node, spend(1, 2)));
  network.settle(node, confirming(spends(1, 0, 2), funding(1, 2000, 2)));
  EXPECT_EQ(changes(node), (std::set<Position>{1, 2}));
  EXPECT_TRUE(covered(node, spend(1, 3)));
  EXPECT_FALSE(covered(node, spend(1, 0))) << "it is confirmed";
}

TEST(Covered, DoesNotFlickerWhileABlockComesInPieces) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 2000));
  network.inject(node, spends(1, 0, 2));
  changes(node);
  for (const Block& piece : {confirming({spend(1, 0)}), funding(1, 1000, 1)}) {
    network.settle(node, piece);
    EXPECT_TRUE(covered(node, spend(1, 1)));
    EXPECT_TRUE(changes(node).empty());
  }
}

TEST(Covered, NeedsEachSpendToExpireInTwoToSixtyFiveMinutes) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  for (const std::uint64_t payer : {1, 2}) network.settle(node, funding(payer, kRich));
  network.inject(node, {sized(1, 0, 300, 1000, 0, kToday + 3), spend(1, 1),
                        sized(2, 0, 300, 1000, 0, kToday + 66), spend(2, 1)});
  EXPECT_TRUE(covered(node, spend(1, 1)));
  EXPECT_FALSE(covered(node, spend(2, 1)));
  changes(node);
  network.run(61s);
  EXPECT_FALSE(covered(node, spend(1, 1)));
  EXPECT_TRUE(covered(node, spend(2, 1)));
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 2, 3}));
}

// The rival expires a minute from the start, and so counts until three minutes from the start.
struct ExpiringRival : ::testing::Test {
  ExpiringRival() {
    network.settle(node, funding(1, kRich));
    network.inject(node, {rival, sale});
  }
  void expect_it_to_count_for_its_two_minutes() {
    ASSERT_FALSE(node.pool.find(rival.id()));
    ASSERT_EQ(fate(node, sale), Fate::kOpen);
    network.run(110s);
    EXPECT_FALSE(covered(node, sale));
    network.run(11s);
    EXPECT_TRUE(covered(node, sale));
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
  const RawTx rival = sized(1, 0, 300, 1000, 1, kToday + 1);
  const RawTx sale = spend(1, 0);
};

TEST_F(ExpiringRival, StillCountsAfterARestart) {
  network.run(61s);
  network.restart(node);
  expect_it_to_count_for_its_two_minutes();
}

TEST_F(ExpiringRival, CountsAgainWhenTheBlockThatHadConfirmedItIsDropped) {
  network.settle(node, confirming({rival}, funding(1, kRich, 1)));
  network.run(61s);
  network.drop_blocks(node, 1);
  expect_it_to_count_for_its_two_minutes();
}

TEST(Covered, EndsAtAShopThatJoinsAtTheLastMomentIfItsPeerEverHeldARival) {
  const RawTx rival = sized(1, 0, 300, 1000, 1, kToday + 1);
  for (const Duration sent_at : {49'900ms, 59'990ms}) {
    TestNetwork network;
    TestNode& peer = network.add(chained());
    TestNode& shop = network.add(chained(home()));
    for (TestNode* node : {&peer, &shop}) network.settle(*node, funding(1, kRich));
    network.inject(peer, {spend(1, 0)});
    network.run(sent_at);
    network.inject(peer, {rival});
    const bool held = peer.has(rival);
    network.dial(shop, peer);
    network.run(kPromised + 1s);
    ASSERT_TRUE(shop.has(spend(1, 0)));
    EXPECT_EQ(held, sent_at < 50s);
    EXPECT_FALSE(held && covered(shop, spend(1, 0)));
    EXPECT_FALSE(covered(peer, spend(1, 0)));
  }
}

TEST(Covered, EndsForARivalThatThePoolTurnsAwayIfItIsGenuineAndCouldBeConfirmed) {
  const auto survives = [](const Draft& rival) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, 1000));
    network.inject(node, {make(rival)});
    network.inject(node, {spend(1, 0)});
    EXPECT_EQ(node.pool.end(), 1);
    return covered(node, spend(1, 0));
  };
  EXPECT_FALSE(survives({.payer = 1, .amount = 5000, .fee = 300}));
  EXPECT_TRUE(survives({.signed_well = false, .payer = 1, .amount = 5000, .fee = 300}));
  EXPECT_TRUE(survives({.payer = 1, .fee = 299}));
  EXPECT_FALSE(survives({.expiry = kToday + 75, .payer = 1, .fee = 300}));
  EXPECT_TRUE(survives({.expiry = kToday + 76, .payer = 1, .fee = 300}));
  EXPECT_FALSE(survives({.expiry = kToday - 1, .payer = 1, .fee = 300}));
  EXPECT_TRUE(survives({.expiry = kToday - 2, .payer = 1, .fee = 300}));
}

TEST(Covered, EndsTwoLinksAwayFromARivalThatThePayerCanNoLongerAfford) {
  for (const bool rival_first : {false, true}) {
    TestNetwork network;
    TestNode& hub = network.add(chained());
    TestNode& shop = network.add(chained());
    network.dial(shop, hub);
    for (TestNode* node : {&hub, &shop}) network.settle(*node, funding(1, 1000));
    TestNode& holder = network.add(chained());
    network.settle(holder, funding(1, kRich));
    const auto rival = [](std::uint64_t amount) { return make({.payer = 1, .amount = amount, .fee = 300}); };
    network.inject(holder, {rival(5000), rival(6000)});
    if (!rival_first) network.inject(hub, {spend(1, 0)});
    network.dial(hub, holder);
    network.run(kSettle);
    if (rival_first) network.inject(hub, {spend(1, 0)});
    network.settle(hub, funding(2, 1000));
    network.run(kPromised);
    EXPECT_TRUE(shop.has(spend(1, 0)));
    EXPECT_FALSE(covered(shop, spend(1, 0)));
    EXPECT_EQ(shop.pool.end(), 2) << "one such rival is enough";
  }
}

TEST(Covered, IsAPaymentThatWasTurnedAwayUntilItsFundsCame) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 500));
  network.inject(node, {spend(1, 0)});
  network.settle(node, funding(1, 1000));
  network.inject(node, {spend(1, 0)});
  EXPECT_TRUE(covered(node, spend(1, 0)));
}

TEST(Covered, IsNoUnderpaidPaymentThatThePoolTookOnAnOpenLedger) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const RawTx underpaid = make({.nonce = 1, .payer = 1, .fee = 299});
  network.inject(node, {spend(1, 0), underpaid, spend(1, 2)});
  node.settings.chain_ledger = true;
  network.restart(node);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(covered(node, spend(1, 0)));
  EXPECT_FALSE(covered(node, underpaid) || covered(node, spend(1, 2)));
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
}

TEST(Covered, IsNoUnderpaidPaymentWhoseBlockIsDropped) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const RawTx underpaid = make({.payer = 1, .fee = 299});
  network.settle(node, funding(1, kRich));
  network.settle(node, confirming({underpaid}, funding(1, kRich, 1)));
  network.inject(node, {underpaid});
  network.drop_blocks(node, 1);
  ASSERT_TRUE(node.has(underpaid));
  EXPECT_FALSE(covered(node, underpaid));
}

TEST(Covered, NothingIsOnAnOpenLedger) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.settle(node, funding(1, kRich));
  network.inject(node, {spend(1, 0)});
  EXPECT_FALSE(covered(node, spend(1, 0)));
}

TEST(Covered, AnArrivalReadsNoMoreOfThePoolWhenItsPayerHasThousandsOfSpends) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  changes(node);
  const std::size_t before = node.pool.entries_read + node.pool.lookups;
  for (std::uint64_t nonce = 3000; nonce-- > 0;) network.inject(node, {sized(1, nonce, 163, 164)});
  EXPECT_LT(node.pool.entries_read + node.pool.lookups - before, 10 * 3000);
  EXPECT_EQ(changes(node).size(), 3000);
}

}  // namespace
}  // namespace larkspur::testing
