#include "relay/fluff/exchange/log_pages.hpp"

#include <random>

#include "relay/links/body_batch.hpp"
#include "tests/relay/naive_pool.hpp"
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

TEST(LogPages, ShowWhatThePoolDoesWhileItGrowsAndExpires) {
  std::mt19937_64 random(1);
  NaivePool pool;
  LogPages pages(pool);
  Minute minute = kToday;
  for (int step = 0; step < 3000; ++step) {
    const auto expiry = static_cast<Minute>(minute + 1 + random() % 4);
    pool.append(Transaction::checked_earlier(make({.nonce = pool.end(), .expiry = expiry})),
                random() % 8 == 0);
    if (random() % 200 == 0) pool.expire(++minute);

    const Position last = pool.end() - 1 - random() % std::min<Position>(pool.end(), 300);
    const Position first = last - last % LogPages::kPageSize;
    const auto to = static_cast<unsigned>(last - first + 1);
    const auto from = static_cast<unsigned>(random() % to);
    const wire::Slices slices = random();
    LogPages::Page& page = pages.at(first / LogPages::kPageSize, to);
    std::uint64_t expected = 0;
    scan(pool, first + from, first + to, [&](Position position, const PoolEntry& entry) {
      const auto place = static_cast<unsigned>(position - first);
      if (!entry.backlog && (wire::slice_of(entry.id.short_id()) & slices) != 0)
        expected |= std::uint64_t{1} << place;
      EXPECT_EQ(page.low_id(place), entry.id.low);
      EXPECT_EQ(page.body(pool, place).value().id(), pool.body(position).value().id());
      return true;
    });
    ASSERT_EQ(page.in(slices, from, to), expected) << step;
  }
}

TEST(LogPages, ReadEachEntryOnceForAllPeers) {
  NaivePool pool;
  LogPages pages(pool);
  for (const RawTx& raw : payments(0, LogPages::kPageSize))
    pool.append(Transaction::checked_earlier(raw), false);
  for (unsigned peer = 0; peer < 120; ++peer) pages.at(0, std::min(peer, LogPages::kPageSize));
  EXPECT_EQ(pool.entries_read, LogPages::kPageSize);
}

TEST(BodyBatch, GivesItsBodiesInTheOrderOfTheirIds) {
  for (const std::size_t count : {0, 1, 2, 55, 512}) {
    std::vector<RawTx> bodies = payments(count, count);
    BodyBatch batch;
    for (RawTx raw : bodies) batch.add(std::move(raw));
    std::ranges::sort(bodies, {}, [](const RawTx& raw) { return raw.id().fingerprint().low; });
    EXPECT_TRUE(std::ranges::equal(batch.take(), bodies, {}, &RawTx::id, &RawTx::id)) << count;
  }
}

}  // namespace
}  // namespace larkspur::testing
