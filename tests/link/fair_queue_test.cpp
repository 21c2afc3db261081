#include "link/fair_queue.hpp"

#include <gtest/gtest.h>

#include <array>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

TEST(FairQueue, BusyClientsGetEqualTimeWhateverTheirStepsCost) {
  const std::array<Duration, 3> costs{10us, 700us, 20ms};
  std::array<Duration, 3> had{};
  FairQueue<std::size_t> queue;
  for (std::size_t client = 0; client < costs.size(); ++client) queue.push(client);
  for (int step = 0; step < 100'000; ++step) {
    const std::size_t client = queue.pop();
    queue.push(client);
    queue.charge(client, costs[client]);
    had[client] += costs[client];
    ASSERT_LE(std::ranges::max(had) - std::ranges::min(had), 20ms);
  }
}

// A hundred strangers each take one long step, hang up, and come back under a new name.
class Churn : public testing::Test {
 protected:
  static constexpr int kHonest = 0;

  Churn() {
    while (next < 100) queue.push(++next);
  }
  // True if it was the honest client's, which then has nothing more to do.
  bool step(Duration honest_cost) {
    const int client = queue.pop();
    if (client != kHonest) queue.remove(client);
    queue.charge(client, client == kHonest ? honest_cost : 20ms);
    if (client != kHonest) queue.push(++next);
    return client == kHonest;
  }
  int steps_waited(Duration cost) {
    queue.push(kHonest);
    int steps = 0;
    while (!step(cost) && steps < 100'000) ++steps;
    return steps;
  }

  FairQueue<int> queue;
  int next = 0;
};

TEST_F(Churn, ReconnectingGainsNoMoreThanAnEvenShare) {
  int waited = 0;
  for (int round = 0; round < 100; ++round) waited += steps_waited(20ms);
  EXPECT_NEAR(waited, 100 * 100, 300);
}

TEST_F(Churn, AQuietClientGoesFirstEvenAfterOneSlowStepButCannotSaveUpWithoutLimit) {
  steps_waited(1ms);
  for (int count = 0; count < 10'000; ++count) step({});
  EXPECT_EQ(steps_waited(50ms), 0);
  EXPECT_EQ(steps_waited(100ms), 0);
  EXPECT_GT(steps_waited(1ms), 100);
}

TEST(FairQueue, AClientWaitsOnceAndNotAtAllAfterItIsRemoved) {
  FairQueue<int> queue;
  for (const int client : {1, 2, 1, 3}) queue.push(client);
  queue.remove(2);
  EXPECT_EQ(queue.pop(), 1);
  EXPECT_EQ(queue.pop(), 3);
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace larkspur
