#include "relay/containers/open_entries.hpp"

#include <random>

#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kSalt = 7;
constexpr std::size_t kLarge = 1000;

void append(NaivePool& pool, OpenEntries& open, Minute expiry) {
  const Position position = pool.end();
  pool.append(Transaction::checked_earlier(make({.nonce = position, .expiry = expiry})), false);
  open.add(position, entry_at(pool, position));
}

void change_some_fates(NaivePool& pool, OpenEntries& open, std::mt19937_64& random) {
  for (int count = 0; count < 300; ++count) {
    const Position position = random() % pool.end();
    const PoolEntry entry = entry_at(pool, position);
    if (!entry.present) continue;
    entry.fate == Fate::kOpen ? open.remove(position, entry) : open.add(position, entry);
    pool.settle(position, entry.fate == Fate::kOpen ? Fate::kReplaced : Fate::kOpen);
  }
}

TEST(OpenEntries, APassInStepsFindsWhatAPlainOneDoesAndReadsNothingThatIsSettled) {
  std::mt19937_64 random(1);
  NaivePool pool;
  OpenEntries open(pool, kLarge);
  for (Minute minute = kToday; minute < kToday + 12; ++minute) {
    for (int count = 0; count < 200; ++count) append(pool, open, minute + (random() % 50 == 0 ? 6 : 4));
    change_some_fates(pool, open, random);
    pool.expire(minute);
    open.expire(minute);

    const auto wanted = [&](Minute expiry) { return expiry % 3 != minute % 3; };
    const Position from = random() % pool.end();
    const Position to = from + random() % (pool.end() - from + 1);
    std::vector<Position> expected;
    scan(pool, from, to, [&](Position position, const PoolEntry& entry) {
      if (entry.fate == Fate::kOpen && wanted(entry.expiry)) expected.push_back(position);
      return true;
    });
    std::vector<Position> found;
    const auto visit = [&](Position position, const PoolEntry& entry) {
      EXPECT_EQ(entry.fate, Fate::kOpen);
      if (wanted(entry.expiry)) found.push_back(position);
      return random() % 20 != 0;
    };
    for (Position cursor = from; cursor < to;) EXPECT_LE(open.scan(wanted, cursor, to, 30, visit), 30U);
    EXPECT_EQ(found, expected);
  }
}

TEST(OpenEntries, DigestsThatAreKeptUpToDateAreThoseOfAFreshStart) {
  std::mt19937_64 random(1);
  NaivePool pool;
  OpenEntries open(pool, kLarge);
  while (pool.end() < 3500) append(pool, open, static_cast<Minute>(kToday + pool.end() / 400));
  for (int step = 0; step < 4; ++step) {
    EXPECT_LT(open.digests(kSalt).size(), open.minutes().size());
    open.digest(pool.end(), 1000);
    change_some_fates(pool, open, random);
  }
  EXPECT_EQ(open.digests(kSalt).size(), open.minutes().size());
  EXPECT_EQ(open.digests(kSalt), OpenEntries(pool, kLarge).digests(kSalt));
  EXPECT_NE(open.digests(kSalt), open.digests(kSalt + 1));
}

TEST(SetDigest, TellsApartSetsWhoseIdsHaveTheSameXorAndTheSameSum) {
  const auto hash_of = [](std::initializer_list<std::uint64_t> ids) {
    SetDigest digest;
    for (const std::uint64_t id : ids) digest.change({id, id}, +1);
    return digest.hash(kSalt);
  };
  EXPECT_EQ(hash_of({4, 7}), hash_of({7, 4}));
  EXPECT_NE(hash_of({4, 7}), hash_of({5, 6}));
}

}  // namespace
}  // namespace larkspur::testing
