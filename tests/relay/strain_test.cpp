// A home node whose connections each carry little, as on a lossy line:
// relay/fluff/exchange/subscriptions.hpp.
#include <gtest/gtest-spi.h>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

constexpr std::size_t kHeavy = 2000;

// The feeds have round trips of 30 to 135 ms, and the hubs know nothing of each other.
struct FarStar : Star {
  FarStar() : Star(home(), 0) {
    for (int hub = 0; hub < 8; ++hub) {
      TestLink* feed = feeds.emplace_back(&network.dial(leaf, *hubs.emplace_back(&network.add(listening()))));
      feed->out.latency = 15ms;
      feed->back.latency = 15ms + hub * 15ms;
    }
    network.run(kSettle);
  }
  // Each carries a fixed amount in a round trip, as TCP does at a given loss. Together that is 780 kB/s.
  void lose_packets() {
    for (TestLink* feed : feeds)
      feed->back.bytes_per_second = 6500 * 1s / (feed->out.latency + feed->back.latency);
  }
  std::vector<int> shares() const {
    std::vector<int> slices;
    while (slices.size() < feeds.size()) slices.push_back(std::popcount(pushed_by(slices.size())));
    return slices;
  }
};

const std::vector<int> kUsualShares{15, 15, 15, 15, 0, 0, 0, 0};

TEST(KnownIssue, EveryLinkTakesAShareByItsRoundTripUntilTheSpikeIsOver) {
  FarStar star;
  star.lose_packets();
  star.load(5s, kHeavy);
  const std::vector<int> shares = star.shares();
  EXPECT_TRUE(std::ranges::is_sorted(shares, std::greater()));
  EXPECT_LE(shares.front(), 15);
  EXPECT_GT(shares.front(), 2 * shares.back());
  EXPECT_GT(shares.back(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(star.reaches_leaf(star.load(3s, kHeavy), 1s)), "reaches_leaf");
  EXPECT_TRUE(star.network.nobody_was_dropped());

  star.network.run(tuning::kStrainLasts + 1s);
  EXPECT_EQ(star.shares(), kUsualShares);
}

TEST(Strain, NearLinksThatCarryTooLittleForTheirSharesAreGivenLess) {
  FarStar star;
  for (TestLink* feed : std::span(star.feeds).first(2)) feed->back.bytes_per_second = 70'000;
  star.load(6s, kHeavy);
  const std::vector<int> shares = star.shares();
  EXPECT_LT(std::max(shares[0], shares[1]), shares[2]);
  EXPECT_GT(std::min(shares[0], shares[1]), 0);
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

TEST(Strain, NeitherHeavyTrafficNorOneLatePeerBringsItAbout) {
  FarStar star;
  star.feeds[7]->back.latency = 1s;
  star.load(3s, kHeavy);
  EXPECT_EQ(star.shares(), kUsualShares);
}

TEST(Strain, NorDoTwoPeersThatLosePower) {
  FarStar star;
  star.load(3s, kHeavy);
  star.feeds[6]->back.frozen = star.feeds[7]->back.frozen = true;
  star.load(3s, kHeavy);
  EXPECT_EQ(star.shares(), kUsualShares);
}

TEST(Strain, NorDoLatePeersWhileTrafficIsLight) {
  FarStar star;
  star.feeds[6]->back.latency = star.feeds[7]->back.latency = 1s;
  star.load(4s);
  EXPECT_EQ(star.shares(), kUsualShares);
}

// The nearest peer leaves a payment of its own share out, offers it, and sits on the request.
TEST(Strain, APusherThatLeavesAPaymentOutCannotAlsoKeepOthersFromBeingAskedForIt) {
  FarStar star;
  star.feeds[6]->back.latency = star.feeds[7]->back.latency = 400ms;
  star.load(3s, kHeavy);
  ASSERT_NE(star.shares(), kUsualShares);
  std::uint64_t nonce = 1ULL << 50;
  while ((wire::slice_of(payment(nonce).id().short_id()) & star.pushed_by(0)) == 0) ++nonce;
  const RawTx hidden = payment(nonce);
  star.feeds[0]->back.tamper = [&](wire::Message& message) {
    if (auto* bodies = std::get_if<wire::Bodies>(&message)) {
      std::erase_if(bodies->transactions, [&](const RawTx& raw) { return raw.id() == hidden.id(); });
      bodies->ends = wire::Bodies::Ends::kNothing;
    }
    return true;
  };
  star.network.say(*star.feeds[0], offer_of({hidden}));
  star.spread({hidden});
  star.load(tuning::kHomeOfferWait + tuning::kStrainedQueueing + 300ms, kHeavy);
  EXPECT_TRUE(star.leaf.has(hidden));
}

}  // namespace
}  // namespace larkspur::testing
