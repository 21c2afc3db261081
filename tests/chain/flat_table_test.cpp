#include "tx/flat_table.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "relay/containers/salted_hash.hpp"

namespace larkspur {
namespace {

using Contents = std::map<std::uint64_t, std::uint64_t>;

Contents contents_of(const auto& table) {
  Contents contents;
  table.for_each(
      [&](std::uint64_t key, std::uint64_t value) { EXPECT_TRUE(contents.emplace(key, value).second); });
  return contents;
}

TEST(FlatTable, AgreesWithAnOrdinaryMapWhileItGrowsShrinksAndIsCleared) {
  std::mt19937_64 random(1);
  FlatTable<std::uint64_t, std::uint64_t, SaltedHasher> table;
  Contents model;
  for (const std::uint64_t erased_in_100 : {25, 98, 50, 10}) {
    for (std::uint64_t step = 1; step < 100'000; ++step) {
      const std::uint64_t key = random() % 30'000;
      table.prefetch(key);
      ASSERT_EQ(table.find(key) != nullptr, model.contains(key));
      ASSERT_EQ(table.get(key), model[key]);
      table.set(key, model[key] = random() % 100 < erased_in_100 ? 0 : step);
      if (model[key] == 0) model.erase(key);
      ASSERT_EQ(table.size(), model.size());
    }
    ASSERT_EQ(contents_of(table), model);
    if (erased_in_100 != 50) continue;
    table.clear();
    model.clear();
  }
}

TEST(FlatTable, ForgetsAKeyWhoseContainerIsEmptied) {
  FlatTable<std::uint64_t, std::vector<int>, SaltedHasher> table;
  table.update(7, [](std::vector<int>& list) { list.push_back(1); });
  EXPECT_EQ(table.get(7), std::vector{1});
  table.update(7, [](std::vector<int>& list) { list.pop_back(); });
  EXPECT_EQ(table.find(7), nullptr);
  EXPECT_EQ(table.size(), 0U);
}

}  // namespace
}  // namespace larkspur
