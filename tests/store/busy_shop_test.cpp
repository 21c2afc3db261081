// What a shop with many keys, or many sales, costs its node.
#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {
namespace {

TEST(BusyShop, TheFirstSalesAfterALongAbsenceDoNotEachCopyTheIdsOfItsGaps) {
  FragileFolder folder;
  {
    BusyShop node(folder, kPlentyKept);
    node.follow(50);
    node.miss(100, 256U);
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
  EXPECT_EQ(after[100].event.others.size(), 256U);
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

TEST(BusyShop, ASaleCostsLittleMoreHoweverManyGapsItsKeyHasHadSinceTheLast) {
  FragileFolder folder;
  BusyShop node(folder, kPlentyKept);
  node.follow(10);
  const std::size_t usual = node.sell_to_each(10);
  node.miss(1000, 1);
  EXPECT_LT(node.sell_to_each(10), 10 * usual);
}

}  // namespace
}  // namespace larkspur::store
