// What a node does with the round trips that it measures.
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

// A home node, and a public node at each of these one-way distances.
struct Feeders {
  explicit Feeders(const std::vector<Duration>& distances) {
    for (const Duration distance : distances) {
      TestLink& link = network.dial(leaf, network.add(listening()));
      link.out.latency = link.back.latency = distance;
      links.push_back(&link);
    }
    network.run(5s);
  }
  std::vector<bool> pushers() const {
    std::vector<bool> pushing;
    wire::Slices covered = 0;
    for (const TestLink* link : links) {
      const wire::Subscribe subscription = subscription_on(*link);
      pushing.push_back(subscription.push != 0);
      covered ^= subscription.push;
    }
    EXPECT_EQ(covered, wire::kAllSlices);
    return pushing;
  }

  TestNetwork network;
  TestNode& leaf = network.add(home());
  std::vector<TestLink*> links;
};

TEST(Distance, TheFourNearestPeersPushAndTheFifthOffers) {
  const Feeders feeders({20ms, 150ms, 20ms, 60ms, 170ms, 20ms, 180ms, 20ms});
  EXPECT_EQ(feeders.pushers(), std::vector({true, false, true, false, false, true, false, true}));
  for (const TestLink* link : feeders.links)
    EXPECT_EQ(subscription_on(*link).offer, link == feeders.links[3] ? wire::kAllSlices : 0);
}

TEST(Distance, ANearPeerThatSaysItHearsLateIsPassedOver) {
  Feeders feeders({20ms, 20ms, 20ms, 20ms, 20ms, 40ms, 50ms, 60ms});
  feeders.network.say(*feeders.links[2], wire::Status{.distance_centiseconds = 28});
  feeders.network.run(1s);
  EXPECT_EQ(feeders.pushers(), std::vector({true, true, false, true, true, false, false, false}));
}

TEST(Distance, APeerThatIsOnlyALittleSoonerTakesNobodysSeat) {
  Feeders feeders({20ms, 20ms, 20ms, 20ms, 25ms, 25ms, 25ms, 25ms});
  const std::vector<bool> before = feeders.pushers();
  const auto pusher = static_cast<std::size_t>(std::ranges::find(before, true) - before.begin());
  feeders.network.say(*feeders.links[pusher], wire::Status{.distance_centiseconds = 1});
  feeders.network.run(1s);
  EXPECT_EQ(feeders.pushers(), before);
}

TEST(Distance, InboundPeersCannotChangeTheDistanceThatAPublicNodeStates) {
  TestNetwork network;
  TestNode& hub = network.add(listening());
  TestLink& upstream = network.dial(hub, network.add(listening()));
  upstream.out.latency = upstream.back.latency = 100ms;
  const TestLink& leaf = network.dial(network.add(home()), hub);
  network.run(5s);
  for (int stranger = 0; stranger < 8; ++stranger) {
    TestLink& near = network.dial(network.add(listening()), hub);
    near.out.latency = near.back.latency = 1ms;
    network.run(1s);
  }
  EXPECT_EQ(leaf.back.all<wire::Status>().back().distance_centiseconds, 20);
}

// From an own payment's first stem to its second, when every first hop swallows it.
Duration patience(const std::vector<Duration>& distances) {
  Feeders feeders(distances);
  for (TestLink* link : feeders.links) {
    link->out.tamper = [&sent = link->out.log, &feeders](wire::Message& message) {
      if (!std::holds_alternative<wire::Stem>(message)) return true;
      sent.push_back({feeders.network.time(), message});
      return false;
    };
  }
  EXPECT_TRUE(feeders.network.submit(feeders.leaf, payment(1)));
  feeders.network.run(10s);
  std::vector<Time> stems;
  for (const TestLink* link : feeders.links) {
    if (const auto at = link->out.carried<wire::Stem>(payment(1))) stems.push_back(*at);
  }
  std::ranges::sort(stems);
  return stems.at(1) - stems.at(0);
}

TEST(Distance, ASenderWaitsLongerOnSlowLinksButAFewPeersCannotMakeIt) {
  const Duration usual = tuning::kOriginEmbargo + 300ms;
  EXPECT_LT(patience({20ms, 20ms, 20ms, 20ms, 20ms, 900ms, 900ms, 900ms}), usual);
  EXPECT_GE(patience(std::vector<Duration>(8, 300ms)), tuning::kOriginEmbargo + 2 * 300ms);
  EXPECT_LT(patience(std::vector<Duration>(8, 900ms)), usual + 2 * 900ms);
}

}  // namespace
}  // namespace larkspur::testing
