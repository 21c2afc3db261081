// Faults of the store that are not mended: journal/bugs/left-open-in-the-store.md. Each test is expected to
// fail.
#include <gtest/gtest-spi.h>

#include "relay/admission/agreed_clock.hpp"
#include "store/disk/own_files.hpp"
#include "store/migrations/old_ledger.hpp"
#include "store/migrations/to_records.hpp"
#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

TEST(KnownIssue, AnAccountThatIsLongUnusedTakesNoMemory) {
  FragileFolder folder;
  RunningPool node(folder);
  for (std::uint8_t day = 1; day <= 10; ++day) {
    node.wall_ms = std::int64_t{day} * 86'400'000;
    node.pool.expire(node.pool.minute());
    ASSERT_TRUE(node.take({.height = day, .accounts = {{PublicKey{day}, Account{.next_nonce = 1}}}}));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(node.ledger.accounts_in_memory(), 10), "accounts_in_memory");
}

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
TEST(KnownIssue, AnUpgradeTakesBackWhatAMissedForkHadConfirmed) {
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
  accounts.add(bytes_of(LedgerHead{5, 0, 1}), {});
  accounts.sync();
  MigrationLoss loss;
  migrate_ledger_blocks({larkspur_chain(), folder, 1, loss});
  const RunningPool node(folder);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(node.ledger.confirmed(paid)), "confirmed");
}

// Its checkpoint has the sale, with no sender. The `seen` event and the pool's entry have gone.
TEST(KnownIssue, ASaleOfTheFirstReleaseIsReplacedThoughItsSeenEventHadGone) {
  FragileFolder folder;
  const Transaction sale = make({.expiry = 100, .payer = 9, .payee = 1});
  const std::uint64_t none = 0;
  RecordFile old = RecordFile::draft(folder, "events-0");
  old.add(Bytes{0}, encode_fields(PublicKey{1}, std::uint64_t{2}, none));
  old.add(Bytes{1}, encode_fields(sale.id(), none, none, sale.expiry(), std::uint16_t{0}, std::uint16_t{4}));
  old.sync();
  MigrationLoss loss;
  migrate_to_records({larkspur_chain(), folder, 1, loss});
  RunningStore node(folder, {}, /*started_at=*/110);
  ASSERT_TRUE(node.take({.height = 1}));
  ASSERT_EQ(node.state(sale.id()), "expired");
  ASSERT_TRUE(node.take({.height = 2, .accounts = {{sale.sender(), Account{.next_nonce = 1}}}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node.state(sale.id()), "replaced"), "expired");
}

// A shop's node has had a payment to somebody else, which a block lists once the pool has deleted it.
class KnownIssueOfAPaymentToOthers : public testing::Test {
 protected:
  KnownIssueOfAPaymentToOthers() {
    shop->follow(1);
    shop->pool.append(payment, false);
    EXPECT_TRUE(shop->take({.height = 1}) && shop->catch_up());
  }
  void fill_disk() {
    folder.create("filler")->write(0, Bytes(1'000'000));
    folder.set_capacity(folder.total_size() + 50'000);
    shop->pool.measure_disk_soon();
    ASSERT_TRUE(eventually([&] { return !shop->pool.takes_confirmed(); }));
  }
  void delete_it() {
    shop->pool.expire(shop->minute = 120);
    ASSERT_TRUE(
        eventually([&] { return shop->catch_up() && !folder.open("pool-segment-00000000000000000000"); }));
  }
  std::size_t gaps_after_a_restart() {
    shop.reset();
    folder.set_capacity(SIZE_MAX);
    shop.emplace(folder, kPlentyKept).minute = 120;
    EXPECT_TRUE(shop->take({.height = 9, .confirmed = {payment.id()}, .since = 0}));
    shop->events.missed(9, payment.id());
    EXPECT_TRUE(shop->catch_up());
    return std::ranges::count_if(shop->events.page(0, {}, SIZE_MAX).events,
                                 [](const LoggedEvent& each) { return each.event.count > 0; });
  }

  const Transaction payment = make({.expiry = 100, .payee = 2});
  FragileFolder folder;
  std::optional<BusyShop> shop{std::in_place, folder, kPlentyKept};
};
using APaymentToOthers = KnownIssueOfAPaymentToOthers;

TEST_F(APaymentToOthers, IsNoGapThoughItWasDeletedOnAFullDisk) {
  fill_disk();
  delete_it();
  folder.set_capacity(SIZE_MAX);
  ASSERT_TRUE(eventually([&] { return shop->pool.takes_confirmed() && shop->catch_up(); }));
  EXPECT_EQ(gaps_after_a_restart(), 0U);
}

TEST_F(KnownIssueOfAPaymentToOthers, IsNoGapThoughTheDiskStayedFullUntilARestart) {
  fill_disk();
  delete_it();
  const std::size_t gaps = gaps_after_a_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gaps, 0U), "gaps");
}

TEST_F(KnownIssueOfAPaymentToOthers, IsNoGapAfterAResetOfTheLedger) {
  ASSERT_TRUE(shop->take({.height = 2, .confirmed = {payment.id()}}));
  delete_it();
  shop.reset();
  for (const std::string& name : data_files(folder, "ledger-")) folder.remove(name);
  const std::size_t gaps = gaps_after_a_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gaps, 0U), "gaps");
}

TEST(KnownIssue, AFastClockOnAFullDiskDoesNotCloseThePool) {
  FragileFolder folder;
  {
    RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/50);
    while (node.pool.end() < 100) node.pool.append(make({.serial = node.pool.end(), .expiry = 100}), false);
    node.pool.remember({.minute = 50, .dated = true});
    node.pool.expire(50);
  }
  folder.set_capacity(folder.total_size());
  const RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(node.pool.gone_through(), 50U), "gone_through");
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
  for (int block = 0; block < 3; ++block) clock.hear(wall, std::chrono::sys_seconds(90min), /*fresh=*/true);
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
