#include "link/clock.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

Duration time_asleep{};

TEST(Alarm, RingsSoonAfterTheMachineHasSleptThroughItsTime) {
  boost::asio::io_context io;
  time_asleep = {};
  int rings = 0;
  Alarm alarm(io, [&] { ++rings; }, [] { return monotonic_time() + time_asleep; });
  alarm.ring_by(monotonic_time() + std::chrono::hours(1));
  io.run_for(std::chrono::milliseconds(1500));
  EXPECT_EQ(rings, 0);
  time_asleep = std::chrono::hours(2);
  io.run_for(std::chrono::seconds(20));
  EXPECT_EQ(rings, 1);
}

}  // namespace
}  // namespace larkspur
