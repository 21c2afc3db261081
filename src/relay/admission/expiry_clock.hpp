// The minute by which transactions are thrown away.
//
// Throwing away hides payments from peers and shops, so a wall clock that leaps ahead
// is believed only once it has stayed there for two minutes. It has not leapt if the monotonic clock has
// moved as far, as after a sleep. One that goes back is followed at once; the pool's own `expired_through`
// then keeps what is gone from coming back.
//
// At a start, a leap looks just like having been switched off, so the clock is obeyed at once. After a start
// or a leap, it is on probation: what it calls expired is only set aside, and comes back if the clock does.
// By the end of the probation, all that the pool held before it has really expired.
#pragma once

#include <algorithm>
#include <utility>

#include "larkspur/protocol/time.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class ExpiryClock {
 public:
  // A node that starts with an empty pool has nothing to lose by the clock that it starts with.
  ExpiryClock(Now now, Duration probation, bool pool_is_empty = false)
      : minute_(now.minute),
        followed_at_(now.time),
        probation_(probation),
        trusted_from_(pool_is_empty ? now.time : now.time + probation),
        started_at_(now.time) {}

  Minute minute() const { return minute_; }
  bool on_probation(Time now) const { return now < trusted_from_; }
  // The same, for what can be lost even beside an empty pool.
  bool may_be_ahead(Time now) const { return now < std::max(trusted_from_, started_at_ + probation_); }

  // Returns whether the minute has changed.
  bool follow(Now now) {
    const auto passed = static_cast<Minute>((now.time - followed_at_) / std::chrono::minutes(1));
    leapt_at_ = now.minute > minute_ + passed + 1 ? std::min(leapt_at_, now.time) : kNever;
    if (leapt_at_ != kNever && now.time - leapt_at_ < tuning::kClockLeapBelievedAfter) return false;
    if (std::exchange(leapt_at_, kNever) != kNever) trusted_from_ = now.time + probation_;
    followed_at_ = now.time;
    return std::exchange(minute_, now.minute) != now.minute;
  }

 private:
  Minute minute_;
  Time followed_at_;
  Duration probation_;
  Time trusted_from_;
  Time started_at_;
  Time leapt_at_ = kNever;
};

}  // namespace larkspur
