#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/judge/judge.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

// Nine nodes with room to spare, unless `limits` say otherwise. The load comes at once.
Plan sudden_load(int rate, int seconds, const Overrides& limits) {
  Overrides all{"network.public=4",
                "network.home=5",
                "network.latency=10",
                "network.public_mbit=[1000, 1000]",
                "network.home_mbit=[200, 100]",
                "network.public_cpu=2",
                "network.home_cpu=2",
                "load.keys=fresh",
                "load.rate=" + std::to_string(rate),
                "load.seconds=" + std::to_string(seconds)};
  all.insert(all.end(), limits.begin(), limits.end());
  return small_plan(all);
}

Duration first_refusal(const WatchedRun& run) {
  const std::vector<Answer>& answers = run.stage.record.answers;
  const auto first = std::ranges::find(answers, "queue-full", &Answer::refusal);
  return first == answers.end() ? kForever : first->answered;
}

void expect_refusals_and_nothing_late(Duration within, const Overrides& limits) {
  const WatchedRun run(sudden_load(12'000, 12, limits));
  EXPECT_LT(first_refusal(run), within);
  const Result result = judge(run.plan, run.stage.record);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.acknowledged, 12 * 4500);
}

TEST(TwiceWhatANetworkCarries, OnItsHomeLinesIsRefusedAndNothingIsLate) {
  expect_refusals_and_nothing_late(2s, {"network.home_mbit=[14.4, 100]"});
}

TEST(KnownIssue, TwiceWhatHomeLinesCarryIsRefusedWithinASecond) {
  const WatchedRun run(sudden_load(12'000, 3, {"network.home_mbit=[14.4, 100]"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(first_refusal(run), 1s), "first_refusal");
}

TEST(TwiceWhatANetworkCarries, OnItsProcessorsIsRefusedWithinASecondAndNothingIsLate) {
  const std::string cpu = std::to_string(10'500 * to_seconds(kPaymentTime));  // 6,000 and their stems
  expect_refusals_and_nothing_late(1s, {"network.public_cpu=" + cpu, "network.home_cpu=" + cpu});
}

TEST(TenTimesWhatANetworkCarries, OnItsProcessorsMakesNothingLate) {
  const std::string cpu = std::to_string(10'500 * to_seconds(kPaymentTime));
  const WatchedRun run(
      sudden_load(60'000, 2, {"network.public_cpu=" + cpu, "network.home_cpu=" + cpu, "drain=12"}));
  const Result result = judge(run.plan, run.stage.record);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.acknowledged, 2 * 6000);
}

TEST(TenTimesWhatANetworkCarries, OnItsHomeLinesLeavesNoBurstToWorkOff) {
  const WatchedRun run(sudden_load(60'000, 2, {"network.home_mbit=[14.4, 100]", "drain=12"}));
  const Result result = judge(run.plan, run.stage.record);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_LT(result.reach100_seconds->max, 4);
  EXPECT_GT(result.acknowledged, 0.85 * 2 * 6000);
}

TEST(ASuddenSpike, ToThePeakIsNotHeld) {
  const WatchedRun run(sudden_load(tuning::kPeakRate, 3, {}));
  EXPECT_LT(judge(run.plan, run.stage.record).ack_seconds->max, 0.05);
}

TEST(Stalls, OfAThirdOfASecondAtMostNodesGetNobodyRefused) {
  const WatchedRun run(
      sudden_load(10'000, 8,
                  {"network.public_cpu=0.5", "network.home_cpu=0.5", "fault.0.kind=pause", "fault.0.at=3",
                   "fault.0.every=2", "fault.0.seconds=0.35", "fault.0.share=0.6"}));
  EXPECT_EQ(std::ranges::count(run.stage.record.answers, "queue-full", &Answer::refusal), 0);
}

TEST(ASuddenSpike, ThatTheNetworkCarriesIsNotRefusedThoughSomeNodesFeignLag) {
  const WatchedRun run(sudden_load(30'000, 2, {"adversary.0.role=malingerer", "adversary.0.share=0.2"}));
  EXPECT_EQ(run.acknowledged(), run.plan.submissions.size());
  EXPECT_EQ(judge(run.plan, run.stage.record).violations.total(), 0);
}

}  // namespace
}  // namespace larkspur::lab
