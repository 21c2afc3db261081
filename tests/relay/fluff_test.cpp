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

TEST(Fluff, APusherThatFailsAgainIsLeftOutForLonger) {
  Star star;
  star.feeds[0]->back.tamper = withhold_bodies;
  const auto seconds_out = [&] {
    for (int second = 0; second < 20 && star.pushed_by(0) != 0; ++second) star.load(1s);
    int seconds = 0;
    for (; seconds < 200 && star.pushed_by(0) == 0; ++seconds) star.network.run(1s);
    return seconds;
  };
  EXPECT_NEAR(seconds_out(), 30, 2);
  EXPECT_NEAR(seconds_out(), 60, 2);
}

TEST(Fluff, OfOnlyTwoPushersOneIsWitnessEnoughAgainstTheOther) {
  Star star;
  for (TestLink* feed : std::span(star.feeds).subspan(2)) star.network.hang_up(*feed);
  star.feeds[0]->back.tamper = withhold_bodies;
  star.load(kPromised);
  EXPECT_EQ(star.pushed_by(0), 0);
}

TEST(Fluff, AHomeNodeOffersWhatAPeerAsksItToPush) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& source = network.script(node, kOutbound);
  TestLink& greedy = network.script(node, kOutbound);
  network.say(greedy, wire::Subscribe{.push = wire::kAllSlices});
  network.say(source, wire::Bodies{payments(0, 100)});
  network.run(1s);
  EXPECT_FALSE(greedy.out.all<wire::Offer>().empty());
  EXPECT_TRUE(greedy.out.all<wire::Bodies>().empty());
}

TEST(Fluff, TheFirstSubscriptionReachesBackToTheStartOfTheLink) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.inject(node, {payment(1)});
  network.say(link, wire::Subscribe{.offer = wire::kAllSlices});
  network.run(1s);
  EXPECT_TRUE(link.out.carried<wire::Offer>(payment(1)));
}

TEST(Fluff, APublicNodeWithFewPublicPeersHearsFromHomeNodesWithoutWaitingForATally) {
  TestNetwork network;
  TestNode& bridge = network.add(home());
  TestNode& left = network.add(listening());
  TestNode& right = network.add(listening());
  for (TestNode* side : {&left, &right}) network.dial(bridge, *side);
  network.run(kSettle);
  for (const RawTx& raw : payments(0, 20)) network.inject(left, {raw});
  network.run(500ms);
  EXPECT_GT(bridge.pool.count(), 0);
  EXPECT_EQ(right.pool.count(), bridge.pool.count());
}

TEST(Fluff, ANodeThatStartsManyFluffsAtOncePushesMostOfThemToOnePeer) {
  TestNetwork network;
  TestNode& node = network.add(diffuser());
  const auto peers = network.scripts(node, kOutbound, 8);
  network.say(*peers[0], wire::Stem{payments(0, 200)});
  network.run(10ms);
  std::size_t bodies = 0;
  for (const TestLink* peer : peers) {
    for (const wire::Bodies& batch : peer->out.all<wire::Bodies>()) bodies += batch.transactions.size();
  }
  EXPECT_EQ(bodies, 200 + 7 * tuning::kWalletBurst);
}

TEST(Tallies, APeerThatNeverItemizesIsStillOfferedWhatItDidNotAccountFor) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& source = network.script(node, kOutbound);
  TestLink& mute = network.script(node, kOutbound);
  network.say(source, wire::Bodies{payments(0, 20)});
  for (std::uint8_t number = 0; number < 4; ++number) {
    network.run(kSettings.tally_period);
    network.say(mute, wire::Tally{.number = number, .buckets = {1}});
  }
  ASSERT_GT(node.pool.count(), 0);
  for (const RawTx& raw : payments(0, 20)) EXPECT_EQ(mute.out.fluffed(raw), node.has(raw));
}

TEST(Tallies, APeerThatAsksAboutAForgottenOneIsToldToCatchUp) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& slow = network.script(node, kInbound);
  network.say(slow, wire::Subscribe{.tallies = true});
  network.inject(node, {payment(1)});
  network.run(kSettle);
  network.say(slow, wire::Itemize{slow.out.all<wire::Tally>().at(0).number, {0}});
  network.run(1ms);
  EXPECT_EQ(slow.out.all<wire::ResyncHint>().size(), 1);
}

TEST(Fluff, ANodeWhoseOwnStemsHadToWaitPushesAFluffToOnePeer) {
  TestNetwork network;
  TestNode& node = network.add(diffuser());
  const auto peers = network.scripts(node, kOutbound, 8);
  network.run(kSettle);
  for (TestLink* peer : peers) peer->out.frozen = true;
  network.submit(node, payment(1));
  network.run(300ms);
  for (TestLink* peer : peers) peer->out.frozen = false;
  network.run(10ms);
  network.say(*peers[0], wire::Stem{{payment(2)}});
  network.run(10ms);
  EXPECT_EQ(std::ranges::count_if(peers, [](const TestLink* peer) { return peer->out.fluffed(payment(2)); }),
            1);
}

TEST(Fluff, APeerThatOffersMuchAndAnswersNothingDoesNotPutTheNodeBehind) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kOutbound);
  for (std::uint64_t first = 0; first < 5000; first += 1000)
    network.say(link, offer_of(payments(first, 1000)));
  EXPECT_FALSE(network.run_until([&] { return node.relay->status(network.now(node)).behind; }, kPromised));
}

TEST(Tallies, ANodeThatIsBehindAsksItsPeersToCatchUpAndDoesNotOfferThemEachEntry) {
  Star star;
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 6000;
  star.load(20s);
  TestLink& empty = star.network.script(star.leaf, kOutbound);
  for (int turn = 0; turn < 5; ++turn) {
    star.load(kSettings.tally_period);
    ASSERT_TRUE(star.leaf.relay->status(star.network.now(star.leaf)).behind);
    star.network.say(empty, wire::Tally{});
  }
  EXPECT_TRUE(empty.out.all<wire::Offer>().empty());
}

TEST(Tallies, APeerThatLacksMoreThanOneOfferCanNameIsToldToCatchUp) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& source = network.script(node, kOutbound);
  TestLink& empty = network.script(node, kOutbound);
  for (std::uint64_t first = 0; first < 10'000; first += 100)
    network.say(source, wire::Bodies{payments(first, 100)});
  network.run(kSettings.tally_period);
  network.say(empty, wire::Tally{});
  network.run(kSettings.tally_period);
  ASSERT_GT(node.pool.count(), wire::kMaxShortIds);
  EXPECT_EQ(empty.out.all<wire::ResyncHint>().size(), 1);
}

TEST(Fluff, OutboundPeersThatGetNoPushAtTheStartGetAnOfferUnasked) {
  TestNetwork network;
  Settings settings = diffuser();
  settings.launch_pushes = 3;
  TestNode& node = network.add(settings);
  const auto peers = network.scripts(node, kOutbound, 8);
  network.say(*peers[0], wire::Stem{{payment(1)}});
  network.run(10ms);
  for (const TestLink* peer : peers) EXPECT_TRUE(peer->out.fluffed(payment(1)));
}

TEST(Fluff, APeerWhoseLinkIsFarBehindIsOfferedWhatItWouldBePushed) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Subscribe{.push = wire::kAllSlices});
  link.out.frozen = true;
  network.inject(node, {payment(1)});
  network.run(2s);
  link.out.frozen = false;
  network.run(10ms);
  EXPECT_TRUE(link.out.carried<wire::Offer>(payment(1)));
  EXPECT_FALSE(link.out.carried<wire::Bodies>(payment(1)));
}

}  // namespace
}  // namespace larkspur::testing
