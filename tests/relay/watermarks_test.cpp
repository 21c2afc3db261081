// How far a node has heard its sources out: relay/fluff/exchange/watermarks.hpp.
#include "tests/relay/forged_watermarks.hpp"

namespace larkspur::testing {
namespace {

std::vector<std::pair<Time, wire::Watermark>> watermarks_on(Pipe& pipe) {
  std::vector<std::pair<Time, wire::Watermark>> found;
  for (auto& [at, message] : pipe.log) {
    if (const auto* watermark = watermark_in(message); watermark != nullptr && *watermark != 0)
      found.emplace_back(at, *watermark);
  }
  return found;
}

Duration unheard(const Star& star) { return star.network.status(star.leaf).unheard_for; }

Duration most_unheard(Star& star, Duration time, std::size_t rate) {
  Duration most{};
  for (; time > 0s; time -= 20ms) {
    star.load(20ms, rate);
    most = std::max(most, unheard(star));
  }
  return most;
}

class Watermarked : public OfEitherKind {};
INSTANTIATE_TEST_SUITE_P(HomeAndPublic, Watermarked, ::testing::Bool());

TEST_P(Watermarked, OnAClearLineTheNodeHasHeardAllUpToNowAlsoWhenTrafficStopsAtOnce) {
  Star star(kind());
  star.load(3s);
  EXPECT_EQ(most_unheard(star, 2s, 400), 0s);
  EXPECT_LE(most_unheard(star, 2s, 0), tuning::kReviewInterval);
}

TEST_P(Watermarked, ASuddenQueueShowsAtOnceAndSoDoesItsEnd) {
  Star star(kind());
  star.load(3s);
  for (TestLink* feed : star.feeds) feed->back.latency += 400ms;
  star.load(600ms);
  EXPECT_GE(unheard(star), 390ms);
  EXPECT_LE(unheard(star), 550ms);
  for (TestLink* feed : star.feeds) feed->back.latency -= 400ms;
  star.load(800ms);
  EXPECT_EQ(unheard(star), 0s);
}

TEST_P(Watermarked, TwoSourcesCanNeitherFeignAQueueNorHideOneNorHideACut) {
  for (const std::string lie : {"feign", "hide", "cut"}) {
    Star star(kind());
    star.load(3s);
    const std::vector<TestLink*> sources = sources_of(star);
    const std::span liars = std::span(sources).first(2);
    for (TestLink* feed : star.feeds) {
      const bool lies = std::ranges::count(liars, feed) > 0;
      if (lies) forge(*feed, lie == "feign" ? -20 : 20);
      if (lie == "hide") feed->back.latency += 400ms;
      if (lie == "cut") feed->back.frozen = !lies;
    }
    star.load(600ms);
    for (int look = 0; look < 10; ++look, star.load(200ms))
      EXPECT_EQ(unheard(star) >= 390ms, lie != "feign") << lie << " " << look;
  }
}

TEST_P(Watermarked, ASourceThatFallsSilentLosesItsSlicesLongBeforeItIsDropped) {
  Star star(kind());
  star.load(3s);
  TestLink& dead = *sources_of(star).front();
  dead.back.frozen = true;
  star.load(tuning::kSilentSource + tuning::kReviewInterval + 20ms);
  EXPECT_EQ(subscription_on(dead), wire::Subscribe{});
  EXPECT_EQ(sources_of(star).size(), tuning::kUsualSources);
}

TEST_P(Watermarked, NoSliceMovesForAPauseOfTheNetworkOrOfTheLineOrForUnevenDelays) {
  Star star(kind());
  const auto moves = [&] {
    std::size_t count = 0;
    for (const TestLink* feed : star.feeds) count += feed->out.all<wire::Subscribe>().size();
    return count;
  };
  star.load(3s);
  const std::size_t before = moves();
  star.network.run(6s);
  star.load(3s);
  for (const bool frozen : {true, false}) {
    for (TestLink* feed : star.feeds) feed->back.frozen = frozen;
    star.load(500ms);
  }
  EXPECT_EQ(moves(), before);

  TestLink& uneven = *sources_of(star).front();
  for (const Duration delay : {150ms, 300ms, 450ms, 450ms, 450ms}) {
    for (const Duration latency : {delay, Duration{10ms}}) {
      uneven.back.latency = latency;
      star.load(460ms);
      EXPECT_NE(subscription_on(uneven), wire::Subscribe{});
    }
  }
}

TEST(Watermarks, ASourceWhoseFeedLagsSaysByHowMuch) {
  Star star;
  star.load(3s);
  for (TestLink* feed : star.feeds) feed->back.frozen = true;
  star.load(900ms, 2000);
  for (TestLink* feed : star.feeds) feed->back.frozen = false;
  TestLink& pusher =
      **std::ranges::find_if(star.feeds, [](auto* feed) { return subscription_on(*feed).push; });
  const auto before = watermarks_on(pusher.back);
  star.network.run(100ms);
  const auto after = watermarks_on(pusher.back);
  ASSERT_GT(after.size(), before.size() + 1);
  const auto age = [&](const auto& each) {
    return each.first - before.back().first - (each.second - before.back().second) * wire::kWatermarkUnit;
  };
  EXPECT_GE(age(after[before.size()]), 400ms);
  EXPECT_LE(age(after.back()), wire::kWatermarkUnit);
}

TEST(Watermarks, StayTrueWhenTheyWrapAround) {
  Star star(home(), 3);
  star.network.run(UINT16_MAX * wire::kWatermarkUnit - kSettle - 4s);
  star.load(3s);
  EXPECT_EQ(most_unheard(star, 2s, 400), 0s);
  const auto all = watermarks_on(star.feeds[0]->back);
  EXPECT_LT(all.back().second, all.front().second);
}

TEST(Watermarks, AQuietNetworkSendsNoBareOnesAndGoesByAnswers) {
  Star star;
  for (int second = 0; second < 5; ++second, star.network.run(1s)) star.spread(payments(second * 10, 10));
  for (TestLink* feed : star.feeds) {
    for (const wire::Offer& offer : feed->back.all<wire::Offer>()) EXPECT_FALSE(offer.ids.empty());
  }
  EXPECT_LE(most_unheard(star, 3s, 0), 600ms);
  for (TestLink* feed : star.feeds) feed->back.frozen = true;
  star.network.run(1s);
  EXPECT_GE(unheard(star), 950ms);
}

TEST(Watermarks, AnOlderPeerIsSentNoneAndIsHeardByItsAnswers) {
  Settings older = home();
  older.features &= ~wire::kWatermarks;
  Star star(older);
  star.load(3s);
  EXPECT_LE(most_unheard(star, 3s, 400), 600ms);
  for (TestLink* feed : star.feeds) feed->back.latency += 400ms;
  star.load(1s);
  EXPECT_GE(unheard(star), 950ms);

  TestNode& hub = star.network.add(listening());
  TestLink& link = star.network.dial(star.network.add(older), hub);
  star.network.run(3s);
  star.network.inject(hub, payments(0, 1000));
  star.network.run(2s);
  EXPECT_TRUE(link.near->has(payments(0, 1000)));
  EXPECT_TRUE(watermarks_on(link.back).empty());
}

TEST(Watermarks, AreTheSameWhetherOrNotTheSourceHoldsStems) {
  const auto watermarks = [](bool holds) {
    Star star(home(), 3);
    star.load(2s);
    for (TestLink* link : star.mesh) link->out.tamper = lose<wire::Stem>;
    for (const RawTx& raw : payments(1'000'000, holds ? 20 : 0))
      EXPECT_TRUE(star.network.submit(*star.hubs[0], raw));
    star.load(100ms);
    star.network.run(250ms);
    return watermarks_on(star.feeds[0]->back);
  };
  const auto idle = watermarks(false);
  EXPECT_GT(idle.size(), 20);
  EXPECT_EQ(watermarks(true), idle);
}

}  // namespace
}  // namespace larkspur::testing
