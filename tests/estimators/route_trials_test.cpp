// Two home nodes whose two-hop stems can end at the same launcher, each by a first hop of its own.
#include "lab/estimators/route_trials.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

class TwoSenders : public testing::Test {
 protected:
  enum Node : NodeIndex {
    kHopOfA,
    kHopOfB,
    kLauncher,
    kOtherLauncher,
    kBetween,
    kFarLauncher,
    kFirstIdle,
    kLastIdle = kFirstIdle + 5,
    kSenderA,
    kSenderB,
    kNodes
  };

  TwoSenders() {
    for (NodeIndex node = 0; node < kNodes; ++node) {
      knowledge_.nodes.push_back({.kind = node < kSenderA ? NodeKind::kPublic : NodeKind::kHome});
      knowledge_.suspects.push_back(node);
    }
    dial(kSenderA, kHopOfA);
    dial(kSenderB, kHopOfB);
    for (const Node hop : {kHopOfA, kHopOfB}) {
      dial(hop, kLauncher);
      dial(hop, kOtherLauncher);
    }
    dial(kOtherLauncher, kBetween);
    dial(kBetween, kFarLauncher);
  }

  void dial(Node from, Node to, Span open = {0s, 100s}) {
    knowledge_.nodes[from].dialled.push_back({{to, true}, open});
  }

  void close_from_10_to_20_seconds(Node from, Node to) {
    std::erase_if(knowledge_.nodes[from].dialled,
                  [&](const PassingLink& each) { return each.link.peer == to; });
    dial(from, to, {0s, 10s});
    dial(from, to, {20s, 100s});
  }

  // With launches after 5, 15 and 25 seconds.
  double chance_of_a(Node middle_launcher, double prior = 0.5) const {
    return try_routes(middle_launcher, prior, {}).first.at(kSenderA);
  }

  std::pair<std::vector<double>, OverBudget> try_routes(Node middle_launcher, double prior,
                                                        TrialBudget budget) const {
    const Lessons lessons{knowledge_, {}, {{kSenderA, {{kSenderA, kHopOfA}, {kHopOfA, kLauncher}}}}};
    const std::vector<StemEnd> ends{{5s, kLauncher}, {15s, middle_launcher}, {25s, kLauncher}};
    std::vector<double> priors(kNodes);
    priors[kSenderA] = prior;
    priors[kSenderB] = 1 - prior;
    const RouteTrials trials(lessons, knowledge_, 0s, budget);
    std::vector<double> chances = trials.senders(ends, priors);
    return {std::move(chances), trials.over_budget()};
  }

 private:
  Knowledge knowledge_;
};

TEST_F(TwoSenders, ARouteThatLastsOverLinksThatLastTellsThemApartNoBetterThanChance) {
  EXPECT_NEAR(chance_of_a(kLauncher), 0.5, 0.01);
}

TEST_F(TwoSenders, ASenderIsGivenUpBeforeItsWeightsAreTooSmallToSampleBy) {
  EXPECT_GT(chance_of_a(kOtherLauncher, 1e-100), 0);
  EXPECT_EQ(chance_of_a(kOtherLauncher, 1e-250), 0);
}

TEST_F(TwoSenders, ARouteThatGrowsByTwoHopsWhileOneLinkIsClosedWentByThatLink) {
  close_from_10_to_20_seconds(kHopOfA, kLauncher);
  EXPECT_GT(chance_of_a(kFarLauncher), 0.95);
}

TEST_F(TwoSenders, AKeyThatFitsNoBudgetHoweverItIsThinnedIsGivenUpAndCounted) {
  for (const TrialBudget budget : {TrialBudget{.most_steps = 1}, TrialBudget{.most_ways = 1}}) {
    const auto [chances, over_budget] = try_routes(kLauncher, 0.5, budget);
    EXPECT_TRUE(chances.empty());
    EXPECT_EQ(over_budget.given_up, 1);
  }
  const OverBudget usual = try_routes(kLauncher, 0.5, {}).second;
  EXPECT_EQ(usual.thinned + usual.given_up, 0);
}

TEST_F(TwoSenders, ANewcomerDrawsNoKeysFromARelayWhoseSetIsFull) {
  for (NodeIndex idle = kFirstIdle; idle <= kLastIdle; ++idle) {
    dial(kHopOfA, static_cast<Node>(idle));
    dial(kHopOfB, static_cast<Node>(idle));
  }
  dial(kHopOfA, kFarLauncher, {10s, 20s});
  EXPECT_NEAR(chance_of_a(kFarLauncher), 0.5, 0.05);
}

TEST_F(TwoSenders, ARouteThatStaysWhileOneLinkIsClosedDidNotGoByThatLink) {
  close_from_10_to_20_seconds(kHopOfA, kLauncher);
  EXPECT_LT(chance_of_a(kLauncher), 0.05);
}

}  // namespace
}  // namespace larkspur::lab
