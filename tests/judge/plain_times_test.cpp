#include <gtest/gtest.h>

#include "tests/judge/chained_run.hpp"

namespace larkspur::lab {
namespace {

// The same 4,000 payments in each of eight seconds. Home nodes get them at the pace of these lines.
Result after_a_rush_on(const std::vector<NodeIndex>& thin, double mbit, double rate = 12'000) {
  MadeUpRun run;
  run.plan.scenario.load = {{.seconds = 8, .rate = rate}};
  for (NodePlan& node : run.plan.nodes) node.mbit.down_mbit = 1000;
  for (const NodeIndex node : thin) run.plan.nodes[node].mbit.down_mbit = mbit;
  for (int count = 0; count < 32'000; ++count) {
    const TxIndex tx = run.acknowledge(0, count / 4000.0, 1000);
    run.deliver_to_all_but(tx, count / 4000.0 + 1, thin);
    run.deliver(tx, count / 4000.0 + 12, thin);
  }
  return run.result();
}

TEST(OverfilledLines, AreNoExcuseIfTheNetworkCouldHaveRefused) {
  EXPECT_EQ(after_a_rush_on({2, 3, 4}, 30).violations.count(Broken::kLate), 32'000);
}

TEST(OverfilledLines, ExcuseAFewThinOnesAndWhatMayNotBeRefused) {
  for (const Result& result :
       {after_a_rush_on({2, 3}, 30), after_a_rush_on({2, 3, 4}, 20), after_a_rush_on({2, 3, 4}, 30, 3000)}) {
    EXPECT_EQ(result.violations.total(), 0);
    EXPECT_EQ(result.unexcused.over_10s, 32'000);
    EXPECT_EQ(result.unexcused.over_30s, 0);
  }
}

TEST(Unexcused, SaysHowManyOfThoseMissedMoreThanAHundredthOfTheNodes) {
  for (const auto& [slow, missed] : {std::pair(std::vector<NodeIndex>{7}, 0U), {{7, 8}, 1U}}) {
    MadeUpRun run({"network.home=98"});
    const TxIndex tx = run.acknowledge(2, 1);
    run.deliver_to_all_but(tx, 2, slow);
    run.deliver(tx, 12, slow);
    const Result result = run.result();
    EXPECT_EQ(result.unexcused.over_10s, 1);
    EXPECT_EQ(result.unexcused.short_of_99, missed);
    EXPECT_EQ(result.violations.count(Broken::kLate), missed);
  }
}

TEST(Unexcused, CountsAPartitionButNotTheTimeForWhichANodeWasDown) {
  struct Case {
    FaultKind kind;
    double arrives;
    std::size_t over_10s, over_30s;
  };
  for (const auto& [kind, arrives, over_10s, over_30s] : {Case{FaultKind::kPartition, 42, 1, 1},
                                                          {FaultKind::kCrash, 48.9, 0, 0},
                                                          {FaultKind::kCrash, 49.1, 1, 0}}) {
    MadeUpRun run;
    run.fault(kind, 2, 40, {5});
    run.deliver_to_all_but(run.acknowledge(2, 1), 2, {5});
    run.deliver(0, arrives, {5});
    EXPECT_EQ(run.broken(), "");
    EXPECT_EQ(run.result().unexcused.over_10s, over_10s) << arrives;
    EXPECT_EQ(run.result().unexcused.over_30s, over_30s) << arrives;
  }
}

TEST(FirstTry, IsInfiniteForAPaymentThatWasNeverServed) {
  MadeUpRun run;
  run.deliver_to_all_but(run.submit(2, 1, 1.5), 2);
  EXPECT_EQ(run.result().reach99_from_first_try.max, 1);
  run.submit(2, 3, 3, "queue-full");
  EXPECT_TRUE(std::isinf(run.result().reach99_from_first_try.max));
  EXPECT_EQ(run.result().refused_share(), 0.5);
}

TEST(FirstTry, IncludesTheAbsenceOfItsSender) {
  MadeUpRun run;
  run.fault(FaultKind::kCrash, 1.1, 40, {2});
  run.deliver_to_all_but(run.acknowledge(2, 1), 42);
  EXPECT_EQ(run.result().reach99_seconds->max, 2);
  EXPECT_EQ(run.result().reach99_from_first_try.max, 41);
}

TEST(FirstTry, IsGivenApartForSendersThatRanUntilTheirPaymentWasServed) {
  MadeUpRun run;
  run.fault(FaultKind::kCrash, 5, 40, {2});
  run.deliver_to_all_but(run.acknowledge(2, 1), 4);
  EXPECT_FALSE(run.result().reach99_where_node_ran);
  run.deliver_to_all_but(run.acknowledge(2, 4.9), 42);
  EXPECT_EQ(run.result().reach99_where_node_ran.value().max, 3);
  EXPECT_GT(run.result().reach99_from_first_try.max, 37);
}

TEST(FirstTry, LeavesOutSkippedTurnsWhichHaveAShareOfTheirOwn) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1), 2);
  for (int turn = 0; turn < 3; ++turn) run.record.answers[run.acknowledge(2, 3)] = {};
  EXPECT_EQ(run.result().reach99_from_first_try.max, 1);
  EXPECT_EQ(run.result().skipped_share(), 0.75);
}

// Of 50 payments, node 5 gets this many from their block alone.
ChainedRun leaving_to_a_block(TxIndex left) {
  ChainedRun run;
  std::vector<TxIndex> all;
  for (TxIndex tx = 0; tx < 50; ++tx) {
    all.push_back(run.acknowledge(2, 1, 100));
    run.deliver_to_all_but(tx, 2, {5});
    if (tx >= left) run.deliver(tx, 2, {5});
  }
  run.block(5, all);
  return run;
}

TEST(ByBlockOnly, FailsARunAboveOneDeliveryInAHundred) {
  EXPECT_TRUE(leaving_to_a_block(3).result().passed());
  EXPECT_FALSE(leaving_to_a_block(4).result().passed());
  EXPECT_EQ(leaving_to_a_block(4).broken(), "");
}

TEST(ByBlockOnly, CountsWhatABlockPutInThePool) {
  ChainedRun run = leaving_to_a_block(4);
  run.deliver(0, 6, {5});
  run.deliver(1, 5.9, {5});
  EXPECT_EQ(run.result().by_block_only.deliveries, 3);
}

TEST(ByBlockOnly, IsNotHeldAgainstANodeWithAFaultOrAShortage) {
  ChainedRun paused = leaving_to_a_block(50), slow = leaving_to_a_block(50);
  paused.fault(FaultKind::kPause, 1, 4, {5});
  slow.plan.scenario.load = {{.seconds = 8, .rate = 1000}};
  slow.plan.nodes[5].cpu = 0.01;
  for (ChainedRun* run : {&paused, &slow}) {
    EXPECT_EQ(run->result().by_block_only.deliveries, 50);
    EXPECT_TRUE(run->result().passed());
  }
}

}  // namespace
}  // namespace larkspur::lab
