// The roles of docs/scenario-format.md in a running network. tests/adversary has them message by message.
#include <gtest/gtest.h>

#include <set>

#include "lab/judge/judge.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

std::vector<Sighting> sightings(WatchedRun& run, Phase phase) {
  std::vector<Sighting> all;
  for (const SpyLog::Entry& entry : run.stage.spies.log(run.stage.record).transactions) {
    std::ranges::copy_if(entry.sightings, std::back_inserter(all),
                         [&](const Sighting& seen) { return seen.phase == phase; });
  }
  return all;
}

Traffic mean_traffic(const WatchedRun& run, Role role, NodeKind kind) {
  Traffic sum;
  std::uint64_t count = 0;
  for (NodeIndex node = 0; node < run.stage.nodes(); ++node) {
    if (run.plan.nodes[node].behaviour.role != role || run.plan.nodes[node].kind != kind) continue;
    sum = {sum.sent + run.stage.record.traffic[node].sent,
           sum.received + run.stage.record.traffic[node].received};
    ++count;
  }
  return {sum.sent / count, sum.received / count};
}

TEST(Roles, SpiesSeeEveryTransactionAndPassStemsOnUnlessTheyDropThem) {
  for (const bool drops : {false, true}) {
    WatchedRun run(small_plan(
        {"adversary.0.share=0.2", std::string("adversary.0.drops_stem=") + (drops ? "true" : "false")}));
    const std::vector<Sighting> stems = sightings(run, Phase::kStem);
    EXPECT_GT(stems.size(), 20);
    EXPECT_EQ(std::ranges::all_of(stems, [](const Sighting& seen) { return seen.passed_to == kNoNode; }),
              drops);
    EXPECT_GT(sightings(run, Phase::kFluff).size(), 10 * run.acknowledged());
  }
}

TEST(Roles, TheSupernodeHearsHomeNodesAndFullNodesToo) {
  WatchedRun run(small_plan({"adversary.0.role=supernode", "network.public=10", "network.home=20",
                             "network.outbound=4", "network.max_inbound=12"}));
  std::set<NodeIndex> heard;
  for (const Sighting& seen : sightings(run, Phase::kFluff)) heard.insert(seen.from);
  EXPECT_EQ(heard.size(), 30);
}

TEST(Roles, TheCensorReportsOnEveryPublicNodeAndOnNoHomeNode) {
  WatchedRun run(small_plan({"adversary.0.role=censor", "load.seconds=2", "drain=5"}));
  std::set<NodeIndex> heard;
  for (const Sighting& seen : sightings(run, Phase::kFluff)) {
    EXPECT_EQ(seen.spy, run.plan.censor);
    heard.insert(seen.from);
  }
  ASSERT_EQ(heard.size(), 20);
  EXPECT_EQ(run.plan.nodes[*heard.rbegin()].kind, NodeKind::kPublic);
}

TEST(Roles, TheSearcherDialsThePublicNodesThatItsProgramNames) {
  const auto heard_by = [](const std::string& program) {
    WatchedRun run(small_plan(
        {"adversary.0.role=searcher", "adversary.0.program='" + program + "'", "load.seconds=2", "drain=5"}));
    std::set<NodeIndex> heard;
    for (const Sighting& seen : sightings(run, Phase::kFluff)) heard.insert(seen.from);
    return heard;
  };
  // The second byte sets the links to all but the first node, and the fourth subscribes to offers.
  EXPECT_EQ(heard_by("00000001"), std::set<NodeIndex>{0});
  EXPECT_EQ(heard_by("00010001").size(), 20);
}

// With three outbound links, most nodes get a payment only by asking for it.
TEST(Roles, TheCensorCostsHonestNodesBytesAndMakesNoPaymentLate) {
  const Overrides sparse{"network.public=40", "network.outbound=3", "load.seconds=2", "drain=31"};
  Overrides censored = sparse;
  censored.push_back("adversary.0.role=censor");
  const Result result = run_small(censored);
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.overhead->network, run_small(sparse).overhead->network);
}

TEST(Roles, AGreedySpyGetsEveryBodyManyTimesAndKeepsItsLinks) {
  const WatchedRun run(small_plan({"adversary.0.greedy=true", "load.rate=400"}));
  for (const NodeKind kind : {NodeKind::kPublic, NodeKind::kHome})
    EXPECT_GT(mean_traffic(run, Role::kSpy, kind).received,
              3 * mean_traffic(run, Role::kHonest, NodeKind::kHome).received);  // which gets each body once
  ASSERT_FALSE(run.stage.record.outbound.empty());
  for (const auto& links : run.stage.record.outbound) {
    for (const OutboundLink& link : links) EXPECT_EQ(link.span.end, kForever);
  }
  EXPECT_EQ(judge(run.plan, run.stage.record).violations.total(), 0);
}

TEST(Roles, WithholdersTakeEverythingAndSendLittle) {
  const WatchedRun run(
      small_plan({"adversary.0.role=withholder", "adversary.0.among=public", "load.rate=200"}));
  EXPECT_LT(2 * mean_traffic(run, Role::kWithholder, NodeKind::kPublic).sent,
            mean_traffic(run, Role::kHonest, NodeKind::kPublic).sent);
  for (NodeIndex node = 0; node < run.stage.nodes(); ++node) {
    if (!run.plan.nodes[node].honest()) continue;
    EXPECT_EQ(run.deliveries(node).size(), run.acknowledged());
  }
}

TEST(Roles, FloodersComeBackAndUseTheirUploadAndNoJunkGetsPastTheirPeers) {
  const WatchedRun run(
      small_plan({"adversary.0.role=flooder", "adversary.0.among=home", "adversary.0.share=0.05"}));
  const double capacity = 5e6 / 8 * 6;
  EXPECT_GT(mean_traffic(run, Role::kFlooder, NodeKind::kHome).sent, 0.8 * capacity);
  EXPECT_EQ(judge(run.plan, run.stage.record).violations.total(), 0);
}

TEST(Roles, AFlooderRepeatsNoMoreLargePaymentsThanFitAFrame) {
  const WatchedRun run(
      small_plan({"adversary.0.role=flooder", "adversary.0.among=home", "adversary.0.share=0.1",
                  "network.public=10", "network.home=20", "load.rate=20", "load.size=[4000,4000]"}));
  EXPECT_GT(mean_traffic(run, Role::kFlooder, NodeKind::kHome).sent, 1'000'000);
}

TEST(Roles, AFloodWakesItsHostsOnlyToSendOrToReadAFrame) {
  const WatchedRun run(
      small_plan({"adversary.0.role=flooder", "adversary.0.among=public", "adversary.0.share=0.1",
                  "network.public=10", "network.home=0", "network.latency=1", "load.rate=10"}));
  const std::uint64_t kibibytes = mean_traffic(run, Role::kFlooder, NodeKind::kPublic).sent >> 10;
  EXPECT_GT(kibibytes, 10'000);
  EXPECT_LT(run.simulation.steps(), kibibytes);  // a flooder's frames are several KiB each
}

}  // namespace
}  // namespace larkspur::lab
