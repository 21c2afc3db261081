// What a shop with many keys, or many sales, costs its node.
#include <gtest/gtest-spi.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_store.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kPlentyKept = std::size_t{256} << 20;

struct BusyShop : RunningStore {
  BusyShop(Folder& its_folder, std::size_t kept_bytes)
      : RunningStore(its_folder, {.kept_event_bytes = kept_bytes}, 0), folder(its_folder) {}

  // Until the store stops asking for that.
  void update() {
    for (woken = true; woken.exchange(false);) {
      poll();
      store.update_events([](const TxId&) { return false; });
    }
  }
  bool catch_up() {
    return eventually([&] { return update(), events.up_to_date(); });
  }
  void follow(std::uint8_t keys) {
    for (std::uint8_t key = 1; key <= keys; ++key) events.follow(PublicKey{key});
    ASSERT_TRUE(catch_up());
  }
  void miss(std::uint64_t blocks, std::size_t ids_in_each) {
    for (std::uint64_t height = 1; height <= blocks; ++height) {
      for (std::size_t each = 0; each < ids_in_each; ++each) events.missed(height, make({++serial}).id());
    }
    ASSERT_TRUE(catch_up());
  }
  // Returns the bytes that this adds to the events.
  std::size_t sell_to_each(std::uint8_t keys) {
    const std::size_t before = bytes_of_events();
    for (std::uint8_t key = 1; key <= keys; ++key)
      pool.append(make({.serial = ++serial, .payee = key}), false);
    EXPECT_TRUE(catch_up());
    return bytes_of_events() - before;
  }
  std::size_t bytes_of_events() const {
    std::size_t bytes = 0;
    for (const std::string& name : folder.list()) {
      if (const auto file = name.starts_with("events-") ? folder.open(name) : nullptr) bytes += file->size();
    }
    return bytes;
  }

  Folder& folder;
  std::uint64_t serial = 0;
};

TEST(BusyShop, TheFirstSalesAfterALongAbsenceDoNotEachCopyTheIdsOfItsGaps) {
  FragileFolder folder;
  {
    BusyShop node(folder, kPlentyKept);
    node.follow(50);
    node.miss(100, ShopEvents::kMostIdsInGap);
  }
  BusyShop node(folder, kPlentyKept);
  ASSERT_TRUE(node.catch_up());
  const std::vector<LoggedEvent> before = node.events.page(7, {}, SIZE_MAX).events;
  const std::size_t reads = folder.reads_by_its_maker();
  const std::size_t of_the_gaps = node.bytes_of_events();
  EXPECT_LT(node.sell_to_each(50), of_the_gaps);
  EXPECT_LT(folder.reads_by_its_maker() - reads, 1000U);

  const std::vector<LoggedEvent> after = node.events.page(7, {}, SIZE_MAX).events;
  ASSERT_EQ(std::pair(before.size(), after.size()), std::pair(101UL, 102UL));
  const auto fields = [](const LoggedEvent& each) {
    const Event& event = each.event;
    return std::tie(each.cursor, each.at_ms, event.type, event.id, event.height, event.count, event.others);
  };
  for (std::size_t each = 0; each < before.size(); ++each)
    EXPECT_EQ(fields(before[each]), fields(after[each]));
  EXPECT_EQ(after[100].event.others.size(), ShopEvents::kMostIdsInGap);
}

TEST(BusyShop, AKeyKeepsItsGapsThoughTheirIdsHaveBeenDeleted) {
  FragileFolder folder;
  BusyShop node(folder, 80'000);
  node.follow(1);
  node.miss(1, 200);
  for (int round = 0; round < 30; ++round) {
    node.sell_to_each(1);
    node.miss(1, 200);
  }
  const EventPage page = node.events.page(0, {}, SIZE_MAX);
  ASSERT_EQ(page.gap, EventPage::Gap::kNone);
  ASSERT_EQ(page.events.size(), 62U);
  const Event& oldest = page.events[1].event;
  EXPECT_EQ(std::tuple(oldest.type, oldest.height, oldest.count, oldest.others.size()),
            std::tuple(EventType::kGap, 1U, 200U, 0U));
  EXPECT_EQ(page.events[59].event.others.size(), 200U);
}

TEST(BusyShop, CleaningKeepsUpThoughManySalesComeDuringEachSync) {
  constexpr std::size_t kKept = std::size_t{8} << 20;
  FragileFolder folder;
  BusyShop node(folder, kKept);
  node.follow(1);
  for (int sync = 0; sync < 40; ++sync) {
    folder.hold_syncs_of("events-");
    for (int each = 0; each < 800; ++each)
      node.pool.append(make({.serial = ++node.serial, .payee = 1, .memo_size = 800}), false);
    ASSERT_TRUE(eventually([&] { return node.update(), folder.syncs_held() > 0; }));
    node.update();
    folder.hold_syncs(false);
    ASSERT_TRUE(eventually([&] { return folder.syncs_held() == 0; }));
  }
  // Each open sale may take 384 bytes, and the last few batches are yet to be cleaned for.
  EXPECT_LT(node.bytes_of_events(), kKept + 384 * node.serial + kKept / 2);
}

TEST(KnownIssue, ASaleCostsTheSameHoweverManyGapsItsKeyHasHadSinceTheLast) {
  FragileFolder folder;
  BusyShop node(folder, kPlentyKept);
  node.follow(10);
  const std::size_t usual = node.sell_to_each(10);
  node.miss(1000, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(node.sell_to_each(10), 10 * usual), "usual");
}

}  // namespace
}  // namespace larkspur::store
