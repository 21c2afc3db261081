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
    LogPages::Page& page = *pages.at(first / LogPages::kPageSize, to);
    std::uint64_t expected = 0;
    scan(pool, first + from, first + to, [&](Position position, const PoolEntry& entry) {
      const auto place = static_cast<unsigned>(position - first);
      if (!entry.backlog && (wire::slice_of(entry.id.short_id()) & slices) != 0)
        expected |= std::uint64_t{1} << place;
      EXPECT_EQ(page.low_id(place), entry.id.low);
      EXPECT_NE(page.load(std::uint64_t{1} << place), 0);
      EXPECT_EQ(page.body(place).id(), pool.body(position).value().id());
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

// A burst of which its peer is pushed a few slices and offered most others. That fills messages of both
// kinds.
std::vector<Bytes> heard_of_a_burst(bool lent) {
  constexpr wire::Subscribe kWanted{.push = 0b1011, .offer = wire::kAllSlices & ~0b10001};
  TestNetwork network;
  Settings settings = listening();
  settings.lends_bodies = lent;
  TestNode& node = network.add(settings);
  TestLink& peer = network.script(node, Direction::kInbound);
  network.say(peer, kWanted);
  const std::vector<RawTx> burst = payments(0, 3 * wire::kMaxIds);
  network.inject(node, burst);
  network.run(2s);

  std::multiset<std::pair<ShortId, bool>> owed;  // and whether as a push
  for (const RawTx& raw : burst) {
    const wire::Slices slice = wire::slice_of(raw.id().short_id());
    if ((slice & (kWanted.push | kWanted.offer)) != 0)
      owed.emplace(raw.id().short_id(), (slice & kWanted.push) != 0);
  }
  decltype(owed) told;
  std::vector<Bytes> heard;
  for (const auto& [at, message] : peer.out.log) {
    const auto* push = std::get_if<wire::Bodies>(&message);
    EXPECT_TRUE(push == nullptr || (push->lent != nullptr) == lent);
    wire::encode(message, heard.emplace_back());
    EXPECT_EQ(heard.back().size(), wire::encoded_size(message));
    const wire::Message arrived = wire::decode(larkspur_chain(), heard.back()).value();
    if (const auto* bodies = std::get_if<wire::Bodies>(&arrived)) {
      for (const RawTx& raw : bodies->transactions) told.emplace(raw.id().short_id(), true);
    } else if (const auto* offer = std::get_if<wire::Offer>(&arrived)) {
      for (const ShortId id : offer->ids) told.emplace(id, false);
    }
  }
  EXPECT_TRUE(told == owed);
  return heard;
}

TEST(Push, TellsEachEntryOnceAndHasTheSameBytesWhenItIsLent) {
  EXPECT_TRUE(heard_of_a_burst(true) == heard_of_a_burst(false));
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
