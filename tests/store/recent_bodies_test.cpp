// Which of the pool's bodies memory keeps.
#include <gtest/gtest.h>

#include "store/pool/durable_pool.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

// Appends entries at this interval, and tells whether the first must then be read from the disk.
bool first_is_read(std::uint64_t count, std::int64_t interval_ms, bool backlog) {
  FragileFolder folder;
  Alarm alarm{[] {}};
  std::int64_t wall_ms = 0;
  DurablePool pool(larkspur_chain(), folder, alarm,
                   {.wake = [] {}, .recent_bytes = 1000, .fresh_bytes = 50'000}, [&] { return wall_ms; });
  for (std::uint64_t serial = 0; serial < count; ++serial, wall_ms += interval_ms)
    pool.append(make({serial}), backlog);
  pool.hurry();
  EXPECT_TRUE(eventually([&] { return pool.synced() == pool.end(); }));
  pool.append(make({count}), backlog);
  const std::size_t before = folder.reads();
  EXPECT_EQ(pool.body(0).value().id(), make({0}).id());
  return folder.reads() > before;
}

TEST(RecentBodies, OfTheLastSecondsCostALaggingPeerNoRead) { EXPECT_FALSE(first_is_read(40, 100, false)); }

TEST(RecentBodies, TakeNoMoreMemoryIfTheyAreOlderOrTooManyOrABacklog) {
  EXPECT_TRUE(first_is_read(40, 200, false));
  EXPECT_TRUE(first_is_read(400, 1, false));
  EXPECT_TRUE(first_is_read(40, 1, true));
}

}  // namespace
}  // namespace larkspur::store
