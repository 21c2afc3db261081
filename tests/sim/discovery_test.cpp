#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

// For tests in which slots must be scarce.
constexpr const char* kEightPeers = "network.outbound=10";

Plan discovered(Overrides overrides) {
  overrides.insert(overrides.begin(),
                   {"discovery.seeds=1", "discovery.forming=20", "load.rate=2", "drain=31"});
  return small_plan(overrides);
}

Result run(const Plan& plan, unsigned threads = 1) {
  return simulate(plan, {.threads = threads, .estimators = false}).value();
}

TEST(DiscoveredNetwork, KeepsThePromisesWhileNodesAreReplacedAndItsSeedIsDead) {
  const Plan plan = discovered({"discovery.churn=0.5", "discovery.kill_seeds=true", "load.seconds=60"});
  std::size_t replaced = 0;
  for (const Fault& fault : plan.faults.all())
    replaced += fault.kind == FaultKind::kWipe ? fault.nodes.size() : 0;
  EXPECT_NEAR(replaced, 30, 1);
  EXPECT_FALSE(plan.faults.running(plan.seeds.at(0), 59s));

  const Result result = run(plan);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.acknowledged, 80);
  EXPECT_LT(result.discovery.value().formed_after, 20s);
  EXPECT_EQ(result.discovery->at_end.outbound, 6);
}

TEST(DiscoveredNetwork, HealsAfterAPartitionInWhichBothSidesRefilledTheirSlots) {
  const Plan plan = discovered({"network.public=40", "load.seconds=300", "load.rate=0.3",
                                "fault.kind=partition", "fault.share=0.5", "fault.seconds=300"});
  const WatchedRun watched(plan);
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    ASSERT_EQ(watched.stage.graph.at(node).size(), 6);
    for (const NodeIndex peer : watched.stage.graph[node]) ASSERT_FALSE(plan.faults.cut(node, peer, 150s));
  }
  const Result result = run(plan);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.catch_up_seconds.value(), 0);
}

TEST(DiscoveredNetwork, FormsWhenNearlyEverySlotIsNeeded) {
  const Result result = run(discovered({kEightPeers, "network.max_inbound=28", "discovery.forming=60"}));
  EXPECT_LT(result.discovery.value().formed_after, 60s);
  EXPECT_EQ(result.discovery->at_end.most_inbound, 28);
  EXPECT_EQ(result.violations.total(), 0);
}

Result while_most_public_nodes_are_off(const char* setting) {
  Result result =
      run(discovered({kEightPeers, setting, "network.public=40", "network.home=160", "network.max_inbound=80",
                      "load.seconds=20", "load.rate=3", "fault.kind=power-loss", "fault.at=2",
                      "fault.among=public", "fault.share=0.8", "fault.seconds=35", "drain=12"}));
  EXPECT_EQ(result.violations.total(), 0);
  return result;
}

TEST(DiscoveredNetwork, LeavesNobodyOutWhenMostPublicNodesLosePowerAndSlotsAreScarce) {
  EXPECT_GT(while_most_public_nodes_are_off("protocol.first_hop_wait=0").acknowledged, 40);
}

TEST(KnownIssue, FewWalletsAreRefusedWhenMostPublicNodesLosePower) {
  Result result = while_most_public_nodes_are_off("protocol.design=default");
  EXPECT_GT(result.acknowledged + result.refused["first-hop-away"], 40);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(result.acknowledged, 40), "acknowledged");
}

TEST(DiscoveredNetwork, GivesPoisonersNoMoreLinksThanTheirShareOfThePublicNodes) {
  const Result result =
      run(discovered({"network.public=60", "network.home=140", "load.rate=0.1", "load.seconds=60",
                      "discovery.churn=0.2", "adversary.among=public", "adversary.poisons=true"}));
  EXPECT_NEAR(result.discovery.value().at_end.hostile_share, 0.1, 0.025);
  ASSERT_EQ(result.discovery->by_minute.size(), 1);
  EXPECT_NEAR(result.discovery->by_minute[0].hostile_share_home, 0.1, 0.03);
  EXPECT_GT(result.overhead.value().home_by_message.at("discovery"), 0);
}

TEST(DiscoveredNetwork, GivesPoisonersThatFillEverySlotNoMoreHopsThanTheirShare) {
  const WatchedRun watched(
      discovered({"network.public=60", "network.home=240", "network.max_inbound=40", "discovery.forming=10",
                  "load.seconds=1", "drain=1", "adversary.among=public", "adversary.poisons=true",
                  "adversary.fills_slots=1"}));
  double hops = 0, hostile = 0;
  for (const auto& links : watched.stage.record.quiet_links) {
    for (const auto& [hop, span, reserve] : links) {
      hops += span.contains(0s);
      hostile += span.contains(0s) && !watched.plan.nodes[hop].honest();
    }
  }
  EXPECT_EQ(hops, 2 * 294);
  EXPECT_NEAR(hostile / hops, 0.1, 0.035);
}

TEST(DiscoveredNetwork, KeepsThePromisesAgainstBlackHolesThatEchoWhileVisitsComeAndGo) {
  const Result result = run(discovered({"network.public=8", "network.home=8", "discovery.forming=3",
                                        "load.rate=50", "load.seconds=30", "adversary.role=black-hole",
                                        "adversary.share=0.3", "adversary.echoes=true"}));
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.acknowledged, 1000);
}

TEST(DiscoveredNetwork, IsTheGraphThatEstimatorsAreGiven) {
  const Plan plan = discovered({"adversary.role=spy"});
  const auto folder = std::filesystem::temp_directory_path() / ("larkspur-graph-" + std::to_string(getpid()));
  ASSERT_TRUE(simulate(plan, {.threads = 1, .sightings = folder}));
  std::string exported, expected = "from,to\n";
  std::getline(std::ifstream(folder / "links.csv"), exported, '\0');
  std::filesystem::remove_all(folder);

  const Graph graph = WatchedRun(plan).stage.graph;
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    for (const NodeIndex peer : graph[node])
      expected += std::to_string(node) + "," + std::to_string(peer) + "\n";
  }
  EXPECT_EQ(exported, expected);
  EXPECT_FALSE(std::ranges::is_permutation(graph.at(30), plan.nodes[30].linked()));
}

TEST(DiscoveredNetwork, RunsTheSameOnAnyNumberOfThreads) {
  const Plan plan = discovered({"network.home=130", "discovery.churn=0.3", "discovery.forming=6", "drain=8"});
  const Result one = run(plan), three = run(plan, 3);
  EXPECT_EQ(one.reach100_seconds, three.reach100_seconds);
  EXPECT_EQ(one.overhead.value().network, three.overhead.value().network);
}

}  // namespace
}  // namespace larkspur::lab
