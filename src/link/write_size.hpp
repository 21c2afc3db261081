// How much is pulled from the endpoint for one write, and how much the kernel is asked to hold unsent.
//
// Whatever is beyond this still waits in the endpoint, where something more urgent can pass it. So it should
// be little. But a link has one write under way at a time, and each costs a trip to a worker. So the size is
// what the link has lately carried in 12 to 25 ms. Below 10 Mbit/s that is `kLeast`.
//
// The time for which a link waits for our own threads does not count. Otherwise a busy node would take its
// links for slow ones, and make smaller and dearer writes just when it can least afford them.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class WriteSize {
 public:
  static constexpr std::size_t kLeast = 16 << 10;
  static constexpr std::size_t kMost = 256 << 10;

  // The size of the write that begins now.
  std::size_t next(Time now) {
    const Time before = std::exchange(began_at_, now);
    if (!waits_for_us_) lately_ *= std::exp((before - now) / kMemory);
    return size();
  }
  void pulled(std::size_t bytes) {
    waits_for_us_ = bytes >= size();
    lately_ = std::min(lately_ + static_cast<double>(bytes), 2.0 * kWritesInMemory * kMost);
  }
  // The kernel has not taken all of it.
  void blocked() { waits_for_us_ = false; }

 private:
  static constexpr std::chrono::duration<double> kMemory{0.1};
  static constexpr double kWritesInMemory = 4;

  std::size_t size() const {
    return std::clamp(std::bit_floor(static_cast<std::size_t>(lately_ / kWritesInMemory)), kLeast, kMost);
  }

  double lately_ = 0;  // bytes
  Time began_at_ = kLongAgo;
  bool waits_for_us_ = false;
};

}  // namespace larkspur
