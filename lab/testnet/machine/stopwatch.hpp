// A run's time: microseconds since the start of its first load phase, and so negative while the network
// settles.
#pragma once

#include "lab/scenario/format/units.hpp"
#include "lab/testnet/machine/lateness.hpp"

namespace larkspur::lab {

inline Duration unix_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

// Any thread may read it.
class Stopwatch {
 public:
  // A lab that has not run for this long was paused, with its whole machine.
  static constexpr Duration kLongestStall = std::chrono::seconds(1);

  // Until it is started, time 0 is far away.
  void start() { start_at(unix_time(), {}); }
  // Time 0 is when a true clock shows `zero`. This machine's wall clock is `ahead` of that one.
  void start_at(Duration zero, Duration ahead) {
    unix_time_at_start_ = zero;
    wall_clock_at_start_ = zero + ahead;
    start_ = Clock::now() + (zero + ahead - unix_time());
  }

  Duration now() const { return std::chrono::duration_cast<Duration>(Clock::now() - start_.load()); }
  Clock::time_point when(Duration at) const { return start_.load() + at; }
  Duration unix_time_at_start() const { return unix_time_at_start_; }
  Duration wall_clock_at_start() const { return wall_clock_at_start_; }

  // To have pauses noticed, call it many times a second from one thread. Returns the time.
  Duration beat() {
    const Duration time = now();
    if (last_beat_.load() == kForever || time - last_beat_.load() > kLongestStall) woke_at_ = time;
    return last_beat_ = time;
  }
  // Since when the lab has run without a pause. It is right even before the first beat after one.
  Duration awake_since() const {
    const Duration beaten = last_beat_, time = now();
    return beaten != kForever && time - beaten > kLongestStall ? time : woke_at_.load();
  }

 private:
  std::atomic<Clock::time_point> start_{Clock::now() + std::chrono::hours(1)};
  std::atomic<Duration> unix_time_at_start_{}, wall_clock_at_start_{};
  std::atomic<Duration> last_beat_{kForever}, woke_at_{Duration::min()};
};

}  // namespace larkspur::lab
