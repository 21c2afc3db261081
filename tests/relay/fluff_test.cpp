// The fluff as a whole, and its sending side: relay/fluff/fluff.hpp and relay/fluff/exchange/feed.hpp.
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Fluff, EveryDesignTakesEachNodesPaymentToEveryPool) {
  for (const char* name : {"default", "quick-textbook", "textbook", "diffusion", "no-stem"}) {
    Star star(home(design(name)));
    star.hubs.push_back(&star.leaf);
    for (TestNode* node : star.hubs) star.network.submit(*node, payment(star.nonce++));
    const auto everywhere = [&] {
      return std::ranges::all_of(star.hubs,
                                 [&](const TestNode* node) { return node->pool.count() == star.nonce; });
    };
    const bool slow = longest(lab::stem_design(design(name)).embargo.value_or(Delay{})) > kPromised;
    EXPECT_TRUE(star.network.run_until(everywhere, slow ? 5min : kPromised)) << name;
    EXPECT_TRUE(star.network.nobody_was_dropped()) << name;
  }
}

TEST(Fluff, AHomeNodeGetsEachBodyOnceAndLittleElse) {
  Star star;
  for (int round = 0; round < 1000; ++round, star.network.run(20ms))
    star.network.inject(*star.hubs[round % 7 + 1], payments(round * 8, 8));
  const auto all = payments(0, 8000);
  EXPECT_TRUE(star.reaches_leaf(all, 1s));
  std::size_t bytes = 0;
  std::size_t bodies = 0;
  for (const TestLink* feed : star.feeds) {
    bytes += feed->out.bytes + feed->back.bytes;
    bodies += bodies_in(feed->back);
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

TEST(Fluff, WhatANewSliceReachesBackForIsOfferedThoughPushesFillTheLink) {
  Star star;
  TestLink& watcher = star.network.script(*star.hubs[0], kInbound);
  watcher.out.bytes_per_second = 200'000;
  star.network.say(watcher, wire::Subscribe{.push = wire::kAllSlices & ~wire::Slices{1}});
  star.load(1500ms, 1500);
  star.network.say(watcher, wire::Subscribe{.push = wire::kAllSlices});
  star.load(1s, 1500);
  EXPECT_GT(ids_in<wire::Offer>(watcher.out), 0);
}

TEST(Fluff, AHomeNodeTakesNoBodyThatItDidNotInviteAndNoStem) {
  Star star;
  const auto all = payments(0, 200);
  star.network.say(*star.feeds[0], wire::Stem{all});
  EXPECT_EQ(star.leaf.pool.count(), 0);
  star.network.say(*star.feeds[0], wire::Bodies{all});
  EXPECT_GT(star.leaf.pool.count(), 0);
  for (const RawTx& raw : all)
    EXPECT_EQ(star.leaf.has(raw), (wire::slice_of(raw.id().short_id()) & star.pushed_by(0)) != 0);
}

TEST(Fluff, APublicNodeWithFewOutboundPeersHearsFromHomeNodesWithoutWaitingForATally) {
  TestNetwork network;
  TestNode& bridge = network.add(home());
  TestNode& left = network.add(listening());
  TestNode& right = network.add(listening());
  for (TestNode* side : {&left, &right}) network.dial(bridge, *side);
  network.run(kSettle);
  network.inject(left, payments(0, 20));
  network.run(500ms);
  EXPECT_GT(bridge.pool.count(), 0);
  EXPECT_EQ(right.pool.count(), bridge.pool.count());
}

TEST(Feed, AHomeNodeOffersWhatAPeerAsksItToPush) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const auto peers = network.scripts(node, kOutbound, 2);
  network.run(1s);
  network.say(*peers[1], wire::Subscribe{.push = wire::kAllSlices});
  network.say(*peers[0], wire::Bodies{payments(0, 100)});
  network.run(1s);
  EXPECT_EQ(ids_in<wire::Offer>(peers[1]->out), 100);
  EXPECT_EQ(bodies_in(peers[1]->out), 0);
}

// A public node, and a scripted peer that has dialled it.
class Feeding : public ::testing::Test {
 protected:
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound, 0, false);
};

TEST_F(Feeding, EachSliceIsPushedOfferedOrLeftOutAsSubscribed) {
  const wire::Subscribe subscription{.push = 0xfffff, .offer = 0xfffff00000};
  network.say(link, subscription);
  network.inject(node, payments(0, 300));
  network.run(1s);
  for (const RawTx& raw : payments(0, 300)) {
    const wire::Slices slice = wire::slice_of(raw.id().short_id());
    EXPECT_EQ(link.out.carried<wire::Bodies>(raw).has_value(), (slice & subscription.push) != 0);
    EXPECT_EQ(link.out.carried<wire::Offer>(raw).has_value(), (slice & subscription.offer) != 0);
  }
  EXPECT_TRUE(std::ranges::is_sorted(link.out.all<wire::Offer>().at(0).ids))
      << "it shows no order of arrival";
}

TEST_F(Feeding, PublicPeersShareAQuickTimerAndHomeNodesASlowerOne) {
  const auto publics = network.scripts(node, kInbound, 2);
  for (TestLink* each : {&link, publics[0], publics[1]})
    network.say(*each, wire::Subscribe{.push = wire::kAllSlices});
  for (const RawTx& raw : payments(0, 50)) {
    const Time start = network.time();
    network.inject(node, {raw});
    network.run(333ms);
    EXPECT_EQ(publics[0]->out.carried<wire::Bodies>(raw), publics[1]->out.carried<wire::Bodies>(raw));
    EXPECT_LE(publics[0]->out.carried<wire::Bodies>(raw).value() - start,
              longest(tuning::kPublicDelay) + 1ms);
    EXPECT_LE(link.out.carried<wire::Bodies>(raw).value() - start, longest(tuning::kHomeDelay) + 1ms);
  }
  link.out.log.clear();
  for (std::uint64_t nonce = 100; nonce < 600; ++nonce, network.run(2ms))
    network.inject(node, {payment(nonce)});
  EXPECT_LE(link.out.all<wire::Bodies>().size(), 1s / tuning::kHomeDelay.least + 1);
}

TEST_F(Feeding, ASliceThatIsNewInASubscriptionReachesBackTwoSeconds) {
  network.say(link, wire::Subscribe{.offer = 1});
  const auto older = payments(0, 100);
  const auto newer = payments(100, 100);
  network.inject(node, older);
  network.run(1s);
  network.inject(node, newer);
  network.run(tuning::kUsualSpread - 100ms);
  link.out.log.clear();
  network.say(link, wire::Subscribe{.push = wire::kAllSlices});
  network.run(1s);
  for (const RawTx& raw : older) EXPECT_FALSE(link.out.fluffed(raw));
  for (const RawTx& raw : newer) EXPECT_EQ(link.out.fluffed(raw), wire::slice_of(raw.id().short_id()) != 1);
}

TEST_F(Feeding, TheFirstSubscriptionReachesBackToo) {
  network.inject(node, {payment(1)});
  network.say(link, wire::Subscribe{.offer = wire::kAllSlices});
  network.run(1s);
  EXPECT_TRUE(link.out.carried<wire::Offer>(payment(1)));
}

TEST_F(Feeding, ASubscriptionThatReachesBackToMoreThanFitsInAnOfferGetsTheNewest) {
  const auto recent = payments(0, wire::kMaxIds + 100);
  network.inject(node, recent);
  network.say(link, wire::Subscribe{.offer = wire::kAllSlices});
  network.run(1s);
  EXPECT_FALSE(link.out.carried<wire::Offer>(recent.front()));
  EXPECT_TRUE(link.out.carried<wire::Offer>(recent.back()));
}

TEST_F(Feeding, APeerIsNotToldOfWhatItHasJustOffered) {
  network.run(1s);
  network.say(link, wire::Subscribe{.offer = wire::kAllSlices});
  network.inject(node, payments(0, 2));
  network.say(link, offer_of({payment(0)}));
  network.run(1s);
  EXPECT_FALSE(link.out.fluffed(payment(0)));
  EXPECT_TRUE(link.out.fluffed(payment(1)));
}

TEST_F(Feeding, APeerThatLagsIsStillPushedToUnlessItSubscribesAgain) {
  network.say(link, wire::Subscribe{.push = wire::kAllSlices});
  for (const bool again : {false, true}) {
    const RawTx raw = payment(again ? 1 : 0);
    link.out.frozen = true;
    network.inject(node, {raw});
    network.run(3s);
    if (again) network.say(link, wire::Subscribe{.push = wire::kAllSlices});
    link.out.frozen = false;
    network.run(10ms);
    EXPECT_EQ(link.out.carried<wire::Offer>(raw).has_value(), again);
    EXPECT_EQ(link.out.carried<wire::Bodies>(raw).has_value(), !again);
  }
}

TEST_F(Feeding, APeerWhoseLinkIsFarBehindIsOfferedWhatItWouldBePushed) {
  network.say(link, wire::Subscribe{.push = wire::kAllSlices});
  link.out.frozen = true;
  network.inject(node, {payment(1)});
  network.run(tuning::kKeepingUp + 1s);
  link.out.frozen = false;
  network.run(10ms);
  EXPECT_TRUE(link.out.carried<wire::Offer>(payment(1)));
  EXPECT_FALSE(link.out.carried<wire::Bodies>(payment(1)));
}

TEST_F(Feeding, RequestsAreAnsweredInOrderAndFreshOnesFirst) {
  using enum wire::Bodies::Ends;
  network.inject(node, payments(0, 2));
  network.say(link, wire::Request{true, {payment(0).id().short_id()}});
  network.say(link, request_for({payment(2)}));
  network.say(link, request_for({payment(1)}));
  network.run(1ms);
  std::vector<std::pair<wire::Bodies::Ends, std::size_t>> answers;
  for (const wire::Bodies& each : link.out.all<wire::Bodies>())
    answers.emplace_back(each.ends, each.transactions.size());
  EXPECT_EQ(answers, (decltype(answers){{kFreshRequest, 0}, {kFreshRequest, 1}, {kBacklogRequest, 1}}));
}

TEST_F(Feeding, ALaunchGoesAtOnceToEveryPublicPeerAndToNoHomeNode) {
  const std::array publics{&network.script(node, kOutbound), &network.script(node, kInbound)};
  network.say(*publics[1], wire::Stem{{payment(1)}});
  network.run(1ms);
  for (const TestLink* peer : publics) EXPECT_TRUE(peer->out.carried<wire::Bodies>(payment(1)));
  EXPECT_FALSE(link.out.fluffed(payment(1)));
}

TEST_F(Feeding, ABusyLauncherSendsEveryCopyThatItsUploadHasRoomForAndAlwaysTwo) {
  const auto peers = network.scripts(node, kOutbound, 8);
  const auto copies_of_launches = [&](std::uint64_t first) {
    const std::vector<RawTx> launched = payments(first, 200);
    network.say(link, wire::Stem{launched});
    network.run(kPromised / 2);
    std::multiset<std::ptrdiff_t> copies;
    for (const RawTx& raw : launched) {
      copies.insert(std::ranges::count_if(
          peers, [&](const TestLink* peer) { return peer->out.carried<wire::Bodies>(raw).has_value(); }));
    }
    return copies;
  };
  Line line{50'000};
  for (TestLink* peer : peers) peer->out.line = &line;
  network.run(1s);
  const auto on_a_thin_line = copies_of_launches(0);
  EXPECT_EQ(*on_a_thin_line.begin(), tuning::kAssuredLaunches);
  EXPECT_LT(on_a_thin_line.count(8), 100);

  for (TestLink* peer : peers) peer->out.line = nullptr;
  EXPECT_EQ(copies_of_launches(200).count(8), 200);
}

}  // namespace
}  // namespace larkspur::testing
