// Whole networks on simulated TCP.
#include <gmock/gmock.h>

#include "lab/scenario/random_lines.hpp"
#include "lab/scenario/random_scenario.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

TEST(RealLines, AnEasyDayGoesAsOnIdealOnes) {
  const Result ideal = run_small();
  for (const char* transport : {"network.transport=bbr", "network.transport=cubic"}) {
    const Result real = run_small({transport});
    EXPECT_EQ(real.violations.total(), 0);
    EXPECT_EQ(real.cost.deliveries, ideal.cost.deliveries);
    EXPECT_NEAR(real.reach99_seconds.value().p50, ideal.reach99_seconds.value().p50,
                0.2 * ideal.reach99_seconds.value().p50);
  }
}

TEST(RealLines, LossDelaysPaymentsAndLosesNone) {
  const Result clean = run_small({"network.transport=bbr"});
  const Result lossy = run_small({"network.transport=bbr", "line.share=1", "line.loss=0.03"});
  EXPECT_EQ(lossy.cost.deliveries, clean.cost.deliveries);
  EXPECT_GT(lossy.reach99_seconds.value().p50, 1.2 * clean.reach99_seconds.value().p50);
}

TEST(RealLines, TheResultIsTheSameOnAnyNumberOfThreads) {
  const Plan plan = small_plan({"network.transport=bbr", "line.share=0.5", "line.loss=0.02", "fault.at=2",
                                "fault.seconds=2", "fault.kind=power-loss"});
  const Result one = simulate(plan, {.threads = 1}).value();
  const Result four = simulate(plan, {.threads = 4}).value();
  EXPECT_EQ(one.reach99_seconds.value().p50, four.reach99_seconds.value().p50);
  EXPECT_EQ(one.reach99_seconds.value().max, four.reach99_seconds.value().max);
}

class RealLinesSwarm : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RealLinesSwarm, KeepsEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 5; ++seed) {
    const Plan plan = make_plan(on_random_lines(random_scenario(seed)));
    EXPECT_EQ(simulate(plan, {.threads = 1, .estimators = false})->violations.total(), 0) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(FiveSeedsFrom, RealLinesSwarm, testing::Range<std::uint64_t>(1, 41, 5));

// Its twin on the kernel's TCP is `test_a_home_node_that_returns_to_a_thin…`.
TEST(RealLines, AHomeNodeThatReturnsToAThinLineGetsFreshPaymentsInTime) {
  const WatchedRun run(
      make_plan(read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/lines/return-to-a-thin-line.toml").value()));
  constexpr Duration kBack = 40s;
  std::vector<Duration> delays;
  for (const NodeIndex home : {8, 9}) {
    for (const Delivery& delivery : run.deliveries(home)) {
      const Duration acknowledged = run.stage.record.answers[delivery.tx].answered;
      if (acknowledged > kBack + 2s) delays.push_back(delivery.at - acknowledged);
    }
  }
  ASSERT_GT(delays.size(), 30'000);
  const double slowest = to_seconds(std::ranges::max(delays));
  EXPECT_LE(slowest, 10);
}

TEST(RealLines, HomeNodesWhoseLinesAreFarTooThinKeepTheirLinksAndPayInTime) {
  const WatchedRun run(
      make_plan(read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/lines/too-thin.toml").value()));
  const Record& record = run.stage.record;
  for (const NodeIndex home : {8, 9}) EXPECT_EQ(record.outbound[home].size(), 8);
  const std::vector<Delivery> deliveries = run.deliveries(0);
  EXPECT_EQ(deliveries.size(), run.acknowledged());
  EXPECT_GT(run.acknowledged(), record.answers.size() * 99 / 100);
  for (const Delivery& delivery : deliveries)
    ASSERT_LE(delivery.at - record.answers[delivery.tx].answered, 10s);
}

}  // namespace
}  // namespace larkspur::lab
