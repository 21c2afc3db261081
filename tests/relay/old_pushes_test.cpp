// A home node on a congested line, whose pusher brings what it has long held. After a partition, honest ones
// do.
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

class OldPushes : public ::testing::Test {
 protected:
  OldPushes() {
    for (TestLink* feed : star.feeds) feed->back.latency = 500ms;
    star.network.run(5s);
    while (star.pushed_by(pusher) == 0) ++pusher;
    std::ranges::copy_if(held, std::back_inserter(its_share), [&](const RawTx& raw) {
      return (wire::slice_of(raw.id().short_id()) & star.pushed_by(pusher)) != 0;
    });
  }
  void push(std::size_t from, std::size_t count) {
    for (std::size_t index = from; index < from + count; ++index)
      star.network.say(*star.feeds[pusher], wire::Bodies{{its_share.at(index)}});
  }

  const std::vector<RawTx> held = payments(1'000'000, 10'000);
  Star star{home(), tuning::kOutboundLinks, held};
  std::size_t pusher = 0;
  std::vector<RawTx> its_share;
};

TEST_F(OldPushes, CostAPeerItsShareAndNotItsLink) {
  push(0, 1400);
  star.network.run(1s);
  EXPECT_EQ(star.pushed_by(pusher), 0);
  star.network.run(30s);
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

TEST_F(OldPushes, CostItTheLinkIfTheyGoOnAfterItHasLostItsShare) {
  push(0, 1400);
  star.network.run(tuning::kDeadAfter + 1s);
  push(1400, 700);
  EXPECT_EQ(star.feeds[pusher]->dropped, Drop::Why::kUnwanted);  // it may not have heard
}

TEST_F(OldPushes, OfNewPaymentsCostNoLinkWhileWordToStopIsOnItsWay) {
  const wire::Slices share = star.pushed_by(pusher);
  push(0, 1400);
  star.network.run(1s);
  ASSERT_EQ(star.pushed_by(pusher), 0);
  std::int64_t pushed = 0;
  for (std::uint64_t nonce = 2'000'000; pushed < 2 * tuning::kMostOverdrawn; nonce += 200) {
    std::vector<RawTx> news = payments(nonce, 200);
    std::erase_if(news, [&](const RawTx& raw) { return (wire::slice_of(raw.id().short_id()) & share) == 0; });
    for (const RawTx& raw : news) pushed += static_cast<std::int64_t>(raw.size());
    star.network.say(*star.feeds[pusher], wire::Bodies{news});
    ASSERT_FALSE(star.feeds[pusher]->dropped);
  }
}

TEST(LatePushes, OfWhatOthersHaveJustBroughtCostNoLinkWhileWordToStopIsOnItsWay) {
  Star star;
  std::size_t pusher = 0;
  while (star.pushed_by(pusher) == 0) ++pusher;
  const wire::Slices share = star.pushed_by(pusher);
  const auto in_its_share = [&](const RawTx& raw) {
    return (wire::slice_of(raw.id().short_id()) & share) != 0;
  };
  std::vector<RawTx> news;
  std::size_t bytes = 0;
  for (std::uint64_t nonce = 2'000'000; std::cmp_less(bytes, 2 * tuning::kMostOverdrawn); ++nonce) {
    if (const RawTx raw = payment(nonce); in_its_share(raw)) bytes += news.emplace_back(raw).size();
  }
  for (const RawTx& raw : news) star.leaf.pool.append(Transaction::checked_earlier(raw), false);
  for (const RawTx& raw : news) {
    star.network.say(*star.feeds[pusher], wire::Bodies{{raw}});
    ASSERT_FALSE(star.feeds[pusher]->dropped);
  }
}

TEST_F(OldPushes, CostItTheLinkAtOnceIfTheyAreRepeated) {
  for (int turn = 0; turn < 8; ++turn) push(0, 100);
  EXPECT_TRUE(star.feeds[pusher]->dropped);
}

}  // namespace
}  // namespace larkspur::testing
