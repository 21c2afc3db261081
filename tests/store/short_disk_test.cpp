// The ledger and the shops' events on a disk with little room, and how much of it they take in the long run.
#include <gmock/gmock.h>

#include "tests/store/busy_shop.hpp"
#include "tests/store/folder_contents.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kManyAccounts = 40'000;
constexpr std::size_t kBytesOfMany = kManyAccounts * sizeof(AccountUpdate);

Sender nth_key(std::uint64_t number) { return TxId::of(bytes_of(number)).bytes; }

// It gives these many accounts its height for a balance.
Block changing(std::uint64_t height, std::size_t accounts) {
  Block block{height};
  for (std::size_t each = 0; each < accounts; ++each)
    block.accounts.push_back({nth_key(each), Account{height}});
  return block;
}

std::size_t size_of_accounts(Folder& folder) { return folder.open("ledger-accounts")->size(); }

TEST(ShortDisk, TheAccountsAreRewrittenOnlyOnceThereIsRoomForTheirCopy) {
  FragileFolder folder;
  RunningPool node(folder);
  for (std::uint64_t height = 1; height <= 3; ++height)
    ASSERT_TRUE(node.take(changing(height, kManyAccounts)));
  folder.set_capacity(folder.total_size() + kBytesOfMany * 9 / 10);
  ASSERT_TRUE(node.take(changing(4, 2)));
  folder.set_capacity(SIZE_MAX);
  ASSERT_TRUE(node.take(changing(5, 2)));
  EXPECT_LT(size_of_accounts(folder), kBytesOfMany * 11 / 10);
}

TEST(ShortDisk, TheAccountsAreRewrittenBeforeTheirDeadRecordsTakeTheRoomForThat) {
  FragileFolder folder;
  folder.set_capacity(kBytesOfMany * 7 / 2);
  RunningPool node(folder);
  ASSERT_TRUE(node.take(changing(1, kManyAccounts)));
  for (std::uint64_t height = 2; height < 400; ++height) {
    node.wall_ms += 300'000;
    node.pool.expire(node.pool.minute());
    ASSERT_TRUE(node.take(changing(height, height < 110 ? 0 : 100)));
  }
  EXPECT_LT(size_of_accounts(folder), kBytesOfMany * 5 / 4);
}

TEST(ShortDisk, AForkNeedsNoRoomForTheBlocksThatStay) {
  FragileFolder folder;
  {
    RunningPool node(folder);
    ASSERT_TRUE(node.take(changing(1, kManyAccounts)) && node.take(changing(2, 2)));
    folder.set_capacity(folder.total_size() + 1000);
    ASSERT_TRUE(node.take(changing(2, 1), 1));
  }
  EXPECT_EQ(RunningPool(folder).ledger.account(nth_key(1)), PolicyData(Account{1}));
}

TEST(ShortDisk, SalesThatThePoolHasNoRoomForDoNotFillItWithTheirEvents) {
  FragileFolder folder;
  folder.create("other")->write(0, Bytes(8 << 20));
  folder.set_capacity(folder.total_size() + (1 << 19));
  BusyShop node(folder, kPlentyKept);
  node.follow(1);
  ASSERT_FALSE(node.pool.takes_confirmed());
  for (; node.pool.shows_confirmed() && node.serial < 3000; node.update())
    node.pool.confirmed_without_room(make({.serial = ++node.serial, .payee = 1}));
  EXPECT_GT(node.serial, 300);
  ASSERT_LT(node.serial, 3000);
  EXPECT_TRUE(node.catch_up());
}

TEST(ShortDisk, TheSearchForANewKeysSalesWaitsForRoom) {
  FragileFolder folder;
  folder.create("other")->write(0, Bytes(32 << 20));
  BusyShop node(folder, kPlentyKept);
  while (node.serial < 8000) node.pool.append(make({.serial = ++node.serial, .payee = 1}), false);
  ASSERT_TRUE(node.settle());
  folder.set_capacity(folder.total_size() + (2 << 20));
  const StreamNumber stream = node.events.follow(PublicKey{1});
  const EventLog& log = node.events.log();
  ASSERT_TRUE(eventually([&] {
    return node.update(), node.failure || (!log.has_room_for_sales() && log.is_synced(log.end()));
  }));
  ASSERT_FALSE(node.failure);
  EXPECT_FALSE(node.events.up_to_date());
  folder.set_capacity(SIZE_MAX);
  ASSERT_TRUE(node.catch_up());
  EXPECT_EQ(log.last_seq(stream), 8001);
}

TEST(ShortDisk, ABlockThatDoesNotFitWaitsUntilOldBlocksHaveMadeRoom) {
  FragileFolder folder;
  RunningStore node(folder, {}, 1000);
  ASSERT_TRUE(node.take(changing(1, kManyAccounts)));
  node.minute += DurableLedger::kGenerationMinutes;
  for (std::size_t depth = 0; depth < DurableLedger::kLeastDepth; ++depth)
    ASSERT_TRUE(node.take({depth + 2}));
  folder.set_capacity(folder.total_size() + kBytesOfMany / 4);
  const Block next = changing(node.ledger.height() + 1, kManyAccounts / 4);
  const auto is_taken = [&] {
    return node.poll(), node.store.place_block(next).kind == Placement::Kind::kNew;
  };
  EXPECT_FALSE(is_taken());
  node.pool.expire(node.minute += 2 * DurableLedger::kKeptMinutes);
  ASSERT_TRUE(eventually(is_taken));
  EXPECT_TRUE(node.take(next));
}

TEST(ShortDisk, AFileThatIsCutKeepsItsFirstRecordsWhereverThePowerFails) {
  std::mt19937_64 random(1);
  for (std::size_t round = 0; round < 2000; ++round) {
    FragileFolder folder;
    RecordFile file = RecordFile::draft(folder, "file");
    for (std::uint8_t record = 0; record < 4; ++record, file.sync()) file.add(Bytes{record}, {});
    const std::size_t third = RecordFile::kHeaderSize + 2 * (RecordFile::kRecordOverhead + 1);
    const bool is_cut = survives(folder, round % 10, [&](Folder&) { file.cut_at(third); });
    folder.lose_power(random);
    Bytes found;
    RecordFile::recover(folder, "file", [&](std::size_t, ByteView record) { found.push_back(record[0]); });
    if (!is_cut && found.size() > 2) found.resize(2);
    ASSERT_EQ(found, (Bytes{0, 1}));
  }
}

TEST(ShortDisk, NoDroppedBlockReturnsAfterAKillDuringTheCutAndALaterPowerCut) {
  const TxId dropped = make({1}).id();
  for (std::size_t point = 0; point < 20; ++point) {
    std::mt19937_64 random(point);
    FragileFolder folder;
    {
      RunningPool node(folder);
      ASSERT_TRUE(node.take({1}) && node.take({2, {dropped}}));
      folder.fail_after(point);
      node.take({2}, 1);
    }
    folder.repair();
    ASSERT_TRUE(
        RunningPool(folder, 2000, SIZE_MAX, SIZE_MAX, DurableLedger::kGenerationMinutes).take({2}, 1));
    folder.lose_power(random);
    EXPECT_FALSE(RunningPool(folder).ledger.confirmed(dropped)) << point;
  }
}

TEST(Cleaning, EndsThoughEachOpenSaleIsInManyWatches) {
  FragileFolder folder;
  BusyShop node(folder, 200'000);
  for (int watch = 0; watch < 30; ++watch)
    node.events.change_watch(std::to_string(watch), {PublicKey{1}}, {});
  const auto comes_to_rest = [&] {
    return eventually([&] {
      node.woken = false;
      node.poll();
      node.store.update_events([](const TxId&) { return false; });
      return !node.woken && node.events.up_to_date();
    });
  };
  for (int batch = 0; batch < 10; ++batch) {
    for (int each = 0; each < 30; ++each)
      node.pool.append(make({.serial = ++node.serial, .payee = 1}), false);
    ASSERT_TRUE(comes_to_rest());
  }
  EXPECT_LT(node.bytes_of_events(), 200'000 + node.serial * 3 * 30 * sizeof(Telling));
}

TEST(Cleaning, NoNumberOfRestartsCostsAnEventWithinThePromisedSize) {
  FragileFolder folder;
  constexpr std::size_t kEvents = 140;  // of 1 MiB
  for (std::size_t run = 0; run <= kEvents; ++run) {
    Alarm alarm([] {});
    PaymentRecords records(larkspur_chain(), folder, alarm, {.monotonic = [] { return Time{}; }});
    EventLog log(larkspur_chain(), records, StoreOptions().kept_event_bytes);
    if (run == 0) log.add_payee(PublicKey{1});
    log.add({.type = EventType::kConflict, .others = std::vector<TxId>(32'768)}, 0);
    for (bool more = true; more; records.shop_log().flush()) {
      more = log.clean({});
      log.seal();
    }
    ASSERT_TRUE(log.at(0, 1).has_value()) << run;
  }
  EXPECT_LT(folder.list().size(), kEvents);
}

TEST(LargeSnapshot, ItsIdsAreForgottenAFewAtATime) {
  FragileFolder folder;
  RunningStore node(folder, {.most_strays = 1000}, 1000);
  Block snapshot{1};
  for (std::uint64_t each = 0; each < 300'000; ++each) snapshot.confirmed.push_back(TxId::of(bytes_of(each)));
  std::size_t most_at_once = 0;
  std::size_t before = 0;
  const auto poll_all = [&] {
    for (node.woken = true; node.woken.exchange(false);) {
      node.poll();
      most_at_once = std::max(most_at_once, before - std::min(before, node.ledger.strays()));
      before = node.ledger.strays();
    }
    return !node.ledger.busy();
  };
  for (const Block& block : {snapshot, Block{2, {make({1}).id()}}}) {
    node.minute += DurableLedger::kGenerationMinutes;
    node.store.save_block(block);
    ASSERT_TRUE(eventually(poll_all));
  }
  EXPECT_EQ(node.ledger.strays(), 1U);
  EXPECT_LT(most_at_once, 100'000U);
}

}  // namespace
}  // namespace larkspur::store
