#include "node/api/sorted_spends.hpp"

#include <gtest/gtest.h>

#include <random>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur {
namespace {

TEST(SortedSpends, GivesEachSendersHighestFromTheDiskAndLeavesNothingThere) {
  store::FragileFolder folder;
  store::RunningPool node(folder);
  auto sink = node.ledger.begin_snapshot({.version = node.ledger.chain_state().version}).value();
  std::mt19937_64 random(1);
  std::map<Sender, std::uint64_t> highest;
  SortedSpends spends;
  for (std::size_t count = 0; count < 5 * SortedSpends::kInRun / 2; ++count) {
    const SortedSpends::Spend spend{std::bit_cast<Sender>(std::array<std::uint64_t, 4>{random() % 100'000}),
                                    random()};
    highest[spend.sender] = std::max(highest[spend.sender], spend.conflict_key);
    ASSERT_TRUE(spends.add(spend, *sink));
  }
  ASSERT_TRUE(spends.finish(*sink));
  for (const auto& [sender, conflict_key] : highest) {
    ASSERT_TRUE(spends.front() != nullptr && spends.front()->sender == sender);
    ASSERT_EQ(spends.front()->conflict_key, conflict_key);
    ASSERT_TRUE(spends.pop(*sink));
  }
  EXPECT_EQ(spends.front(), nullptr);

  EXPECT_GT(folder.total_size(), 2 * SortedSpends::kInRun * sizeof(SortedSpends::Spend));
  sink.reset();
  EXPECT_TRUE(store::eventually(
      [&] { return node.take({node.ledger.height() + 1}) && folder.total_size() < SortedSpends::kInRun; }));
}

}  // namespace
}  // namespace larkspur
