#include "node/api/batch_limit.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace larkspur {
namespace {

// A node that serves `capacity` transactions a second, in steps of 10 ms. One that it has to shed after 0.7 s
// costs a third of one that it takes. Returns how many it took in 20 s, and how many it shed.
std::pair<std::size_t, std::size_t> serve(std::size_t capacity, std::size_t offered) {
  struct Waiting {
    int step = 0;
    std::size_t ahead = 0;
  };
  BatchLimit limit;
  std::deque<Waiting> queue;  // in tens
  std::size_t taken = 0;
  std::size_t shed = 0;
  for (int step = 0; step < 2000; ++step) {
    if (const std::size_t ahead = 10 * queue.size(); limit.admits(ahead))
      queue.insert(queue.end(), offered / 1000, {step, ahead});
    for (std::size_t thirds = 0; thirds < 3 * capacity / 1000 && !queue.empty(); queue.pop_front()) {
      const bool late = step - queue.front().step > 70;
      late ? limit.too_long(queue.front().ahead) : limit.served(10);
      (late ? shed : taken) += 10;
      thirds += late ? 1 : 3;
    }
  }
  return {taken, shed};
}

TEST(BatchLimit, LeavesAnOverloadedNode85PercentOfItsRate) {
  for (const std::size_t capacity : {6000, 12'000, 20'000, 60'000}) {
    for (const std::size_t times : {2, 10})
      EXPECT_GT(serve(capacity, times * capacity).first, 20 * capacity * 85 / 100)
          << capacity << " " << times;
  }
}

TEST(BatchLimit, RefusesNothingThatTheNodeKeepsUpWith) {
  EXPECT_EQ(serve(30'000, 30'000), std::pair(std::size_t{20} * 30'000, std::size_t{0}));
}

TEST(BatchLimit, StaysWithinItsBoundsAndComesBack) {
  BatchLimit limit;
  limit.too_long(0);
  EXPECT_TRUE(limit.admits(BatchLimit::kLeast - 1));
  EXPECT_FALSE(limit.admits(BatchLimit::kLeast));
  limit.too_long(BatchLimit::kMost);
  EXPECT_FALSE(limit.admits(BatchLimit::kLeast)) << "an older and longer queue does not raise it";
  limit.served(1'000'000);
  EXPECT_TRUE(limit.admits(BatchLimit::kMost - 1));
  EXPECT_FALSE(limit.admits(BatchLimit::kMost));
}

}  // namespace
}  // namespace larkspur
