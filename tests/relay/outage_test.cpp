// When a node gives up on silent peers: journal/outages.md.
#include "tests/relay/star.hpp"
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

TEST(Outage, ANodeThatStartsWithOneOfSevenDiscoveredPeersWaitsLikewiseButOnlyOnce) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const auto keeps_up = [&] { return node.relay->keeps_up(network.now(node)); };
  node.relay->expect_peers(7);
  network.dial(node, network.add(listening()));
  EXPECT_FALSE(network.run_until([&] { return node.relay->ready(network.now(node)); }, 9s));
  for (int more = 0; more < 2; ++more) network.dial(node, network.add(listening()));
  EXPECT_FALSE(network.run_until(keeps_up, 60s));
  network.dial(node, network.add(listening()));
  EXPECT_TRUE(network.run_until(keeps_up, 1s));
  node.relay->expect_peers(20);
  EXPECT_TRUE(keeps_up());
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

// These peers lose power: they hear nothing and say nothing, but their links stay open.
void cut_power(std::span<TestLink* const> links) {
  for (TestLink* link : links) link->out.tamper = link->back.tamper = [](wire::Message&) { return false; };
}

TEST(Outage, PeersThatStallTogetherAreReplaceableWellBeforeTheyAreDroppedAndOneNeverIs) {
  for (const std::size_t dead : {1, 2, 5, 8}) {
    Star star;
    cut_power(std::span(star.feeds).first(dead));
    const auto suspects = [&] { return !star.leaf.relay->replaceable().empty(); };
    EXPECT_EQ(star.network.run_until(suspects, dead == 8 ? 1300ms : 2000ms), dead > 1);
    EXPECT_TRUE(star.network.nobody_was_dropped());
  }
}

TEST(Outage, ReplacingMostPeersEarlyEndsReadyAsTheirSilenceWould) {
  Star star;
  cut_power(std::span(star.feeds).first(5));
  ASSERT_TRUE(star.network.run_until([&] { return star.leaf.relay->replaceable().size() == 5; }, 2700ms));
  star.network.hang_up(*star.feeds[0]);
  EXPECT_FALSE(star.ready());
}

TEST(Outage, ThePeersThatAreLeftAreAllAskedForOffers) {
  Star star;
  std::ranges::stable_partition(star.feeds,
                                [](TestLink* feed) { return subscription_on(*feed) != wire::Subscribe{}; });
  cut_power(std::span(star.feeds).first(3));
  star.network.run(tuning::kTallyPeriod + 500ms);
  for (const TestLink* feed : std::span(star.feeds).subspan(3))
    EXPECT_EQ(subscription_on(*feed).push | subscription_on(*feed).offer, wire::kAllSlices);
}

TEST(Outage, ALaunchThatWentToDeadPeersGoesToANewOneAtOnceAndOneThatGotOutDoesNot) {
  for (const bool dead : {true, false}) {
    Watched world(home());
    ASSERT_TRUE(world.network.submit(world.node, kSecret));
    ASSERT_TRUE(world.network.run_until([&] { return world.node.has(kSecret); }, kPromised));
    for (TestLink* peer : world.outbound()) {
      if (!dead) break;
      peer->keeps_alive = false;
      peer->hears = nullptr;
    }
    world.network.run(10ms);
    for (TestLink* peer : world.outbound().first(dead ? 1 : 8)) world.network.say(*peer, wire::KeepAlive{});
    const TestLink& newcomer = world.add(Direction::kOutbound, 99);
    world.network.run(10ms);
    EXPECT_EQ(newcomer.out.carried<wire::Bodies>(kSecret).has_value(), dead);
  }
}

// It would push all of it to its subscribers, who have it, and they would drop it for that.
TEST(Outage, WhatAReturningNodeBeganToFetchFromAnInboundPeerStaysABacklogOnceItHasDialledAnother) {
  TestNetwork network;
  const std::vector<RawTx> old = payments(0, 3000);
  TestNode& node = network.add(listening());
  const TestLink& inbound = network.dial(network.add(home(), old), node);
  network.script(node, Direction::kOutbound);
  ASSERT_TRUE(network.run_until([&] { return node.has(old); }, kPromised));
  const std::vector<wire::Request> requests = inbound.back.all<wire::Request>();
  EXPECT_GT(2 * std::ranges::count(requests, true, &wire::Request::backlog), std::ssize(requests));
}

}  // namespace
}  // namespace larkspur::testing
