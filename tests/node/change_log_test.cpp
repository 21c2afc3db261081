#include "node/api/change_log.hpp"

#include <gtest/gtest.h>

#include <random>

#include "tests/relay/naive_pool.hpp"

namespace larkspur::testing {
namespace {

// As the feed's reader, one step at a time.
struct CopyingReader {
  // Returns whether it has caught up.
  bool step(ChangeLog& log, const Pool& pool) {
    if (!log.continues(change, position)) *this = {.change = log.end(), .resets = resets + 1};
    if (change < log.end()) {
      const ChangeLog::Change& next = log[change++];
      if (next.position >= position) return false;
      EXPECT_EQ(copy.contains(next.id), next.fate != Fate::kOpen) << "it is told only what is news to it";
      next.fate == Fate::kOpen ? void(copy.insert(next.id)) : void(copy.erase(next.id));
      return false;
    }
    if (log.advance()) return false;
    if (position == pool.end()) return true;
    if (const PoolEntry entry = entry_at(pool, position); entry.present && entry.fate == Fate::kOpen) {
      const Header header = pool.body(position).value().header();
      log.shown(position, header);
      EXPECT_TRUE(copy.insert(header.id).second);
    }
    log.walked(++position);
    return false;
  }

  std::uint64_t change = 0;
  Position position = 0;
  std::set<TxId> copy;
  int resets = 0;
};

std::set<TxId> open_ids(const Pool& pool) {
  std::set<TxId> ids;
  scan(pool, 0, pool.end(), [&](Position position, const PoolEntry& entry) {
    if (entry.fate == Fate::kOpen) ids.insert(pool.body(position).value().id());
    return true;
  });
  return ids;
}

TEST(ChangeLog, ReadersOfEverySpeedKeepExactCopiesAndOnlyTheSlowStartAgain) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    NaivePool pool;
    ChangeLog log(pool, /*most=*/64);
    std::array<CopyingReader, 3> readers;
    Minute now = kToday;
    for (std::uint64_t step = 1; step <= 3000; ++step) {
      const auto expiry = static_cast<Minute>(now + 1 + random() % 4);
      pool.append(Transaction::checked_earlier(make({.nonce = step, .expiry = expiry})), false);
      const Position position = pool.end() - 1 - random() % std::min<Position>(pool.end(), 100);
      if (const PoolEntry entry = entry_at(pool, position); entry.present) {
        const auto fate = entry.fate == Fate::kOpen ? static_cast<Fate>(1 + random() % 3) : Fate::kOpen;
        pool.settle(position, fate);
        log.touch(position);
        if (fate == Fate::kDeferred && random() % 2 == 0) pool.drop(position);
      }
      if (random() % 200 == 0) pool.expire(++now);
      for (std::size_t index = 0; index < readers.size(); ++index) {
        for (auto turns = random() % (10 >> index); turns > 0; --turns) readers[index].step(log, pool);
      }
      for (std::size_t index = 0; step % 500 == 0 && index < readers.size(); ++index) {
        while (!readers[index].step(log, pool)) {
        }
        ASSERT_EQ(readers[index].copy, open_ids(pool)) << "seed " << seed;
      }
    }
    EXPECT_GT(readers.back().resets, 0);
  }
}

TEST(ChangeLog, ABurstFarLargerThanTheLogDoesNotOutrunTheForemostReader) {
  NaivePool pool;
  ChangeLog log(pool, /*most=*/4);
  CopyingReader reader;
  const auto catch_up = [&] {
    while (!reader.step(log, pool)) {
    }
    return reader.copy.size();
  };
  for (const RawTx& raw : payments(0, 1000)) pool.append(Transaction::checked_earlier(raw), false);
  ASSERT_EQ(catch_up(), 1000U);
  for (Position position = 0; position < 500; ++position) {
    pool.settle(position, Fate::kConfirmed);
    log.touch(position);
  }
  EXPECT_EQ(catch_up(), 500U);
  pool.expire(kToday + 100);
  EXPECT_EQ(catch_up(), 0U);
  EXPECT_EQ(reader.resets, 0);
}

}  // namespace
}  // namespace larkspur::testing
