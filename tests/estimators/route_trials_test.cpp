// Two home nodes whose two-hop stems can end at the same launcher, each by a first hop of its own.
#include "lab/estimators/route_trials.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

class TwoSenders : public testing::Test {
 protected:
  enum Node : NodeIndex { kHopOfA, kHopOfB, kLauncher, kOtherLauncher, kSenderA, kSenderB, kNodes };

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
  double chance_of_a(Node middle_launcher) const {
    const Lessons lessons{knowledge_, {}, {{kSenderA, {{kSenderA, kHopOfA}, {kHopOfA, kLauncher}}}}};
    const std::vector<StemEnd> ends{{5s, kLauncher}, {15s, middle_launcher}, {25s, kLauncher}};
    const std::vector<double> priors{0, 0, 0, 0, 0.5, 0.5};
    return RouteTrials(lessons, knowledge_).senders(ends, priors)[kSenderA];
  }

 private:
  Knowledge knowledge_;
};

TEST_F(TwoSenders, ARouteThatLastsOverLinksThatLastTellsThemApartNoBetterThanChance) {
  EXPECT_NEAR(chance_of_a(kLauncher), 0.5, 0.01);
}

TEST_F(TwoSenders, ARouteThatMovesWhileOneLinkIsClosedWentByThatLink) {
  close_from_10_to_20_seconds(kHopOfA, kLauncher);
  EXPECT_GT(chance_of_a(kOtherLauncher), 0.95);
}

TEST_F(TwoSenders, ARouteThatStaysWhileOneLinkIsClosedDidNotGoByThatLink) {
  close_from_10_to_20_seconds(kHopOfA, kLauncher);
  EXPECT_LT(chance_of_a(kLauncher), 0.05);
}

}  // namespace
}  // namespace larkspur::lab
