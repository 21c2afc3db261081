// Rivals that only a whole round can find. A shop's node must find them in time, or know that it is behind.
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

class HiddenRival : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kCheat = 1;
  static constexpr std::size_t kToTheCap = tuning::kSenderCap / 300;

  void settle_both(const Block& block) {
    for (TestNode* node : {&hub, &shop}) network.settle(*node, block);
  }
  // A payer fills its cap with other nonces at each node, so each declines what the other holds.
  void make_pools_differ(std::uint64_t payer) {
    settle_both(funding(payer, kRich));
    network.inject(hub, spends(payer, 10'000, kToTheCap));
    network.inject(shop, spends(payer, 20'000, kToTheCap));
  }
  // The longest that the shop's node says yes without a break, in milliseconds.
  std::int64_t longest_yes(
      Duration within, const std::function<void(Duration)>& meanwhile = [](Duration) {}) {
    Duration longest{};
    for (Duration passed{}, yes{}; passed < within; passed += 100ms) {
      meanwhile(passed);
      network.run(100ms);
      yes = covered(shop, sale) && shop.relay->keeps_up(network.now(shop)) ? yes + 100ms : Duration{};
      longest = std::max(longest, yes);
    }
    return longest / 1ms;
  }

  TestNetwork network;
  TestNode& hub = network.add(chained());
  TestNode& shop = network.add(chained());
  const RawTx rival = sized(kCheat, 0, 300, 5000);
  const RawTx sale = spend(kCheat, 0, 1);
};

// Without this, a node that never said yes would pass the others.
TEST_F(HiddenRival, ThatDoesNotExistLeavesTheSaleStandingThoughThePoolsDiffer) {
  make_pools_differ(2);
  network.dial(hub, shop);
  network.run(10s);
  settle_both(funding(kCheat, 5000));
  network.inject(shop, {sale});
  EXPECT_GE(longest_yes(20s), 10'000);
}

TEST_F(HiddenRival, IsFoundThoughItCameBeforeItsPayersBlockAndBeyondThePeersQuota) {
  make_pools_differ(2);
  network.dial(hub, shop);
  network.run(10s);
  ASSERT_EQ(network.status(shop).declined, tuning::kMostDeclinedInbound);
  network.settle(hub, funding(kCheat, 5000));
  network.inject(hub, {rival});
  network.run(4s);
  network.settle(shop, funding(kCheat, 5000));
  network.inject(shop, {sale});
  EXPECT_LT(longest_yes(20s), 10'000);
  EXPECT_TRUE(shop.has(rival));
}

TEST_F(HiddenRival, SellsNothingWhileTheWholeRoundThatWouldFindItWaitsForItsBudget) {
  settle_both(funding(kCheat, 5000));
  network.inject(hub, {rival});
  settle_both(funding(kCheat, 1000));
  ASSERT_EQ(fate(hub, rival), Fate::kDeferred);
  make_pools_differ(2);
  for (std::uint64_t payer = 10; payer < 35; ++payer) {
    settle_both(funding(payer, kRich));
    for (TestNode* node : {&hub, &shop}) network.inject(*node, spends(payer, 10'000, kToTheCap));
  }
  network.run(kSettle);
  const TestLink& link = network.dial(shop, hub);
  const auto whole_rounds = [&] {
    return std::ranges::count_if(link.out.all<wire::GetTally>(), &wire::GetTally::whole);
  };
  // Each unaffordable rival that the hub shows makes it hint, and each hint costs a list of the whole pool.
  for (std::uint64_t payer = 100; payer < 110; ++payer) {
    const auto before = whole_rounds();
    settle_both(funding(payer, 1000));
    network.inject(hub, {spend(payer, 0), sized(payer, 0, 300, 5000)});
    ASSERT_TRUE(network.run_until([&] { return whole_rounds() > before; }, 60s));
  }
  ASSERT_TRUE(network.run_until([&] { return !network.status(shop).peers.front().catching_up; }, 10s));
  for (TestNode* node : {&hub, &shop}) network.inject(*node, {sale});
  EXPECT_LT(longest_yes(40s), 10'000);
  EXPECT_FALSE(covered(shop, sale));
}

// Each node's chain software may be 5 s late.
class AfterAReorganisation : public HiddenRival, public ::testing::WithParamInterface<int> {};

TEST_P(AfterAReorganisation, ARivalThatThePeerReopensFiveSecondsLaterIsFoundInTime) {
  for (const Block& block : {funding(kCheat, 5000), funding(2, kRich)}) settle_both(block);
  network.inject(hub, {rival});
  settle_both(funding(kCheat, 0, 1));
  network.run(kSettle);
  TestLink& link = network.dial(shop, hub);
  link.out.latency = link.back.latency = 150ms;
  network.run(10s + 250ms * GetParam());
  network.drop_blocks(shop, 1);
  network.inject(shop, {sale});
  const auto meanwhile = [&](Duration passed) {
    network.inject(hub, {spend(2, static_cast<std::uint64_t>(passed / 100ms))});
    if (passed == 5s) network.drop_blocks(hub, 1);
  };
  EXPECT_LT(longest_yes(15s, meanwhile), 10'000);
  EXPECT_TRUE(shop.has(rival));
}

INSTANTIATE_TEST_SUITE_P(AtAnyMomentOfATallyPeriod, AfterAReorganisation, ::testing::Range(0, 8));

}  // namespace
}  // namespace larkspur::testing
