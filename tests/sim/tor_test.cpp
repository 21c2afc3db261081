// Senders with a send proxy, in a simulated network.
#include <gtest/gtest.h>

#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

TEST(Tor, PaymentsReachEverybodyAndTakeAsLongAsTorDoes) {
  const Result direct = run_small();
  const Result proxied = run_small({"network.send_proxy=1"});
  EXPECT_EQ(proxied.violations.total(), 0);
  EXPECT_EQ(proxied.acknowledged, direct.acknowledged);
  EXPECT_GT(proxied.reach99_seconds->p50, direct.reach99_seconds->p50 + 0.5);
}

TEST(Tor, WhileItIsDownNothingLeavesAndWalletsAreRefusedAndAfterwardsNothingIsLost) {
  const Overrides outage = {"network.send_proxy=1", "tor.down_at=2", "tor.down_for=20", "drain=40"};
  const Result result = run_small(outage);
  EXPECT_GT(result.refused.at("proxy-down"), 150);
  EXPECT_EQ(result.violations.total(), 0);

  const WatchedRun run(small_plan(outage));
  std::size_t afterwards = 0;
  for (const Delivery& delivery : run.deliveries(0)) {
    EXPECT_FALSE(delivery.at > 4s && delivery.at < 22s);
    afterwards += delivery.at > 22s ? 1 : 0;
  }
  EXPECT_GT(afterwards, 0);
}

TEST(Tor, PaymentsSurviveTheirSendersLossOfPower) {
  const Result result =
      run_small({"network.send_proxy=1", "drain=35", "fault.0.kind=power-loss", "fault.0.among=home",
                 "fault.0.share=1", "fault.0.at=3", "fault.0.seconds=4"});
  EXPECT_GT(result.acknowledged, 150);
  EXPECT_EQ(result.violations.total(), 0);
}

// tor.toml, in a network of 210 nodes in which everybody has a send proxy.
Privacy spy_on_tor(const Overrides& changes) {
  Overrides overrides = {"network.public=60", "network.home=150", "network.send_proxy=1", "tor.seed_names=16",
                         "load.senders=50",   "load.rate=50",     "load.seconds=4",       "drain=8"};
  overrides.insert(overrides.end(), changes.begin(), changes.end());
  const Plan plan = make_plan(read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/tor.toml", overrides).value());
  return simulate(plan, {.threads = 2}).value().privacy.value();
}

double proxied_hits(const Privacy& privacy, const std::string& estimator) {
  return privacy.estimators.at(estimator).hit_rate_proxied.value();
}

TEST(TorTeeth, VisitLogsNameSendersWhoUseTheirOwnContacts) {
  EXPECT_GT(proxied_hits(spy_on_tor({"tor.without=separate-list"}), "visit-logs"), 0.2);
}

TEST(TorTeeth, ALyingSeedNamesThoseWhoHaveNoOther) {
  EXPECT_GT(proxied_hits(spy_on_tor({"tor.without=second-seed"}), "lying-seed"), 0.9);
}

TEST(TorTeeth, DelayedReturnsNameSendersWhoRetryEachPayment) {
  EXPECT_GT(proxied_hits(spy_on_tor({"tor.without=patience", "load.seconds=30"}), "delayed-return"), 0.2);
}

TEST(TorTeeth, SpiesAtBothEndsOfACircuitNameItsSender) {
  EXPECT_NEAR(proxied_hits(spy_on_tor({"tor.spy_guards=0.5"}), "both-ends"), 0.45, 0.2);
}

TEST(TorTeeth, WithEveryProtectionNoEstimatorDoesMuchBetterThanChance) {
  const Privacy privacy = spy_on_tor({"load.seconds=30"});
  EXPECT_LT(privacy.best.hit_rate_proxied.value(), 0.1);
  EXPECT_EQ(privacy.best.hit_rate, std::nullopt);
  EXPECT_EQ(privacy.senders, 0);
  EXPECT_EQ(privacy.senders_proxied, 50);
}

}  // namespace
}  // namespace larkspur::lab
