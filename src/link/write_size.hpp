// How much is pulled from the endpoint for one write, and how much the kernel is asked to hold unsent.
//
// Whatever is beyond this still waits in the endpoint, where something more urgent can pass it. So it should
// be little. But a link has one write under way at a time, and each costs a trip to a worker. So the size is
// what the link has lately carried in 12 to 25 ms. Below 10 Mbit/s that is `kLeast`.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class WriteSize {
 public:
  static constexpr std::size_t kLeast = 16 << 10;
  static constexpr std::size_t kMost = 256 << 10;

  std::size_t at(Time now) const {
    return std::clamp(std::bit_floor(static_cast<std::size_t>(lately(now) / 4)), kLeast, kMost);
  }
  void wrote(Time now, std::size_t bytes) {
    lately_ = lately(now) + static_cast<double>(bytes);
    wrote_at_ = now;
  }

 private:
  static constexpr std::chrono::duration<double> kMemory{0.1};

  double lately(Time now) const { return lately_ * std::exp((wrote_at_ - now) / kMemory); }

  double lately_ = 0;
  Time wrote_at_ = kLongAgo;
};

}  // namespace larkspur
