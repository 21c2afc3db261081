// The promise that no rival of a covered payment stays silent, and what it costs: journal/covered.md.
#include "tests/chain/most_pending_bytes.hpp"
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

class NoSilentRival : public ::testing::Test, public LineOfNodes {};

std::vector<RawTx> then(std::vector<RawTx> run, const RawTx& last) {
  run.push_back(last);
  return run;
}

TEST_F(NoSilentRival, BehindAHundredThousandHigherNonces) {
  settle_all(funding(1, 8000));
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 100'000 * (at + 1), 10'000));
  network.run(60s);
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 10 + 10'000 * at, 10'000));
  pay_both_ends(spends(1, 0, 8), then(spends(1, 0, 7), spend(1, 7, 1)));
  EXPECT_TRUE(rivals_are_found_out(3s));
}

TEST_F(NoSilentRival, BehindAHundredThousandOtherSpendsOfLowerNonces) {
  settle_all(funding(1, kRich));
  pay_both_ends(spends(1, 0, 1500), then(spends(1, 0, 1499), spend(1, 1499, 1)));
  for (std::uint64_t variant = 2; variant < 102; ++variant)
    network.inject(*line[1 + variant % 3], spends(1, 400, 1000, variant));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, AtTheEndOfTheLongestRunThroughPoolsThatAreAtTheCap) {
  settle_all(funding(1, kRich));
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 10'000 * (at + 1), 1747));
  std::vector<RawTx> run;
  while (run.size() < 3215) run.push_back(sized(1, run.size(), 163, 164));
  pay_both_ends(then(run, sized(1, 3215, 163, 164, 0, kToday + 20)), then(run, sized(1, 3215, 163, 164)));
  EXPECT_TRUE(rivals_are_found_out());
  for (TestNode* node : all) EXPECT_TRUE(covered(*node, run.back()));
}

TEST_F(NoSilentRival, InARunThatIsLongerThanTheCapOnceABlockBringsItWithinTheCap) {
  settle_all(funding(1, kRich));
  network.inject(*line.front(), spends(1, 0, 2000));
  network.inject(*line.back(), then(spends(1, 0, 1999), spend(1, 1999, 1)));
  network.run(kSettle);
  for (TestNode* node : all) EXPECT_TRUE(covered(*node, spend(1, 1746)) && !covered(*node, spend(1, 1747)));
  settle_all(confirming(spends(1, 0, 1000), funding(1, kRich, 1000)));
  pay_both_ends(spends(1, 1700, 300), then(spends(1, 1700, 299), spend(1, 1999, 1)));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, OfAThousandAccountsAtOnce) {
  Block block;
  for (std::uint64_t payer = 1; payer <= 1000; ++payer) block.accounts.push_back({key(payer), {2000}});
  settle_all(block);
  for (std::uint64_t payer = 1; payer <= 1000; ++payer) {
    for (std::size_t at = 0; at < line.size(); ++at) network.inject(*line[at], spends(payer, 20 + 4 * at, 4));
    pay_both_ends(spends(payer, 0, 2), {spend(payer, 0), spend(payer, 1, 1)});
  }
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, WhenTheNodesBetweenHoldTwoOtherSpendsThatFitNoRun) {
  settle_all(funding(1, 2000));
  cut();
  for (TestNode* node : {line[1], line[2], line[3]})
    network.inject(*node, {sized(1, 1, 300, 2000, 2), sized(1, 1, 300, 2000, 3)});
  pay_both_ends(spends(1, 0, 2), {spend(1, 0), spend(1, 1, 1)});
  network.run(60s);
  for (std::size_t end = 0; end < 2; ++end) EXPECT_TRUE(covered(*shops[end], rivals[end]));
  settle_all(funding(1, 2000));  // so that every pool is reviewed
  heal();
  EXPECT_TRUE(rivals_are_found_out());
  settle_all(funding(1, 2000));
  EXPECT_TRUE(no_rival_is_covered()) << "a review sets aside no spend that is within reach";
}

TEST_F(NoSilentRival, WhenOneDearSpendWouldNotFitAfterTheOtherRun) {
  settle_all(funding(1, 3000));
  pay_both_ends({sized(1, 0, 300, 3000)}, spends(1, 0, 3));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, WhenDecoysExpireAndTheLinksThatBroughtTheRivalsAreGone) {
  settle_all(funding(1, 2000));
  TestNode& middle = *line[2];
  cut();
  const Minute soon = network.now(middle).minute + 1;
  network.inject(middle, {sized(1, 0, 300, 1000, 2, soon), sized(1, 0, 300, 1000, 3, soon)});
  const auto strangers = network.scripts(middle, kInbound, 2);
  for (TestLink* stranger : strangers) network.say(*stranger, wire::Bodies{{spend(1, 0), spend(1, 0, 1)}});
  pay_both_ends({spend(1, 0)}, {spend(1, 0, 1)});
  heal();
  network.run(kSettle);
  for (TestLink* stranger : strangers) network.hang_up(*stranger);
  network.run(60s);
  EXPECT_TRUE(rivals_are_found_out());
}

TEST(ExpiredRival, CountsForTwoMinutesByTheNodesOwnClockThoughTheBlocksAreAhead) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const auto follow_blocks = [&](Duration span) {
    for (Duration passed{}; passed < span; passed += 5s) {
      network.run(5s);
      network.settle(node, network.dated(funding(1, kRich), 20s));
    }
  };
  follow_blocks(5s);
  network.inject(node, {sized(1, 0, 300, 1000, 2, kToday + 1), spend(1, 0)});
  follow_blocks(165s);
  EXPECT_FALSE(covered(node, spend(1, 0))) << "only by the blocks did it expire two minutes ago";
  follow_blocks(15s);
  EXPECT_TRUE(covered(node, spend(1, 0)));
}

TEST_F(NoSilentRival, WhenForgeriesInThePayersNameAwaitTheSameBlock) {
  TestNode& middle = *line[2];
  for (TestNode* node : all) {
    if (node != &middle) network.settle(*node, funding(1, 2000));
  }
  for (std::uint64_t memo = 0; memo < 4; ++memo) {
    const RawTx forged = make({.memo = memo, .signed_well = false, .payer = 1, .amount = 1700, .fee = 300});
    network.say(network.script(middle, kInbound), wire::Bodies{{forged}});
  }
  pay_both_ends(spends(1, 0, 2), {spend(1, 0), spend(1, 1, 1)});
  network.run(kSettle);
  ASSERT_FALSE(middle.has(rivals[0]) || middle.has(rivals[1]));
  network.settle(middle, funding(1, 2000));
  network.run(kPromised);
  EXPECT_TRUE(std::ranges::all_of(all, [&](const TestNode* node) { return node->has(rivals); }));
  EXPECT_TRUE(no_rival_is_covered());
}

TEST_F(NoSilentRival, NorALateOneBehindAnotherPayersFlood) {
  for (const std::uint64_t payer : {1, 2}) settle_all(funding(payer, 1000));
  for (TestNode* node : line) network.inject(*node, spends(2, 0, 4));
  for (const std::uint64_t first : {10, 10'010}) network.inject(*line[2], spends(2, first, 10'000));
  network.run(5s);
  for (TestNode* node : line) network.inject(*node, spends(1, 10, 4));
  pay_both_ends({spend(1, 0)}, {spend(1, 0, 1)});
  EXPECT_TRUE(rivals_are_found_out(3s));
}

TEST_F(NoSilentRival, ThatWalletsHandedInAndOtherNoncesOvertookInTheirOwnPools) {
  settle_all(funding(1, 1000));
  rivals = {spend(1, 0), spend(1, 0, 1)};
  for (std::size_t end = 0; end < 2; ++end)
    ASSERT_EQ(answer(network, *shops[end], rivals[end]), "after-sync");
  for (TestNode* node : all) network.inject(*node, spends(1, 1, 10));
  EXPECT_TRUE(rivals_are_found_out());
  for (TestNode* node : all) EXPECT_TRUE(node->has(rivals));
}

class Overspender : public ::testing::Test, public LineOfNodes {};

TEST_F(Overspender, GetsNoMoreOverALinkThanOnePoolMayHoldHoweverItOrdersItsNonces) {
  settle_all(funding(1, 1000));
  const std::size_t before = links[3]->back.bytes;
  for (std::uint64_t second = 1; second <= 60; ++second) {
    std::vector<RawTx> lower = spends(1, 60'000 - 1000 * second, 1000);
    std::ranges::reverse(lower);
    network.inject(*line.front(), lower);
    network.run(1s);
  }
  const std::size_t most = most_pending_bytes(1000, Settings().sender_cap);
  EXPECT_TRUE(shops.back()->has(spend(1, 0)));
  EXPECT_LT(links[3]->back.bytes - before, most + 60 * 100) << "100 bytes a second keep the link alive";
  for (TestNode* node : all) EXPECT_LE(node->pool.bytes(), most);
  EXPECT_EQ(shops.back()->signatures.checks, shops.back()->pool.count());
  EXPECT_TRUE(network.nobody_was_dropped());
}

class HonestPayer : public ::testing::Test, public LineOfNodes {
 protected:
  bool covered_everywhere_within(Duration limit, const RawTx& raw) {
    const auto done = [&] {
      return std::ranges::all_of(all, [&](TestNode* node) { return covered(*node, raw); });
    };
    return network.run_until(done, limit);
  }
};

TEST_F(HonestPayer, IsCoveredEverywhereAfterABurstThroughTwoNodesThatSpendsAllItHas) {
  settle_all(funding(1, 20'000));
  for (std::uint64_t nonce = 20; nonce-- > 0;)
    ASSERT_EQ(answer(network, *shops[nonce % 2], spend(1, nonce)), "after-sync");
  EXPECT_TRUE(covered_everywhere_within(3s, spend(1, 19)));
}

TEST(HeardSpend, IsNoRivalToItselfThoughItCameBackConfirmedAndThatBlockWasDropped) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const RawTx payment = spend(1, 0);
  network.settle(node, funding(1, 500));
  network.inject(node, {payment});
  ASSERT_FALSE(node.has(payment));
  network.settle(node, funding(1, kRich));
  network.settle(node, confirming({payment}, funding(1, kRich - 1000, 1)));
  network.inject(node, {payment});
  network.drop_blocks(node, 1);
  EXPECT_TRUE(covered(node, payment));
}

TEST(HeardSpend, CountsThoughItCameBeforeItsPayersFirstBlockAndOurClockCouldNotTakeIt) {
  // Too far ahead, in its last ten seconds, and expired.
  for (const auto& [expiry, ahead] :
       {std::pair<Minute, Duration>{kToday + 70, -1min}, {kToday + 1, 40s}, {kToday + 1, 50s}}) {
    TestNetwork network;
    TestNode& hub = network.add(chained());
    TestNode& shop = network.add(chained(home()));
    shop.clock_ahead = ahead;
    network.restart(shop);
    network.dial(shop, hub);
    network.run(kSettle);
    network.settle(hub, funding(1, 5000));
    network.inject(hub, {sized(1, 0, 300, 1000, 1, expiry)});
    network.run(3s);
    network.settle(shop, funding(1, 5000));
    network.inject(hub, {spend(1, 0)});
    network.run(3s);
    EXPECT_TRUE(shop.has(spend(1, 0)));
    EXPECT_FALSE(covered(shop, spend(1, 0))) << ahead / 1s;
  }
}

TEST_F(HonestPayer, IsCoveredThoughStrangersPushItsPaymentsBackwardsAndHangUp) {
  settle_all(funding(1, 20'000));
  for (std::uint64_t nonce = 20; nonce-- > 0;) {
    network.inject(*line[nonce % line.size()], {spend(1, nonce)});
    network.run(100ms);
  }
  EXPECT_TRUE(covered_everywhere_within(3s, spend(1, 19)));
}

TEST_F(HonestPayer, ThatSkipsNoncesStillReachesEveryPoolWithBothSpendsOfOne) {
  settle_all(funding(1, 2000));
  const std::vector<RawTx> sent{spend(1, 1'000'000), spend(1, UINT64_MAX), spend(1, UINT64_MAX, 1)};
  for (std::size_t at = 0; at < sent.size(); ++at)
    ASSERT_EQ(answer(network, *line[2 * at], sent[at]), "after-sync");
  network.run(kPromised);
  for (TestNode* node : all) EXPECT_TRUE(node->has(sent) && !covered(*node, sent[0]));
}

}  // namespace
}  // namespace larkspur::testing
