// A simulated machine's time. It has one processor, so its clock runs ahead of events while that is busy.
#pragma once

#include "lab/scenario/plan/processor.hpp"
#include "lab/sim/stage/stage.hpp"

namespace larkspur::lab {

class HostClock {
 public:
  HostClock(const Stage& stage, HostIndex host, Duration start)
      : time_(start),
        wall_offset_(stage.record.unix_time_at_start + stage.plan.nodes[stage.node_of(host)].clock_skew),
        slowness_(1 / stage.plan.nodes[stage.node_of(host)].cpu) {}

  // The run's time, which is zero when the load starts.
  Duration time() const { return time_; }
  // The same moment as the node's own clocks show it.
  Now now() const { return Now::at(Time(time_ + kOffset), wall_offset_ + time_); }
  // Turns one of the node's deadlines into the run's time.
  static Duration run_time(Time time) {
    return time == kNever ? kForever : time.time_since_epoch() - kOffset;
  }

  // For how long the processor has had no rest.
  Duration busy_for() const { return time_ - rested_at_; }

  void wait_until(Duration at) {
    if (at > time_) time_ = rested_at_ = at;
  }
  void spend(Duration work) { time_ += std::chrono::ceil<Duration>(work * slowness_); }

 private:
  // The relay's clock may start anywhere but below zero, and a run's starts there.
  static constexpr Duration kOffset = std::chrono::hours(1);

  Duration time_;
  Duration rested_at_ = time_;
  Duration wall_offset_;
  double slowness_;
};

}  // namespace larkspur::lab
