#include <gmock/gmock.h>

#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

std::vector<Journey> follow_all(Stage& stage, Simulation& simulation) {
  stage.journeys.emplace(stage.plan, transactions_to_follow(stage.plan, stage.plan.submissions.size()));
  simulation.run();
  return stage.journeys->finish();
}

TEST(Journeys, ArrivalsAreThoseOfARunThatNobodyFollowed) {
  const WatchedRun unfollowed(small_plan({"adversary.0.role=black-hole"}));
  Stage stage(unfollowed.plan);
  Simulation simulation(stage);
  const std::vector<Journey> journeys = follow_all(stage, simulation);
  ASSERT_EQ(journeys.size(), kJourneysFollowed);
  for (NodeIndex node = 0; node < stage.nodes(); ++node) {
    const std::vector<Delivery> deliveries = unfollowed.deliveries(node);
    for (const Journey& journey : journeys) {
      const auto delivery = std::ranges::find(deliveries, journey.tx, &Delivery::tx);
      ASSERT_NE(delivery, deliveries.end());
      ASSERT_NEAR(to_seconds(journey.arrivals[node].at), to_seconds(delivery->at), 0.001);
    }
  }
}

TEST(Journeys, AFrameAccountsForItsLinkAndForNoMoreThanTheTimeBetweenTwoPools) {
  const Plan plan = small_plan({"network.jitter=0"});
  Stage stage(plan);
  Simulation simulation(stage);
  for (const Journey& journey : follow_all(stage, simulation)) {
    for (NodeIndex node = 0; node < stage.nodes(); ++node) {
      const auto [at, from, frame] = journey.arrivals[node];
      if (journey.arrivals[node].starts_fluff()) continue;
      ASSERT_EQ(Duration(frame.latency_us), stage.latency(from, node));
      ASSERT_GT(frame.sending_us, 0);
      ASSERT_GT(frame.computing_us, 0);
      ASSERT_LE(Duration(frame.sending_us + frame.latency_us + frame.computing_us),
                at - journey.arrivals[from].at);
    }
  }
}

TEST(Journeys, AFluffStartsOnlyWhereTheStemHasBeenAndATimerOnlyAfterAWait) {
  const Plan plan = small_plan({"adversary.0.role=black-hole"});
  Stage stage(plan);
  Simulation simulation(stage);
  std::map<NodeIndex, int> starts;
  for (const Journey& journey : follow_all(stage, simulation)) {
    const Submission& submission = plan.submissions[journey.tx];
    for (NodeIndex node = 0; node < stage.nodes(); ++node) {
      const Journey::Arrival arrival = journey.arrivals[node];
      if (!arrival.starts_fluff()) continue;
      ++starts[arrival.from];
      const auto hop = std::ranges::find(journey.stem, node, &Journey::StemHop::to);
      ASSERT_TRUE(node == submission.node || hop != journey.stem.end());
      if (arrival.from == Journey::Arrival::kStemEnded) {
        EXPECT_TRUE(std::ranges::any_of(journey.stem, [&](const Journey::StemHop& last) {
          return last.to == node && last.at <= arrival.at && arrival.at < last.at + 2ms;
        }));
      } else if (hop != journey.stem.end()) {
        EXPECT_GE(arrival.at - hop->at, tuning::kRelayEmbargo);
      } else {
        EXPECT_GE(arrival.at - submission.at, (tuning::kRestems + 1) * tuning::kOriginEmbargo);
      }
    }
  }
  EXPECT_GT(starts[Journey::Arrival::kStemEnded], 10);
  EXPECT_GT(starts[Journey::Arrival::kTimerFired], 10);
}

}  // namespace
}  // namespace larkspur::lab
