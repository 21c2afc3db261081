// Since when something has been lacking. A short break does not end an absence, so a link that comes and goes
// can't start its waits again.
#pragma once

#include <algorithm>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class Absence {
 public:
  void follow(Time now, bool lacking) {
    if (lacking) began_at_ = began_at(now);
    ended_at_ = lacking ? kNever : std::min(ended_at_, now);
  }
  // When it began, supposing that it lasts now.
  Time began_at(Time now) const { return ended_at_ > now - tuning::kDeadAfter ? began_at_ : now; }
  // Whether it lasted at the last `follow`, and began by then.
  bool lasts_since(Time time) const { return ended_at_ == kNever && began_at_ <= time; }

 private:
  Time began_at_ = kLongAgo;
  Time ended_at_ = kLongAgo;
};

}  // namespace larkspur
