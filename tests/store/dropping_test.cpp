// The bound on the disk that set-aside entries take: store/pool/segment_rewrite.hpp.
#include <gtest/gtest.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"
#include "tests/store/running_store.hpp"

namespace larkspur::store {
namespace {

constexpr std::uint64_t kSpends = 60;

// Of every five, one stays open, one is the node's own, and three may be dropped.
bool stays_open(std::uint64_t serial) { return serial % 5 == 0; }
bool is_own(std::uint64_t serial) { return serial % 5 == 1; }
Transaction numbered(std::uint64_t serial) {
  return make({.serial = serial, .payer = static_cast<std::uint8_t>(serial % 3)});
}

struct EveryFifth final : PoolOwner {
  bool is_own(const TxId& id) const override {
    for (std::uint64_t serial = 0; serial < kSpends; ++serial) {
      if (numbered(serial).id() == id) return store::is_own(serial);
    }
    return false;
  }
};

struct DroppingPool : RunningPool {
  explicit DroppingPool(Folder& folder) : RunningPool(folder, 2000, /*most_set_aside=*/900) {
    pool.set_owner(&owner);
  }

  void fill() {
    for (std::uint64_t serial = 0; serial < kSpends; ++serial) pool.append(numbered(serial), false);
    settle();
  }
  void set_aside(const std::function<bool(std::uint64_t)>& chosen) {
    for (std::uint64_t serial = 0; serial < kSpends; ++serial) {
      if (!stays_open(serial) && chosen(serial)) pool.settle(serial, Fate::kDeferred);
    }
  }
  // Every entry stays readable while the segments change under it.
  void drop_until(std::size_t most_present) {
    EXPECT_TRUE(eventually([&] {
      pool.limit_set_aside();
      return alarm.raised() || check() <= most_present;
    }));
  }
  // Returns how many are present.
  std::size_t check() const {
    std::size_t present = 0;
    for (std::uint64_t serial = 0; serial < kSpends; ++serial) {
      const Transaction transaction = numbered(serial);
      if (const auto raw = pool.body(serial)) {
        ++present;
        EXPECT_EQ(raw->id(), transaction.id());
      } else if (!alarm.raised()) {
        EXPECT_FALSE(stays_open(serial) || is_own(serial)) << serial;
        EXPECT_TRUE(pool.may_have_dropped(transaction.header())) << serial;
      }
    }
    return present;
  }

  EveryFifth owner;
};

TEST(Dropping, DetachedBodiesThatARewriteHasMovedAreLeftOutAndRaiseNoAlarm) {
  FragileFolder folder;
  DroppingPool node(folder);
  node.fill();
  node.pool.append(numbered(kSpends), false);  // which takes the synced ones out of memory
  std::vector<Position> all;
  while (all.size() < kSpends) all.push_back(all.size());
  DetachedBodies bodies = node.pool.detach(all);
  const auto count = [&] {
    std::size_t found = 0;
    bodies.read([&](std::size_t index, const RawTx& body) {
      EXPECT_EQ(body.id(), numbered(index).id());
      ++found;
    });
    return found;
  };
  EXPECT_EQ(count(), kSpends);
  node.set_aside([](std::uint64_t) { return true; });
  EXPECT_TRUE(eventually([&] { return node.pool.limit_set_aside(), count() < kSpends / 2; }));
  EXPECT_FALSE(node.alarm.raised());
}

TEST(Dropping, AnEntryThatComesAgainIsThereOnceAndIsNoNewDeliveryThoughARestartUndoesTheDrop) {
  for (const bool finishes : {false, true}) {
    FragileFolder folder;
    std::optional<RunningPool> node(std::in_place, folder, PoolLogOptions::kMostSegmentBytes, 0);
    constexpr Position kCount = 2 * DurablePool::kDroppedAtOnce;
    const Transaction first = make({.serial = 0});
    for (Position position = 0; position < kCount; ++position) {
      node->pool.append(make({.serial = position}), false);
      node->pool.settle(position, Fate::kDeferred);
    }
    const auto drop = [&](const Transaction& entry) {
      return eventually([&] { return node->pool.limit_set_aside(), !node->pool.find(entry.id()); });
    };
    ASSERT_TRUE(drop(finishes ? make({.serial = kCount - 1}) : first));
    node->pool.append(first, false);
    ASSERT_TRUE(node->settle());
    node.emplace(folder, PoolLogOptions::kMostSegmentBytes, 0);
    EXPECT_EQ(node->pool.find_all(first.id().short_id()), std::vector{kCount});
    EXPECT_EQ(node->pool.count(), finishes ? 1 : kCount);
    const Page page = node->pool.page({.after = kCount});
    ASSERT_EQ(page.entries.size(), 1U);
    EXPECT_TRUE(page.entries.front().again);
    EXPECT_EQ(page.entries.front().at_ms, node->wall_ms);
  }
}

TEST(Dropping, ALargeSegmentGoesInStepsAndMayExpireBetweenThem) {
  for (const bool expires : {false, true}) {
    FragileFolder folder;
    std::optional<RunningPool> node(std::in_place, folder, PoolLogOptions::kMostSegmentBytes, 0);
    constexpr Position kCount = 3 * DurablePool::kDroppedAtOnce;
    for (Position position = 0; position < kCount; ++position) {
      node->pool.append(make({.serial = position, .expiry = 100}), false);
      node->pool.settle(position, Fate::kDeferred);
    }
    ASSERT_TRUE(node->settle());
    node->pool.limit_set_aside();
    EXPECT_EQ(node->pool.begin(), DurablePool::kDroppedAtOnce);
    EXPECT_TRUE(node->pool.may_have_dropped(make({.serial = 0, .expiry = 100}).header()));
    if (expires) {
      node->pool.append(make({.serial = kCount, .expiry = 110}), false);
      node->pool.expire(110);
    }
    for (int step = 0; step < 2; ++step) node->pool.limit_set_aside();
    ASSERT_TRUE(node->settle());
    EXPECT_FALSE(node->alarm.raised());
    node.emplace(folder);
    EXPECT_EQ(node->pool.begin(), node->pool.end());
  }
}

TEST(Dropping, FreesTheDiskAndKeepsWhatIsOpenOrOwnInPlaceThroughASecondRewriteAndARestart) {
  FragileFolder folder;
  {
    DroppingPool node(folder);
    node.fill();
    node.set_aside([](std::uint64_t serial) { return serial % 5 == 2; });
    node.drop_until(48 + 3);
  }
  {
    DroppingPool node(folder);
    node.set_aside([](std::uint64_t) { return true; });
    node.drop_until(24 + 3);
  }
  EXPECT_LT(folder.total_size(), 27 * 320 + 5000);
  const DroppingPool node(folder);
  EXPECT_LE(node.check(), 27);
  EXPECT_EQ(node.pool.end(), kSpends);
}

TEST(Dropping, AfterARestartAPoolRefusesOnlyWhatItDropped) {
  FragileFolder folder;
  for (const std::uint64_t first : {0, 2}) {
    RunningPool node(folder, 2000, /*most_set_aside=*/0);
    while (node.pool.end() < 4) node.pool.append(make({2 * node.pool.end()}), false);
    ASSERT_TRUE(node.settle());
    // The second life rewrites the same segment.
    for (const Position position : {first, first + 1}) node.pool.settle(position, Fate::kDeferred);
    node.pool.limit_set_aside();
  }
  const RunningPool node(folder);
  ASSERT_EQ(node.pool.count(), 0U);
  for (std::uint64_t nonce = 0; nonce <= 6; ++nonce)
    EXPECT_EQ(node.pool.may_have_dropped(make({nonce}).header()), nonce % 2 == 0) << nonce;
}

TEST(Dropping, WhatIsBeyondTheLimitOfIdsIsStillRefusedAfterARestart) {
  constexpr std::uint64_t kLast = DroppedIds::kLeastLimit + 1000;
  DroppedIds dropped(/*most_set_aside=*/0);
  DroppedIdNotes notes;
  for (std::uint64_t serial = 0; serial <= kLast; ++serial) dropped.add(make({serial}).header(), notes);
  EXPECT_LT(notes.ids.size(), DroppedIds::kLeastLimit + 100);  // ids with one hash count as one
  DroppedIds recovered(SIZE_MAX);
  recovered.recover(notes, 0);
  EXPECT_TRUE(recovered.may_have(make({kLast}).header()));
}

TEST(Dropping, IsRememberedUntilWhatExpiresTwoMinutesLaterHasGone) {
  FragileFolder folder;
  {
    DroppingPool node(folder);
    node.fill();
    node.set_aside([](std::uint64_t) { return true; });
    node.drop_until(27);
    node.pool.append(make({.serial = 100, .expiry = 102}), false);
    node.pool.expire(101);
  }
  DroppingPool node(folder);
  ASSERT_NE(node.pool.dropped(numbered(2).sender()), nullptr);
  EXPECT_FALSE(node.pool.may_have_dropped(make({.serial = 2, .expiry = 101, .payer = 2}).header()));
  node.pool.expire(102);
  EXPECT_EQ(node.pool.dropped(numbered(2).sender()), nullptr);
}

TEST(Dropping, LeavesEachEntryOrANoteOfItWheneverThePowerFails) {
  for (std::size_t operations = 0; operations < 18; ++operations) {
    FragileFolder folder;
    std::mt19937_64 random(operations);
    {
      DroppingPool node(folder);
      node.fill();
      folder.fail_after(operations);
      node.set_aside([](std::uint64_t) { return true; });
      node.drop_until(27);
    }
    folder.lose_power(random);
    folder.repair();
    const DroppingPool node(folder);
    EXPECT_GE(node.check(), 24);
    EXPECT_FALSE(node.alarm.raised());
  }
}

TEST(Dropping, NothingGoesBetweenARollbackAndTheReviewOfItsBlock) {
  FragileFolder folder;
  RunningStore node(folder, {.most_set_aside = 900, .segment_bytes = 2000}, 0);
  for (std::uint64_t serial = 0; serial < kSpends; ++serial) node.pool.append(numbered(serial), false);
  ASSERT_TRUE(node.settle() && node.take({1}));
  node.commit({1}, 0);
  ASSERT_TRUE(eventually([&] { return node.store.poll().undone.has_value(); }));
  for (Position position = 0; position < kSpends; ++position) node.pool.settle(position, Fate::kDeferred);
  ASSERT_TRUE(eventually([&] { return node.store.poll().taken.has_value(); }));
  node.store.poll(/*reviewing=*/true);
  const auto has_dropped = [&] { return node.pool.dropped(numbered(0).sender()) != nullptr; };
  EXPECT_FALSE(has_dropped());
  EXPECT_TRUE(eventually([&] { return node.poll(), has_dropped(); }));
}

}  // namespace
}  // namespace larkspur::store
