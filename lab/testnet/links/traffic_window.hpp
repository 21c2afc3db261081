// Each node's peer bytes from the first submission to the last delivery. That end is known only after the
// pools have been read, so it keeps a short trail of the emulator's counters.
#pragma once

#include "lab/judge/record/record.hpp"
#include "lab/testnet/links/link_emulator.hpp"

namespace larkspur::lab {

class TrafficWindow {
 public:
  TrafficWindow(const LinkEmulator& links, const Placement& placement, std::size_t nodes,
                Duration first_submission)
      : links_(links), placement_(placement), slots_(placement.slots(nodes)), opens_(first_submission) {}

  // The window's ends are as exact as these calls are frequent.
  void sample(Duration now, Duration last_delivery_so_far);
  // By this machine's slots.
  std::vector<Traffic> traffic() const;

 private:
  struct Sample {
    Duration at{};
    std::vector<Traffic> totals;
  };
  static constexpr std::size_t kLongestTrail = 400;

  const LinkEmulator& links_;
  const Placement& placement_;
  std::size_t slots_;
  Duration opens_;
  Sample first_;
  std::deque<Sample> trail_;  // begins with the first sample after the last known delivery
};

}  // namespace larkspur::lab
