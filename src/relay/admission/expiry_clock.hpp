// The minute by which transactions are thrown away.
//
// Throwing away can't be undone, and takes acknowledged payments with it, so a wall clock that leaps ahead
// is believed only once it has stayed there for two minutes. It has not leapt if the monotonic clock has
// moved as far, as after a sleep. One that goes back is followed at once; the pool's own `expired_through`
// then keeps what is gone from coming back.
//
// At a start, a leap looks just like having been switched off. So the clock is obeyed at once, but is on
// probation: what it calls expired is only set aside, and comes back if the clock does.
#pragma once

#include <utility>

#include "larkspur/protocol/time.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class ExpiryClock {
 public:
  ExpiryClock(Now now, Duration probation)
      : minute_(now.minute), followed_at_(now.time), trusted_from_(now.time + probation) {}

  Minute minute() const { return minute_; }
  bool on_probation(Time now) const { return now < trusted_from_; }

  // Returns whether the minute has changed.
  bool follow(Now now) {
    const auto passed = static_cast<Minute>((now.time - followed_at_) / std::chrono::minutes(1));
    leapt_at_ = now.minute > minute_ + passed + 1 ? std::min(leapt_at_, now.time) : kNever;
    if (leapt_at_ != kNever && now.time - leapt_at_ < tuning::kClockLeapBelievedAfter) return false;
    leapt_at_ = kNever;
    followed_at_ = now.time;
    return std::exchange(minute_, now.minute) != now.minute;
  }

 private:
  Minute minute_;
  Time followed_at_;
  Time trusted_from_;
  Time leapt_at_ = kNever;
};

}  // namespace larkspur
