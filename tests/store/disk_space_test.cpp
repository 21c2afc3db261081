// The disk that expired entries may take, and what a pool does when its disk is full or slow.
#include <gtest/gtest.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kSegmentBytes = 16'000;
constexpr std::size_t kMostExpired = 20'000;
constexpr std::uint64_t kEachMinute = 50;  // which fill a segment

// One entry in each segment lasts an hour, and the rest expire in the next minute.
Transaction spam(std::uint64_t serial) {
  const auto minute = static_cast<Minute>(100 + serial / kEachMinute);
  return make({.serial = serial, .expiry = minute + (serial % kEachMinute == 7 ? 60 : 1)});
}

struct SpammedPool : RunningPool {
  explicit SpammedPool(Folder& folder) : RunningPool(folder, kSegmentBytes, SIZE_MAX, kMostExpired) {}

  void spam_for(Minute minutes, void (DurablePool::*turn_minute)(Minute) = &DurablePool::expire) {
    for (Minute minute = 100; minute < 100 + minutes; ++minute) {
      for (std::uint64_t count = 0; count < kEachMinute; ++count) pool.append(spam(pool.end()), false);
      (pool.*turn_minute)(minute + 1);
    }
    settle();
  }
  bool shrinks_to(FragileFolder& folder, std::size_t bytes) {
    return eventually([&] {
      pool.hurry();
      pool.limit_set_aside();
      expect_lasting_entries();
      return alarm.raised() || folder.total_size() <= bytes;
    });
  }
  void expect_lasting_entries() const {
    for (Position position = 7; position < pool.end(); position += kEachMinute) {
      const auto raw = pool.body(position);
      EXPECT_TRUE(alarm.raised() || (raw && raw->id() == spam(position).id())) << position;
    }
  }
};

// For twenty lasting entries, the notes of two minutes' rivals, and the files' own bytes.
constexpr std::size_t kInUse = 20 * 320 + 100 * sizeof(ExpiredRival) + 3000;

TEST(ExpiredEntries, TakeABoundedDiskThoughALastingOneSharesEachSegment) {
  FragileFolder folder;
  {
    SpammedPool node(folder);
    node.spam_for(20);
    EXPECT_TRUE(node.shrinks_to(folder, kMostExpired + kInUse));
    EXPECT_FALSE(node.alarm.raised());
  }
  const SpammedPool node(folder);
  node.expect_lasting_entries();
  EXPECT_EQ(node.pool.count(), 20);
  EXPECT_EQ(node.pool.end(), 20 * kEachMinute);
}

TEST(ExpiredEntries, TakeABoundedDiskWhileTheClockIsOnProbation) {
  FragileFolder folder;
  SpammedPool node(folder);
  node.spam_for(10, &DurablePool::set_aside);
  EXPECT_TRUE(node.shrinks_to(folder, kMostExpired + kInUse));
}

TEST(ExpiredEntries, FromBeforeAStartComeBackWithTheClockHoweverManyTheyAre) {
  FragileFolder folder;
  {
    SpammedPool node(folder);
    while (node.pool.end() < 10 * kEachMinute) node.pool.append(spam(node.pool.end()), false);
  }
  SpammedPool node(folder);
  node.pool.set_aside(1000);
  node.pool.limit_set_aside();
  EXPECT_TRUE(node.pool.bring_back(100));
  EXPECT_EQ(node.pool.count(), 10 * kEachMinute);
}

TEST(ExpiredEntries, FromBeforeALeapComeBackWithTheClockThoughAFloodHadEndedTheProbation) {
  FragileFolder folder;
  SpammedPool node(folder);
  node.spam_for(10, &DurablePool::set_aside);
  const std::size_t count = node.pool.count();
  node.pool.set_aside(1000);
  EXPECT_TRUE(node.pool.bring_back(110));
  EXPECT_EQ(node.pool.count(), count);
}

TEST(ExpiredEntries, ComeBackThoughTheNodeTookAPaymentUnderTheFastClockAndRestarted) {
  for (const bool own : {false, true}) {
    const std::size_t most_expired = own ? 0 : SIZE_MAX;
    FragileFolder folder;
    {
      KeepingNode node(folder, false, true, /*started_at=*/50);
      node.pool.append(make({.serial = 1, .expiry = 100}), false);
      node.pool.set_aside(230);
      const Transaction ahead = make({.serial = 2, .expiry = 290});
      own ? node.send(ahead) : node.pool.append(ahead, false);
    }
    RunningPool node(folder, kSegmentBytes, SIZE_MAX, most_expired, /*started_at=*/230);
    node.pool.set_aside(230);
    node.pool.bring_back(50);
    EXPECT_EQ(node.pool.count(), 2U) << own;
  }
}

TEST(ExpiredEntries, StillCountAsRivalsAfterTheirRecordsAreGoneAndARestart) {
  FragileFolder folder;
  {
    RunningPool node(folder, kSegmentBytes, SIZE_MAX, /*most_expired=*/0);
    while (node.pool.end() < kEachMinute) node.pool.append(spam(node.pool.end()), false);
    node.pool.expire(101);
    ASSERT_TRUE(node.settle());
    ASSERT_TRUE(eventually([&] {
      node.pool.limit_set_aside();
      return folder.total_size() < kSegmentBytes / 4;
    }));
  }
  RunningPool node(folder);
  node.pool.expire(102);
  EXPECT_EQ(node.pool.last_expired(spam(3).sender(), 3), 101);
  EXPECT_EQ(node.pool.last_expired(spam(7).sender(), 7), 0);
}

TEST(ExpiredEntries, TakeNoLastingOneWithThemWheneverThePowerFails) {
  for (std::size_t operations = 0; operations < 24; ++operations) {
    FragileFolder folder;
    std::mt19937_64 random(operations);
    {
      SpammedPool node(folder);
      node.spam_for(4);
      folder.fail_after(operations);
      EXPECT_TRUE(node.shrinks_to(folder, kMostExpired + kInUse));
    }
    folder.lose_power(random);
    folder.repair();
    const SpammedPool node(folder);
    node.expect_lasting_entries();
    EXPECT_EQ(node.pool.end(), 4 * kEachMinute);
    EXPECT_FALSE(node.alarm.raised());
  }
}

// Ten segments of entries that expire in minute 100, and not a byte to spare.
void fill_to_the_brim(FragileFolder& folder) {
  {
    RunningPool node(folder, kSegmentBytes);
    while (node.pool.end() < 10 * kEachMinute) node.pool.append(make({node.pool.end()}), false);
  }
  folder.set_capacity(folder.total_size());
}

void expect_recovery_a_day_later(FragileFolder& folder) {
  {
    RunningPool node(folder, kSegmentBytes, SIZE_MAX, SIZE_MAX, /*started_at=*/1540);
    node.pool.set_aside(1540);
    EXPECT_TRUE(node.pool.takes_more());
    node.pool.append(make({.serial = 1000, .expiry = 1560}), false);
    ASSERT_TRUE(node.settle());
    EXPECT_EQ(node.alarm.take(), std::nullopt);
  }
  const RunningPool node(folder);
  EXPECT_EQ(node.pool.expired_through(), 100);
  EXPECT_EQ(node.pool.begin(), 10 * kEachMinute);
}

TEST(FullDisk, IsFreedOfExpiredEntriesAtAStartWheneverThePowerFails) {
  for (std::size_t operations = 0; operations < 50; ++operations) {
    FragileFolder folder;
    std::mt19937_64 random(operations);
    fill_to_the_brim(folder);
    folder.fail_after(operations);
    try {
      const RunningPool node(folder, kSegmentBytes, SIZE_MAX, SIZE_MAX, /*started_at=*/1540);
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed");
    }
    folder.lose_power(random);
    folder.repair();
    expect_recovery_a_day_later(folder);
  }
}

TEST(FullDisk, IsNeverReachedByAPoolWhichTakesMoreOnceItsEntriesExpireOrRoomIsMade) {
  for (const bool expires : {false, true}) {
    FragileFolder folder;
    folder.set_capacity(10 * kSegmentBytes);
    RunningPool node(folder, kSegmentBytes);
    bool warned = false;
    for (; node.pool.takes_more() && node.pool.end() < 1000; node.pool.append(make({node.pool.end()}), false))
      warned = node.pool.short_of_disk();
    ASSERT_TRUE(node.settle());
    EXPECT_TRUE(warned);
    ASSERT_EQ(node.alarm.take(), std::nullopt);

    expires ? node.pool.set_aside(100 + kMinutesRivalsLinger) : folder.set_capacity(100 * kSegmentBytes);
    EXPECT_TRUE(eventually([&] { return node.pool.takes_more() && !node.pool.short_of_disk(); }));
  }
}

TEST(FullDisk, IsNeverReachedByConfirmedPaymentsWhichMayTakeHalfOfTheReserve) {
  FragileFolder folder;
  folder.set_capacity(10 * kSegmentBytes);
  RunningPool node(folder, kSegmentBytes);
  std::size_t in_reserve = 0;
  while (node.pool.takes_confirmed() && node.pool.end() < 1000) {
    in_reserve += node.pool.takes_more() ? 0 : 1;
    node.pool.append(make({node.pool.end()}), false);
  }
  ASSERT_TRUE(node.settle());
  ASSERT_EQ(node.alarm.take(), std::nullopt);
  EXPECT_GT(in_reserve, 0);
  node.pool.expire(100 + kMinutesRivalsLinger);
  EXPECT_TRUE(eventually([&] { return node.pool.takes_confirmed(); }));
}

TEST(StalledDisk, HoldsUpNoAppendAndMakesThePoolTakeNoMoreUntilItHasCaughtUp) {
  FragileFolder folder;
  RunningPool node(folder, PoolLogOptions::kMostSegmentBytes);
  folder.hold_syncs(true);
  while (node.pool.bytes() < PoolWriter::kMostUnsyncedBytes + 10'000)
    node.pool.append(make({.serial = node.pool.end(), .memo_size = 861}), false);
  EXPECT_FALSE(node.pool.takes_more());
  EXPECT_EQ(node.alarm.take(), std::nullopt);
  folder.hold_syncs(false);
  EXPECT_TRUE(eventually([&] { return node.pool.takes_more(); }));
}

}  // namespace
}  // namespace larkspur::store
