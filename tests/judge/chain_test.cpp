// The clauses on settlement, double spends and spam, from both sides of each line.
#include <gmock/gmock.h>

#include "tests/judge/chained_run.hpp"

namespace larkspur::lab {
namespace {

TEST(Settlement, BeingReplacedEndsOnlyTheDeadlinesThatLieAfterIt) {
  for (const auto& [replaced, broken] :
       {std::pair(10.9, ""), {11.1, "late"}, {30.9, "late"}, {31.1, "lost late"}}) {
    ChainedRun run;
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, {5});
    run.block(replaced, {}, {tx});
    EXPECT_EQ(run.broken(), broken) << replaced;
    EXPECT_EQ(run.result().excused_by_reason["replaced"], replaced < 31 ? 1 : 0);
  }
}

TEST(Settlement, AQuickChainDoesNotExcuseASlowRelay) {
  ChainedRun run;
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 2, {5});
  run.deliver(tx, 21, {5});
  run.block(3, {tx});
  EXPECT_EQ(run.result().reach99_seconds->max, 3);
  EXPECT_EQ(run.result().excused, 0);
  EXPECT_EQ(run.result().by_block_only.deliveries, 1);
  EXPECT_FALSE(run.result().passed());
}

TEST(Settlement, APaymentIsLateIfItsBlockIsTooAndNoPoolHadIt) {
  ChainedRun run;
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 2, {5});
  run.block(10.5, {tx});
  EXPECT_EQ(run.broken(), "late");
  EXPECT_EQ(run.rules(), "though_confirmed 1");
}

TEST(Settlement, ANodeThatReturnsOwesNothingThatIsReplaced) {
  for (const auto& [settled, broken] : {std::pair(40.0, ""), {79.0, ""}, {81.0, "lost"}}) {
    ChainedRun run;
    run.fault(FaultKind::kCrash, 0, 50, {5});
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, {5});
    run.block(settled, {}, {tx});
    EXPECT_EQ(run.broken(), broken) << settled;
  }
}

TEST(Settlement, ANodeThatReturnsOwesWhatWasConfirmedMeanwhileUnlessItIsBrandNew) {
  struct Case {
    FaultKind kind;
    double confirmed;
    std::string broken;
  };
  for (const auto& [kind, confirmed, broken] :
       {Case{FaultKind::kCrash, 49, "lost"}, {FaultKind::kWipe, 49, ""}, {FaultKind::kWipe, 51, "lost"}}) {
    ChainedRun run;
    run.fault(kind, 0, 50, {5});
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, {5});
    run.block(confirmed, {tx});
    run.record.settlements.heard[5][0].clear();  // no block brings it
    EXPECT_EQ(run.broken(), broken) << confirmed;
  }
}

TEST(Settlement, ABacklogOfConfirmedPaymentsExcusesNoUnsettledOne) {
  for (const auto& [arrives, broken] : {std::pair(129.9, ""), {130.1, "lost"}}) {
    ChainedRun run;
    run.plan.nodes[5].mbit.down_mbit = 0.008;  // one transaction a second
    run.fault(FaultKind::kCrash, 0, 100, {5});
    std::vector<TxIndex> confirmed;
    for (TxIndex tx = 0; tx < 40; ++tx) {
      run.deliver_to_all_but(run.acknowledge(2, 2 * tx, 1000), 2 * tx + 1, {5});
      run.deliver(tx, tx == 39 ? arrives : 145, {5});
      if (tx < 39) confirmed.push_back(tx);
    }
    run.block(90, confirmed);
    EXPECT_EQ(run.broken(), broken) << arrives;
  }
}

TEST(Settlement, ABacklogThatDidNotFitIsDueOnceABlockHasMadeRoom) {
  for (const auto& [arrives, broken] : {std::pair(80.9, ""), {81.1, "lost"}}) {
    ChainedRun run;
    run.plan.scenario.network.pool_mb = 0.01;  // ten transactions
    run.fault(FaultKind::kCrash, 0, 5, {5});
    for (TxIndex tx = 0; tx < 11; ++tx) {
      run.deliver_to_all_but(run.acknowledge(2 + (tx % 2), 1, 1000), 2, {5});
      run.deliver(tx, tx < 10 ? 6 : arrives, {5});
    }
    run.block(50, {0, 1, 2, 3});
    EXPECT_EQ(run.broken(), broken) << arrives;
  }
}

TEST(Settlement, ANodeThatWasAwayWhenABlockWasDroppedOwesWhatItHadReplaced) {
  for (const auto& [arrives, broken] : {std::pair(89.9, ""), {90.1, "lost"}}) {
    ChainedRun run;
    run.fault(FaultKind::kCrash, 0, 60, {5});
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, {5});
    run.block(4, {}, {tx});
    run.drop(20, {tx});
    run.deliver(tx, arrives, {5});
    EXPECT_EQ(run.broken(), broken) << arrives;
  }
}

TEST(Settlement, TheSenderAloneMustBringBackWhatADroppedBlockHadReplaced) {
  for (const auto& [arrives, broken] : {std::pair(51.9, ""), {52.1, "lost"}}) {
    ChainedRun run;
    const TxIndex tx = run.acknowledge(2, 1);
    run.block(1.5, {}, {tx});
    run.drop(20, {tx});
    run.deliver_to_all_but(tx, arrives);
    EXPECT_EQ(run.broken(), broken) << arrives;
  }
}

// Node 2 acknowledges it, goes down before it gets out, and is back at 20 s. Node 5 gets it 15 s after that.
TxIndex slow_after_a_return(ChainedRun& run) {
  run.fault(FaultKind::kCrash, 1.5, 20, {2});
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 21, {5});
  run.deliver(tx, 35, {5});
  return tx;
}

TEST(Settlement, NoTenSecondClockStartsAgainForWhatIsConfirmedByThen) {
  for (const auto& [confirmed, broken] : {std::pair(19.9, ""), {20.1, "late"}}) {
    ChainedRun run;
    run.block(confirmed, {slow_after_a_return(run)});
    run.record.settlements.heard[5][0].clear();  // no block brings it
    EXPECT_EQ(run.broken(), broken) << confirmed;
    run.streams[5][0].at = 50'100ms;
    EXPECT_EQ(run.result().violations.count(Broken::kLost), 1) << confirmed;
  }
}

TEST(Settlement, ADroppedBlockStillCountsOnlyUntilTheSendersChainCanTellIt) {
  struct Case {
    double dropped, lag;
    Duration told;
    std::string broken;
  };
  for (const auto& [dropped, lag, told, broken] :
       {Case{20.1, 0, 21s, ""}, {19.9, 0, 21s, "late"}, {10, 13, 33s, ""}, {1.3, 13, 1400ms, "late"}}) {
    ChainedRun run;
    run.plan.scenario.chain.restart_lag = lag;
    const TxIndex tx = slow_after_a_return(run);
    run.block(1.2, {tx});
    run.drop(dropped, {tx});
    run.record.settlements.heard[2][0][1] = {told, told};
    run.record.end = 36s;
    EXPECT_EQ(run.broken(), broken) << dropped;
  }
}

TEST(Settlement, APartitionOfEveryNodePutsOffOnlyTheDropsThatItKeepsFromThem) {
  struct Case {
    double begins, arrives;
    std::string broken;
  };
  for (const auto& [begins, arrives, broken] :
       {Case{19.9, 89.9, ""}, {19.9, 90.1, "lost"}, {20.1, 51.9, ""}, {20.1, 52.1, "lost"}}) {
    ChainedRun run;
    run.fault(FaultKind::kPartition, begins, 60, {0, 1, 2, 3, 4, 5});
    const TxIndex tx = run.acknowledge(2, 1);
    run.block(1.5, {}, {tx});
    run.drop(20, {tx});
    run.deliver_to_all_but(tx, arrives);
    EXPECT_EQ(run.broken(), broken) << begins << " " << arrives;
  }
}

TEST(Settlement, AnEmptyDiskExcusesOnlyTheDeadlinesBeforeItsFirstBlock) {
  struct Case {
    FaultKind kind;
    double lag, arrives;
    std::string broken;
  };
  using enum FaultKind;
  for (const auto& [kind, lag, arrives, broken] : {Case{kWipe, 11.1, 25, ""},
                                                   {kWipe, 10.9, 25, "late"},
                                                   {kCrash, 11.1, 25, "late"},
                                                   {kWipe, 11.1, 41.1, "lost"},
                                                   {kWipe, 40, 79.9, ""},
                                                   {kWipe, 40, 80.1, "lost"}}) {
    ChainedRun run;
    run.plan.settings.chain_ledger = true;
    run.plan.scenario.chain.restart_lag = lag;
    run.fault(kind, 1, 5, {5});
    run.fault(kCrash, 2, 10, {5});
    const TxIndex tx = run.acknowledge(2, 11);
    run.deliver_to_all_but(tx, 12, {5});
    run.deliver(tx, arrives, {5}, kind == kWipe ? 1 : 0);
    EXPECT_EQ(run.broken(), broken) << lag << " " << arrives;
  }
}

TEST(Settlement, WhatIsSettledExcusesNoRefusalOverFeesOrRoom) {
  for (const auto& [refused_at, rules] : {std::pair(40.0, ""), {42.0, "honest_payment_refused 1"}}) {
    ChainedRun run;
    run.plan.scenario.network.pool_mb = 2000.0 / (1 << 20);
    const TxIndex tx = run.acknowledge(2, 1, 1000);
    run.deliver_to_all_but(tx, 2);
    run.block(40, {tx});
    run.submit(3, refused_at, refused_at, "fee-too-low");
    EXPECT_EQ(run.rules(), rules);
  }
}

TEST(Settlement, AWalletMayBeRefusedOnlyOnceItsPayerIsAtTheCap) {
  for (const auto& [earlier, rules] : {std::pair(9, "honest_payment_refused 1"), {10, ""}}) {
    ChainedRun run;
    for (int count = 0; count < earlier; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
    run.submit(2, 5, 5, "queue-full", 1000);
    EXPECT_EQ(run.rules(), rules);
  }
}

// A block at 3 s confirms so many of node 2's payments. Its wallet then has one allowance out.
ChainedRun with_a_full_allowance_after(TxIndex payments) {
  ChainedRun run;
  run.record.settlements.settled_in.resize(1000);
  run.record.settlements.confirmed.resize(1000);
  std::vector<TxIndex> confirmed;
  while (confirmed.size() < payments)
    run.deliver_to_all_but(confirmed.emplace_back(run.acknowledge(2, 1)), 2);
  run.block(3, confirmed);
  for (int count = 0; count < 10; ++count) run.deliver_to_all_but(run.acknowledge(2, 5, 1000), 6);
  return run;
}

TEST(Settlement, APayerThatHasEarnedALargerCapIsNotRefusedAtTheFirst) {
  for (const auto& [confirmed, broken] : {std::pair(511U, ""), {512U, "refused_needlessly"}}) {
    ChainedRun run = with_a_full_allowance_after(confirmed);
    run.submit(2, 7, 7, "queue-full", 1000);
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Settlement, APayerThatHasEarnedALargerCapIsOwedWhatFitsIt) {
  for (const auto& [confirmed, broken] : {std::pair(511U, ""), {512U, "lost late"}}) {
    ChainedRun run = with_a_full_allowance_after(confirmed);
    run.acknowledge(2, 7, 1000);
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Settlement, ARepeatCountsTowardsTheCapOnlyWhereAndOnceItWasAcknowledged) {
  struct Case {
    NodeIndex node;
    double at;
    std::string refusal, rules;
  };
  for (const auto& [node, at, refusal, rules] : {Case{3, 2, "", ""},
                                                 {4, 2, "", "honest_payment_refused 1"},
                                                 {3, 3.5, "", "honest_payment_refused 1"},
                                                 {3, 2, "queue-full", "honest_payment_refused 2"}}) {
    ChainedRun run;
    for (int count = 0; count < 9; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 1.5);
    const TxIndex tenth = run.acknowledge(2, 1, 1000), eleventh = run.acknowledge(2, 1, 1000);
    for (const TxIndex tx : {tenth, eleventh}) run.deliver_to_all_but(tx, 4);
    run.repeat(tenth, node, at, refusal);
    run.repeat(eleventh, 3, 3, "queue-full");
    EXPECT_EQ(run.rules(), rules) << node << " at " << at << refusal;
  }
}

TEST(Settlement, APaymentCountsOnceTowardsTheCapHoweverOftenItIsRepeated) {
  for (const auto& [payments, rules] : {std::pair(10, "honest_payment_refused 1"), {11, ""}}) {
    ChainedRun run;
    for (int count = 0; count < payments; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
    run.repeat(0, 3, 1.5);
    run.repeat(0, 3, 5, "queue-full");
    EXPECT_EQ(run.rules(), rules);
  }
}

TEST(Settlement, WhatWentWithAWipedDiskDoesNotCountTowardsTheCap) {
  for (const auto& [kind, needless] : {std::pair(FaultKind::kCrash, 0), {FaultKind::kWipe, 1}}) {
    ChainedRun run;
    run.fault(kind, 1.1, 2, {2});
    for (int count = 0; count < 10; ++count) run.acknowledge(2, 1, 1000);
    run.submit(2, 5, 5, "queue-full", 1000);
    EXPECT_EQ(run.result().violations.count(Broken::kRefusedNeedlessly), needless);
  }
}

TEST(Settlement, JustBeforeACrashThePayersOtherPaymentsMayHaveBeenThereUnseen) {
  struct Case {
    int earlier;
    double crash;
    std::size_t needless;
  };
  for (const auto& [earlier, crash, needless] : {Case{10, 5.5, 0}, {9, 5.5, 1}, {10, 6.5, 1}}) {
    ChainedRun run;
    run.fault(FaultKind::kPowerLoss, crash, 8, {2});
    for (int count = 0; count < earlier; ++count)
      run.plan.submissions[run.acknowledge(3, 4, 1000)].wallet = 2;
    run.submit(2, 5, 5, "queue-full", 1000);
    EXPECT_EQ(run.result().violations.count(Broken::kRefusedNeedlessly), needless) << earlier << " " << crash;
  }
}

TEST(Settlement, APayerIsOwedEveryPaymentUpToTheCapAndNoneBeyondIt) {
  for (const auto& [others, broken] : {std::pair(9, "lost late"), {10, ""}}) {
    ChainedRun run;
    for (int count = 0; count < others; ++count) run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
    run.submit(2, 1, 1, "queue-full", 1000);
    run.acknowledge(2, 1, 1000);
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Settlement, OnlyTheSurplusOfAPayerOverTheCapIsExcused) {
  for (const auto& [missing, broken] :
       {std::pair(0U, "lost late"), {9U, "lost late"}, {10U, ""}, {11U, ""}}) {
    ChainedRun run;
    for (TxIndex tx = 0; tx < 12; ++tx) {
      run.acknowledge(2, 1, 1000);
      if (tx != missing) run.deliver_to_all_but(tx, 2);
    }
    EXPECT_EQ(run.broken(), broken) << missing;
  }
}

TEST(Settlement, ANonceThatAPayerOverTheCapSkippedCountsAsTheSmallestPayment) {
  for (const auto& [skipped, broken] : {std::pair(6, "lost late"), {7, ""}}) {
    ChainedRun run;
    for (int count = 0; count < skipped; ++count) run.record.answers[run.acknowledge(2, 1, 1000)] = {};
    for (int count = 0; count < 11; ++count) {
      const TxIndex tx = run.acknowledge(2, 1, 1000);
      if (count != 8) run.deliver_to_all_but(tx, 2);
    }
    EXPECT_EQ(run.broken(), broken) << skipped;
  }
}

TEST(Settlement, ARepeatOfFreshFundsMayBeUnfundedOnlyAtANodeThatLackedABlock) {
  for (const auto& [sent, broken] : {std::pair(4.5, ""), {5.5, "refused_needlessly"}}) {
    ChainedRun run;
    run.block(4, {});
    const TxIndex tx = run.acknowledge(2, sent);
    run.plan.submissions[tx].fresh_funds = true;
    run.deliver_to_all_but(tx, 8);
    run.repeat(tx, 3, 6, "unfunded");
    EXPECT_EQ(run.broken(), broken) << sent;
  }
}

TEST(Settlement, LedgerBehindIsExcusedOnlyWhereUnfundedWouldBe) {
  for (const auto& [sent, broken] : {std::pair(4.5, ""), {5.5, "refused_needlessly"}}) {
    ChainedRun run;
    run.block(4, {});
    const TxIndex tx = run.acknowledge(2, sent);
    run.plan.submissions[tx].fresh_funds = true;
    run.deliver_to_all_but(tx, 8);
    run.repeat(tx, 3, 6, "ledger-behind");
    EXPECT_EQ(run.broken(), broken) << sent;
  }
}

TEST(Settlement, AWrongClockExcusesNoRefusalAfterANewBlock) {
  for (const auto& [skew, blocks] : {std::pair(0min, 1), {3min, 1}, {3min, 2}, {3min, 3}}) {
    ChainedRun run;
    run.plan.nodes[3].clock_skew = skew;
    for (int block = 0; block < blocks; ++block) run.block(2 * block, {});
    const TxIndex tx = run.acknowledge(2, 5.5);
    run.deliver_to_all_but(tx, 8);
    run.repeat(tx, 3, 6, "ledger-behind");
    EXPECT_EQ(run.broken(), "refused_needlessly") << blocks;
  }
}

TEST(Settlement, ARepeatMayFindTheQueueFullOnlyAtANodeThatLacksABlockAndHoldsAHigherNonce) {
  struct Case {
    double higher_sent, higher_comes, repeated;
    std::size_t needless;
  };
  for (const auto& [higher_sent, higher_comes, repeated, needless] :
       {Case{4.1, 4.2, 4.5, 0}, {4.1, 4.8, 4.5, 1}, {4.1, 4.2, 5.5, 1}, {3.9, 4.2, 4.5, 1}}) {
    ChainedRun run;
    run.block(4, {});
    const TxIndex tx = run.acknowledge(2, 3);
    const TxIndex higher = run.acknowledge(2, higher_sent);
    for (const TxIndex each : {tx, higher}) run.plan.submissions[each].fresh_funds = true;
    run.plan.submissions[tx].nonce = 1;
    run.plan.submissions[higher].nonce = 2;
    run.deliver_to_all_but(tx, 8);
    run.deliver_to_all_but(higher, higher_comes);
    run.repeat(tx, 3, repeated, "queue-full");
    EXPECT_EQ(run.result().violations.count(Broken::kRefusedNeedlessly), needless) << repeated;
  }
}

TEST(Settlement, ACrashExcusesNoConflictWithARivalThatWasYetToBeSent) {
  for (const auto& [rival_sent, needless] : {std::pair(1.5, 0), {2.5, 1}}) {
    ChainedRun run;
    run.fault(FaultKind::kCrash, 2.2, 4, {3});
    const TxIndex rival = run.acknowledge(2, rival_sent);
    run.make_rivals(rival, run.submit(3, 2, 2, "conflict"));
    EXPECT_EQ(run.result().violations.count(Broken::kRefusedNeedlessly), needless) << rival_sent;
  }
}

TEST(Settlement, BeingOverTheCapExcusesNoOtherPayerAndNothingAfterItIsSettled) {
  struct Case {
    NodeIndex sender;
    double at;
    std::string broken;
  };
  for (const auto& [sender, at, broken] : {Case{2, 4.9, ""}, {3, 4.9, "lost late"}, {2, 5.1, "lost late"}}) {
    ChainedRun run;
    std::vector<TxIndex> too_many;
    while (too_many.size() < 11)
      run.deliver_to_all_but(too_many.emplace_back(run.acknowledge(2, 1, 1000)), 2);
    run.block(5, too_many);
    run.acknowledge(sender, at);
    EXPECT_EQ(run.broken(), broken) << sender << " at " << at;
  }
}

TEST(Settlement, AnHonestPaymentIsNeverUnfunded) {
  ChainedRun run;
  const TxIndex tx = run.submit(2, 5, 5, "unfunded");
  run.plan.submissions[tx].fresh_funds = true;
  EXPECT_EQ(run.broken(), "refused_needlessly");
}

TEST(Settlement, WhatShellsWitnessIsCountedByItsRule) {
  using enum Witnessed::What;
  for (const auto& [what, rules] : {std::pair(kCameBack, "settled_came_back 1"),
                                    {kDroppedHonestPeer, "honest_peer_dropped 1"},
                                    {kLostBlocks, "blocks_forgotten 1"}}) {
    ChainedRun run;
    run.record.witnessed.push_back({what, 3});
    EXPECT_EQ(run.rules(), rules);
    EXPECT_EQ(run.result().violations.total(), 1);
  }
}

TEST(Settlement, ABodySentTwiceIsADuplicate) {
  ChainedRun run;
  const TxIndex tx = run.acknowledge(2, 1);
  run.deliver_to_all_but(tx, 2.75);
  run.record.witnessed.push_back({Witnessed::What::kForwardedDuplicate, 0, tx, 8s});
  EXPECT_EQ(run.broken(), "duplicate");
}

TEST(DoubleSpend, AnAlertIsTimedFromTheSubmissionsToTheLaterHalf) {
  ChainedRun run;
  run.make_rivals(run.submit(2, 1, 1.5), run.submit(3, 1, 1.5));
  run.deliver_to_all_but(0, 2);
  run.deliver_to_all_but(1, 3, {5});
  run.deliver(1, 5, {5});
  run.record.shop_alerts = {{4, {{0, 3500ms}}}, {5, {}}};
  const DoubleSpendFigures figures = run.result().double_spends.value();
  EXPECT_EQ(figures.alert_seconds->p50, 2);
  EXPECT_EQ(figures.alert_seconds->max, 4);
  EXPECT_EQ(figures.shop_alert_seconds->p50, 2.5);
  EXPECT_TRUE(std::isinf(figures.shop_alert_seconds->max));
}

TEST(DoubleSpend, ANodeThatGetsOnlyOneHalfHasLostTheOther) {
  ChainedRun run;
  run.make_rivals(run.acknowledge(2, 1), run.acknowledge(3, 1));
  run.deliver_to_all_but(0, 2);
  run.deliver_to_all_but(1, 2, {5});
  EXPECT_EQ(run.broken(), "lost late");
}

TEST(DoubleSpend, AConflictMayBeRefusedOnlyAgainstThePool) {
  for (const auto& [in_pool_at, broken] : {std::pair(1.5, ""), {2.5, "refused_needlessly"}}) {
    ChainedRun run;
    const TxIndex first = run.acknowledge(2, 1);
    run.make_rivals(first, run.submit(3, 2, 2, "conflict"));
    run.deliver_to_all_but(first, in_pool_at);
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Spam, WhatTheLedgerForbidsIsNeitherAcknowledgedNorDelivered) {
  for (const auto& [kind, rules] : {std::pair(SpamKind::kUnfunded, "unfunded_taken 2"),
                                    {SpamKind::kZeroFee, "underpaid_taken 2"},
                                    {SpamKind::kSelfPayments, ""}}) {
    ChainedRun run(kind);
    const TxIndex refused = run.spam(2, 1);
    EXPECT_EQ(run.broken(), "");
    run.spam(2, 1, "");
    run.deliver(refused, 2, {4});
    EXPECT_EQ(run.rules(), rules);
  }
}

TEST(Spam, ASecondDeliveryOfItIsADuplicate) {
  ChainedRun run(SpamKind::kSelfPayments);
  run.deliver(run.spam(2, 1), 2, {4, 4});
  EXPECT_EQ(run.broken(), "duplicate");
}

TEST(Spam, AThirdSpendMayJoinAPoolOnlyOnceABlockHasConfirmedIt) {
  for (const auto& [arrives, rules] : {std::pair(3.0, "third_spend 1"), {42.0, ""}}) {
    ChainedRun run(SpamKind::kConflicts);
    for (int spend = 0; spend < 2; ++spend) run.deliver_to_all_but(run.spam(2, 1), 2);
    run.deliver(run.spam(2, 1), arrives, {4});
    run.block(40, {2}, {0, 1});
    EXPECT_EQ(run.rules(), rules);
  }
}

TEST(Spam, APoolMayHoldAPayersCapAndTheNoncesThatCouldStillBeCovered) {
  for (const auto& [count, rules] : {std::pair(14, ""), {15, "payer_above_cap 1"}}) {
    ChainedRun run(SpamKind::kSelfPayments);
    run.plan.settings.sender_cap = 2000;
    for (int sent = 0; sent < count; ++sent) run.deliver(run.spam(2, 1), 2, {4});
    EXPECT_EQ(run.rules(), rules);
    EXPECT_EQ(run.result().spam->most_bytes_held, 1000 * count);
  }
}

TEST(Spam, SecondSpendsAndWhatIsSettledDoNotCountTowardsTheCap) {
  ChainedRun run(SpamKind::kConflicts);
  run.plan.settings.sender_cap = 2000;
  for (TxIndex tx = 0; tx < 3 * 15; ++tx) {
    run.spam(2, 1);
    if (tx % 3 < 2) run.deliver_to_all_but(tx, tx < 3 * 14 ? 2 : 50);
  }
  EXPECT_EQ(run.rules(), "payer_above_cap 6");
  run.block(40, {0}, {1, 2});
  EXPECT_EQ(run.rules(), "");
}

TEST(Spam, APoolFillersPaymentsExcuseARefusalOnlyWhileItCanPayForThem) {
  for (const auto& [refused_at, rules] : {std::pair(10.9, ""), {11.1, "honest_payment_refused 1"}}) {
    ChainedRun run(SpamKind::kPoolFiller);
    run.plan.scenario.network.pool_mb = 2000.0 / (1 << 20);
    run.submit(3, refused_at, refused_at, "pool-full");
    run.block(0, {});
    run.deliver_to_all_but(run.spam(2, 1), 2);
    run.block(10, {});
    EXPECT_EQ(run.rules(), rules);
  }
}

TEST(Spam, ItsRateIsWhatWasReallySent) {
  ChainedRun run;
  run.plan.scenario.spam.seconds = 1;
  for (int sent = 0; sent < 10; ++sent) run.spam(2, 0.1 * sent);
  run.record.spam_answers[0] = {};
  run.record.spam_answers[9].sent = 2s;
  EXPECT_EQ(run.result().spam->wallets_per_second, 4.5);
}

}  // namespace
}  // namespace larkspur::lab
