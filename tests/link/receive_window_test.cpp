#include "link/receive_window.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

TEST(ReceiveWindow, IsAboutASecondOfWhatTheLinkBrings) {
  for (const std::size_t rate : {125'000, 3'000'000}) {
    ReceiveWindow window;
    for (Time now{}; now < Time{10s}; now += 10ms) window.received(now, rate / 100);
    EXPECT_NEAR(window.size(), rate, rate / 10.0);
  }
}

TEST(ReceiveWindow, StaysAtTheLeastOnAQuietLinkAndReturnsThereAfterARush) {
  ReceiveWindow window;
  EXPECT_EQ(window.size(), ReceiveWindow::kLeast);
  window.received(Time{}, 10'000'000);
  for (Time now{}; now < Time{10s}; now += 10ms) window.received(now, 200);
  EXPECT_EQ(window.size(), ReceiveWindow::kLeast);
}

TEST(ReceiveWindow, OpensToAMegabyteInSixRoundTripsOfAFifthOfASecond) {
  ReceiveWindow window;
  for (int trip = 0; trip < 6; ++trip) window.received(Time{trip * 200ms}, window.size());
  EXPECT_GT(window.size(), 1 << 20);
}

}  // namespace
}  // namespace larkspur
