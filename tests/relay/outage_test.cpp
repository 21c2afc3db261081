// When a node gives up on silent peers: journal/outages.md.
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

// How many of a home node's eight peers it has dropped, this long after some of them fell silent.
std::ptrdiff_t dropped(std::size_t silent, Duration after) {
  TestNetwork network;
  const auto peers = network.scripts(network.add(home()), Direction::kOutbound, 8);
  for (TestLink* peer : std::span(peers).first(silent)) peer->keeps_alive = false;
  network.run(after);
  return std::ranges::count_if(peers, [](const TestLink* peer) { return peer->dropped.has_value(); });
}

TEST(Outage, MostPeersThatFallSilentTogetherAreReplacedInAboutThreeSeconds) {
  for (const std::size_t silent : {5, 7}) {
    EXPECT_EQ(dropped(silent, tuning::kKeepAlive + tuning::kLateKeepAlive - 1ms), 0);
    EXPECT_EQ(dropped(silent, 3300ms), silent);
  }
}

TEST(Outage, ANodeThatStartsWithOneOfSevenNamedPeersIsNotReadyAtOnceAndKeepsUpOnlyWithFour) {
  TestNetwork network;
  TestNode& node = network.add(home({.named_peers = 7}));
  network.dial(node, network.add(listening()));
  EXPECT_FALSE(network.run_until([&] { return node.relay->ready(network.now(node)); }, 9s));
  for (int more = 0; more < 2; ++more) network.dial(node, network.add(listening()));
  EXPECT_FALSE(network.run_until([&] { return node.relay->keeps_up(network.now(node)); }, 60s));
  EXPECT_TRUE(node.relay->ready(network.now(node)));
  network.dial(node, network.add(listening()));
  EXPECT_TRUE(network.run_until([&] { return node.relay->keeps_up(network.now(node)); }, 1s));
}

TEST(Outage, PeersThatAlsoOweATallyAreReplacedAfterTwoSecondsOfSilenceAndNoSooner) {
  Watched world(home());
  const auto silent = world.outbound().first(7);
  for (TestLink* peer : silent) {
    world.network.say(*peer, wire::KeepAlive{});
    peer->keeps_alive = false;
    peer->hears = nullptr;
  }
  const auto gone = [&] {
    return std::ranges::count_if(silent, [](const TestLink* peer) { return !peer->open; });
  };
  for (Duration waited{}; waited < tuning::kKeepAlive + tuning::kLateKeepAlive - kSlack; waited += 10ms) {
    ASSERT_TRUE(waited > tuning::kTallyPeriod || gone() == 0);
    world.network.say(*world.peers[7], wire::KeepAlive{});
    world.network.run(10ms);
  }
  EXPECT_GT(gone(), 4);
}

TEST(Outage, HalfOfThemOrAllOfThemGetTheUsualTimeSinceThatMayBeOurOwnLine) {
  for (const std::size_t silent : {4, 8}) {
    EXPECT_EQ(dropped(silent, 4900ms), 0);
    EXPECT_EQ(dropped(silent, 5300ms), silent);
  }
}

}  // namespace
}  // namespace larkspur::testing
