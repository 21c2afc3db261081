#include "lab/cluster/merge.hpp"

#include <gmock/gmock.h>

#include <deque>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Four machines whose records tell of a perfect run, until a test spoils them.
class Merge : public testing::Test {
 protected:
  static constexpr std::size_t kMachines = 4;

  Merge() {
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      MachineRecord& record = records.emplace_back(MachineRecord{}).value();
      record.launch = {1, to_toml(plan.scenario), plan.submissions.size(), machine, 1'800'000'000s};
      record.lives.push_back({.last_beat = plan.end, .report = ShareReport{.up_at = -5s, .finished = true}});
      for (Duration at = -5s; machine > 0 && at < plan.end; at += 200ms)
        life(machine).readings.push_back({0s, 1ms, at});
    }
    for (TxIndex tx = 0; const Submission& submission : plan.submissions) {
      records[machine_of(submission.node, kMachines)]->answers[tx++] = {submission.at, submission.at + 5ms};
    }
    for (NodeIndex node = 0; node < plan.nodes.size(); ++node)
      deliver(node, [](Duration sent) { return sent + 1s; });
  }

  MachineRecord::Life& life(std::size_t machine) { return records[machine]->lives.back(); }
  void silence(std::size_t machine, Span span) {
    std::erase_if(life(machine).readings,
                  [&](ClockReading reading) { return span.begin < reading.at && reading.at < span.end; });
  }
  void deliver(NodeIndex node, auto when) {
    std::vector<PoolHistory::Entry> page;
    for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx)
      page.push_back({tx + 1U, tx, when(plan.submissions[tx].at)});
    std::string_view bytes = encoded.emplace_back(encode(node, {.at = plan.end, .entries = page}));
    records[machine_of(node, kMachines)]->steps[node] = {std::get<PackedStep>(take_entry(bytes).value())};
  }
  ClusterResult merged() const { return merge(records).value(); }

  Plan plan = make_plan(
      parse_scenario(
          "drain = 60\n[network]\npublic = 8\nhome = 4\nmachines = 4\n[[load]]\nseconds = 20\nrate = 10",
          "test")
          .value());
  MachineRecords records;
  std::deque<std::string> encoded;
};

TEST_F(Merge, APerfectRunHasNoOutageAndBreaksNothing) {
  const auto [_, result, cluster] = merged();
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.cost.deliveries, 12 * plan.submissions.size());
  EXPECT_NEAR(result.reach99_seconds->max, 0.995, 0.001);
  EXPECT_THAT(cluster.outages, IsEmpty());
  EXPECT_TRUE(cluster.whole());
}

TEST_F(Merge, TheTimelineNamesASlowNodeUnlessItsMachineWasPaused) {
  deliver(6, [](Duration sent) { return std::max<Duration>(sent + 1s, 15s); });
  const boost::json::value slow = merged().conditions.timeline.at(3);
  EXPECT_EQ(slow.at("most_often_last"), 6);
  EXPECT_NEAR(slow.at("to_last_pool").at(0).as_double(), 11.5, 0.5);
  EXPECT_NEAR(slow.at("to_first_pool").at(2).as_double(), 1, 0.001);
  life(2).pauses = {{0s, 14s}};
  EXPECT_NEAR(merged().conditions.timeline.at(3).at("to_last_pool").at(2).as_double(), 1, 0.001);
}

TEST_F(Merge, ASlowNodeIsLateUnlessItsOwnMachineWasPausedMeanwhile) {
  deliver(6, [](Duration sent) { return std::max<Duration>(sent + 1s, 15s); });
  EXPECT_GT(merged().result.violations.count(Broken::kLate), 0);
  life(1).pauses = {{0s, 14s}};
  EXPECT_GT(merged().result.violations.count(Broken::kLate), 0);
  life(2).pauses = {{0s, 14s}};
  EXPECT_EQ(merged().result.violations.total(), 0);
}

TEST_F(Merge, AMachineThatRejoinsMustCatchUp) {
  records[2]->lives.insert(
      records[2]->lives.begin(),
      {.last_beat = 5s, .readings = life(2).readings, .report = ShareReport{.up_at = -5s}});
  life(2).report->up_at = 15s;
  deliver(6, [](Duration sent) { return sent < 4s ? sent + 1s : 46s; });
  EXPECT_THAT(find_outages(records), ElementsAre(Outage{FaultKind::kPowerLoss, {2}, {5s, 15s}}));
  EXPECT_GT(merged().result.violations.count(Broken::kLost), 0);
}

TEST_F(Merge, ALostMachineIsReportedAndTheOthersAreStillJudged) {
  records[3].reset();
  const auto [_, result, cluster] = merged();
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.submitted + cluster.presumed_submitted, plan.submissions.size());
  EXPECT_EQ(result.submitted, result.acknowledged);
  EXPECT_FALSE(cluster.whole());
  EXPECT_THAT(cluster.summary(), HasSubstr("machine 3 lost"));
  records[1]->steps.erase(5);
  EXPECT_GT(merged().result.violations.count(Broken::kLost), 0);
}

TEST_F(Merge, MachinesThatFallSilentTogetherShareASide) {
  silence(1, {10s, 20s});
  silence(3, {11s, 21s});
  silence(2, {30s, 35s});
  EXPECT_THAT(find_outages(records), ElementsAre(Outage{FaultKind::kPartition, {1, 3}, {10s, 21s}},
                                                 Outage{FaultKind::kPartition, {2}, {30s, 35s}}));
}

TEST_F(Merge, APauseOfEitherEndIsNoPartitionAndNorAreAFewLostDatagrams) {
  life(0).pauses = {{10s, 20s}};
  for (const std::size_t machine : {1, 2, 3}) silence(machine, {9800ms, 20200ms});
  life(1).pauses = {{30s, 35s}};
  silence(1, {30s, 35200ms});
  silence(2, {40s, 40800ms});
  EXPECT_THAT(find_outages(records), ElementsAre(Outage{FaultKind::kPause, {0}, {10s, 20s}},
                                                 Outage{FaultKind::kPause, {1}, {30s, 35s}}));
}

TEST_F(Merge, OverloadAClockThatMovesAndAFailureAreEachLaidAtTheirMachine) {
  life(1).report->conditions.link_lateness.p99 = 0.3;
  life(2).readings.back().ahead = 100ms;
  EXPECT_THAT(merged().conditions.summary(),
              testing::AllOf(HasSubstr("overloaded: 1."), HasSubstr("doubtful clocks: 2.")));
  life(3).failure = "node 7 died of SIGSEGV";
  EXPECT_FALSE(merged().conditions.whole());
  EXPECT_THAT(merged().conditions.summary(), HasSubstr("Machine 3 GAVE UP: node 7 died"));
}

TEST_F(Merge, NodesThatHadNotSettledSpoilTheRun) {
  life(1).report->unsettled = 2;
  EXPECT_FALSE(merged().conditions.whole());
}

TEST(MachineFaults, HitEveryNodeOfSoManyMachinesAndNoOther) {
  const Plan plan = make_plan(
      parse_scenario("[network]\npublic = 10\nhome = 60\nmachines = 7\n[[fault]]\nmachines = 2", "test")
          .value());
  std::map<std::size_t, std::size_t> hit;
  for (const NodeIndex node : plan.faults.all()[0].nodes) ++hit[machine_of(node, 7)];
  EXPECT_THAT(hit, ElementsAre(testing::Pair(testing::_, 10), testing::Pair(testing::_, 10)));
}

}  // namespace
}  // namespace larkspur::lab
