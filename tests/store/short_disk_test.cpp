// The ledger and the shops' events on a disk with little room, and how much of it they take in the long run.
#include <gmock/gmock.h>

#include "store/disk/data_folder.hpp"
#include "tests/store/busy_shop.hpp"
#include "tests/store/folder_contents.hpp"
#include "tests/store/running_pool.hpp"
#include "tests/store/scratch_folder.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kManyAccounts = 40'000;
constexpr std::size_t kBytesOfMany = kManyAccounts * sizeof(AccountUpdate);

Sender nth_key(std::uint64_t number) { return TxId::of(bytes_of(number)).bytes; }

// It gives these many accounts its height for a balance.
TestBlock changing(std::uint64_t height, std::size_t accounts) {
  TestBlock block{height};
  for (std::size_t each = 0; each < accounts; ++each)
    block.accounts.push_back({nth_key(each), Account{height}});
  return block;
}

TEST(ShortDisk, AForkNeedsNoRoomForTheBlocksThatStay) {
  FragileFolder folder;
  {
    RunningPool node(folder);
    ASSERT_TRUE(node.take(changing(1, kManyAccounts)) && node.take(changing(2, 2)));
    folder.set_capacity(folder.total_size() + (kBytesOfMany / 50));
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
  for (bool is_taken = true; is_taken && node.serial < 3000; node.update()) {
    TestBlock block{node.ledger.height() + 1};
    while (block.confirmed.size() < 20)
      block.confirmed.push_back(make({.serial = ++node.serial, .payee = 1}).id());
    is_taken = node.take(block);
  }
  EXPECT_GT(node.serial, 100);
  ASSERT_LT(node.serial, 3000);
  EXPECT_EQ(node.chain.outcome.value().error().kind, StepRefusal::Kind::kNoRoom);
  EXPECT_TRUE(node.catch_up());
  EXPECT_EQ(node.events.last_seq(0), 1 + 2 * (node.serial - 20));
}

TEST(ShortDisk, TheSearchForANewKeysSalesWaitsForRoom) {
  FragileFolder folder;
  folder.create("other")->write(0, Bytes(32 << 20));
  BusyShop node(folder, kPlentyKept);
  while (node.serial < 8000) node.pool.append(make({.serial = ++node.serial, .payee = 1}), false);
  ASSERT_TRUE(node.settle());
  folder.set_capacity(folder.total_size() + (2 << 20));
  const StreamNumber stream = node.events.follow(PublicKey{1});
  ASSERT_TRUE(eventually([&] {
    return node.update(), node.failure || (!folder.space().has_room_for(folder.space().reserve() / 16) &&
                                           node.events.has_done(node.events.queued()));
  }));
  ASSERT_FALSE(node.failure);
  EXPECT_FALSE(node.events.up_to_date());
  folder.set_capacity(SIZE_MAX);
  ASSERT_TRUE(node.catch_up());
  EXPECT_EQ(node.events.last_seq(stream), 8001);
}

// A real folder, and so RocksDB, on a disk that seems to end where the test says.
struct ShortFolder final : BorrowedFolder {
  ShortFolder(Folder& real, std::filesystem::path its_path)
      : BorrowedFolder(real), path(std::move(its_path)) {}

  std::size_t used() const {
    std::size_t bytes = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(path)) {
      std::error_code gone;
      if (const std::size_t size = file.file_size(gone); !gone) bytes += size;
    }
    return bytes;
  }
  Space space() override { return {capacity - std::min<std::size_t>(capacity, used()), capacity}; }

  std::filesystem::path path;
  std::atomic<std::size_t> capacity = SIZE_MAX;
};

TEST(ShortDisk, AStepThatDoesNotFitIsRefusedUntilOldBlocksHaveMadeRoom) {
  const ScratchFolder scratch;
  const auto real = open_data_folder(scratch.path);
  ShortFolder folder(*real, scratch.path);
  RunningStore node(folder, {}, 1000);
  ASSERT_TRUE(node.take(changing(1, kManyAccounts)) && node.take({2}));
  folder.capacity = folder.used() + kBytesOfMany / 4;
  const TestBlock next = changing(3, kManyAccounts / 6);
  EXPECT_FALSE(node.take(next));
  EXPECT_EQ(node.chain.outcome.value().error().kind, StepRefusal::Kind::kNoRoom);
  node.pool.expire(node.minute += 2 * DurableLedger::kKeptMinutes);
  EXPECT_TRUE(eventually([&] { return node.take(next); }));
}

TEST(ShortDisk, NoDroppedBlockReturnsAfterAKillDuringTheForkAndALaterPowerCut) {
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
    ASSERT_TRUE(RunningPool(folder).take({2}, 1));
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
  EXPECT_LT(node.bytes_of_events(), 200'000U);
}

TEST(LargeSnapshot, ItsIdsAreForgottenAFewAtATime) {
  FragileFolder folder;
  RunningStore node(folder, {.most_strays = 1000}, 1000);
  TestBlock snapshot{1};
  for (std::uint64_t each = 0; each < 300'000; ++each)
    snapshot.confirmed.push_back(make({.serial = each, .memo_size = 0}).id());
  std::size_t most_at_once = 0;
  std::size_t before = 0;
  const auto poll_all = [&] {
    for (node.woken = true; node.woken.exchange(false);) {
      node.poll();
      most_at_once = std::max(most_at_once, before - std::min(before, node.ledger.strays().size()));
      before = node.ledger.strays().size();
    }
    return node.chain.outcome.has_value();
  };
  for (const TestBlock& block : {snapshot, TestBlock{2, {make({.payer = 1}).id()}}}) {
    node.post(block);
    ASSERT_TRUE(eventually(poll_all));
  }
  EXPECT_EQ(node.ledger.strays().size(), 1U);
  EXPECT_LT(most_at_once, 100'000U);
}

}  // namespace
}  // namespace larkspur::store
