// What a node asks each peer to tell it, and who loses their place: relay/fluff/exchange/subscriptions.hpp.
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// It still ends each answer, so that it is never overdue.
bool withhold_bodies(wire::Message& message) {
  if (auto* bodies = std::get_if<wire::Bodies>(&message)) bodies->transactions.clear();
  return true;
}

// How many open links push this slice, and how many offer it.
std::pair<int, int> sources_of(const Star& star, unsigned slice) {
  std::pair<int, int> count;
  for (const TestLink* feed : star.feeds) {
    const wire::Subscribe subscription = feed->open ? subscription_on(*feed) : wire::Subscribe{};
    count.first += static_cast<int>(subscription.push >> slice & 1);
    count.second += static_cast<int>((subscription.offer & ~subscription.push) >> slice & 1);
  }
  return count;
}

TEST(Subscriptions, AtHomeEachSliceHasAPusherAndAnotherPeerThatOffersIt) {
  for (const std::size_t peers : {2, 3, 8}) {
    const Star star(home(), peers);
    for (unsigned slice = 0; slice < wire::kSliceCount; ++slice)
      EXPECT_EQ(sources_of(star, slice), std::pair(1, 1));
  }
}

TEST(Subscriptions, InPublicEachSliceHasTwoPushersAndThreeOtherPeersOfferIt) {
  const Star star(listening());
  for (unsigned slice = 0; slice < wire::kSliceCount; ++slice)
    EXPECT_EQ(sources_of(star, slice), std::pair(2, 3));
}

TEST(Subscriptions, InPublicEachSliceHasOnePusherOnlyWhileLaunchesBringNearlyAll) {
  Star star(listening());
  TestLink& launcher = star.network.script(star.leaf, kInbound);
  for (int round = 0; round < 100; ++round, star.network.run(20ms))
    star.network.say(launcher,
                     wire::Bodies{payments(1'000'000 + round * 10, 10), wire::Bodies::Ends::kLaunch});
  for (unsigned slice = 0; slice < wire::kSliceCount; ++slice)
    EXPECT_EQ(sources_of(star, slice), std::pair(1, 4));
  star.load(400ms);
  EXPECT_EQ(sources_of(star, 0), std::pair(2, 3));
}

TEST(Subscriptions, APublicNodeTakesOffersFromHomeNodesOnlyWhileItHasFewPublicPeers) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const TestLink& at_home = network.script(node, kInbound, 0, false);
  const auto offers = [](const TestLink& link) { return link.out.all<wire::Subscribe>().back().offer; };
  for (std::size_t public_peers = 1; public_peers <= tuning::kEnoughOutbound; ++public_peers) {
    const TestLink& listens = network.script(node, kInbound);
    network.run(1s);
    EXPECT_EQ(offers(listens), wire::kAllSlices);
    EXPECT_EQ(offers(at_home), public_peers < tuning::kEnoughOutbound ? wire::kAllSlices : 0);
  }
}

TEST(Subscriptions, AHomeNodeIsSentOffersHalfAsOftenAsPushes) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& pushed = network.script(node, kInbound, 0, false);
  TestLink& offered = network.script(node, kInbound, 0, false);
  network.say(pushed, wire::Subscribe{.push = wire::kAllSlices});
  network.say(offered, wire::Subscribe{.offer = wire::kAllSlices});
  for (const RawTx& raw : payments(0, 300)) {
    network.inject(node, {raw});
    network.run(10ms);
  }
  EXPECT_NEAR(pushed.out.all<wire::Bodies>().size(), 50, 3);
  EXPECT_NEAR(offered.out.all<wire::Offer>().size(), 25, 3);
}

TEST(Subscriptions, ANodeWithNoRoomHasNone) {
  Settings small = home();
  small.pool_bytes = 100 * 300 + larkspur_chain().traits().max_size;
  TestNetwork network;
  TestLink& link = network.dial(network.add(small), network.add(listening()));
  network.run(kSettle);
  EXPECT_EQ(subscription_on(link).push, wire::kAllSlices);
  network.inject(*link.far, payments(0, 200));
  network.run(1s);
  EXPECT_EQ(subscription_on(link), wire::Subscribe{});
}

TEST(Subscriptions, WhatAPusherLeavesOutComesFromTheSecondSourceWithoutATally) {
  Star star;
  star.feeds[0]->back.tamper = withhold_bodies;
  star.spread(payments(0, 20));
  EXPECT_FALSE(star.reaches_leaf(payments(0, 20), 200ms));
  EXPECT_TRUE(star.reaches_leaf(payments(0, 20), tuning::kHomeOfferWait));
  for (const TestLink* feed : star.feeds) EXPECT_FALSE(ids_in<wire::Inventory>(feed->back) > 0);
}

TEST(Subscriptions, ASilentOrSlowPusherLosesItsSlicesAndNothingIsLate) {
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

TEST(Subscriptions, APeerThatLeavesARequestUnansweredOrSpendsItsBudgetLosesItsSlices) {
  for (const bool spends : {false, true}) {
    Star star;
    TestLink& feed = *star.feeds[0];
    feed.back.tamper = lose<wire::Bodies>;
    star.network.say(feed, invented_ids(0, spends ? 0 : wire::kSliceCount));
    while (spends && feed.back.bytes < 2 * tuning::kMostSavedUp)
      star.network.say(feed, wire::Unknown{.fields = Bytes(60'000)});
    star.network.run(2s);
    EXPECT_EQ(star.pushed_by(0), 0);
    EXPECT_TRUE(feed.open);
  }
}

TEST(Subscriptions, AnAnnouncerThatOffersNothingIsReplaced) {
  Star star;
  TestLink* announcer =
      *std::ranges::find_if(star.feeds, [](auto* feed) { return subscription_on(*feed).offer != 0; });
  announcer->back.tamper = lose<wire::Offer>;
  star.load(3s);
  EXPECT_EQ(subscription_on(*announcer), wire::Subscribe{});
  EXPECT_EQ(sources_of(star, 0), std::pair(1, 1));
}

TEST(Subscriptions, ADeadPusherIsDroppedAndOnlyItsSlicesMove) {
  Star star;
  std::vector<wire::Slices> before;
  while (before.size() < star.feeds.size()) before.push_back(star.pushed_by(before.size()));
  star.feeds[0]->back.frozen = true;
  const auto all = star.load(tuning::kDeadAfter + 500ms);
  EXPECT_EQ(star.feeds[0]->dropped, Drop::Why::kSilent);
  for (unsigned slice = 0; slice < wire::kSliceCount; ++slice)
    EXPECT_EQ(sources_of(star, slice), std::pair(1, 1));
  for (std::size_t feed = 1; feed < star.feeds.size(); ++feed)
    EXPECT_EQ(star.pushed_by(feed) & before[feed], before[feed]);
  EXPECT_TRUE(star.reaches_leaf(all, kRepair));
}

TEST(Subscriptions, APusherThatFailsAgainIsLeftOutForLonger) {
  Star star;
  star.feeds[0]->back.tamper = withhold_bodies;
  // The others are far enough away for it to be worth its seat again.
  for (std::size_t feed = 1; feed < star.feeds.size(); ++feed) {
    star.network.say(*star.feeds[feed], wire::Status{.distance_centiseconds = 10});
  }
  const auto seconds_out = [&] {
    for (int second = 0; second < 20 && star.pushed_by(0) != 0; ++second) star.load(1s);
    int seconds = 0;
    for (; seconds < 200 && star.pushed_by(0) == 0; ++seconds) star.network.run(1s);
    return seconds;
  };
  EXPECT_NEAR(seconds_out(), tuning::kDistrust / 1s, 2);
  EXPECT_NEAR(seconds_out(), 2 * tuning::kDistrust / 1s, 2);
}

TEST(Subscriptions, OfOnlyTwoPeersOneThatWithholdsDelaysNothingByHalfASecond) {
  for (const std::size_t withholder : {0, 1}) {
    Star star(home(), 2);
    star.feeds[withholder]->back.tamper = withhold_bodies;
    star.load(kPromised);
    EXPECT_TRUE(star.reaches_leaf(star.load(2s), 500ms));
  }
}

TEST(Subscriptions, PaymentsThatAreGroundToMissAPushersSlicesDoNotCostItThose) {
  Star star;
  std::size_t feed = 0;
  while (star.pushed_by(feed) == 0) ++feed;
  const wire::Slices slices = star.pushed_by(feed);
  for (std::uint64_t round = 0; round < 150; ++round, star.network.run(20ms)) {
    auto ground = payments(round * 10, 10);
    std::erase_if(ground,
                  [&](const RawTx& raw) { return (wire::slice_of(raw.id().short_id()) & slices) != 0; });
    star.spread(ground);
    ASSERT_EQ(star.pushed_by(feed), slices);
  }
}

}  // namespace
}  // namespace larkspur::testing
