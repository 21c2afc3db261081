// What `covered` and `pledged` must mean, from both sides of each line.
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

  std::size_t unpaid() { return count(Broken::kUnpaidSale); }

  TxIndex rival, payment;
};

TEST(UnpaidSale, APledgedPaymentMayWaitForItsBlockButNotBeReplaced) {
  Purchase run;
  run.tell(5, 2, run.payment, Purchase::kPledged);
  run.block(10, {});
  EXPECT_EQ(run.unpaid(), 0);
  run.block(20, {run.rival}, {run.payment});
  EXPECT_EQ(run.unpaid(), 1);
  EXPECT_EQ(run.result().shops->pledged_to_cheats, 1);
}

TEST(UnpaidSale, NothingIsPromisedOfAPaymentThatIsOnlyCovered) {
  Purchase run;
  run.tell(5, 2, run.payment, Purchase::kCovered);
  run.block(20, {run.rival}, {run.payment});
  EXPECT_EQ(run.unpaid(), 0);
}

TEST(UnpaidSale, ADraftMayLackAPaymentOnlyBeforeItIsPledged) {
  for (const auto& [drafted, unpaid] : {std::pair(1.9, 0), {2.1, 1}}) {
    Purchase run;
    run.tell(5, 2, run.payment, Purchase::kPledged);
    run.record.settlements.turned_down[run.payment] = from_seconds(drafted);
    EXPECT_EQ(run.unpaid(), unpaid) << drafted;
  }
}

TEST(UnpaidSale, APledgedPaymentMustNotExpire) {
  for (const auto& [last_block, unpaid] : {std::pair(179.9, 0), {180.0, 1}}) {
    Purchase run;
    run.record.spam_expiries[1] = 3;
    run.tell(5, 2, run.payment, Purchase::kPledged);
    run.block(last_block, {});
    EXPECT_EQ(run.unpaid(), unpaid) << last_block;
  }
}

TEST(UnpaidSale, NoPartitionClockOrHostilePeerIsAnExcuse) {
  Purchase run;
  run.fault(FaultKind::kPartition, 0, 100, {1, 5});
  run.plan.nodes[5].clock_skew = 1h;
  run.plan.nodes[1].behaviour.role = Role::kTraitor;
  run.record.outbound.resize(run.plan.nodes.size());
  run.record.outbound[5] = {{1, {0s, kForever}}};
  run.tell(5, 2, run.payment, Purchase::kPledged);
  run.block(20, {run.rival}, {run.payment});
  EXPECT_EQ(run.unpaid(), 1);
}

TEST(UnpaidSale, AForkIsAnExcuseOnlyIfItTookBackAnEarlierNonce) {
  for (const bool follows : {false, true}) {
    Purchase run(follows);
    const TxIndex first = run.rival + 1;
    run.block(10, {first});
    run.tell(5, 2, run.payment, Purchase::kPledged);
    run.drop(20, {first});
    run.block(30, {run.rival}, {first});
    run.record.settlements.turned_down[run.payment] = 29s;
    EXPECT_EQ(run.unpaid(), follows ? 0 : 1);
    EXPECT_EQ(run.result().shops->unpaid_after_fork, follows ? 1 : 0);
  }
}

TEST(UnpaidSale, AForkIsNoExcuseIfTheEarlierNonceCameBackOrTheMakersKnewOfItBeforeThePledge) {
  for (const auto& [pledged_at, comes_back, unpaid] :
       {std::tuple(20.9, false, 0), {21.1, false, 1}, {15.0, true, 1}}) {
    Purchase run(/*follows=*/true);
    const TxIndex first = run.rival + 1;
    run.block(10, {first});
    run.drop(20, {first});
    run.tell(5, pledged_at, run.payment, Purchase::kPledged);
    comes_back ? run.block(30, {first}, {run.rival}) : run.block(30, {run.rival}, {first});
    run.record.settlements.turned_down[run.payment] = 29s;
    EXPECT_EQ(run.unpaid(), unpaid) << pledged_at;
  }
}

// A second fork, just before the end of a run, can leave the earlier nonce's rival drafted but unconfirmed.
TEST(UnpaidSale, ADroppedSpendIsAnExcuseIfTheLastDraftTurnedItDownToo) {
  for (const bool turned_down : {false, true}) {
    Purchase run(/*follows=*/true);
    const TxIndex first = run.rival + 1;
    run.block(10, {first});
    run.tell(5, 12, run.payment, Purchase::kPledged);
    run.drop(20, {first});
    run.record.settlements.turned_down[run.payment] = 29s;
    if (turned_down) run.record.settlements.turned_down[first] = 29s;
    EXPECT_EQ(run.unpaid(), turned_down ? 0 : 1);
  }
}

TEST(UnpaidSale, ALastForkTakesNoExcuseFromADraftThatHadReplacedTheEarlierNonce) {
  for (const auto& [drafted_at, unpaid] : {std::pair(29s, 0), {49s, 1}}) {
    Purchase run(/*follows=*/true);
    const TxIndex first = run.rival + 1;
    run.block(10, {first});
    run.tell(5, 12, run.payment, Purchase::kPledged);
    run.drop(20, {first});
    run.block(30, {run.rival}, {first});
    run.drop(40, {run.rival, first});
    run.block(50, {});
    run.record.settlements.turned_down[run.payment] = drafted_at;
    EXPECT_EQ(run.unpaid(), unpaid);
  }
}

TEST(UnpaidSale, ADroppedSpendThatStillWaitsIsAnExcuseOnlyOnceItHasExpired) {
  for (const auto& [last_block, unpaid] : {std::pair(179.9, 1), {180.0, 0}}) {
    Purchase run(/*follows=*/true);
    const TxIndex first = run.rival + 1;
    run.record.spam_expiries[1] = 3;
    run.block(10, {first});
    run.tell(5, 15, run.payment, Purchase::kPledged);
    run.drop(20, {first});
    run.block(last_block, {});
    run.record.settlements.turned_down[run.payment] = 179s;
    EXPECT_EQ(run.unpaid(), unpaid) << last_block;
  }
}

TEST(UnpaidSale, AWipeIsAnExcuseOnlyIfItTookEveryMakerAndNoRivalWasBuilt) {
  for (const auto& [spared, builds_rival, unpaid] : {std::tuple(0, false, 0), {1, false, 1}, {0, true, 1}}) {
    Purchase run;
    run.plan.makers = {0, 1};
    run.tell(5, 2, run.payment, Purchase::kPledged);
    run.fault(FaultKind::kWipe, 5, 6, {run.plan.makers.begin() + spared, run.plan.makers.end()});
    run.block(20, builds_rival ? std::vector{run.rival} : std::vector<TxIndex>{}, {run.payment});
    EXPECT_EQ(run.unpaid(), unpaid);
    EXPECT_EQ(run.result().shops->unpaid_after_wipe, 1 - unpaid);
  }
}

TEST(HonestSale, MustBeCoveredAndPledgedInCalmTimes) {
  ShopRun run;
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 2, {});
  run.record.shops.events.try_emplace(5);
  EXPECT_EQ(run.rules(), "never_covered 1");
  run.tell(5, 2, tx, ShopRun::kCovered);
  EXPECT_EQ(run.rules(), "never_pledged 1");
  run.tell(5, 31.1, tx, ShopRun::kPledged);
  EXPECT_EQ(run.rules(), "never_pledged 1");
  run.record.shops.events[5].back().at = 30900ms;
  EXPECT_EQ(run.rules(), "");
  run.record.shops.events[5].pop_back();
  run.plan.makers.clear();
  EXPECT_EQ(run.rules(), "");
}

TEST(HonestSale, OnlyTheSurplusOfAPayerOverTheCapNeedsNoCover) {
  ShopRun run;
  for (int count = 0; count < 12; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2, {});
  run.record.shops.events.try_emplace(5);
  EXPECT_EQ(run.rules(), "never_covered 10");
}

TEST(HonestSale, ItsPledgeIsTimedFromTheWalletsFirstTryAndAnUnpledgedOneIsInfinite) {
  ShopRun run;
  const TxIndex tx = run.submit(2, 3, 3.5);
  run.record.answers[tx].earlier = {{1s, 1s, "queue-full"}};
  run.tell(3, 4, tx, ShopRun::kPledged);
  run.tell(4, 5, tx, ShopRun::kPledged);
  run.tell(5, 6, tx, ShopRun::kConfirmed);
  const ShopFigures figures = run.result().shops.value();
  EXPECT_EQ(figures.pledged_seconds->p50, 4);
  EXPECT_TRUE(std::isinf(figures.pledged_seconds->max));
  EXPECT_DOUBLE_EQ(figures.pledged_share, 2.0 / 3);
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

}  // namespace
}  // namespace larkspur::lab
