// What two sources can make a sender do by lying in their watermarks.
#include "tests/relay/forged_watermarks.hpp"
#include "tests/relay/heard_sender.hpp"

namespace larkspur::testing {
namespace {

constexpr int kAhead = 200;
constexpr int kBehind = -20;

struct LiedToSender : BusySender {
  // They are the only two that should show the payment.
  void corrupt_its_sources(int step, bool withhold) {
    const ShortId id = secret.id().short_id();
    for (TestLink* feed : feeds) {
      const wire::Subscribe asked = subscription_on(*feed);
      if (((asked.push | asked.offer) & wire::slice_of(id)) != 0)
        forge(*feed, step, withhold ? id : ShortId{});
    }
  }
  bool has_launched() const {
    return std::ranges::any_of(
        feeds, [&](auto* feed) { return feed->out.template carried<wire::Bodies>(secret).has_value(); });
  }

  const RawTx secret = spend(1, 0);
};

TEST(FalseWatermarks, ThatHideASuddenQueueDrawNoSecondHop) {
  LiedToSender world;
  world.corrupt_its_sources(kAhead, /*withhold=*/false);
  for (int step = 0; step < 70; ++step, world.pass(10ms)) {
    for (TestLink* feed : world.feeds) feed->back.latency += 10ms;
    for (TestLink* hop : world.hops) hop->back.latency += 10ms;
  }
  ASSERT_TRUE(world.network.submit(world.leaf, world.secret));
  world.pass(3s);
  EXPECT_TRUE(world.leaf.has(world.secret));
  EXPECT_EQ(stemmed_to(world.hops, world.secret).size(), 1);
  EXPECT_FALSE(world.shown_to_a_peer(world.secret));
}

TEST(FalseWatermarks, OfBothSourcesThatWithholdThePaymentDrawNoFurtherHopAndNoLaunch) {
  for (const int step : {kAhead, 0, kBehind}) {
    LiedToSender world;
    world.corrupt_its_sources(step, /*withhold=*/true);
    ASSERT_TRUE(world.network.submit(world.leaf, world.secret));
    world.pass(400ms);
    ASSERT_TRUE(world.is_out(world.secret) && !world.leaf.has(world.secret));
    world.pass(tuning::kLatestLaunch + 1s);
    EXPECT_TRUE(world.leaf.has(world.secret)) << step;
    EXPECT_FALSE(world.shown_to_a_peer(world.secret)) << step;
  }
}

TEST(FalseWatermarks, ThatFeignAQueueNeitherHoldUpASwallowedPaymentNorMakeItsSenderLaunch) {
  LiedToSender world;
  world.corrupt_its_sources(kBehind, /*withhold=*/false);
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  world.pass(2s);
  ASSERT_TRUE(world.network.submit(world.leaf, world.secret));
  world.pass(1s);
  EXPECT_TRUE(world.is_out(world.secret));
  world.pass(tuning::kLatestLaunch);
  EXPECT_FALSE(world.has_launched());
}

}  // namespace
}  // namespace larkspur::testing
