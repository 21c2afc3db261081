// Blocks, double spends and spam in a small simulated network.
#include <gtest/gtest.h>

#include "lab/judge/judge.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

Plan chained_plan(Overrides overrides) {
  overrides.insert(overrides.begin(), {"chain.interval=2", "drain=45"});
  return small_plan(overrides);
}

Plan spam_plan(const std::string& kind) {
  return chained_plan({"spam.kind=" + kind, "spam.rate=500", "spam.seconds=2", "spam.through=both",
                       "adversary.role=spammer", "adversary.among=public", "protocol.sender_cap=20000"});
}

Result result_of(const Plan& plan, unsigned threads = 1) {
  return simulate(plan, {.threads = threads, .estimators = false}).value();
}

TEST(SimulatedChain, EveryPaymentIsConfirmedAndEveryNodeHearsOfItThroughFaultsOfEachKind) {
  for (const std::string kind : {"crash", "power-loss", "wipe", "pause", "partition"}) {
    const WatchedRun run(
        chained_plan({"chain.confirms_after=3", "fault.kind=" + kind, "fault.at=9", "fault.share=0.3"}));
    const Result result = judge(run.plan, run.stage.record);
    EXPECT_EQ(result.violations.total(), 0) << kind;
    EXPECT_EQ(result.chain->confirmed, result.acknowledged) << kind;
    for (const Settlements::Hearings& disks : run.stage.record.settlements.heard)
      EXPECT_GE(disks.back().size() + 2, result.chain->blocks) << kind;
  }
}

TEST(SimulatedChain, FreshFundsWaitForTheLastNodeToHearOfTheirBlock) {
  const auto slowest = [](const std::string& fresh) {
    const Result result =
        result_of(chained_plan({"chain.spread=4", "chain.fresh_funds=" + fresh, "load.seconds=12"}));
    EXPECT_EQ(result.violations.total(), 0);
    return result.reach100_seconds->p99;
  };
  EXPECT_GT(slowest("1"), slowest("0") + 1);
}

TEST(SimulatedChain, TheThreadsChangeNothing) {
  const Plan plan = chained_plan({"network.home=200", "chain.confirms_after=1", "load.double_spend=0.1"});
  const Result one = result_of(plan, 1), two = result_of(plan, 2);
  EXPECT_EQ(one.reach100_seconds, two.reach100_seconds);
  EXPECT_EQ(one.double_spends->alert_seconds, two.double_spends->alert_seconds);
  EXPECT_EQ(one.cost.deliveries, two.cost.deliveries);
}

TEST(SimulatedChain, ADoubleSpendAlertsEveryNodeWithEitherLedger) {
  for (const std::string interval : {"0", "2"}) {
    const Result result = run_small({"chain.interval=" + interval, "load.double_spend=0.2"});
    EXPECT_EQ(result.violations.total(), 0);
    EXPECT_GT(result.double_spends->both_acknowledged, 30);
    EXPECT_LT(result.double_spends->alert_seconds->p99, 3);
  }
}

Result shop_scenario(const std::string& file, const Overrides& overrides = {}) {
  return result_of(make_plan(read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/" + file, overrides).value()));
}

TEST(SimulatedShops, EachOfTheirPromisesIsPutToTheTestAndKept) {
  const Result result = shop_scenario("shops.toml");
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.shops->rivals_covered, 0);
  EXPECT_GT(result.shops->pledged_to_cheats, 0);
  EXPECT_EQ(result.shops->sales_after_block, 0);
  EXPECT_GT(result.shops->unsettled_again, 0);
}

TEST(SimulatedShops, NoTrickGetsUnpaidGoodsThoughNodesFreezeAndBlocksAreLate) {
  const Result result = shop_scenario("tricks.toml");
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.shops->pledged_to_cheats, 0);
}

TEST(SimulatedShops, EverySaleIsPledgedWithinTwoSecondsAndNoneWithoutMakers) {
  Overrides small{"network.public=10", "network.home=20", "load.rate=50", "load.seconds=5"};
  const ShopFigures calm = shop_scenario("watching.toml", small).shops.value();
  EXPECT_EQ(calm.pledged_share, 1);
  EXPECT_LT(calm.pledged_seconds->p99, 2);
  small.emplace_back("chain.makers=0");
  const Result without = shop_scenario("watching.toml", small);
  EXPECT_EQ(without.shops->pledged, 0);
  EXPECT_EQ(without.chain->confirmed, without.acknowledged);
}

TEST(SimulatedShops, AnAbsentMakerIsDroppedSoThatPledgesGoOnAndIsThenTakenBack) {
  for (const FaultKind kind : {FaultKind::kPowerLoss, FaultKind::kWipe, FaultKind::kPartition}) {
    Plan plan = chained_plan({"network.public=10", "network.home=10", "load.rate=10", "load.seconds=40"});
    plan.faults = FaultSchedule({{kind, {2s, 30s}, {plan.makers[1]}}}, plan.nodes.size());
    const Result result = result_of(plan);
    EXPECT_EQ(result.violations.total(), 0);
    EXPECT_EQ(result.chain->roster_changes, 2);
    EXPECT_EQ(result.shops->pledged_share, 1);
    EXPECT_LT(result.shops->pledged_seconds->p50, 2);
    EXPECT_LT(result.shops->pledged_seconds->max, 12);
  }
}

TEST(SimulatedShops, ABurstThroughTwoNodesIsCoveredEverywhereWithinThreeSeconds) {
  const Result result =
      shop_scenario("bursts.toml", {"network.public=20", "network.home=40", "load.seconds=4"});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_LT(result.shops->covered_seconds->p99, 3);
}

TEST(SimulatedSpam, APoolFillerWhoSendsMoreThanAPoolHoldsGetsNoWalletRefused) {
  const Result result = shop_scenario(
      "pool-filler.toml",
      {"network.pool_mb=4", "load.seconds=60", "spam.seconds=60", "chain.interval=0.4", "chain.spread=0"});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.acknowledged, result.submitted);
  EXPECT_GT(result.spam->most_delivered * layout::kMaxSize, 4 << 20);
}

TEST(SimulatedSpam, NoKindOfItBreaksAPromise) {
  for (const std::string kind : {"unfunded", "zero-fee", "conflicts", "self-payments"}) {
    const Result result = result_of(spam_plan(kind));
    EXPECT_EQ(result.violations.total(), 0) << kind;
    EXPECT_EQ(result.acknowledged, result.submitted) << kind;
    EXPECT_EQ(result.spam->wallets_per_second, 500) << kind;
    EXPECT_GT(result.spam->nodes_per_second, 450) << kind;
  }
}

// The nodes run under laxer settings than the judge holds them to.
TEST(SimulatedSpam, TheJudgeCatchesNodesThatIgnoreTheLedgerOrTheCap) {
  for (const auto& [kind, rule] : {std::pair("unfunded", "unfunded_taken"),
                                   {"zero-fee", "underpaid_taken"},
                                   {"self-payments", "payer_above_cap"}}) {
    const Plan plan = spam_plan(kind);
    Plan lax = plan;
    lax.settings.chain_ledger = false;
    const WatchedRun run(lax);
    EXPECT_TRUE(judge(plan, run.stage.record).violations.by_rule().contains(rule)) << kind;
  }
}

}  // namespace
}  // namespace larkspur::lab
