// Networks that one node joins.
#include <gtest/gtest.h>

#include "lab/scenario/bridged_scenario.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

TEST(Bridge, IsTheOnlyWayBetweenTheSidesAndHasItsOwnClockAndNoFault) {
  for (const char* outbound : {"network.outbound=2", "network.outbound=8"}) {
    const Plan plan = small_plan({"network.bridged=0.3", "network.bridge_clock=-20", outbound,
                                  "fault.0.kind=crash", "fault.0.share=1"});
    EXPECT_EQ(std::ranges::count(plan.nodes, Side::kNear, &NodePlan::side), 18);
    ASSERT_EQ(plan.nodes[0].side, Side::kBridge);
    EXPECT_EQ(plan.nodes[0].clock_skew, -20s);
    EXPECT_EQ(plan.faults.all().at(0).nodes.front(), 1);
    for (const NodePlan& node : std::span(plan.nodes).subspan(1)) {
      EXPECT_EQ(std::ranges::count(node.connect, 0), 1);
      for (const NodeIndex peer : node.connect) EXPECT_TRUE(peer == 0 || plan.nodes[peer].side == node.side);
    }
  }
}

TEST(Bridge, IsRefusedBesideWhatWouldJoinOrPartTheSides) {
  EXPECT_THROW(small_plan({"network.bridged=0.3", "discovery.seeds=1"}), std::invalid_argument);
  EXPECT_THROW(small_plan({"network.bridged=0.3", "fault.0.kind=partition"}), std::invalid_argument);
}

class BridgedSwarm : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(BridgedSwarm, KeepsEveryPromiseWithMakersOnEitherSide) {
  Scenario scenario = scenario_with_a_bridge(GetParam());
  scenario.chain.makers = 3;
  const Result result = simulate(make_plan(scenario), {.threads = 1, .estimators = false}).value();
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.shops->pledged_to_cheats, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BridgedSwarm, ::testing::Values(6, 10, 21, 28));

}  // namespace
}  // namespace larkspur::lab
