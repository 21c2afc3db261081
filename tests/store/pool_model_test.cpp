#include <gmock/gmock.h>

#include <unordered_map>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

using State = TxHistory::State;

// Every delivery there ever was, searched from end to end.
struct NaivePool {
  struct Entry {
    Transaction transaction;
    std::int64_t at_ms = 0;
    bool present = true;
    Fate fate = Fate::kOpen;
  };

  template <typename Predicate>
  std::vector<Position> where(const Predicate& wanted) const {
    std::vector<Position> positions;
    for (Position position = 0; position < log.size(); ++position) {
      if (log[position].present && wanted(log[position].transaction)) positions.push_back(position);
    }
    return positions;
  }
  std::vector<TxId> conflicts(const Transaction& with) const {
    std::vector<TxId> ids;
    for (const Position position : where([&](const Transaction& other) {
           return other.conflict_key() == with.conflict_key() && other.sender() == with.sender() &&
                  other.id() != with.id();
         })) {
      ids.push_back(log[position].transaction.id());
    }
    return ids;
  }
  bool shows(Position position, const PoolFilter& filter) const {
    const Transaction& shown = log[position].transaction;
    if (!filter.settled && log[position].fate != Fate::kOpen) return false;
    const auto paying = where([&](const Transaction& other) {
      return other.conflict_key() == shown.conflict_key() && other.sender() == shown.sender() &&
             payee_of(other.raw()) == filter.payee;
    });
    return !filter.payee || !paying.empty();
  }
  void expire(Minute minute) {
    for (const Position position : where([&](const Transaction& one) { return one.expiry() <= minute; })) {
      log[position].present = false;
      expired_through = std::max(expired_through, log[position].transaction.expiry());
    }
  }

  std::vector<Entry> log;
  Minute expired_through = 0;
};

// Returns the length of the run.
std::size_t expect_plain(const DurablePool& pool, Position from) {
  const IdRun run = pool.plain_run(from);
  EXPECT_LE(from + run.size, pool.end());
  for (std::size_t index = 0; index < run.size; ++index) {
    const PoolEntry entry = entry_at(pool, from + index);
    EXPECT_TRUE(entry.present && !entry.backlog && entry.id == run[index]) << from + index;
  }
  return run.size;
}

void expect_same_entry(const DurablePool& pool, const NaivePool& model, Position position) {
  const auto& [transaction, at_ms, present, fate] = model.log[position];
  std::array<PoolEntry, 1> entry;
  pool.read(position, entry);
  ASSERT_EQ(entry[0].present, present);
  ASSERT_EQ(pool.body(position).has_value(), present);
  EXPECT_EQ(pool.find(transaction.id()), present ? std::optional(position) : std::nullopt);
  EXPECT_EQ(pool.conflicts(transaction.header()).empty(), model.conflicts(transaction).empty());
  const ShortId short_id = transaction.id().short_id();
  EXPECT_EQ(pool.find_all(short_id),
            model.where([&](const Transaction& other) { return other.id().short_id() == short_id; }));
  expect_plain(pool, position);
  if (!present) return;
  EXPECT_EQ(entry[0].id, transaction.id().fingerprint());
  EXPECT_EQ(entry[0].fate, fate);
  EXPECT_EQ(entry[0].expiry, transaction.expiry());
  EXPECT_EQ(pool.body(position)->id(), transaction.id());
  EXPECT_EQ(pool.history(transaction.id()).conflicts, model.conflicts(transaction));
}

void expect_same_totals(const DurablePool& pool, const NaivePool& model) {
  const auto present = model.where([](const Transaction&) { return true; });
  std::size_t count = 0;
  std::size_t bytes = 0;
  for (const Position position : present) {
    if (model.log[position].fate != Fate::kOpen) continue;
    ++count;
    bytes += model.log[position].transaction.size();
  }
  EXPECT_EQ(pool.count(), count);
  EXPECT_EQ(pool.bytes(), bytes);
  EXPECT_EQ(pool.begin(), present.empty() ? model.log.size() : present.front());
  EXPECT_EQ(pool.end(), model.log.size());
  EXPECT_EQ(pool.expired_through(), model.expired_through);
}

void expect_same_pages(const DurablePool& pool, const NaivePool& model, PageQuery query) {
  auto expected = model.where([](const Transaction&) { return true; });
  std::erase_if(expected, [&](Position position) {
    return position < query.after || !model.shows(position, query.filter);
  });
  std::vector<Position> seen;
  for (bool more = true; more;) {
    const Page page = pool.page(query);
    EXPECT_LE(page.entries.size(), query.limit);
    for (const PageEntry& delivery : page.entries) {
      EXPECT_EQ(delivery.fate, model.log.at(delivery.seq - 1).fate);
      EXPECT_EQ(delivery.conflicts, model.conflicts(model.log.at(delivery.seq - 1).transaction));
      seen.push_back(delivery.seq - 1);
      EXPECT_EQ(delivery.raw.id(), model.log.at(delivery.seq - 1).transaction.id());
      EXPECT_EQ(delivery.at_ms, model.log.at(delivery.seq - 1).at_ms);
    }
    query.after = page.resume_after;
    more = page.more;
  }
  EXPECT_EQ(seen, expected);
}

void settle_some(RunningPool& node, NaivePool& model, std::mt19937_64& random, Minute now = 100) {
  const auto spend_of = [](const NaivePool::Entry& entry) {
    return std::pair(entry.transaction.sender(), entry.transaction.conflict_key());
  };
  std::set<std::pair<Sender, std::uint64_t>> spent;
  for (const NaivePool::Entry& entry : model.log) {
    if (entry.fate != Fate::kOpen) spent.insert(spend_of(entry));
  }
  TestBlock block{.height = node.ledger.height() + 1, .minute = now};
  for (auto count = random() % 40; count > 0 && !model.log.empty(); --count) {
    NaivePool::Entry& entry = model.log[model.log.size() - 1 - random() % std::min(model.log.size(), 1000UL)];
    if (!entry.present || !spent.insert(spend_of(entry)).second) continue;
    entry.fate = random() % 3 == 0 ? Fate::kReplaced : Fate::kConfirmed;
    (entry.fate == Fate::kReplaced ? block.failed : block.confirmed).push_back(entry.transaction.id());
  }
  for (Position position = 0; position < model.log.size(); ++position) {
    NaivePool::Entry& entry = model.log[position];
    if (entry.present && entry.fate == Fate::kOpen && spent.contains(spend_of(entry)))
      node.pool.settle(position, entry.fate = Fate::kReplaced);
  }
  ASSERT_TRUE(node.take(block));
}

TEST(PlainRuns, HaveNothingThatIsABacklogOrHiddenOrDropped) {
  FragileFolder folder;
  RunningPool node(folder, PoolLogOptions::kMostSegmentBytes, /*most_set_aside=*/0);
  for (std::uint64_t serial = 0; serial < 4500; ++serial) {
    node.pool.append(make({.serial = serial, .expiry = serial == 2500 ? 101U : 150U}),
                     /*backlog=*/serial == 1500);
  }
  node.pool.settle(3500, Fate::kDeferred);
  node.pool.set_aside(101);
  EXPECT_TRUE(eventually([&] { return node.pool.limit_set_aside(), !entry_at(node.pool, 3500).present; }));
  std::size_t in_runs = 0;
  for (Position from = 0; from < node.pool.end();) {
    const std::size_t size = expect_plain(node.pool, from);
    in_runs += size;
    from += std::max<std::size_t>(size, 1);
  }
  EXPECT_GT(in_runs, 1000U);
}

class PoolModel : public testing::TestWithParam<int> {};

TEST_P(PoolModel, ThePoolAgreesWithANaiveOneThroughSettlementExpiryAndRestarts) {
  std::mt19937_64 random(GetParam());
  FragileFolder folder;
  auto node = std::make_unique<RunningPool>(folder, 20'000);
  NaivePool model;
  Minute now = 100;
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    for (auto burst = random() % 150; burst > 0; --burst) {
      const Transaction transaction =
          make({.serial = model.log.size(),
                .expiry = now + 1 + static_cast<Minute>(random() % 30),
                .nonce = (random() % 1000) + (now / 40 * 1000),  // a spend is forgotten with its block
                .payer = static_cast<std::uint8_t>(random() % 3),
                .payee = static_cast<std::uint8_t>(random() % 100),
                .memo_size = static_cast<std::uint16_t>(random() % 862)});
      model.log.push_back({transaction, ++node->wall_ms});
      node->pool.append(transaction, false);
    }
    settle_some(*node, model, random, now);
    now += random() % 60 == 0 ? 40 : random() % 2;
    node->pool.expire(now);
    model.expire(now);
    if (random() % 10 == 0) {
      node.reset();
      folder.lose_power(random);
      node = std::make_unique<RunningPool>(folder, 20'000);
      expect_same_pages(node->pool, model,
                        {.after = random() % (model.log.size() + 2), .limit = 1 + random() % 99});
      expect_same_pages(node->pool, model, {.limit = 3, .filter = {PublicKey{7}, random() % 2 == 0}});
    }
    expect_same_totals(node->pool, model);
    for (int probe = 0; probe < 20 && !model.log.empty(); ++probe) {
      expect_same_entry(node->pool, model,
                        model.log.size() - 1 - random() % std::min(model.log.size(), 4000UL));
    }
  }
  EXPECT_FALSE(node->alarm.raised());
}
INSTANTIATE_TEST_SUITE_P(Seeds, PoolModel, testing::Range(0, 6));

TEST(PoolExpiry, OfAHugeMinuteIsCompleteToReadersAtOnceAndIsSweptInSteps) {
  for (const bool for_good : {true, false}) {
    std::mt19937_64 random(1);
    FragileFolder folder;
    RunningPool node(folder, PoolLogOptions::kMostSegmentBytes);
    NaivePool model;
    const auto append = [&](Minute expiry) {
      model.log.push_back({make({.serial = model.log.size(), .expiry = expiry, .nonce = random() % 50'000})});
      node.pool.append(model.log.back().transaction, false);
    };
    append(100);
    const Transaction first = model.log.back().transaction;
    while (model.log.size() < 4 * PoolIndex::kSweptAtOnce) append(random() % 10 == 0 ? 101 : 100);
    append(100);
    const Transaction last = model.log.back().transaction;
    node.pool.settle(node.pool.end() - 1, model.log.back().fate = Fate::kReplaced);
    ASSERT_TRUE(node.settle());
    for_good ? node.pool.expire(100) : node.pool.set_aside(100);
    model.expire(100);
    int steps = 0;
    do {
      append(102);
      ASSERT_TRUE(node.settle());
      expect_same_totals(node.pool, model);
      expect_same_pages(node.pool, model, {.after = model.log.size() - 100, .limit = 7});
      for (int probe = 0; probe < 20; ++probe)
        expect_same_entry(node.pool, model, random() % model.log.size());
      EXPECT_EQ(node.pool.last_expired(last.sender(), last.conflict_key()), 100U);
      EXPECT_EQ(node.pool.expired_header(first.id()).value().conflict_key, first.conflict_key());
      ++steps;
    } while (node.pool.sweep());
    EXPECT_GE(steps, for_good ? 3 : 1) << "what is only hidden is not swept";
    expect_same_totals(node.pool, model);
  }
}

TEST_P(PoolModel, WhatIsSetAsideLooksExpiredAndComesBackWithTheClockOrARestart) {
  std::mt19937_64 random(GetParam());
  FragileFolder folder;
  auto node = std::make_unique<RunningPool>(folder, 20'000);
  NaivePool model;
  const auto follow = [&](Minute now) {
    node->pool.bring_back(now);
    node->pool.set_aside(now);
    for (NaivePool::Entry& entry : model.log) entry.present = true;
    model.expired_through = 0;
    model.expire(now);
  };
  for (int step = 0; step < 30 && !HasFailure(); ++step) {
    follow(100);
    settle_some(*node, model, random);
    if (random() % 5 == 0) {
      node->pool.set_aside(1000);
      node.reset();
      node = std::make_unique<RunningPool>(folder, 20'000);
    }
    const Minute now = 100 + static_cast<Minute>(random() % 40);
    follow(now);
    for (auto burst = random() % 150; burst > 0; --burst) {
      const Transaction transaction = make({.serial = model.log.size(),
                                            .expiry = now + 1 + static_cast<Minute>(random() % 30),
                                            .nonce = random() % 1000,
                                            .payee = static_cast<std::uint8_t>(random() % 20)});
      model.log.push_back({transaction, ++node->wall_ms});
      node->pool.append(transaction, false);
    }
    follow(100 + static_cast<Minute>(random() % 80));
    ASSERT_TRUE(node->settle());
    expect_same_totals(node->pool, model);
    expect_same_pages(node->pool, model, {.filter = {PublicKey{7}, true}});
    for (int probe = 0; probe < 20 && !model.log.empty(); ++probe)
      expect_same_entry(node->pool, model, random() % model.log.size());
  }
}

class SmallPool : public testing::Test {
 protected:
  FragileFolder folder;
  RunningPool node{folder};
  DurablePool& pool = node.pool;
};

TEST_F(SmallPool, TransactionsThatShareAShortIdAreToldApart) {
  std::unordered_map<ShortId, std::uint64_t> serials;
  std::uint64_t serial = 0;
  while (serials.emplace(make({serial}).id().short_id(), serial).second) ++serial;
  const Transaction second = make({serial});
  const ShortId shared = second.id().short_id();
  const Transaction first = make({serials[shared]});

  pool.append(first, false);
  EXPECT_EQ(pool.find(second.id()), std::nullopt);
  pool.append(second, true);

  EXPECT_EQ(pool.find(second.id()), 1U);
  EXPECT_EQ(pool.find(shared)->id, first.id().fingerprint());
  EXPECT_THAT(pool.find_all(shared), testing::ElementsAre(0, 1));
  EXPECT_EQ(pool.find(shared).value().count, 2);
  std::array<PoolEntry, 2> entries;
  pool.read(0, entries);
  EXPECT_FALSE(entries[0].backlog);
  EXPECT_TRUE(entries[1].backlog);
}

TEST_F(SmallPool, AnIdThatOnlySharesAFingerprintIsNotFound) {
  pool.append(make({1}), false);
  TxId lookalike = make({1}).id();
  lookalike.bytes.back() ^= 1;
  EXPECT_EQ(pool.find(lookalike), std::nullopt);
}

TEST_F(SmallPool, AFloodOfSpendsOfOneNonceIsAConflictUntilTheLastExpires) {
  for (std::uint64_t serial = 0; serial < 200; ++serial) {
    pool.append(make({.serial = serial, .expiry = serial == 150 ? 101U : 100U, .nonce = 7}), false);
  }
  EXPECT_EQ(pool.history(make({.serial = 199, .nonce = 7}).id()).conflicts.size(), 16U);
  const Transaction another = make({.serial = 999, .nonce = 7});
  pool.expire(100);
  EXPECT_FALSE(pool.conflicts(another.header()).empty());
  pool.expire(101);
  EXPECT_TRUE(pool.conflicts(another.header()).empty());
}

TEST_F(SmallPool, AnEntryShowsOnlyOnceItIsSynced) {
  const Transaction transaction = make({1});
  EXPECT_EQ(pool.history(transaction.id()).state, State::kUnknown);
  folder.hold_syncs(true);
  pool.append(transaction, false);
  pool.hurry();
  std::this_thread::sleep_for(2 * PoolWriter::kSyncInterval);
  EXPECT_EQ(pool.history(transaction.id()).state, State::kSyncing);
  EXPECT_TRUE(node.stream().empty());

  folder.hold_syncs(false);
  ASSERT_TRUE(node.settle());
  EXPECT_EQ(pool.history(transaction.id()).state, State::kSeen);
  EXPECT_EQ(node.stream().size(), 1U);
  pool.expire(transaction.expiry());
  EXPECT_EQ(pool.history(transaction.id()).state, State::kUnknown);
  EXPECT_TRUE(pool.expired_header(transaction.id()));
}

TEST(LastExpired, IsKeptThroughRestartsWhileItCountsAsARivalAndThenLeavesTheDisk) {
  FragileFolder folder;
  const Transaction rival = make({.serial = 1, .expiry = 100, .nonce = 7});
  {
    RunningPool node(folder);
    node.pool.append(rival, false);
    node.pool.settle(0, Fate::kConfirmed);
    EXPECT_EQ(node.pool.last_expired(rival.sender(), 7), 0U);
    node.pool.expire(100);
    EXPECT_EQ(node.pool.last_expired(rival.sender(), 7), 100U);
    EXPECT_EQ(node.pool.last_expired(rival.sender(), 8), 0U);
  }
  for (const Minute now : {100, 101, 101, 102}) {
    RunningPool node(folder);
    node.pool.expire(now);
    EXPECT_EQ(node.pool.last_expired(rival.sender(), 7), now < 102 ? 100U : 0U) << now;
  }
  EXPECT_FALSE(folder.open(Segment{0}.file_name()));
}

// With 32 bits for each spend, about 18 of these would be taken for one that has expired.
TEST(LastExpired, TakesNoSpendForAnother) {
  PoolIndex index([](Position, const auto&) {});
  Header header{.expiry = 100};
  for (; header.conflict_key < 200'000; ++header.conflict_key)
    index.add_expired(header.sender, header.conflict_key, header.expiry);
  for (std::uint64_t key = 200'000; key < 600'000; ++key)
    ASSERT_EQ(index.last_expired(header.sender, key), 0U);
}

TEST_F(SmallPool, AnEntryThatIsBroughtBackIsNotItsOwnExpiredRival) {
  const Transaction spend = make({.serial = 1, .expiry = 100, .nonce = 7});
  pool.append(spend, false);
  pool.set_aside(500);
  EXPECT_EQ(pool.last_expired(spend.sender(), 7), 100U);
  ASSERT_TRUE(pool.bring_back(90));
  EXPECT_EQ(pool.last_expired(spend.sender(), 7), 0U);
}

TEST(PoolSpace, ExpiryGivesTheDiskBackAndPositionsCarryOn) {
  FragileFolder folder;
  {
    RunningPool node(folder);
    node.pool.append(make({.serial = 1000, .expiry = 200}), false);
    for (std::uint64_t serial = 1; serial < 100; ++serial) node.pool.append(make({serial}), false);
    node.pool.expire(100 + kMinutesRivalsLinger);
  }
  EXPECT_LT(folder.total_size(), 3000U) << "one lasting entry holds its own segment, and no other";
  RunningPool(folder).pool.expire(200 + kMinutesRivalsLinger);
  EXPECT_LT(folder.total_size(), 200U);

  RunningPool node(folder);
  EXPECT_EQ(node.pool.end(), 100U);
  EXPECT_EQ(node.pool.expired_through(), 200U);
}

TEST(PoolSpace, ShortRunsThatOnlySetAsideKeepSeventyMinutesOnDiskAndExpiryThenTakesThose) {
  FragileFolder folder;
  for (Minute now = 100; now < 500; now += 50) {
    RunningPool node(folder, 2000, SIZE_MAX, /*most_expired=*/200);
    node.pool.set_aside(now);
    node.pool.append(make({.serial = now, .expiry = now + 20}), false);
  }
  {
    RunningPool node(folder, 2000, SIZE_MAX, /*most_expired=*/200);
    node.pool.set_aside(500);
    EXPECT_TRUE(node.pool.bring_back(0));
    EXPECT_EQ(node.pool.count(), 2U);
    node.pool.set_aside(500);
    node.pool.expire(500);
    EXPECT_FALSE(node.pool.bring_back(0));
  }
  EXPECT_LT(folder.total_size(), 200U);
  EXPECT_EQ(RunningPool(folder).pool.expired_through(), 470U);
}

TEST(PoolSyncs, ThereIsAtMostOneAnIntervalAndNoneWithoutNews) {
  FragileFolder folder;
  RunningPool node(folder, PoolLogOptions::kMostSegmentBytes);
  node.pool.set_watched(true);
  node.pool.append(make({200}), false);  // a segment's first entry also syncs the manifests
  ASSERT_TRUE(node.settle());
  const auto start = std::chrono::steady_clock::now();
  const std::size_t before = folder.syncs();
  auto last_news = start;
  for (std::uint64_t serial = 0; serial < 200; ++serial) {
    last_news = std::chrono::steady_clock::now();
    node.pool.append(make({serial}), false);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  ASSERT_TRUE(node.settle());
  const std::size_t after = folder.syncs();
  EXPECT_LE(after - before, 1U + (std::chrono::steady_clock::now() - start) / PoolWriter::kSyncInterval);

  node.pool.expire(1);
  std::this_thread::sleep_for(3 * PoolWriter::kSyncInterval);
  const std::size_t later = folder.syncs() - after;
  // If the machine has stalled, it is time to sync the mark.
  EXPECT_LE(later, std::chrono::steady_clock::now() - last_news < PoolWriter::kLeisure ? 0U : 1U);
}

TEST(PoolSyncs, WithNobodyWaitingNewsLiesForASecondAndPagesSayThatTheyAreStale) {
  FragileFolder folder;
  RunningPool node(folder);
  const auto start = std::chrono::steady_clock::now();
  folder.hold_syncs(true);
  node.pool.append(make({1}), false);
  EXPECT_FALSE(node.pool.page({}).stale);
  for (const std::int64_t now : {51, -1}) {
    node.wall_ms = now;
    EXPECT_TRUE(node.pool.page({}).stale);
  }
  folder.hold_syncs(false);
  ASSERT_TRUE(eventually([&] { return node.pool.synced() == 1; }));
  EXPECT_GE(std::chrono::steady_clock::now() - start, PoolWriter::kLeisure);
  EXPECT_FALSE(node.pool.page({}).stale);
}

TEST(ExpiredHeaders, OnlyTheLatestAreRemembered) {
  const auto id = [](std::uint64_t serial) { return TxId::of(bytes_of(serial)); };
  ExpiredHeaders headers;
  for (std::uint64_t serial = 0; serial <= ExpiredHeaders::kCapacity; ++serial)
    headers.add({.id = id(serial), .conflict_key = serial});
  EXPECT_FALSE(headers.find(id(0)));
  EXPECT_EQ(headers.find(id(1)).value().conflict_key, 1U);
  EXPECT_EQ(headers.find(id(ExpiredHeaders::kCapacity)).value().conflict_key, ExpiredHeaders::kCapacity);
}

TEST(PoolIndex, EntriesAreFoundOnBothSidesOfFourBillion) {
  PoolIndex index([](Position, const PoolIndex::Row&) {});
  const Position first = (Position{1} << 32) - 2000;
  for (std::uint64_t serial = 0; serial < 4000; ++serial)
    index.add(first + serial, make({serial}).header(), std::nullopt, 0, false);
  for (std::uint64_t serial = 0; serial < 4000; ++serial) {
    std::vector<Position> found;
    index.each_with(make({serial}).id().short_id(), [&](Position position) { found.push_back(position); });
    ASSERT_THAT(found, testing::Contains(first + serial));
  }
}

TEST(PoolIndex, OneLastingEntryInAHundredKeepsNoMemoryOfThoseThatExpiredOrWereDropped) {
  constexpr Position kCount = 10 * 1024 + 1;
  for (const bool dropped : {false, true}) {
    PoolIndex index([](Position, const PoolIndex::Row&) {});
    const auto sample = [](Position position) {
      return make({.serial = position,
                   .expiry = position % 100 == 0 ? 160U : 100U,
                   .memo_size = static_cast<std::uint16_t>(position % 800)});
    };
    for (Position position = 0; position < kCount; ++position) {
      index.add(position, sample(position).header(), std::nullopt, position, false);
      index.set_height(position, position);
    }
    for (Position position = 0; dropped && position < kCount; ++position) {
      if (position % 100 != 0) index.drop(position);
    }
    if (!dropped) {
      index.hide_through(100);
      index.discard(100);
    }
    while (index.sweep(PoolIndex::kSweptAtOnce)) {
    }
    EXPECT_LE(index.rows(), 1024 + 2 * kCount / 100);
    for (Position position = 0; position < kCount; ++position) {
      ASSERT_EQ(index.at(position).present, position % 100 == 0);
      ASSERT_EQ(index.next_present(position, kCount), std::min(kCount, (position + 99) / 100 * 100));
      if (position % 100 != 0) continue;
      EXPECT_EQ(index.at(position).offset, position);
      EXPECT_EQ(index.at(position).size(), sample(position).size());
      EXPECT_EQ(index.height_at(position), position);
      EXPECT_THAT(index.likely_spends(sample(position).header()), testing::Contains(position));
    }
  }
}

}  // namespace
}  // namespace larkspur::store
