#include "lab/adversary/spy_ring.hpp"

#include <gtest/gtest.h>

#include "lab/testnet/clients/sent_transactions.hpp"

namespace larkspur::lab {
namespace {

class Spies : public testing::Test {
 protected:
  static Plan with_a_spy() {
    Plan plan{.nodes = std::vector<NodePlan>(100), .submissions = {{}}};
    plan.nodes[kSpy].behaviour.role = Role::kSpy;
    return plan;
  }
  Spies() { sent.add(raw.id(), 0); }

  void hear(NodeIndex from, const wire::Message& message) { ring.heard(++now, kSpy, from, message); }
  std::vector<NodeIndex> launchers() const {
    std::vector<NodeIndex> nodes;
    for (const auto& [tx, seen] : ring.notes()) {
      if (seen.launch) nodes.push_back(seen.from);
    }
    return nodes;
  }

  static constexpr NodeIndex kSpy = 0;
  const RawTx raw = larkspur_tx({1});
  const Plan plan = with_a_spy();
  SentTransactions sent;
  SpyRing ring{plan, sent};
  Duration now{};
};

TEST_F(Spies, TakeABodyForALaunchOnlyIfTheyNeitherSubscribedToItNorAskedForIt) {
  const wire::Slices slice = wire::slice_of(raw.id().short_id());
  ring.sent(kSpy, 1, wire::Subscribe{.push = slice});
  ring.sent(kSpy, 2, wire::Subscribe{.push = ~slice, .offer = slice});
  ring.sent(kSpy, 3, wire::Request{});
  ring.sent(kSpy, 4, wire::Request{});
  hear(4, wire::Bodies{{raw}, wire::Bodies::Ends::kFreshRequest});
  for (const NodeIndex from : {1, 2, 3, 4}) hear(from, wire::Bodies{{raw}});
  EXPECT_EQ(launchers(), (std::vector<NodeIndex>{2, 4}));
}

TEST_F(Spies, KeepLateLaunchesAndStemsButOnlyTheEarliestOffers) {
  for (NodeIndex from = 1; from < 50; ++from) hear(from, wire::Offer{{raw.id().short_id()}});
  hear(60, wire::Bodies{{raw}});
  hear(61, wire::Stem{{raw}, 2});
  EXPECT_EQ(launchers(), std::vector<NodeIndex>{60});
  EXPECT_EQ(ring.notes().size(), kFluffSightingsKept + 2);
  EXPECT_EQ(ring.notes().front().second.hops, 2);
}

}  // namespace
}  // namespace larkspur::lab
