// Which confirmed payments a restart finds to be missing from the pool.
#include <gmock/gmock.h>

#include "store/ledger/missed_queue.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kMinuteMs = 60'000;

Transaction payment(std::uint64_t serial) { return make({.serial = serial, .expiry = 30}); }

MissedPayment missed(std::uint64_t height, std::uint64_t serial) {
  return {height, payment(serial).id(), 70};
}

void fetch_late(RunningPool& node, const Transaction& transaction) {
  node.pool.append(transaction, true);
  node.pool.settle(node.pool.end() - 1, Fate::kConfirmed);
}

TEST(MissedAfterARestart, AreThoseThatNeverReachedThePoolEvenIfTheRestHaveExpired) {
  FragileFolder folder;
  {
    RunningPool node(folder);
    node.pool.append(payment(1), false);
    node.take({1, {payment(1).id(), payment(2).id(), payment(3).id()}});
    node.take({2, {payment(4).id()}});
    node.take({3, {payment(5).id()}});
    node.take({3}, 2);
    fetch_late(node, payment(2));
    node.settle();
    node.pool.expire(30);
  }
  EXPECT_THAT(RunningPool(folder).ledger.take_missed(), ElementsAre(missed(1, 3), missed(2, 4)));
}

TEST(MissedAfterARestart, AreNotThoseThatCameLateWhileADroppedBlockWasTheTipOrWasBeingDropped) {
  FragileFolder folder;
  {
    RunningPool node(folder);
    node.take({1, {payment(1).id(), payment(2).id(), payment(3).id()}});
    node.take({2, {payment(4).id()}});
    fetch_late(node, payment(1));
    fetch_late(node, payment(4));
    node.ledger.reorganise(1, {2});
    fetch_late(node, payment(2));
    ASSERT_TRUE(
        eventually([&] { return node.ledger.take_undone(), node.ledger.take_piece(), !node.ledger.busy(); }));
  }
  {
    RunningPool node(folder);
    EXPECT_EQ(node.pool.history(payment(4).id()).fate, Fate::kOpen);
    node.pool.expire(30);
  }
  EXPECT_THAT(RunningPool(folder).ledger.take_missed(), ElementsAre(missed(1, 3)));
}

TEST(MissedAfterARestart, WhereverThePowerFailsEachConfirmedPaymentIsInThePoolOrMissed) {
  constexpr int kCrashPoints = 80;
  for (int point = 0; point < kCrashPoints; ++point) {
    std::mt19937_64 random(point);
    FragileFolder folder;
    folder.fail_after(point);
    bool finished = false;
    try {
      RunningPool node(folder);
      for (std::uint64_t height = 1; height <= 3; ++height) {
        node.pool.append(payment(2 * height), false);
        if (!node.take({height, {payment(2 * height).id(), payment(2 * height + 1).id()}})) break;
        fetch_late(node, payment(2 * height + 1));
        if (height == 2) node.settle();
      }
      finished = !node.alarm.raised();
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed");
    }
    EXPECT_TRUE(finished || point + 1 < kCrashPoints) << "a life has more operations than are tried";
    folder.lose_power(random);
    folder.repair();
    RunningPool node(folder);
    std::vector<MissedPayment> expected;
    for (std::uint64_t serial = 2; serial / 2 <= node.ledger.height(); ++serial) {
      if (!node.pool.find(payment(serial).id())) expected.push_back(missed(serial / 2, serial));
    }
    EXPECT_EQ(node.ledger.take_missed(), expected) << point;
  }
}

TEST(MissedAfterARestart, OneThatACrashTookFromThePoolIsStillMissedOnceItHasExpired) {
  for (const bool after_its_block : {false, true}) {
    FragileFolder folder;
    {
      RunningPool node(folder);
      folder.hold_syncs_of("pool-");
      if (!after_its_block) node.pool.append(payment(1), false);
      node.take({1, {payment(1).id()}});
      if (after_its_block) fetch_late(node, payment(1));
      eventually([&] { return node.ledger.writes_done() == node.ledger.writes_begun(); });
      folder.fail_after(0);
      folder.hold_syncs(false);
    }
    folder.repair();
    folder.tamper(Segment{}.file_name(), [](Bytes& bytes) { bytes.resize(RecordFile::kHeaderSize); });
    {
      RunningPool node(folder);
      ASSERT_THAT(node.ledger.take_missed(), ElementsAre(missed(1, 1)));
      node.pool.append(payment(2), false);
      node.pool.expire(30);
    }
    EXPECT_THAT(RunningPool(folder).ledger.take_missed(), ElementsAre(missed(1, 1))) << after_its_block;
  }
}

TEST(MissedAfterARestart, AreSoughtThoughTheClockWasHoursBehindWhenTheirBlockCame) {
  FragileFolder folder;
  RunningPool(folder).take({1, {payment(1).id()}});
  RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/120);
  const std::vector<MissedPayment> sought = node.ledger.take_missed();
  ASSERT_EQ(sought.size(), 1U);
  EXPECT_GT(sought[0].expired_by, 121U);
}

// Whether a node that takes this block first counts its payment as missed, at once and after a restart.
bool counts_as_missed(std::uint64_t height, bool had_entries, Minute running_for) {
  FragileFolder folder;
  if (had_entries) RunningPool(folder).pool.append(payment(9), false);
  std::optional<Block> piece;
  {
    RunningPool node(folder);
    node.pool.append(payment(8), false);
    node.wall_ms = running_for * kMinuteMs;
    node.ledger.save({height, {payment(1).id()}});
    eventually([&] { return (piece = node.ledger.take_piece()).has_value(); });
  }
  EXPECT_EQ(RunningPool(folder).ledger.take_missed().empty(), piece.value().history);
  return !piece.value().history;
}

TEST(History, IsOnlyTheSnapshotThatABrandNewNodeStartsFrom) {
  EXPECT_FALSE(counts_as_missed(500, false, 0));
  EXPECT_TRUE(counts_as_missed(1, false, 0)) << "the first block of a chain is no snapshot";
  EXPECT_TRUE(counts_as_missed(500, true, 0)) << "an old node whose ledger was removed";
  EXPECT_TRUE(counts_as_missed(500, false, DurableLedger::kNewMinutes)) << "a node that has been running";

  FragileFolder folder;
  {
    RunningPool node(folder);
    node.take({500, {payment(1).id()}});
    node.take({600, {payment(2).id()}});
  }
  EXPECT_THAT(RunningPool(folder).ledger.take_missed(), ElementsAre(missed(600, 2)));
}

// The block at height 1 lists twice as many ids as come back at once, and the relay has no room for any.
struct CrowdedOut {
  CrowdedOut() {
    Block block{1};
    for (std::uint64_t serial = 0; serial < 2 * MissedQueue::kAtOnce; ++serial)
      block.confirmed.push_back(TxId::of(bytes_of(serial)));
    EXPECT_TRUE(node.take(block));
    for (const TxId& id : block.confirmed) all.push_back({1, id, 70});
  }
  void push_all() {
    for (const MissedPayment& each : all) queue.push(each);
  }
  std::vector<MissedPayment> take_all() {
    std::vector<MissedPayment> taken;
    EXPECT_TRUE(eventually([&] {
      std::ranges::copy(queue.take(node.ledger, 70), std::back_inserter(taken));
      return queue.empty();
    }));
    return taken;
  }

  FragileFolder folder;
  RunningPool node{folder};
  MissedQueue queue;
  std::vector<MissedPayment> all;
};

TEST(MissedQueue, KeepsIdsBeyondTheLimitOnMemoryThoughTheDiskIsShort) {
  CrowdedOut scene;
  scene.folder.set_capacity(1);
  scene.push_all();
  EXPECT_TRUE(scene.take_all() == scene.all);
}

TEST(MissedQueue, GivesBackNothingOfABlockThatIsDroppedWhileItIsRead) {
  CrowdedOut scene;
  scene.push_all();
  ASSERT_TRUE(scene.queue.take(scene.node.ledger, 70).empty());
  scene.queue.forget_above(0);
  EXPECT_TRUE(scene.take_all().empty());
}

TEST(MissedQueue, GivesIdsBackWithoutAReadOnTheCallersThread) {
  CrowdedOut scene;
  scene.push_all();
  const std::size_t before = scene.folder.reads_by_its_maker();
  EXPECT_TRUE(scene.take_all() == scene.all);
  EXPECT_EQ(scene.folder.reads_by_its_maker(), before);
}

}  // namespace
}  // namespace larkspur::store
