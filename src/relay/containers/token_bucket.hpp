// A token bucket in one word. Each use has a cost in time, and the bucket knows until when the uses so far
// have paid. How far ahead of the clock that may run is the size of a burst.
#pragma once

#include <algorithm>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class TokenBucket {
 public:
  // Lets something happen once in each interval, and a number of times at once. A refusal costs nothing.
  bool take(Time now, Duration interval, int at_once) {
    if (paid_until_ >= now + at_once * interval) return false;
    spend(now, interval);
    return true;
  }

  // For what has happened already, and so can't be refused.
  void spend(Time now, Duration cost) { paid_until_ = std::max(paid_until_, now) + cost; }
  void refund(Duration cost) { paid_until_ = std::max(kLongAgo, paid_until_ - cost); }
  bool exceeds(Time now, Duration burst) const { return paid_until_ > now + burst; }
  Time paid_until() const { return paid_until_; }

 private:
  Time paid_until_ = kLongAgo;
};

}  // namespace larkspur
