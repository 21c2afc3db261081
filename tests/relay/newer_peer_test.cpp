// A relay beside a newer node, which states features and sends messages that this one does not know.
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(NewerPeer, ALinkHasTheFeaturesThatBothEndsState) {
  TestNetwork network;
  Settings settings = listening();
  settings.features = 0b0011;
  TestNode& older = network.add(settings);
  settings.features = 0b1110;
  TestNode& newer = network.add(settings);
  network.dial(newer, older);
  network.run(1s);
  for (const TestNode* node : {&older, &newer}) {
    EXPECT_EQ(node->relay->status(network.now(*node)).peers.at(0).features, 0b0010);
  }
}

TEST(NewerPeer, UnknownMessagesAreSkippedAndKeepTheLinkAliveWithinItsBudget) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kOutbound);
  link.keeps_alive = false;
  for (int second = 0; second < 60; ++second) {
    network.say(link, wire::Unknown{.fields = Bytes(15'000)});
    network.run(1s);
  }
  EXPECT_TRUE(link.open);
  for (std::int64_t sent = 0; sent <= tuning::kMostSavedUp + tuning::kMostOverdrawn; sent += 60'000)
    network.say(link, wire::Unknown{.fields = Bytes(60'000)});
  EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved);
}

TEST(NewerPeer, UnknownMessagesMayComeBeforeHelloButDoNotStandInForIt) {
  TestNetwork network;
  Relay& relay = *network.add(listening()).relay;
  Now now{network.time(), kToday};
  relay.connected(now, PeerId{}, {});
  for (int second = 0; second < 5; ++second) {
    relay.receive(now, PeerId{}, wire::Unknown{});
    relay.tick(now);
    ASSERT_FALSE(relay.poll_drop());
    now.time += 1100ms;
  }
  relay.tick(now);
  EXPECT_EQ(relay.poll_drop().value().why, Drop::Why::kSilent);
}

}  // namespace
}  // namespace larkspur::testing
