#include "tx/sharded_map.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>

#include "relay/containers/salted_hash.hpp"

namespace larkspur {
namespace {

using Map = ShardedMap<std::uint64_t, std::uint64_t, SaltedHasher>;

TEST(ShardedMap, AgreesWithAnOrdinaryMapAndKeepsEveryShardSmall) {
  std::mt19937_64 random(1);
  Map map;
  std::map<std::uint64_t, std::uint64_t> model;
  for (std::uint64_t step = 0; step < 10 * Map::kMostInOneShard; ++step) {
    const std::uint64_t key = random() % (10 * Map::kMostInOneShard);
    ASSERT_EQ(map.find(key) != nullptr, model.contains(key));
    if (random() % 4 == 0) {
      map.erase(key);
      model.erase(key);
    } else {
      ASSERT_EQ(map.insert(key, step), model.emplace(key, step).first->second);
    }
    ASSERT_EQ(map.size(), model.size());
  }
  for (const Map::Shard& shard : map.shards()) EXPECT_LT(shard.size(), model.size() / 100);
  for (const auto& [key, value] : map.shards() | std::views::join)
    EXPECT_EQ(model.extract(key).mapped(), value);
  EXPECT_TRUE(model.empty());
}

}  // namespace
}  // namespace larkspur
