// A home node whose download is full, and the order in which a node catches up.
#include <gtest/gtest-spi.h>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

// The leaf's line brings about 400 payments a second.
struct ThinStar : Star {
  explicit ThinStar(std::size_t size = tuning::kOutboundLinks) : Star(home(), size) {
    for (TestLink* feed : feeds) feed->back.line = &download;
    load(2s, 100);
  }
  bool too_thin() const { return leaf.relay->line_too_thin(); }

  Line download{.bytes_per_second = 125'000};
};

TEST(ThinDownload, IsOwnedUpToAndIsOverWhenTheLoadFalls) {
  ThinStar star;
  EXPECT_LT(star.network.status(star.leaf).behind_by, 3s);
  const auto spike = star.load(12s, 1000);
  EXPECT_TRUE(star.too_thin());
  EXPECT_FALSE(star.keeps_up());
  EXPECT_GT(star.network.status(star.leaf).behind_by, 6s);

  star.load(6s, 100);
  EXPECT_FALSE(star.too_thin());
  EXPECT_TRUE(star.reaches_leaf(star.load(1s, 100), 3s));
  EXPECT_FALSE(star.leaf.has(spike));
  EXPECT_FALSE(star.keeps_up());

  EXPECT_TRUE(star.network.run_until([&] { return star.keeps_up(); }, tuning::kPromisedCatchUp));
  EXPECT_TRUE(star.leaf.has(spike));
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

TEST(ThinDownload, IsOverWhenTheLineGrowsThoughTheLoadStays) {
  ThinStar star;
  star.load(8s, 1000);
  ASSERT_TRUE(star.too_thin());
  star.download.bytes_per_second *= 10;
  star.load(10s, 1000);
  EXPECT_TRUE(star.keeps_up());
}

TEST(ThinDownload, IsNotBlamedForAnOutage) {
  Star star;
  star.load(3s, 3000);
  for (TestLink* feed : star.feeds) feed->back.frozen = true;
  EXPECT_FALSE(star.network.run_until([&] { return star.leaf.relay->line_too_thin(); }, 6s));
  EXPECT_TRUE(star.network.status(star.leaf).peers.empty());
}

TEST(ThinDownload, MakesNoOwnPaymentLeaveTwice) {
  ThinStar star;
  star.load(10s, 1000);
  const auto own = payments(1'000'000, 20);
  for (const RawTx& raw : own) ASSERT_TRUE(star.network.submit(star.leaf, raw));
  star.load(8s, 1000);
  for (const TestNode* hub : star.hubs) EXPECT_TRUE(hub->has(own));
  for (const RawTx& raw : own) {
    EXPECT_EQ(stemmed_to(star.feeds, raw).size(), 1);
    for (const TestLink* feed : star.feeds) EXPECT_FALSE(feed->out.fluffed(raw));
  }
}

// Its hop is among the three peers that offer it everything. If one of those is mute, it asks the second hop.
TEST(ThinDownload, ThatLastsForLongerThanTwoNodesAreBelievedMakesNoSenderLaunch) {
  for (const bool one_is_mute : {false, true}) {
    ThinStar star(3);
    star.download.bytes_per_second /= 3;
    star.load(10s, 300);
    const RawTx own = payment(1'000'000);
    ASSERT_TRUE(star.network.submit(star.leaf, own));
    star.network.run(5ms);
    const TestLink* hop = stemmed_to(star.feeds, own).at(0);
    const TestLink* mute = one_is_mute ? star.feeds.at(hop == star.feeds.front() ? 1 : 0) : nullptr;
    for (TestLink* feed : star.feeds) {
      feed->back.tamper = [&own, is_mute = feed == mute](wire::Message& message) {
        // Or its turn would come, and end the wait.
        if (auto* bodies = std::get_if<wire::Bodies>(&message))
          std::erase_if(bodies->transactions, [&](const RawTx& raw) { return raw.id() == own.id(); });
        return !is_mute || lose<wire::Offer>(message);
      };
    }
    star.load(tuning::kPromisedCatchUp + 1s, 300);
    EXPECT_EQ(stemmed_to(star.feeds, own).size() > 1, one_is_mute);
    for (const TestLink* feed : star.feeds) EXPECT_FALSE(feed->out.fluffed(own));
  }
}

// Whatever is in its pool, any peer can request.
TEST(ThinDownload, BringsOwnPaymentsToThePoolNoSoonerThanOthers) {
  ThinStar star;
  star.load(10s, 1000);
  const auto own = payments(1'000'000, 100);
  for (const RawTx& raw : own) ASSERT_TRUE(star.network.submit(star.leaf, raw));
  const auto others = star.load(100ms, 1000);
  star.load(900ms, 1000);
  const auto is_held = [&](const RawTx& raw) { return star.leaf.has(raw); };
  EXPECT_LE(std::ranges::count_if(own, is_held), std::ranges::count_if(others, is_held) + 10);
}

// The second promise counts the sender's own pool too.
TEST(KnownIssue, ALineThatWorksOffASpikeBringsOwnPaymentsNoSooner) {
  ThinStar star;
  star.load(3s, 2000);
  const auto own = payments(1'000'000, 100);
  for (const RawTx& raw : own) ASSERT_TRUE(star.network.submit(star.leaf, raw));
  const auto others = star.load(100ms, 1000);
  star.load(2s, 2000);
  const auto is_held = [&](const RawTx& raw) { return star.leaf.has(raw); };
  star.load(7s, 300);
  ASSERT_LT(std::ranges::count_if(others, is_held), 60);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(std::ranges::count_if(own, is_held), std::ranges::count_if(others, is_held) + 20), "own");
}

TEST(ThinDownload, BringsHardlyAnyBodyTwiceInABurstThatItClearsInSeconds) {
  ThinStar star;
  const auto burst = star.load(3s, 700);
  EXPECT_TRUE(star.reaches_leaf(burst, 3s));
  std::size_t bodies = 0;
  for (const TestLink* feed : star.feeds) bodies += bodies_in(feed->back);
  EXPECT_LT(bodies, star.leaf.pool.count() * 11 / 10);
}

TEST(ThinDownload, ThatSevenPeersFeignMakesNoPaymentLate) {
  Star star;
  star.load(2s);
  for (TestLink* feed : std::span(star.feeds).first(7)) feed->back.bytes_per_second = 10'000;
  std::deque<std::vector<RawTx>> seconds;
  for (int second = 0; second < 20; ++second) {
    seconds.push_back(star.load(1s));
    if (seconds.size() < 8) continue;
    EXPECT_TRUE(star.leaf.has(seconds.front())) << second;
    seconds.pop_front();
  }
}

TEST(KnownIssue, ALineIsNotBlamedForDelaysThatOnePeerDoesNotShare) {
  Star star;
  bool blamed = false;
  star.load(2s);
  for (Duration delay = 500ms; delay < 3s; delay += 100ms) {
    for (TestLink* feed : std::span(star.feeds).first(7)) feed->back.latency = delay;
    star.load(delay < 2500ms ? 200ms : 1000ms);
    blamed |= star.leaf.relay->line_too_thin();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(blamed), "blamed");
}

TEST(CatchUp, BringsTheNewestFirst) {
  const auto all = payments(0, 20'000);
  TestNetwork network;
  TestNode& node = network.add(home());
  std::vector<TestNode*> peers;
  while (peers.size() < 4) peers.push_back(&network.add(listening(), all));
  for (TestNode* peer : peers) network.dial(node, *peer).back.bytes_per_second = 150'000;
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() > all.size() / 4; }, kPromised));
  EXPECT_TRUE(node.has({all.end() - 1500, all.end()}));
}

TEST(CatchUp, BeginsWithWhatWasOnItsWayAsTheNodeLeft) {
  Star star(home(), 4);
  star.load(2s, 1000);
  for (TestLink* feed : star.feeds) star.network.hang_up(*feed);
  const auto on_their_way = star.load(1s, 1000);
  const auto later = star.load(20s, 1000);
  for (TestNode* hub : star.hubs) star.network.dial(star.leaf, *hub).back.bytes_per_second = 100'000;
  ASSERT_TRUE(star.network.run_until([&] { return star.leaf.has(on_their_way); }, kPromised));
  EXPECT_LT(std::ranges::count_if(later, [&](const RawTx& raw) { return star.leaf.has(raw); }), 6000);
  EXPECT_TRUE(star.reaches_leaf(later, tuning::kPromisedCatchUp));
}

TEST(CatchUp, EndsItsListsOnceTheNewestExplainTheRestOfTheirMinute) {
  const auto all = payments(0, 60'000);
  TestNetwork network;
  TestNode& node = network.add(home(), {all.begin(), all.end() - 6000});
  const TestLink& link = network.dial(node, network.add(listening(), all));
  ASSERT_TRUE(network.run_until([&] { return network.status(node).ready; }, kPromised));
  EXPECT_EQ(node.pool.count(), all.size());
  EXPECT_LT(ids_in<wire::Inventory>(link.back), all.size() / 3);
  EXPECT_TRUE(link.out.all<wire::ResyncHint>().empty());
}

TEST(CatchUp, OfAPublicNodeThatMissedAPartOfTheLastSecondsIsPushedOn) {
  TestNetwork network;
  TestNode& source = network.add(listening());
  TestNode& node = network.add(listening());
  TestLink& upstream = network.dial(node, source);
  TestLink& subscriber = network.script(node, Direction::kInbound);
  network.say(subscriber, wire::Subscribe{.push = wire::kAllSlices});
  network.run(1s);
  bool loses_pushes = false;
  upstream.back.tamper = [&](const wire::Message& message) {
    return !loses_pushes || !std::holds_alternative<wire::Bodies>(message);
  };
  for (std::uint64_t step = 0; step < 120; ++step, network.run(100ms)) {
    loses_pushes = step >= 60 && step < 62;
    network.inject(source, payments(step * 200, 200));
  }
  network.run(1s);
  EXPECT_EQ(bodies_in(subscriber.out), source.pool.count());
}

}  // namespace
}  // namespace larkspur::testing
