// Several nodes' `Overload`s around a naive network: one queue, which serves payments in order.
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "larkspur/protocol/random.hpp"
#include "relay/overload.hpp"

namespace larkspur {
namespace {

class QueueNetwork {
 public:
  struct Node {
    Overload overload;
    double share = 0;  // of the load
    double owed = 0;
    std::deque<Time> held;  // by arrival
    std::size_t in_flight = 0;
    std::size_t offered = 0;
    std::size_t refused = 0;
  };

  // The number of nodes, their shares and their distance are drawn.
  QueueNetwork(Random& random, double given_capacity, double skew)
      : capacity(given_capacity), trip_(std::chrono::milliseconds(20 + random.below(200))) {
    std::vector<double> weights(4 + random.below(12));
    for (std::size_t rank = 0; rank < weights.size(); ++rank)
      weights[rank] = std::pow(static_cast<double>(rank + 1), -skew);
    for (const double weight : weights)
      nodes.push_back({Overload(now_, Settings{}), weight / std::reduce(weights.begin(), weights.end())});
    run(100, 4s);
  }

  // Returns how many were admitted.
  double run(double offered, Duration span) {
    std::size_t admitted = 0;
    for (const Time end = now_ + span; now_ < end; now_ += kStep) {
      for (Node& node : nodes) admitted += offer(node, offered);
      serve();
      if (now_.time_since_epoch() % tuning::kPulseInterval == 0ms) review();
    }
    return static_cast<double>(admitted);
  }
  std::size_t refused() const {
    return std::transform_reduce(nodes.begin(), nodes.end(), std::size_t{0}, std::plus(),
                                 std::mem_fn(&Node::refused));
  }

  double capacity;
  Duration feigned{};
  bool unchoked_pools = false;  // the queue is on home lines, so these nodes see only reports of it
  std::vector<Node> nodes;
  Duration slowest{};

 private:
  static constexpr Duration kStep = 10ms;
  struct Payment {
    Node* node = nullptr;
    Time at{};
  };

  std::size_t offer(Node& node, double rate) {
    std::size_t admitted = 0;
    for (node.owed += rate * node.share * in_seconds(kStep); node.owed >= 1; --node.owed, ++node.offered)
      node.held.push_back(now_);
    for (; !node.held.empty(); node.held.pop_front()) {
      if (now_ - node.held.front() < tuning::kLongestHold &&
          node.overload.holds(now_, 0, rate_.per_second() > tuning::kHeavyRate))
        break;
      if (!node.overload.admit(now_)) {
        ++node.refused;
        continue;
      }
      ++admitted;
      ++node.in_flight;
      stems_.push_back({&node, now_ + trip_});
    }
    return admitted;
  }
  void serve() {
    double pooled = 0;
    const auto come_back = [&](Node& node) {
      --node.in_flight;
      ++pooled;
    };
    for (; !stems_.empty() && stems_.front().at <= now_; stems_.pop_front()) {
      queue_.push_back(stems_.front());
      if (unchoked_pools) come_back(*stems_.front().node);
    }
    for (double room = capacity * in_seconds(kStep); room >= 1 && !queue_.empty();
         --room, queue_.pop_front()) {
      slowest = std::max(slowest, now_ - queue_.front().at + trip_);
      if (!unchoked_pools) come_back(*queue_.front().node);
    }
    rate_.add(pooled, kStep);
  }
  void review() {
    lags_.push_back(queue_.empty() ? Duration{} : std::min(now_ - queue_.front().at, tuning::kLongestLag));
    const Duration reported = lags_.front();
    lags_.pop_front();
    for (Node& node : nodes) {
      node.overload.review(now_, {.network_rate = rate_.per_second(),
                                  .network_lag = std::max(reported, feigned),
                                  .own_lag = unchoked_pools ? Duration{} : lags_.back(),
                                  .in_flight = node.in_flight});
    }
  }

  Time now_{};
  Duration trip_;
  std::deque<Payment> stems_;
  std::deque<Payment> queue_;
  std::deque<Duration> lags_{2};  // a report takes two pulses
  RecentRate rate_;
};

double between(Random& random, std::uint64_t least, std::uint64_t most) {
  return static_cast<double>(least + random.below(most - least + 1));
}

class OverloadStories : public ::testing::TestWithParam<int> {
 protected:
  Random random{{static_cast<std::uint8_t>(GetParam())}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadStories, ::testing::Range(1, 21));

TEST_P(OverloadStories, UpToTenTimesTheCapacityIsOnTimeAndFillsItAndLeavesNoRefusalBehind) {
  QueueNetwork network(random, 100 * between(random, 60, 200), between(random, 0, 10) / 10);
  network.unchoked_pools = random.below(2) == 0;
  const double times = between(random, 2, 10);
  EXPECT_GT(network.run(times * network.capacity, 20s), 0.85 * 20 * network.capacity) << times;
  EXPECT_GT(network.run(times * network.capacity, 10s), 0.85 * 10 * network.capacity) << times;
  EXPECT_LT(network.slowest, tuning::kPromisedSpread) << times;
  network.run(network.capacity / 2, 5s);
  const std::size_t refused = network.refused();
  network.run(network.capacity / 2, 5s);
  EXPECT_EQ(network.refused(), refused);
}

TEST_P(OverloadStories, StallsOfAThirdOfASecondGetNobodyRefused) {
  QueueNetwork network(random, 15'000, between(random, 0, 10) / 10);
  for (int stall = 0; stall < 8; ++stall) {
    network.capacity = 15'000;
    network.run(10'000, std::chrono::milliseconds(2000 + 10 * random.below(200)));
    network.capacity = 0;
    network.run(10'000, 350ms);
  }
  EXPECT_EQ(network.refused(), 0U);
}

TEST_P(OverloadStories, NoLieGetsAnybodyRefusedWithinThePeak) {
  QueueNetwork network(random, 20'000, between(random, 0, 30) / 10);
  for (int turn = 0; turn < 30; ++turn) {
    network.feigned = std::chrono::milliseconds(random.below(5000));
    network.run(between(random, 0, tuning::kPeakRate), std::chrono::milliseconds(10 * random.below(200)));
  }
  EXPECT_EQ(network.refused(), 0U);
}

TEST_P(OverloadStories, NoLieHoldsTheNetworkBelowThePeak) {
  QueueNetwork network(random, 100'000, between(random, 0, 10) / 10);
  const double offered = between(random, 4000, 30'000);
  for (int turn = 0; turn < 10; ++turn) {
    network.feigned = std::chrono::milliseconds(random.below(5000));
    EXPECT_GT(network.run(offered, 3s), 3 * 0.97 * tuning::kPeakRate) << turn;
  }
}

TEST_P(OverloadStories, AFloodLeavesQuietWalletsAlone) {
  QueueNetwork network(random, 6000, 3);
  network.run(between(random, 12'000, 30'000), 20s);
  ASSERT_GT(network.refused(), 0U);
  for (const QueueNetwork::Node& node : network.nodes) {
    EXPECT_TRUE(node.offered > std::size_t{20} * 25 || node.refused == 0) << node.offered;
  }
}

TEST_P(OverloadStories, RoomBehindOthersIsRoomForThemAll) {
  QueueNetwork network(random, 6000, 0);
  network.run(12'000, 5s);
  Overload& overload = network.nodes.front().overload;
  const Time now = Time{} + 9s + std::chrono::milliseconds(random.below(100));
  std::size_t room = 0;
  while (overload.has_room(now, room)) ASSERT_LT(++room, 10'000U);
  for (; room > 0; --room) ASSERT_TRUE(overload.admit(now));
  EXPECT_FALSE(overload.admit(now));
}

}  // namespace
}  // namespace larkspur
