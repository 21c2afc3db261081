// What a shop with many keys, or many sales, costs its node.
#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {
namespace {

TEST(BusyShop, TheFirstSalesAfterALongAbsenceDoNotEachCopyItsGaps) {
  FragileFolder folder;
  {
    BusyShop node(folder, kPlentyKept);
    node.follow(50);
    node.miss(500);
  }
  BusyShop node(folder, kPlentyKept);
  ASSERT_TRUE(node.catch_up());
  const std::vector<LoggedEvent> before = node.page_of(7, {}, SIZE_MAX).events;
  const std::size_t reads = folder.reads_by_its_maker();
  const std::size_t of_the_gaps = node.bytes_of_events();
  EXPECT_LT(node.sell_to_each(50), of_the_gaps);
  EXPECT_LT(folder.reads_by_its_maker() - reads, 1000U);

  const std::vector<LoggedEvent> after = node.page_of(7, {}, SIZE_MAX).events;
  ASSERT_EQ(std::pair(before.size(), after.size()), std::pair(501UL, 502UL));
  const auto fields = [](const LoggedEvent& each) {
    const Event& event = each.event;
    return std::tie(each.cursor, each.at_ms, event.type, event.id, event.height, event.count, event.others);
  };
  for (std::size_t each = 0; each < before.size(); ++each)
    EXPECT_EQ(fields(before[each]), fields(after[each]));
}

TEST(BusyShop, CleaningKeepsUpThoughManySalesComeDuringEachSync) {
  constexpr std::size_t kKept = std::size_t{8} << 20;
  FragileFolder folder;
  BusyShop node(folder, kKept);
  node.follow(1);
  for (int sync = 0; sync < 40; ++sync) {
    folder.hold_syncs_of(MapEngine::kFile);
    for (int each = 0; each < 800; ++each)
      node.pool.append(make({.serial = ++node.serial, .payee = 1, .memo_size = 800}), false);
    ASSERT_TRUE(eventually([&] { return node.update(), folder.syncs_held() > 0; }));
    node.update();
    folder.hold_syncs(false);
    ASSERT_TRUE(eventually([&] { return folder.syncs_held() == 0; }));
  }
  // The last few batches are yet to be cleaned for.
  EXPECT_LT(node.bytes_of_events(), kKept + kKept / 2);
}

TEST(BusyShop, OldSalesAndTheirEventsAreDeletedAndAForkStillFindsTheRecentOnes) {
  constexpr std::size_t kKept = 40'000;
  constexpr std::size_t kSalesInBlock = 20;
  FragileFolder folder;
  BusyShop node(folder, kKept);
  node.follow(1);
  std::vector<TxId> ids;
  for (std::uint64_t height = 1; height <= 80; ++height) {
    node.pool.expire(node.minute += 30);
    node.pool.append(make({.serial = ++node.serial, .expiry = node.minute + 5}), false);
    ASSERT_TRUE(node.settle());
    TestBlock block{height};
    while (block.confirmed.size() < kSalesInBlock)
      block.confirmed.push_back(
          ids.emplace_back(make({.serial = ++node.serial, .expiry = node.minute + 5, .payee = 1}).id()));
    ASSERT_TRUE(node.take(block) && node.catch_up());
  }
  // Those of the last five blocks expired under two hours ago, and the pool's disk may lag by a few more.
  const auto followed = static_cast<std::size_t>(
      std::ranges::count_if(ids, [&](const TxId& id) { return node.events.find_sale(id).has_value(); }));
  EXPECT_GE(followed, 5 * kSalesInBlock);
  EXPECT_LE(followed, 10 * kSalesInBlock);
  EXPECT_LE(node.bytes_of_events(), kKept + (followed + kSalesInBlock) * ShopTables::kBytesPerSettledSale);
  EXPECT_EQ(node.page_of(0).gap, EventPage::Gap::kTooOld);

  const std::uint64_t last = node.events.last_seq(0);
  ASSERT_TRUE(node.take({80}, 79));
  EXPECT_EQ(node.events.last_seq(0), last + kSalesInBlock) << "each is unsettled";
}

TEST(BusyShop, ASaleCostsLittleMoreHoweverManyGapsItsKeyHasHadSinceTheLast) {
  FragileFolder folder;
  BusyShop node(folder, kPlentyKept);
  node.follow(10);
  const std::size_t usual = node.sell_to_each(10);
  node.miss(1000);
  EXPECT_LT(node.sell_to_each(10), 10 * usual);
}

}  // namespace
}  // namespace larkspur::store
