// One direction of a line: a queue that drops what does not fit, a rate, and random loss.
//
// It is the line of tests/soak/switch.cpp, so the same case can be run on the kernel's own TCP.
#pragma once

#include <random>

#include "lab/scenario/plan/line_schedule.hpp"

namespace larkspur::lab {

class Modem {
 public:
  Modem(const LineSchedule& line, double Bandwidth::* direction, std::uint64_t seed)
      : line_(line), direction_(direction), dice_(seed) {}

  // When a packet that comes at `now` has crossed the line. Nothing if it is dropped or lost.
  std::optional<Duration> carry(Duration now, std::uint32_t bytes);

 private:
  const LineSchedule& line_;
  double Bandwidth::* direction_;
  std::minstd_rand dice_;
  // Finer than `Duration`, since a packet crosses a fast line in under a microsecond.
  std::chrono::duration<double, std::micro> free_at_ = Duration::min();
};

}  // namespace larkspur::lab
