// relay/links/send_window.hpp, in front of a line that is nothing but a queue and a delay.
#include "relay/links/send_window.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTarget = 150ms;

// A sender that always has more, and asks for a receipt for each write.
struct Bottleneck {
  struct Spell {
    double use = 0;  // of the line
    Duration longest_queue{};
  };

  Spell run(Duration time) {
    Spell spell;
    for (const Time end = now + time; now < end; now += 1ms) {
      for (; !receipts.empty() && receipts.front().first <= now; receipts.pop_front()) {
        const SendWindow::Stamp& stamp = receipts.front().second;
        window.arrived(now, stamp.sent - std::exchange(arrived, stamp.sent), now - stamp.at);
        window.acknowledged(now, stamp, now - stamp.at);
      }
      window.drain_if_due(now);
      if (window.has_drained()) write(0);
      while (!window.draining() && window.in_flight() < window.size(now, kTarget)) {
        const std::size_t bytes = std::max<std::size_t>(window.size(now, kTarget) / 8, 1000);
        write(bytes);
        spell.use += static_cast<double>(bytes) / rate * (1.0s / time);
      }
      spell.longest_queue = std::max(spell.longest_queue, free_at - now);
    }
    return spell;
  }
  void write(std::size_t bytes) {
    window.sent(bytes);
    free_at = std::max(free_at, now) + std::chrono::ceil<Duration>(1s * static_cast<double>(bytes) / rate);
    receipts.emplace_back(free_at + path, window.stamp(now));
  }

  double rate = 0;
  Duration path{};
  SendWindow window{0ms};
  std::uint64_t arrived = 0;
  Time now{};
  Time free_at{};
  std::deque<std::pair<Time, SendWindow::Stamp>> receipts;
};

TEST(SendWindow, FillsAnyLineAndKeepsItsQueueShort) {
  for (const double rate : {40e3, 125e3, 2e6, 100e6}) {
    for (const Duration path : {2ms, 40ms, 300ms, 1000ms}) {
      Bottleneck line{rate, path};
      line.run(5s + 20 * path);
      const Bottleneck::Spell spell = line.run(40s);
      EXPECT_GT(spell.use, 0.8) << rate << " " << path.count();
      EXPECT_LT(spell.longest_queue, 2 * kTarget + path) << rate << " " << path.count();
      EXPECT_NEAR(line.window.rate(), rate, rate / 3) << rate << " " << path.count();
    }
  }
}

TEST(SendWindow, FillsAGigabitWithinASecond) {
  Bottleneck line{125e6, 40ms};
  line.run(1s);
  EXPECT_GT(line.window.rate(), 100e6);
}

TEST(SendWindow, FollowsALineThatTurnsThinAndThenFastAgain) {
  Bottleneck line{1e6, 40ms};
  line.run(10s);
  line.rate = 90e3;
  EXPECT_LT(line.run(5s).longest_queue, 3s);
  EXPECT_LT(line.run(10s).longest_queue, 2 * kTarget);
  line.rate = 1e6;
  line.run(1s);
  EXPECT_GT(line.run(5s).use, 0.9);
}

TEST(SendWindow, TakesALongerRouteForDistanceWhetherItGrowsAtOnceOrLittleByLittle) {
  for (const int steps : {1, 50}) {
    Bottleneck line{1e6, 40ms};
    line.run(10s);
    for (int step = 0; step < steps; ++step, line.run(200ms)) line.path += Duration(1s) / steps;
    line.run(12s);
    EXPECT_GT(line.run(30s).use, 0.75) << steps;
  }
}

}  // namespace
}  // namespace larkspur
