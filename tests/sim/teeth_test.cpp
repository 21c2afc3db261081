// Each estimator against the weakness that it was written for, in a small simulated network.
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
      spy_on("black-holes.toml",
             {"protocol.routes=textbook", "protocol.restems=0", "network.public=200", "network.home=1200",
              "protocol.relay_embargo=4", "protocol.home_embargo=4", "protocol.origin_embargo=4"});
  EXPECT_GT(hits(privacy, "embargo"), 0.2);
  EXPECT_GT(hits(privacy, "embargo"), hits(privacy, "bayes"));
  EXPECT_GT(hits(privacy, "embargo"), hits(privacy, "first-spy") + 0.05);
}

TEST(Teeth, SilenceAfterADroppedStemShowsThatItCameFromItsOrigin) {
  const Privacy privacy =
      spy_on("spies.toml", {"adversary.0.drops_stem=true", "protocol.relay_embargo=0.3..1",
                            "protocol.home_embargo=0.3..1", "protocol.origin_embargo=2"});
  EXPECT_GT(privacy.estimators.at("embargo").surest_5.value(), 0.9);
  EXPECT_LT(privacy.estimators.at("bayes").surest_5.value(), 0.8);
}

TEST(Teeth, APaymentThatSharesAPinnedRouteGivesAwayTheOneThatJoinedIt) {
  const Privacy privacy = spy_on("spies.toml", {"protocol.pinned_routes=true", "network.public=200",
                                                "network.home=1200", "adversary.0.share=0.2"});
  EXPECT_GT(hits(privacy, "companions-rivals"), hits(privacy, "rivals") + 0.01);
}

TEST(Teeth, AKeyReusedOverManyFirstHopsIsUnmasked) {
  const Privacy privacy =
      spy_on("spies.toml", {"protocol.design=textbook", "protocol.relay_embargo=3+exp(2)..6",
                            "protocol.home_embargo=3+exp(2)..6", "protocol.origin_embargo=3+exp(2)..6",
                            "protocol.outbound_delay=exp(0.1)", "protocol.inbound_delay=exp(0.25)",
                            "network.public=30", "network.home=120", "network.epoch=1",
                            "load.once_each=false", "load.seconds=30", "load.rate=80"});
  EXPECT_GT(privacy.estimators.at("key-link").senders_unmasked.value(), 0.5);
  EXPECT_GT(hits(privacy, "key-link"), hits(privacy, "embargo") + 0.3);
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
