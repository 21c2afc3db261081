// What has expired at a node that follows no chain, and so has only its wall clock, which may leap.
//
// Its second opinion is the *reckoning*: a time that was once believed, plus the running time since. That
// follows a clock that ticks or goes back. It follows one that steps ahead only after a probation, by the end
// of which all that the pool held before has really expired. A start is such a step, from the minute last
// reckoned. Only the reckoning deletes.
//
// Meanwhile the wall clock hides what it calls expired. A leap hides nothing for two minutes, since it may be
// put right. A start hides at once, or each restart would take back the answer `expired`.
#pragma once

#include "relay/admission/chain_time.hpp"

namespace larkspur {

class WallExpiry {
 public:
  struct Minutes {
    Minute expired = 0;
    Minute gone = 0;
  };

  // A node that `holds_nothing` has nothing to lose by its wall clock.
  WallExpiry(Now wall, Duration probation, Minute reckoned, bool holds_nothing)
      : probation_(probation),
        followed_(clock_offset(wall)),
        believed_(followed_),
        reckoning_(holds_nothing ? followed_ : clock_offset(wall.time, std::chrono::minutes(reckoned))),
        believed_from_(wall.time),
        step_stands_at_(wall.time + probation) {}

  Minutes follow(Now wall) {
    const Time now = wall.time;
    const Duration offset = clock_offset(wall);
    const auto leaps_from = [&](Duration earlier) { return offset > earlier + tuning::kClockLeap; };
    const auto steps_from = [&](Duration earlier) { return offset > earlier + tuning::kChainTimeJitter; };
    if (steps_from(followed_)) step_stands_at_ = now + probation_;
    if (leaps_from(std::exchange(followed_, offset))) believed_from_ = now + tuning::kClockLeapBelievedAfter;

    const Time on_probation_until = leaps_from(reckoning_) ? believed_from_ + probation_ : step_stands_at_;
    if (!steps_from(reckoning_) || now >= on_probation_until) reckoning_ = offset;
    believed_ = std::max(believed_, reckoning_);
    if (!leaps_from(believed_) || now >= believed_from_) believed_ = offset;

    const auto minute = [&](Duration by) { return by == offset ? wall.minute : read_offset(now, by).minute; };
    return {minute(believed_), minute(reckoning_)};
  }

 private:
  Duration probation_;
  Duration followed_;  // these three are offsets
  Duration believed_;
  Duration reckoning_;
  Time believed_from_;  // what `followed_` last leapt to
  Time step_stands_at_;
};

}  // namespace larkspur
