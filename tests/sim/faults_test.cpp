#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>

#include "lab/judge/judge.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

using enum FaultKind;

// Public and home. Their wallets, and all others, go on trying during a fault.
const std::vector<NodeIndex> kStruck{0, 1, 2, 3, 4, 5, 20, 21, 22, 23, 24, 25, 26, 27};
constexpr Span kFault{2s, 4s};

Plan plan_with(const std::vector<std::pair<FaultKind, Span>>& strikes) {
  Plan plan = small_plan({"load.rate=200", "drain=31"});
  std::vector<Fault> faults;
  for (const auto& [kind, span] : strikes) faults.push_back({kind, span, kStruck});
  plan.faults = FaultSchedule(faults, plan.nodes.size());
  return plan;
}

// Of the struck nodes' streams as they are at the end, from `from` up to `to`.
std::size_t delivered(const WatchedRun& run, Duration from, Duration to) {
  std::size_t count = 0;
  for (const NodeIndex node : kStruck) {
    for (const Delivery& delivery : run.deliveries(node)) count += Span{from, to}.contains(delivery.at);
  }
  return count;
}

// A delivery is dated to the millisecond after it, and the frame in hand is finished first.
constexpr Duration kSlack = 5ms;
constexpr Duration kUnsyncedFrom = kFault.begin - SimPool::kSyncLag + kSlack;

class StoppedNodes : public testing::TestWithParam<FaultKind> {};

TEST_P(StoppedNodes, DoNothingMeanwhileAndThenCatchUp) {
  const WatchedRun run(plan_with({{GetParam(), kFault}}));
  EXPECT_EQ(delivered(run, kFault.begin + kSlack, kFault.end), 0);
  for (TxIndex tx = 0; tx < run.plan.submissions.size(); ++tx) {
    const Submission& submission = run.plan.submissions[tx];
    const bool stopped =
        std::ranges::binary_search(kStruck, submission.node) && kFault.contains(submission.at);
    ASSERT_EQ(run.stage.record.answers[tx].sent == kForever, stopped) << tx;
  }
  const Result result = judge(run.plan, run.stage.record);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.catch_up_seconds.value(), 0);
  EXPECT_GT(delivered(run, kFault.end, kForever), 500 * kStruck.size());
}

INSTANTIATE_TEST_SUITE_P(Faults, StoppedNodes, testing::Values(kCrash, kPowerLoss, kWipe, kPause));

TEST(Faults, ACrashOrAPauseKeepsWhatWasNotSynced) {
  for (const FaultKind kind : {kCrash, kPause})
    EXPECT_GT(delivered(WatchedRun(plan_with({{kind, kFault}})), kUnsyncedFrom, kFault.begin), 0);
}

TEST(Faults, APowerLossTakesWhatWasNotSyncedAndNoMore) {
  const WatchedRun run(plan_with({{kPowerLoss, kFault}}));
  const WatchedRun crashed(plan_with({{kCrash, kFault}}));
  EXPECT_EQ(delivered(run, kUnsyncedFrom, kFault.end), 0);
  EXPECT_EQ(delivered(run, 0s, kUnsyncedFrom - kSlack), delivered(crashed, 0s, kUnsyncedFrom - kSlack));
}

TEST(Faults, APowerLossAlsoTakesWhatACrashedOrPausedProcessHadNotSynced) {
  for (const FaultKind kind : {kCrash, kPause}) {
    const WatchedRun run(plan_with({{kind, kFault}, {kPowerLoss, {3s, 4s}}}));
    EXPECT_EQ(delivered(run, kUnsyncedFrom, kFault.end), 0);
  }
}

TEST(Faults, AWipedNodeFetchesAgainAllThatTheOthersHold) {
  const WatchedRun run(plan_with({{kWipe, kFault}}));
  for (const NodeIndex node : kStruck) {
    const std::vector<Delivery> deliveries = run.deliveries(node);
    EXPECT_GT(std::ranges::count(deliveries, 0U, &Delivery::disk), 0);
    EXPECT_EQ(std::ranges::count(deliveries, 1U, &Delivery::disk), run.deliveries(10).size());
  }
}

TEST(Faults, NodesUnderOverlappingFaultsReturnWhenTheLastEnds) {
  for (const auto& [first, second] : {std::pair{kCrash, kPause}, {kPause, kCrash}, {kPause, kPause}}) {
    const WatchedRun run(plan_with({{first, kFault}, {second, {3s, 5s}}}));
    EXPECT_EQ(delivered(run, kFault.begin + kSlack, 5s), 0);
    EXPECT_GT(delivered(run, 5s, 7s), 0);
    EXPECT_EQ(judge(run.plan, run.stage.record).violations.total(), 0);
  }
}

TEST(Faults, NothingCrossesAPartitionUntilItHealsWhileEachSideCarriesOn) {
  const Span partition{2s, 14s};
  const WatchedRun run(plan_with({{kPartition, partition}}));
  std::size_t crossed = 0;
  for (NodeIndex node = 0; node < run.plan.nodes.size(); ++node) {
    EXPECT_EQ(run.deliveries(node).size(), run.acknowledged());
    for (const Delivery& delivery : run.deliveries(node)) {
      const Submission& origin = run.plan.submissions[delivery.tx];
      if (!run.plan.faults.cut(origin.node, node, origin.at)) continue;
      ++crossed;
      ASSERT_GE(delivery.at, partition.end);
    }
  }
  EXPECT_GT(crossed, 10'000);
  EXPECT_GT(delivered(run, 4s, partition.end), 50 * kStruck.size());
}

// The lab's lists are long enough for luck to help. Here each has 64 addresses, and may hold just one on its
// side.
TEST(SmallSide, FindsItselfFromShortListsIfEachNamesSomebodyOnIt) {
  for (const std::string seed : {"1", "2", "3"}) {
    Plan plan = small_plan({"seed=" + seed, "network.public=200", "network.home=200", "load.seconds=26",
                            "load.rate=10", "drain=35", "fault.kind=partition", "fault.at=2",
                            "fault.seconds=35", "fault.share=0.04"});
    const std::vector<NodeIndex> side = plan.faults.all().front().nodes;
    for (NodePlan& node : plan.nodes) node.connect.resize(64);
    for (const NodeIndex node : side | std::views::drop(1)) {
      std::vector<NodeIndex>& list = plan.nodes[node].connect;
      if (std::ranges::count(list, side.front()) == 0) list.back() = side.front();
    }
    const Result result = simulate(plan, {.threads = 1, .estimators = false}).value();
    EXPECT_EQ(result.violations.total(), 0) << seed;
    EXPECT_EQ(result.excused, 0) << seed;
  }
}

Violations of_a_partition_at_the_peak(std::uint64_t seed) {
  constexpr std::string_view kScenario = R"(
    drain = 12
    network = {public = 4, home = 4}
    load = [{seconds = 26, rate = 3000}]
    fault = [{kind = "partition", among = "home", share = 1, at = 2, seconds = 15},
             {kind = "crash", among = "public", share = 0.25, at = 15, seconds = 2}])";
  Scenario scenario = parse_scenario(kScenario, "rush", {}).value();
  scenario.seed = seed;
  return simulate(make_plan(scenario), {.threads = 1, .estimators = false}).value().violations;
}

TEST(Faults, APartitionAtThePeakDoesNotPassForAFullUpload) {
  EXPECT_EQ(of_a_partition_at_the_peak(1).total(), 0);
}

TEST(Faults, ASeedThatGotWalletsRefusedAfterAHealAtThePeakNoLongerDoes) {
  EXPECT_EQ(of_a_partition_at_the_peak(3).total(), 0);
}

TEST(Rush, AfterAHealAtThePeakNoWalletIsRefusedAndNoBodyIsSentTwice) {
  EXPECT_EQ(of_a_partition_at_the_peak(4).total(), 0);
}

}  // namespace
}  // namespace larkspur::lab
