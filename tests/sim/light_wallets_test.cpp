// Wallets that pay through gateways, in a simulated network.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

// light-wallets.toml, with 40 gateways.
Result run_among_spies(const Overrides& changes) {
  Overrides overrides = {"network.public=40", "network.home=360", "network.light_wallets=1",
                         "load.rate=60",      "load.seconds=10",  "drain=12"};
  overrides.insert(overrides.end(), changes.begin(), changes.end());
  const Plan plan =
      make_plan(read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/light-wallets.toml", overrides).value());
  return simulate(plan, {.threads = 2, .estimators = false}).value();
}

double named_by_checks(const Result& result) {
  return result.light_wallets.value().hit_rate - result.light_wallets.value().given_to_spies;
}

TEST(LightWallets, AmongHonestGatewaysEachPaymentIsSentOnceAndNobodyIsNamed) {
  const Result result = run_small({"network.light_wallets=1", "network.gateways=0.5"});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.light_wallets.value().payments, run_small().acknowledged);
  EXPECT_EQ(result.light_wallets.value().sent_again, 0);
  EXPECT_EQ(result.light_wallets.value().hit_rate, 0);
}

TEST(LightWallets, WhatAGatewaySwallowsIsOutInTimeAndChecksTellSpiesLittle) {
  const Result result = run_among_spies({});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.acknowledged, result.submitted);
  EXPECT_GT(result.light_wallets.value().sent_again, 0.02);
  EXPECT_GT(result.reach99_seconds.value().max, 2.5);
  EXPECT_LT(result.reach99_seconds.value().max, 10);
  EXPECT_NEAR(result.light_wallets.value().given_to_spies, 0.11, 0.05);
  EXPECT_LT(named_by_checks(result), 0.025);
}

// A tenth of the checkers spy, and hardly any other payment fits the time.
TEST(LightWallets, OnAQuietNetworkTheJudgeLetsACheckNameItsPayment) {
  EXPECT_GT(named_by_checks(run_among_spies({"load.rate=1", "load.seconds=150", "network.home=100"})), 0.025);
}

TEST(LightWallets, PaymentsOutliveGatewaysThatLosePower) {
  const Result result =
      run_small({"network.light_wallets=1", "drain=35", "fault.0.kind=power-loss", "fault.0.among=public",
                 "fault.0.share=0.2", "fault.0.at=3", "fault.0.seconds=4"});
  EXPECT_GT(result.acknowledged, 200);
  EXPECT_EQ(result.violations.total(), 0);
}

TEST(LightWallets, GoOnToFurtherGatewaysWhileManyOfThemAreDown) {
  const Result result = run_among_spies({"drain=32", "fault.0.kind=power-loss", "fault.0.among=public",
                                         "fault.0.share=0.4", "fault.0.at=1", "fault.0.seconds=40"});
  EXPECT_EQ(result.acknowledged, result.submitted + result.skipped);
  EXPECT_EQ(result.violations.count(Broken::kLost), 0);
  EXPECT_LT(result.reach99_from_first_try.max, 15);
}

// Only the wallet's own key fits all of its checks.
TEST(KnownIssue, ChecksTellSpiesLittleOfAKeyThatPaysOften) {
  const double share = named_by_checks(run_among_spies({"load.keys=one", "load.senders=150"}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(share, 0.025), "share");
}

}  // namespace
}  // namespace larkspur::lab
