// Whether the node is fit to be relied on. larkspur/relay.hpp says what each answer means.
#pragma once

#include "larkspur/relay.hpp"
#include "relay/fluff/fluff.hpp"

namespace larkspur {

class Readiness {
 public:
  Readiness(Time now, Context context, Admission& admission, Fluff& fluff, const Time& review_at)
      : context_(context), admission_(admission), fluff_(fluff), review_at_(review_at), started_at_(now) {}

  bool ready(Now now);
  bool keeps_up(Now now);
  RelayStatus status(Now now);
  Minute closed_minutes(Now now) const;
  // Whether the relay's review is so long overdue that the process must have stood still.
  bool was_frozen(Time now) const { return now - review_at_ > tuning::kFreeze; }
  void note_disk_failure() { disk_failed_ = true; }
  bool disk_failed() const { return disk_failed_; }

 private:
  // Whether nothing in the node itself keeps it from taking what peers send.
  bool can_take(Now now) const {
    return !disk_failed_ && !was_frozen(now.time) && admission_.has_room() && closed_minutes(now) == 0;
  }
  bool level_with_a_stranger(Time now);

  Context context_;
  Admission& admission_;
  Fluff& fluff_;
  const Time& review_at_;
  Time started_at_;
  bool disk_failed_ = false;
};

}  // namespace larkspur
