// A simulated machine's time. It has one processor, so its clock runs ahead of events while that is busy.
#pragma once

#include "lab/sim/stage/stage.hpp"

namespace larkspur::lab {

class HostClock {
 public:
  // System calls and encryption, for a frame in or out.
  static constexpr Duration kFrameTime = std::chrono::microseconds(8);

  HostClock(const Stage& stage, HostIndex host, Duration start)
      : time_(start),
        wall_offset_(stage.record.unix_time_at_start + stage.plan.nodes[stage.node_of(host)].clock_skew) {}

  // The run's time, which is zero when the load starts.
  Duration time() const { return time_; }
  // The same moment as the node's own clocks show it.
  Now now() const { return Now::at(Time(time_ + kOffset), wall_offset_ + time_); }
  // Turns one of the node's deadlines into the run's time.
  static Duration run_time(Time time) {
    return time == kNever ? kForever : time.time_since_epoch() - kOffset;
  }

  void wait_until(Duration at) { time_ = std::max(time_, at); }
  void spend(Duration work) { time_ += work; }

 private:
  // The relay's clock may start anywhere but below zero, and a run's starts there.
  static constexpr Duration kOffset = std::chrono::hours(1);

  Duration time_;
  Duration wall_offset_;
};

}  // namespace larkspur::lab
