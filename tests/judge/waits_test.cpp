// What `covered` and `covered_for_ms` must mean, from both sides of each line.
#include <gmock/gmock.h>

#include "tests/judge/shop_run.hpp"

namespace larkspur::lab {
namespace {

// An overspender pays the shop at node 5, and has signed a rival.
class Purchase : public ShopRun {
 public:
  // The rival has nonce 0. So has the payment, unless it follows a spend of that nonce.
  explicit Purchase(bool follows = false) : rival(overspend(0, 2000)), payment(overspend(0, 2000)) {
    plan.spam_spends[0].contest = plan.spam_spends[1].contest = rival;
    deliver(payment, 1, {5});
    if (follows) deliver(payment = overspend(1, 2000), 1, {5});
    record.shops.events.try_emplace(5);
  }

  void covered(double since, double until) {
    record.shops.vigils[5].readings.push_back(
        {payment, from_seconds(since), {from_seconds(since), from_seconds(until)}});
  }
  std::size_t unpaid() { return count(Broken::kUnpaidSale); }

  TxIndex rival, payment;
};

TEST(UnpaidSale, ACoverMayOutlastARivalThatMostNodesHoldByTenSecondsAtMost) {
  for (const bool follows : {false, true}) {
    for (const auto& [until, unpaid] : {std::pair(29.9, 0), {30.1, 1}}) {
      Purchase run(follows);
      run.deliver(run.rival, 20, {0, 1, 2});
      run.covered(2, until);
      EXPECT_EQ(run.unpaid(), unpaid) << until;
      EXPECT_EQ(run.result().shops->waited_out_beside_rival, 1);
    }
  }
}

TEST(HonestSale, MustBeCoveredAndCountedWhileTheShopWatchesInCalmTimes) {
  ShopRun run;
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 2, {});
  run.record.shops.events.try_emplace(5);
  Vigil& vigil = run.record.shops.vigils[5];
  EXPECT_EQ(run.rules(), "");
  vigil.watching = {{0s, kForever}};
  EXPECT_EQ(run.rules(), "never_covered 1");
  run.tell(5, 2, tx, ShopRun::kCovered);
  EXPECT_EQ(run.rules(), "count_stalled 1");
  vigil.readings = {{tx, 13s, {13s, kForever}}};
  EXPECT_EQ(run.rules(), "count_stalled 1");
  vigil.readings = {{tx, 12s, {12s, kForever}}};
  EXPECT_EQ(run.rules(), "");
}

TEST(HonestSale, OnlyTheSurplusOfAPayerOverTheCapNeedsNoCover) {
  ShopRun run;
  for (int count = 0; count < 12; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2, {});
  run.record.shops.events.try_emplace(5);
  run.record.shops.vigils[5].watching = {{0s, kForever}};
  EXPECT_EQ(run.rules(), "never_covered 10");
}

TEST(UnpaidSale, NothingIsPromisedBeforeTenThousandMilliseconds) {
  for (const auto& [until, unpaid] : {std::pair(39.9, 0), {40.1, 1}}) {
    Purchase run;
    run.deliver(run.rival, 2, {0, 1, 2, 3, 4});
    run.covered(30, until);
    EXPECT_EQ(run.unpaid(), unpaid) << until;
    EXPECT_EQ(run.result().shops->waited_out, unpaid);
  }
}

TEST(UnpaidSale, ARivalThatFewerThanHalfOfTheRunningNodesHoldIsNoViolation) {
  Purchase run;
  run.deliver(run.rival, 2, {0, 1});
  run.covered(2, 100);
  EXPECT_EQ(run.unpaid(), 0);
  run.fault(FaultKind::kCrash, 50, 60, {2, 3});
  EXPECT_EQ(run.unpaid(), 1);
}

TEST(UnpaidSale, TheShopsOwnEarlierSpendIsNoRival) {
  Purchase run(true);
  run.deliver_to_all_but(run.rival + 1, 2, {5});
  run.covered(2, 100);
  EXPECT_EQ(run.unpaid(), 0);
}

TEST(UnpaidSale, ARivalCountsIfOtherNodesHaveItConfirmedAndTheShopLacksThatBlock) {
  for (const auto& [until, unpaid] : {std::pair(30.9, 0), {31.1, 1}}) {
    Purchase run;
    run.block(20, {run.rival}, {run.payment});
    run.record.settlements.heard[5][0].clear();
    run.covered(2, until);
    EXPECT_EQ(run.unpaid(), unpaid) << until;
  }
}

TEST(UnpaidSale, ARivalThatTheChainHasReplacedIsNone) {
  Purchase run(true);
  run.deliver_to_all_but(run.rival, 2);
  run.block(20, {run.rival + 1}, {run.rival});
  run.covered(21, 100);
  EXPECT_EQ(run.unpaid(), 0);
}

TEST(UnpaidSale, APartitionLastsUntilThirtySecondsAfterItsHeal) {
  for (const auto& [until, unpaid] : {std::pair(59.9, 0), {60.1, 1}}) {
    Purchase run;
    run.fault(FaultKind::kPartition, 0, 20, {1, 5});
    run.deliver(run.rival, 2, {0, 2, 3, 4});
    run.covered(2, until);
    EXPECT_EQ(run.unpaid(), unpaid) << until;
  }
}

TEST(UnpaidSale, ThePromiseNeedsAClockWithinAMinuteAndMostlyHonestPeers) {
  const auto unpaid = [](Duration skew, Duration honest_peer_leaves) {
    Purchase run;
    run.deliver(run.rival, 2, {0, 2, 3});
    run.covered(2, 12.5);
    run.plan.nodes[5].clock_skew = skew;
    run.plan.nodes[1].behaviour.role = Role::kSpy;
    run.record.outbound.resize(run.plan.nodes.size());
    run.record.outbound[5] = {{0, {0s, kForever}}, {1, {0s, kForever}}, {2, {0s, honest_peer_leaves}}};
    return run.unpaid();
  };
  EXPECT_EQ(unpaid(-60s, 13s), 1);
  EXPECT_EQ(unpaid(-61s, 13s), 0);
  EXPECT_EQ(unpaid(-60s, 11s), 0);
}

TEST(FalseCover, ANodeThatHasTakenARivalHasASecondToSaySo) {
  for (const bool follows : {false, true}) {
    for (const auto& [until, rules] : {std::pair(10.9, ""), {11.1, "covered_beside_rival 1"}}) {
      Purchase run(follows);
      run.deliver(run.rival, 10, {5});
      run.tell(5, 2, run.payment, Purchase::kCovered);
      run.tell(5, until, run.payment, Purchase::kOpen);
      EXPECT_EQ(run.rules(), rules) << until;
    }
  }
}

TEST(FalseCover, ARivalCountsUntilTwoMinutesAfterItsExpiryEvenAcrossARestart) {
  const auto breaks_a_rule = [](double covered, double back) {
    Purchase run;
    run.record.spam_expiries[0] = 1;
    run.deliver(run.rival, 1, {5});
    run.fault(FaultKind::kCrash, back - 1, back, {5});
    run.tell(5, covered, run.payment, Purchase::kCovered);
    return !run.rules().empty();
  };
  EXPECT_TRUE(breaks_a_rule(178.9, 59));
  EXPECT_FALSE(breaks_a_rule(179.1, 59));
  EXPECT_TRUE(breaks_a_rule(178.9, 61));
}

TEST(FalseCover, ARivalThatExpiredWhileSettledCountsOnceItsBlockIsDropped) {
  for (const double covered : {178.9, 179.1}) {
    Purchase run;
    run.record.spam_expiries[0] = 1;
    run.deliver(run.rival, 1, {5});
    run.block(50, {run.rival});
    run.drop(70, {run.rival});
    run.tell(5, covered, run.payment, Purchase::kCovered);
    EXPECT_EQ(run.rules().empty(), covered > 179) << run.rules();
  }
}

TEST(FalseCover, EachSpendMustExpireInTwoToSixtyFiveMinutes) {
  const auto rules = [](Minute expiry, double from, double until) {
    ShopRun run;
    const TxIndex lower = run.overspend(0, 2000), payment = run.overspend(1, 2000);
    run.record.spam_expiries[0] = run.plan.spam_spends[0].lives = expiry;
    run.deliver(lower, 1, {5});
    run.tell(5, from, payment, ShopRun::kCovered);
    run.tell(5, until, payment, ShopRun::kOpen);
    return run.rules();
  };
  EXPECT_EQ(rules(3, 2, 61), "");
  EXPECT_EQ(rules(3, 2, 62.1), "covered_despite_expiry 1");
  EXPECT_EQ(rules(66, 59, 100), "");
  EXPECT_EQ(rules(66, 58.9, 100), "covered_despite_expiry 1");
}

TEST(Caution, WatchingIsAShareOfTheRunningTimeAndARestartIsTimedUntilItResumes) {
  ShopRun run;
  run.fault(FaultKind::kCrash, 100, 188, {5});
  run.record.shops.events.try_emplace(5);
  run.record.shops.vigils[5].watching = {{0s, 100s}, {192s, kForever}};
  const ShopFigures figures = run.result().shops.value();
  EXPECT_EQ(figures.running, 200s);  // from 12 s, when the second block is due everywhere
  EXPECT_EQ(figures.watching, 196s);
  EXPECT_EQ(figures.watching_again_seconds->max, 4);
}

TEST(Caution, ADoubleSpendSlipsPastEachWaitThatEitherHalfOutlasts) {
  ShopRun run;
  const TxIndex first = run.acknowledge(2, 1), second = run.acknowledge(3, 1), honest = run.acknowledge(3, 1);
  run.make_rivals(first, second);
  run.record.shops.vigils[3].readings = {{second, 1s, {1s, 2500ms}}, {honest, 1s, {1s, 20s}}};
  run.record.shops.vigils[4].readings = {{first, 1s, {1s, 2500ms}}};
  run.record.shops.vigils[5].readings = {{first, 1s, {1s, 3500ms}}};
  const DoubleSpendFigures figures = run.result().double_spends.value();
  using testing::FieldsAre;
  EXPECT_THAT(figures.slipped,
              testing::ElementsAre(FieldsAre(1, 3, 2), FieldsAre(2, 1, 1), FieldsAre(3, 0, 0),
                                   FieldsAre(5, 0, 0), FieldsAre(10, 0, 0)));
  EXPECT_EQ(figures.share(figures.slipped[0]), 0.5);
}

}  // namespace
}  // namespace larkspur::lab
