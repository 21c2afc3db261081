// How long after its due time the lab did something. A busy machine shows here, not in the nodes' figures.
#pragma once

#include <array>
#include <atomic>
#include <chrono>

namespace larkspur::lab {

using Clock = std::chrono::steady_clock;

// Any thread may add to it.
class Lateness {
 public:
  void add(Clock::duration late);
  // Rounded up to a quarter of a millisecond, or to the greatest if that is past the histogram's end.
  Clock::duration quantile(double share) const;
  Clock::duration greatest() const { return Clock::duration(greatest_.load()); }

 private:
  static constexpr Clock::duration kStep = std::chrono::microseconds(250);
  std::array<std::atomic<std::uint64_t>, 4000> counts_{};
  std::atomic<Clock::rep> greatest_ = 0;
};

}  // namespace larkspur::lab
