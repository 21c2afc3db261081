// Each estimator against the weakness that it was written for, in a small simulated network.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/sim/simulator.hpp"

namespace larkspur::lab {
namespace {

Privacy spy_on(std::string_view scenario, const Overrides& changes, unsigned threads = 2) {
  Overrides overrides = {"network.public=60", "network.home=360", "load.seconds=2", "drain=10"};
  overrides.insert(overrides.end(), changes.begin(), changes.end());
  const auto file = std::filesystem::path(LARKSPUR_SOURCE_DIR) / "scenarios" / scenario;
  return simulate(make_plan(read_scenario(file, overrides).value()), {.threads = threads})
      .value()
      .privacy.value();
}

double hits(const Privacy& privacy, const std::string& estimator) {
  return privacy.estimators.at(estimator).hit_rate.value();
}

TEST(Teeth, TimingOverManyObserversBeatsFirstSpyOnDiffusion) {
  const Privacy privacy =
      spy_on("spies.toml", {"protocol.design=diffusion", "network.public=200", "network.home=1200"});
  EXPECT_GT(hits(privacy, "first-spy"), 0.25);
  EXPECT_GT(hits(privacy, "timing"), hits(privacy, "first-spy") + 0.05);
  EXPECT_GT(privacy.estimators.at("matching").precision.value(),
            privacy.estimators.at("timing").precision.value() + 0.05);
}

TEST(Teeth, AFixedEmbargoGivesAwayTheSendersOfSwallowedStems) {
  const Privacy privacy =
      spy_on("black-holes.toml", {"protocol.routes=textbook", "network.public=200", "network.home=1200",
                                  "protocol.restems=0", "protocol.embargo=4"});
  EXPECT_GT(hits(privacy, "routes"), 0.2);
  EXPECT_GT(hits(privacy, "routes"), hits(privacy, "first-spy") + 0.05);
}

TEST(Teeth, AKeyReusedOverManyFirstHopsIsUnmaskedAndFreshKeysAreNot) {
  const auto with_keys = [](const std::string& keys, int seed = 1) {
    return spy_on("spies.toml",
                  {"protocol.design=textbook", "protocol.embargo=3+exp(2)..6", "protocol.diffusion=exp(0.1)",
                   "protocol.public_delay=exp(0.25)", "network.public=80", "network.home=320",
                   "network.epoch=1", "load.once_each=false", "load.seconds=30", "load.rate=210",
                   "load.keys=" + keys, "seed=" + std::to_string(seed)});
  };
  const Privacy reused = with_keys("one");
  // One seed's share may be off by 0.05.
  const auto unmasked = [](const Privacy& run) {
    return run.estimators.at("routes").senders_unmasked.value();
  };
  EXPECT_GT((unmasked(reused) + unmasked(with_keys("one", 2))) / 2, 0.5);
  EXPECT_GT(hits(reused, "routes"), hits(with_keys("fresh"), "routes") + 0.3);
  EXPECT_GT(reused.estimators.at("rivals-public").hit_rate_public.value(), 0.5);
}

TEST(Teeth, OnTheNodesOwnStemTheyReachTheFloorAndKnowWhichGuessesAreRight) {
  const Privacy privacy = spy_on("dropping-spies.toml", {"network.public=100", "network.home=600"});
  const double floor = privacy.floor.hit_rate.value();
  EXPECT_NEAR(floor, 0.1, 0.04);
  EXPECT_GT(hits(privacy, "rivals"), floor);
  EXPECT_GT(privacy.estimators.at("matching").precision.value(), floor);
  EXPECT_GT(privacy.estimators.at("rivals").surest_5.value(), 0.7);
}

// Without its budget, the estimator takes gigabytes here.
TEST(Teeth, RelaysThatKeepBeingReplacedMakeTheTrialsThinnerAndNotEndless) {
  constexpr std::string_view kChurn = R"(
    drain = 30
    network = {public = 20, home = 10}
    discovery = {seeds = 2, forming = 60, churn = 0.05}
    load = [{seconds = 3000, rate = 0.2, senders = 8}]
    adversary = [{role = "spy", share = 0.08, knows_quiet_links = 1}])";
  const Privacy privacy =
      simulate(make_plan(parse_scenario(kChurn, "churn.toml", {}).value()), {.threads = 2})
          .value()
          .privacy.value();
  EXPECT_GT(privacy.over_budget.thinned, 0);
  EXPECT_EQ(privacy.over_budget.given_up, 0);
}

// This attack and the next find the first hop. That names a sender only if spies know who dials it.
TEST(Teeth, RestartsOfRelaysGiveAwayBusyKeysWhoseFirstHopIsHonest) {
  const Privacy privacy =
      spy_on("active-public.toml",
             {"network.public=150", "network.home=150", "load.seconds=12", "load.rate=100",
              "load.senders=100", "fault.0.at=4", "fault.0.seconds=4", "adversary.0.knows_quiet_links=1"});
  EXPECT_GT(hits(privacy, "restarts"), privacy.floor.hit_rate.value() + 0.05);
  EXPECT_GT(hits(privacy, "restarts"), hits(privacy, "routes"));
  EXPECT_GT(privacy.estimators.at("restarts").surest_5.value(), 0.9);
}

TEST(Teeth, SpiesThatTraceAStemBackNameMorePublicSenders) {
  const auto named = [](const std::string& traces) {
    return hits(spy_on("dropping-spies.toml",
                       {"network.public=400", "network.home=20", "load.among=public", "protocol.stem_hops=5",
                        "adversary.0.knows_quiet_links=1", "adversary.0.traces=" + traces}),
                "rivals");
  };
  EXPECT_GT(named("true"), named("false"));
}

// That estimator is told nothing of any route, so it would do as well against every design.
TEST(Teeth, UptimeAloneNamesMostBusySendersWhoseNodesRestartOneByOne) {
  constexpr std::string_view kRestarts = R"(
    drain = 10
    network = {public = 10, home = 40}
    load = [{seconds = 120, rate = 100, among = "home"}]
    adversary = [{role = "supernode"}]
    fault = [{at = 3, every = 1, seconds = 8, kind = "crash", among = "home", share = 0.025}])";
  const Privacy privacy =
      simulate(make_plan(parse_scenario(kRestarts, "restarts.toml", {}).value()), {.threads = 2})
          .value()
          .privacy.value();
  EXPECT_GT(hits(privacy, "uptime"), 0.5);
}

// It takes the estimator that uses their sides.
TEST(KnownIssueWithTeeth, ManyPartitionsNameUnderAFifthOfBusySenders) {
  constexpr std::string_view kCuts = R"(
    drain = 10
    network = {public = 30, home = 60}
    load = [{seconds = 100, rate = 40, among = "home", retry_for = 30}]
    adversary = [{role = "supernode"}, {role = "spy", share = 0.1}]
    fault = [{at = 2, every = 10, seconds = 7, kind = "partition", share = 0.3}])";
  const Privacy privacy = simulate(make_plan(parse_scenario(kCuts, "cuts.toml", {}).value()), {.threads = 2})
                              .value()
                              .privacy.value();
  EXPECT_GT(hits(privacy, "sides"), 0.5);
  EXPECT_GT(hits(privacy, "sides"), hits(privacy, "rivals") + 0.15);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(privacy.best.hit_rate, 0.2), "hit_rate");
}

TEST(Teeth, UnevenDelaysOnLongRoutesGiveTheEstimatorsNothingToBite) {
  const Privacy privacy =
      spy_on("spies.toml", {"network.latency=200", "network.jitter=1.0", "load.once_each=false",
                            "load.seconds=10", "load.among=home"});
  EXPECT_LT(privacy.best.hit_rate.value(), 0.2);
}

TEST(Teeth, TheEstimatorsAgreeOnAnyNumberOfThreads) {
  const Overrides small = {"network.public=20", "network.home=100"};
  const Privacy alone = spy_on("black-holes.toml", small, 1);
  for (const auto& [name, figures] : spy_on("black-holes.toml", small, 4).estimators) {
    for (const NamedFigure& named : kPrivacyFigures) {
      EXPECT_EQ(figures.*named.figure, alone.estimators.at(name).*named.figure) << name << " " << named.name;
    }
  }
}

}  // namespace
}  // namespace larkspur::lab
