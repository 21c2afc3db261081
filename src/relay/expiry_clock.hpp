// The minute by which transactions are thrown away.
//
// Throwing away can't be undone, and takes acknowledged payments with it, so a wall clock that leaps ahead
// is believed only once it has stayed there for two minutes. One that goes back is followed at once; the
// pool's own `expired_through` then keeps what is gone from coming back.
#pragma once

#include <utility>

#include "relay/boundary/time.hpp"

namespace larkspur {

class ExpiryClock {
 public:
  explicit ExpiryClock(Now now) : minute_(now.minute) {}

  Minute minute() const { return minute_; }

  // Returns whether the minute has changed.
  bool follow(Now now) {
    leapt_at_ = now.minute > minute_ + 1 ? std::min(leapt_at_, now.time) : kNever;
    if (leapt_at_ != kNever && now.time - leapt_at_ < kBelievedAfter) return false;
    leapt_at_ = kNever;
    return std::exchange(minute_, now.minute) != now.minute;
  }

 private:
  static constexpr Duration kBelievedAfter = std::chrono::minutes(2);

  Minute minute_;
  Time leapt_at_ = kNever;
};

}  // namespace larkspur
