// A step and the shops' events that it causes are one commit, so no crash or copy can part them.
#include <gmock/gmock.h>

#include "tests/store/busy_shop.hpp"
#include "tests/store/folder_contents.hpp"

namespace larkspur::store {
namespace {

using enum EventType;
using Story = std::vector<std::pair<EventType, TxId>>;

// The three have one payee. Block 2 confirms the first two, and its fork the last two.
class ShopAtAFork {
 public:
  ShopAtAFork() {
    BusyShop node(folder, kPlentyKept);
    node.follow(1);
    node.take({1});
    for (const Transaction* each : {&dropped, &moved, &late}) node.pool.append(*each, false);
    node.take({2, {dropped.id(), moved.id()}});
    for (std::uint64_t height = 3; height <= 5; ++height) node.take({height}), node.catch_up();
    told = node.page_of(0).events.back().cursor;
  }

  // A snapshot keeps no block.
  bool fork(BusyShop& node, bool by_snapshot) const {
    const TestBlock block{.height = 2, .confirmed = {moved.id(), late.id()}, .since = 0};
    if (!by_snapshot) return node.take(block, 1);
    const std::vector<KeptBlock>& blocks = node.ledger.committed().blocks;
    std::optional<StepOutcome> outcome;
    TestChain::send_snapshot(
        node.ledger,
        {.version = node.ledger.chain_state().version,
         .blocks = {{1, blocks[0].hash}, {2, BlockHash{7}, {}, {moved.raw(), late.raw()}}}},
        [&](const StepOutcome& found) { outcome = found; });
    eventually([&] { return node.poll_all(), outcome || node.failure; });
    return outcome && *outcome;
  }

  // What a node on this folder shows as it starts, before its event loop has had a turn.
  void expect_all_of_the_fork_or_none(Folder& from) const {
    BusyShop node(from, kPlentyKept);
    const EventPage page = node.page_of(0, told);
    ASSERT_EQ(page.gap, EventPage::Gap::kNone);
    Story news;
    for (const LoggedEvent& each : page.events) news.emplace_back(each.event.type, each.event.id);
    const Story of_fork{{kUnsettled, dropped.id()},
                        {kUnsettled, moved.id()},
                        {kConfirmed, moved.id()},
                        {kConfirmed, late.id()}};
    EXPECT_THAT(news, testing::UnorderedElementsAreArray(node.ledger.height() == 2 ? of_fork : Story()));
    ASSERT_TRUE(node.catch_up());
    EXPECT_EQ(node.page_of(0, told).events.size(), news.size());
  }

  const Transaction dropped = make({.serial = 1, .payer = 1, .payee = 1});
  const Transaction moved = make({.serial = 2, .payer = 2, .payee = 1});
  const Transaction late = make({.serial = 3, .payer = 3, .payee = 1});
  FragileFolder folder;
  Cursor told;
};

TEST(OneCommit, AShopHasAllOfAForkOrNoneAndNoGapWhereverThePowerFails) {
  std::mt19937_64 random(1);
  for (const bool by_snapshot : {false, true}) {
    for (std::size_t writes = 0, is_taken = 0; is_taken == 0; ++writes) {
      SCOPED_TRACE(testing::Message() << writes << (by_snapshot ? " writes of a snapshot" : " writes"));
      ShopAtAFork shop;
      {
        BusyShop node(shop.folder, kPlentyKept);
        ASSERT_TRUE(node.catch_up());
        shop.folder.fail_after(writes);
        is_taken = shop.fork(node, by_snapshot) ? 1 : 0;
        shop.folder.fail_after(0);
      }
      shop.folder.lose_power(random);
      shop.folder.repair();
      shop.expect_all_of_the_fork_or_none(shop.folder);
    }
  }
}

// A running node is copied file by file, so any of them may be from before a fork, and the others from after.
TEST(OneCommit, ARestoredCopyThatSpansAForkHasAllOfItOrNoneAndNoGap) {
  ShopAtAFork shop;
  const FolderContents before = contents_of(shop.folder);
  {
    BusyShop node(shop.folder, kPlentyKept);
    ASSERT_TRUE(shop.fork(node, /*by_snapshot=*/false) && node.catch_up());
  }
  const FolderContents after = contents_of(shop.folder);
  for (const bool tables_are_newer : {false, true}) {
    FolderContents mixed = tables_are_newer ? before : after;
    mixed[MapEngine::kFile] = (tables_are_newer ? after : before).at(MapEngine::kFile);
    FragileFolder restored;
    fill(restored, mixed);
    shop.expect_all_of_the_fork_or_none(restored);
  }
}

}  // namespace
}  // namespace larkspur::store
