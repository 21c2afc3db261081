#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;
// A tally is made, waits out the grace and is itemized; what it exposes is asked for and comes.
const Duration kRepair = kSettings.tally_period + 2 * kSettings.grace + 500ms;

bool withhold_bodies(wire::Message& message) {
  if (std::holds_alternative<wire::Bodies>(message)) message = wire::KeepAlive{};
  return true;
}

// Public nodes that all know each other, and a home node that has dialled them all.
struct Star {
  explicit Star(const Settings& settings = {}, std::uint64_t seed = 0)
      : network(seed), leaf(network.add(home(settings))) {
    while (hubs.size() < 8) {
      TestNode& hub = network.add(listening(settings));
      for (TestNode* other : hubs) network.dial(hub, *other);
      hubs.push_back(&hub);
      feeds.push_back(&network.dial(leaf, hub));
    }
    network.run(kSettle);
  }
  // 400 transactions a second. Returns them.
  std::vector<RawTx> load(Duration duration) {
    const std::uint64_t first = nonce;
    for (const Time end = network.time() + duration; network.time() < end; nonce += 8) {
      network.inject(*hubs[nonce / 8 % 7 + 1], payments(nonce, 8));
      network.run(20ms);
    }
    return payments(first, nonce - first);
  }
  bool reaches_leaf(const std::vector<RawTx>& all, Duration within) {
    network.run(within);
    return leaf.has(all);
  }
  wire::Slices pushed_by(std::size_t feed) const {
    return feeds[feed]->out.all<wire::Subscribe>().back().push;
  }

  TestNetwork network;
  TestNode& leaf;
  std::vector<TestNode*> hubs;
  std::vector<TestLink*> feeds;
  std::uint64_t nonce = 0;
};

TEST(Fluff, EveryDesignTakesEachNodesPaymentToEveryPool) {
  for (const char* name : {"default", "quick-textbook", "textbook", "diffusion", "no-stem"}) {
    Star star(design(name));
    star.hubs.push_back(&star.leaf);
    for (TestNode* node : star.hubs) star.network.submit(*node, payment(star.nonce++));
    const auto everywhere = [&] {
      return std::ranges::all_of(star.hubs,
                                 [&](const TestNode* node) { return node->pool.count() == star.nonce; });
    };
    const bool slow = longest(design(name).relay_embargo) > kPromised;
    EXPECT_TRUE(star.network.run_until(everywhere, slow ? 5min : kPromised)) << name;
    EXPECT_TRUE(star.network.nobody_was_dropped()) << name;
  }
}

TEST(Fluff, AHomeNodeGetsEachBodyOnceAndLittleElse) {
  Star star;
  const auto all = star.load(20s);
  EXPECT_TRUE(star.reaches_leaf(all, 1s));
  std::size_t bytes = 0;
  std::size_t bodies = 0;
  for (const TestLink* feed : star.feeds) {
    bytes += feed->out.bytes + feed->back.bytes;
    for (const wire::Bodies& batch : feed->back.all<wire::Bodies>()) bodies += batch.transactions.size();
    // The tally that the load begins in has too few buckets for what follows it.
    EXPECT_LE(feed->out.all<wire::Itemize>().size(), 1);
  }
  EXPECT_EQ(bodies, all.size());
  EXPECT_LT(bytes, all.size() * 300 * 105 / 100);
}

TEST(Fluff, ADuplicateIsNeitherDeliveredNorForwardedAgain) {
  Star star;
  const auto all = star.load(1s);
  star.network.run(kPromised);
  TestLink& watcher = star.network.script(*star.hubs[0], kInbound);
  star.network.say(watcher, wire::Subscribe{.offer = wire::kAllSlices});
  star.network.inject(*star.hubs[0], all);
  star.network.run(kPromised);
  EXPECT_EQ(star.hubs[0]->pool.end(), all.size());
  EXPECT_TRUE(watcher.out.all<wire::Offer>().empty());
}

TEST(Fluff, ARequestGoesToOnePeerAtATimeAndMovesOnWhenItLapsesOrThePeerLeaves) {
  for (const char* name : {"default", "textbook"}) {
    TestNetwork network;
    TestNode& node = network.add(listening(design(name)));
    const auto peers = network.scripts(node, kOutbound, 3);
    const RawTx wanted = payment(1);
    const auto asked = [&](std::size_t peer) {
      return peers[peer]->out.carried<wire::Request>(wanted).has_value();
    };
    for (TestLink* peer : peers) network.say(*peer, offer_of({wanted}));
    network.run(node.settings.request_timeout - 1ms);
    EXPECT_TRUE(asked(0) && !asked(1) && !asked(2));
    network.run(150ms);
    EXPECT_TRUE(asked(1) && !asked(2));
    network.hang_up(*peers[1]);
    network.run(150ms);
    EXPECT_TRUE(asked(2));
    network.say(*peers[2], wire::Bodies{{wanted}});
    EXPECT_TRUE(node.has(wanted));
  }
}

TEST(Fluff, ASilentOrSlowPusherLosesItsSlicesAndNothingIsLate) {
  for (const bool silent : {true, false}) {
    Star star;
    ASSERT_NE(star.pushed_by(0), 0);
    if (silent) star.feeds[0]->back.tamper = withhold_bodies;
    if (!silent) star.feeds[0]->back.latency = kRepair;
    const auto early = star.load(2s);
    star.load(kPromised - 2s);
    EXPECT_TRUE(star.leaf.has(early));
    EXPECT_EQ(star.pushed_by(0), 0);
    EXPECT_TRUE(star.reaches_leaf(star.load(2s), 500ms));
  }
}

TEST(Fluff, OnePeerCannotOustTheOtherPushersWithTransactionsThatOnlyItHas) {
  Star star;
  TestLink& usurper = star.network.script(star.leaf, kOutbound);
  for (std::uint64_t round = 0; round < 3; ++round) {
    star.network.run(kSettle);
    const auto bait = payments(round * 1000, 200);
    star.network.say(usurper, offer_of(bait));
    ASSERT_TRUE(star.network.run_until(
        [&] { return usurper.out.carried<wire::Request>(bait[0]).has_value(); }, kPromised));
    star.network.say(usurper, wire::Bodies{bait});
    ASSERT_TRUE(star.reaches_leaf(bait, 1s));
    ASSERT_LE(std::popcount(usurper.out.all<wire::Subscribe>().back().push), 4);
  }
}

TEST(Fluff, ADeadPusherIsDroppedAndItsSlicesAreShared) {
  Star star;
  star.feeds[0]->back.frozen = true;
  const auto all = star.load(kSettings.dead_after + 500ms);
  EXPECT_EQ(star.feeds[0]->dropped, Drop::Why::kSilent);
  wire::Slices slices = 0;
  for (std::size_t feed = 1; feed < star.feeds.size(); ++feed) slices ^= star.pushed_by(feed);
  EXPECT_EQ(slices, wire::kAllSlices);
  EXPECT_TRUE(star.reaches_leaf(all, kRepair));
}

TEST(Tallies, OneHonestPeerExposesWhatAllTheOthersHide) {
  for (std::size_t honest = 0; honest < 8; ++honest) {
    TestNetwork network(honest);
    TestNode& leaf = network.add(home());
    std::vector<TestNode*> hubs;
    while (hubs.size() < 8) network.dial(leaf, *hubs.emplace_back(&network.add(listening())));
    for (TestNode* hub : hubs) network.scripts(*hub, kInbound, 4);
    network.run(kSettle);
    const auto hidden = payments(0, 3);
    network.inject(*hubs[honest], hidden);
    for (TestNode* hub : hubs) network.inject(*hub, payments(10, 1000));
    EXPECT_TRUE(network.run_until([&] { return leaf.has(hidden); }, kRepair)) << honest;
  }
}

TEST(Tallies, WhatOnlyAHomeNodeHoldsGetsOut) {
  Star star;
  TestLink& whisperer = star.network.script(star.leaf, kOutbound);
  star.load(3s);
  const auto rare = payments(1'000'000, 200);
  star.network.say(whisperer, wire::Bodies{rare});
  const auto taken = std::ranges::count_if(rare, [&](const RawTx& raw) { return star.leaf.has(raw); });
  ASSERT_GT(taken, 0);
  star.load(kRepair + 1s);
  for (const RawTx& raw : rare) EXPECT_EQ(star.hubs[0]->has(raw), star.leaf.has(raw));
}

TEST(Tallies, AHomeNodeCanBeTheOnlyBridgeBetweenPublicNodes) {
  for (const char* name : {"default", "quick-textbook"}) {
    for (const std::size_t other_public_peers : {0, 8}) {
      TestNetwork network;
      TestNode& bridge = network.add(home(design(name)));
      const std::array sides{&network.add(listening(design(name))), &network.add(listening(design(name)))};
      for (TestNode* side : sides) {
        network.scripts(*side, kInbound, other_public_peers);
        network.dial(bridge, *side);
      }
      network.run(kSettle);
      for (std::uint64_t round = 0; round < 200; ++round, network.run(100ms)) {
        network.inject(*sides[round % 2], payments(round * 20, 20));
        if (round < 100) continue;
        const auto due = payments((round - 100) * 20, 20);
        ASSERT_TRUE(sides[0]->has(due) && sides[1]->has(due)) << name << ' ' << round;
      }
      EXPECT_TRUE(network.nobody_was_dropped());
    }
  }
}

TEST(Fluff, ANodeOnASlowLinkSaysThatItIsBehindAndRecovers) {
  Star star;
  const auto status = [&] { return star.leaf.relay->status(star.network.now(star.leaf)); };
  EXPECT_TRUE(status().ready);
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 6000;  // 40% of the load, in all
  int seconds_behind = 0;
  for (int second = 0; second < 40; ++second) {
    star.load(1s);
    seconds_behind += status().behind && !status().ready ? 1 : 0;
  }
  EXPECT_GE(seconds_behind, 20);
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 0;
  EXPECT_TRUE(
      star.network.run_until([&] { return star.leaf.pool.count() == star.nonce && status().ready; }, 30s));
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

}  // namespace
}  // namespace larkspur::testing
