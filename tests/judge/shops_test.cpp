// What a shop is promised, from both sides of each line.
#include <gmock/gmock.h>

#include "tests/judge/shop_run.hpp"

namespace larkspur::lab {
namespace {

using enum ShopEvent::What;

TEST(SilentRival, APaymentMustLoseItsCoverWithinTenSecondsOfARivalsBeingCovered) {
  for (const auto& [until, broken] : {std::pair(11.9, ""), {12.1, "silent_rival"}}) {
    ShopRun run;
    const TxIndex first = run.overspend(0, 2000);
    run.race(first, run.overspend(0, 2000), until);
    EXPECT_EQ(run.broken(), broken) << until;
    EXPECT_EQ(run.result().shops->rivals_covered, 2);
  }
}

TEST(SilentRival, AFaultLiftsTheTenSecondsOnlyIfOneOfTheTwoNodesMayHaveMissedAPayment) {
  struct Case {
    NodeIndex node;
    double until;
    std::string broken;
  };
  for (const auto& [node, until, broken] :
       {Case{4, 1.5, "silent_rival"}, {3, 0.5, "silent_rival"}, {3, 1.5, ""}, {2, 1.5, ""}}) {
    ShopRun run;
    run.fault(FaultKind::kPause, 0, until, {node});
    const TxIndex first = run.overspend(0, 2000);
    run.race(first, run.overspend(0, 2000), 20);
    EXPECT_EQ(run.broken(), broken) << node << " until " << until;
  }
}

TEST(SilentRival, TheHalvesOfADoubleSpendAreRivals) {
  ShopRun run;
  run.make_rivals(run.acknowledge(2, 1), run.acknowledge(3, 1));
  run.race(0, 1, 100);
  EXPECT_EQ(run.count(Broken::kSilentRival), 1);
}

TEST(SilentRival, DifferentNoncesAreRivalsOnlyIfTheCheapestRunWithBothIsUnaffordable) {
  for (const auto& [between, broken] : {std::pair(2000, ""), {2001, "silent_rival"}}) {
    ShopRun run;
    const TxIndex first = run.overspend(0, 4000);
    run.overspend(1, between);
    run.overspend(1, 5000);
    run.race(first, run.overspend(2, 4000), 100);
    EXPECT_EQ(run.broken(), broken) << between;
  }
}

TEST(SilentRival, RivalsThatWereNeverCoveredAtTheSameTimeStartNoClock) {
  ShopRun run;
  const TxIndex first = run.overspend(0, 2000), second = run.overspend(0, 2000);
  run.tell(3, 1, second, kCovered);
  run.tell(3, 1.5, second, kOpen);
  run.tell(2, 2, first, kCovered);
  EXPECT_EQ(run.broken(), "");
}

TEST(SilentRival, AcrossAPartitionBothHaveThirtySecondsFromTheHeal) {
  for (const auto& [until, violations] : {std::pair(79.9, 0), {80.1, 2}}) {
    ShopRun run;
    run.fault(FaultKind::kPartition, 0, 50, {1, 3});
    for (const NodeIndex node : {2, 3}) {
      const TxIndex tx = run.overspend(0, 2000);
      run.tell(node, 2, tx, kCovered);
      run.tell(node, until, tx, kOpen);
    }
    EXPECT_EQ(run.count(Broken::kSilentRival), violations) << until;
  }
}

TEST(SilentRival, APoolThatABacklogHasFilledIsNoExcuse) {
  ShopRun run;
  run.plan.scenario.network.pool_mb = 0.01;  // ten transactions
  run.fault(FaultKind::kCrash, 0, 1.5, {2});
  for (int held = 0; held < 10; ++held) run.deliver(run.spam(4, 1), 2, {2});
  const TxIndex first = run.overspend(0, 2000);
  run.race(first, run.overspend(0, 2000), 100);
  EXPECT_EQ(run.count(Broken::kSilentRival), 1);
}

TEST(SilentRival, ANodeThatGoesDownWithTheRivalExcusesTheOther) {
  ShopRun run;
  run.fault(FaultKind::kCrash, 2.5, 200, {3});
  const TxIndex first = run.overspend(0, 2000);
  run.race(first, run.overspend(0, 2000), 100);
  EXPECT_EQ(run.broken(), "");
}

TEST(SilentRival, OnlyABlockThatChoosesBetweenThePayersSpendsEndsTheClock) {
  for (const bool chooses : {false, true}) {
    ShopRun run;
    const TxIndex lower = run.overspend(0, 1500), its_rival = run.overspend(0, 1500);
    const TxIndex first = run.overspend(1, 2000);
    run.race(first, run.overspend(1, 2000), 100);
    run.block(5, {lower}, chooses ? std::vector{its_rival} : std::vector<TxIndex>{});
    EXPECT_EQ(run.count(Broken::kSilentRival), chooses ? 0 : 1);
  }
}

TEST(MissedSale, AConfirmedPaymentMustShowWithinTenSecondsOfItsBlock) {
  for (const auto& [shown, missed] : {std::pair(14.9, 0), {15.1, 1}}) {
    ShopRun run;
    run.tell(5, shown, run.sale(), kConfirmed);
    EXPECT_EQ(run.count(Broken::kMissedSale), missed) << shown;
    EXPECT_EQ(run.result().shops->sales_after_block, 1);
    EXPECT_NEAR(to_seconds(run.result().shops->longest_after_block), shown - 5, 0.001);
  }
}

TEST(MissedSale, ANodeThatWasStoppedHasTenSecondsFromItsReturn) {
  for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPause}) {
    for (const auto& [shown, missed] : {std::pair(59.9, 0), {60.1, 1}}) {
      ShopRun run;
      run.fault(kind, 6, 50, {1, 5});
      run.tell(5, shown, run.sale(), kConfirmed);
      EXPECT_EQ(run.count(Broken::kMissedSale), missed) << shown;
    }
  }
}

TEST(MissedSale, NoPartitionOrHostilePeerIsAnExcuse) {
  ShopRun run;
  run.fault(FaultKind::kPartition, 6, 50, {1, 5});
  run.plan.nodes[0].behaviour.role = Role::kTraitor;
  run.record.outbound.resize(run.plan.nodes.size());
  run.record.outbound[5] = {{0, {0s, kForever}}};
  run.tell(5, 15.1, run.sale(), kConfirmed);
  EXPECT_EQ(run.count(Broken::kMissedSale), 1);
}

TEST(MissedSale, AWipedNodeOwesOnlyTheBlocksThatAreMadeAfterItsReturn) {
  for (const auto& [back, violations] : {std::pair(3.9, 1), {4.1, 0}}) {
    ShopRun run;
    run.fault(FaultKind::kWipe, 0, back, {5});
    run.sale();
    Settlements::Hearings& disks = run.record.settlements.heard[5];
    disks.emplace(disks.begin());
    EXPECT_EQ(run.count(Broken::kMissedSale), violations) << back;
  }
}

TEST(MissedSale, NothingIsOwedForABlockThatIsDroppedFirst) {
  for (const auto& [dropped, violations] : {std::pair(14.9, 0), {15.1, 1}}) {
    ShopRun run;
    run.drop(dropped, {run.sale()});
    EXPECT_EQ(run.count(Broken::kMissedSale), violations) << dropped;
  }
}

TEST(MissedSale, APaymentThatOnlyABlockBroughtIsOwedToo) {
  ShopRun run;
  run.block(4, {});
  run.record.settlements.unrelayed[1] = 0;
  run.record.settlements.first_unrelayed = 0;
  run.record.shops.events.try_emplace(5);
  EXPECT_EQ(run.broken(), "missed_sale");
  run.tell(5, 6, 1, kConfirmed);
  EXPECT_EQ(run.broken(), "");
}

TEST(StaleAnswer, WhatADroppedBlockSettledMustBeTakenBackWithinASecond) {
  for (const ShopEvent::What what : {kConfirmed, kReplaced}) {
    for (const auto& [told, broken] : {std::pair(21.9, ""), {22.1, "stale_answer"}}) {
      ShopRun run;
      const TxIndex tx = run.overspend(0, 2000);
      what == kConfirmed ? run.block(10, {tx}) : run.block(10, {}, {tx});
      run.drop(20, {tx});
      run.tell(2, 11, tx, what);
      run.tell(2, told, tx, kOpen);
      EXPECT_EQ(run.broken(), broken) << told;
    }
  }
}

TEST(StaleAnswer, AnAnswerMayStandIfTheNewBlockSaysTheSame) {
  for (const bool same : {true, false}) {
    ShopRun run;
    const TxIndex tx = run.overspend(0, 2000);
    run.block(10, {tx});
    run.drop(20, {tx});
    run.record.settlements.settled_in[tx] = 2;
    run.record.settlements.confirmed[tx] = same;
    run.tell(2, 11, tx, kConfirmed);
    EXPECT_EQ(run.broken(), same ? "" : "stale_answer");
  }
}

TEST(StaleAnswer, NothingMayShowAsConfirmedBeforeABlockSaysSo) {
  ShopRun run;
  const TxIndex tx = run.overspend(0, 2000);
  run.block(10, {tx});
  run.tell(2, 9, tx, kConfirmed);
  EXPECT_EQ(run.broken(), "stale_answer");
}

TEST(StaleAnswer, APaymentThatIsUnsettledAgainMustReachTheNodesThatLackIt) {
  for (const auto& [arrives, lost] : {std::pair(51.9, 0), {52.1, 1}}) {
    ShopRun run;
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, {5});
    run.block(4, {}, {tx});
    run.drop(20, {tx});
    run.deliver(tx, arrives, {5});
    EXPECT_EQ(run.count(Broken::kLost), lost) << arrives;
  }
}

TEST(Overspender, ItsThirdSpendOfANonceMayFollowOnlyABlockThatCouldSetTheOthersAside) {
  for (const bool changes_its_account : {false, true}) {
    ShopRun run;
    const TxIndex lower = run.overspend(0, 6000);
    for (const double at : {2, 2, 12}) {
      const TxIndex tx = run.overspend(1, at < 10 ? 6000 : 2000);
      run.plan.spam_spends.back().contest = lower + 1;
      run.deliver(tx, at, {4});
    }
    run.block(10, changes_its_account ? std::vector{lower} : std::vector<TxIndex>{});
    EXPECT_EQ(run.rules(), changes_its_account ? "" : "third_spend 1");
  }
}

TEST(Coverage, ItIsTimedFromTheAcknowledgementAtEachShop) {
  ShopRun run;
  const TxIndex tx = run.submit(2, 1, 1.5);
  run.tell(3, 2, tx, kCovered);
  run.tell(4, 3.5, tx, kCovered);
  run.record.shops.events.try_emplace(5);
  const Percentiles times = run.result().shops->covered_seconds.value();
  EXPECT_EQ(times.ladder.front(), 0.5);
  EXPECT_EQ(times.p50, 2);
  EXPECT_TRUE(std::isinf(times.max));
}

TEST(Coverage, APaymentBehindARefusedOneIsNotTimed) {
  ShopRun run;
  run.submit(2, 1, 1, "pool-full");
  run.acknowledge(2, 2);
  run.record.shops.events.try_emplace(5);
  EXPECT_FALSE(run.result().shops->covered_seconds);
}

}  // namespace
}  // namespace larkspur::lab
