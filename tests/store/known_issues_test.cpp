// Faults of the store that are not mended: journal/bugs/left-open-in-the-store.md. Each test is expected to
// fail.
#include <gtest/gtest-spi.h>

#include "relay/admission/agreed_clock.hpp"
#include "store/disk/ballast.hpp"
#include "store/migrations/old_ledger.hpp"
#include "store/migrations/old_ledger_files.hpp"
#include "store/migrations/to_tables.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

TEST(KnownIssue, AStartReadsNoOwnPaymentThatHasExpired) {
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  constexpr std::size_t kCount = 2000;
  FragileFolder folder;
  {
    KeepingNode node(folder, false, true, /*started_at=*/50);
    for (std::uint64_t serial = 0; serial < kCount; ++serial) {
      node.store.save(payment(serial));
      node.store.retire({payment(serial).id()});
    }
    node.set_clock(110);
    node.time += std::chrono::minutes(30);
    node.store.save(make({.expiry = 150}));
    ASSERT_TRUE(node.await(make({.expiry = 150})));
    node.set_clock(111);
    ASSERT_EQ(node.state(payment(0).id()), "expired");
  }
  const std::size_t before = folder.bytes_read();
  const KeepingNode node(folder, false, true, /*started_at=*/111);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(folder.bytes_read() - before, kCount * payment(0).size() / 2),
                          "bytes_read");
}

// The snapshot is of another branch, on which nothing has spent the payment's nonce.
TEST(Upgrade, ItsSnapshotTakesBackWhatAMissedForkHadConfirmed) {
  FragileFolder folder;
  const TxId paid = make({0}).id();
  RecordFile blocks = RecordFile::draft(folder, "ledger-blocks-00000000000000000000");
  const auto add_old_block = [&](std::uint64_t height, std::uint64_t after,
                                 const std::vector<Confirmation>& ids) {
    const std::uint32_t one = 1;
    const std::uint32_t none = 0;
    blocks.add(encode_fields(height, none, one, height, after, height, none, none, ids, none, none, false),
               {});
  };
  add_old_block(1, 0, {{paid}});
  add_old_block(5, 1, {});
  blocks.sync();
  RecordFile accounts = RecordFile::draft(folder, "ledger-accounts");
  accounts.add(bytes_of(OldLedgerHead{5, 0, 1}), {});
  accounts.sync();
  MigrationLoss loss;
  migrate_ledger_blocks({larkspur_chain(), folder, 1, loss});
  migrate_to_tables({larkspur_chain(), folder, 1, loss});
  RunningPool node(folder);
  ASSERT_TRUE(node.ledger.confirmed(paid) && node.ledger.chain_state().needs_snapshot);
  ASSERT_TRUE(node.ledger.chain_state().recent.empty()) << "so the chain keeps none of its blocks";
  ASSERT_TRUE(node.take({.height = 5, .since = 0}, 0));
  EXPECT_FALSE(node.ledger.confirmed(paid));
}

// Its payments expire at minute 100, and its last agreed minute is 50.
void fill_disk_at_minute_50(FragileFolder& folder, bool is_on_a_chain) {
  {
    RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/50);
    while (node.pool.end() < 100) node.pool.append(make({.serial = node.pool.end(), .expiry = 100}), false);
    node.pool.remember({.minute = 50, .dated = is_on_a_chain});
    node.pool.expire(50);
  }
  folder.set_capacity(folder.total_size());
}

TEST(KnownIssue, AFastClockOnAFullDiskDoesNotCloseThePool) {
  FragileFolder folder;
  fill_disk_at_minute_50(folder, /*is_on_a_chain=*/false);
  const RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(node.pool.gone_through(), 50U), "gone_through");
}

TEST(FullDisk, OnAChainAFastClockDeletesNothingToMakeRoomForAStart) {
  FragileFolder folder;
  drop_or_renew_ballast(folder);
  fill_disk_at_minute_50(folder, /*is_on_a_chain=*/true);
  drop_or_renew_ballast(folder);
  const RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/200);
  EXPECT_LE(node.pool.gone_through(), 50U);
  EXPECT_EQ(node.pool.count(), 100U);
}

TEST(PoolPage, AReaderIsShownWhatAWrongClockHadSetAsideWhenItPassed) {
  FragileFolder folder;
  RunningPool node(folder);
  node.pool.append(make({.serial = 0, .expiry = 100}), false);
  node.pool.append(make({.serial = 1, .expiry = 130}), false);
  ASSERT_TRUE(node.settle());
  node.pool.set_aside(120);
  const Page first = node.pool.page({.filter = {.hidden = true}});
  ASSERT_TRUE(node.pool.bring_back(90));
  const std::size_t shown = first.entries.size() + node.pool.page({first.resume_after}).entries.size();
  EXPECT_EQ(shown, 2);
}

TEST(ExpiredEntries, AFloodUnderAFastClockDoesNotCloseThePool) {
  FragileFolder folder;
  RunningPool(folder).pool.append(make({.serial = 0, .expiry = 100}), false);
  RunningPool node(folder, 2000, SIZE_MAX, /*most_expired=*/1000);
  const Now wall{.minute = 121};
  AgreedClock clock(wall, Settings{}, {.minute = 90, .dated = true});
  for (int block = 0; block < 3; ++block) clock.hear(wall, std::chrono::sys_seconds(90min), {true, true});
  for (std::uint64_t serial = 1; serial <= 10; ++serial) node.pool.append(make({serial, 121}), false);
  clock.follow({.time = Time(5min), .minute = 126});
  node.pool.expire(clock.gone());
  node.pool.set_aside(clock.expired());
  EXPECT_EQ(node.pool.count(), 11U);
  EXPECT_EQ(node.pool.expired_through(), 0U);
}

TEST(Safekeeping, AClockThatFallsBehindHasNoExpiredPaymentSentAgain) {
  FragileFolder folder;
  const Transaction payment = make({.serial = 0, .expiry = 100});
  {
    KeepingNode node(folder, false, true, /*started_at=*/70);
    node.send(payment);
    node.time += std::chrono::minutes(40);
    node.pool.remember({.minute = 110, .dated = true});
    node.set_clock(110);
  }
  KeepingNode node(folder, false, true, /*started_at=*/95);
  EXPECT_FALSE(node.holds(payment));
}

TEST(KnownIssue, AnOldBodyIsServedWithoutAReadOnTheCallersThread) {
  FragileFolder folder;
  RunningPool(folder).pool.append(make({0}), false);
  const RunningPool node(folder);
  const std::size_t before = folder.reads();
  ASSERT_TRUE(node.pool.body(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(folder.reads(), before), "reads");
}

}  // namespace
}  // namespace larkspur::store
