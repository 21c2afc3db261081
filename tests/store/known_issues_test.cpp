// Faults of the store that are not mended: journal/bug-left-open-in-the-store.md. Each test is expected to
// fail.
#include <gtest/gtest-spi.h>

#include "tests/store/fragile_folder.hpp"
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

TEST(KnownIssue, AfterARestartAPoolRefusesOnlyWhatItDropped) {
  FragileFolder folder;
  {
    RunningPool node(folder, 2000, /*most_set_aside=*/0);
    for (const std::uint64_t nonce : {0, 2}) {
      node.pool.append(make({nonce}), false);
      node.pool.settle(node.pool.end() - 1, Fate::kDeferred);
    }
    ASSERT_TRUE(node.settle());
    node.pool.limit_set_aside();
    ASSERT_TRUE(node.pool.may_have_dropped(make({2}).header()));
  }
  const RunningPool node(folder);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(node.pool.may_have_dropped(make({1}).header())), "may_have_dropped");
}

TEST(KnownIssue, AReaderIsShownWhatAWrongClockHadSetAsideWhenItPassed) {
  FragileFolder folder;
  RunningPool node(folder);
  node.pool.append(make({.serial = 0, .expiry = 100}), false);
  node.pool.append(make({.serial = 1, .expiry = 130}), false);
  ASSERT_TRUE(node.settle());
  node.pool.set_aside(120);
  const Page first = node.pool.page({});
  ASSERT_TRUE(node.pool.bring_back(90));
  const std::size_t shown = first.entries.size() + node.pool.page({first.resume_after}).entries.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown, 2), "shown");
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
