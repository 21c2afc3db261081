#include "link/paced_loop.hpp"

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

namespace larkspur {
namespace {

struct Trickle {
  static constexpr int kEvents = 300;

  explicit Trickle(bool busy) {
    boost::asio::io_context io;
    const std::jthread sender([&, guard = boost::asio::make_work_guard(io)]() mutable {
      for (int sent = 0; sent < kEvents; ++sent, std::this_thread::sleep_for(kShortestPass / 20))
        boost::asio::post(io, [this] { ++handled; });
      guard.reset();
    });
    const Time start = monotonic_time();
    run_paced(io, [&] { return ++passes, busy; });
    took = monotonic_time() - start;
  }

  int handled = 0;
  int passes = 0;
  Duration took{};
};

TEST(PacedLoop, ABusyLoopHandlesEverythingInPassesOfTheShortestLengthOrMore) {
  const Trickle busy(true);
  EXPECT_EQ(busy.handled, Trickle::kEvents);
  EXPECT_LE(busy.passes, 1 + busy.took / kShortestPass);
}

TEST(PacedLoop, OneThatIsNotBusyTakesEachEventByItself) {
  const Trickle quiet(false);
  EXPECT_EQ(quiet.handled, Trickle::kEvents);
  EXPECT_EQ(quiet.passes, Trickle::kEvents);
}

}  // namespace
}  // namespace larkspur
