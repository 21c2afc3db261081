// A token bucket that knows its rate: one token each `interval`, of which `burst` can be saved up. It starts
// full.
#pragma once

#include "relay/containers/token_bucket.hpp"

namespace larkspur {

struct Rate {
  Duration interval{};
  int burst = 1;
};

class RateLimiter {
 public:
  explicit RateLimiter(Rate rate) : rate_(rate) {}

  // When it next has a token.
  Time ready_at() const { return pace_.paid_until() - (rate_.burst - 1) * rate_.interval; }
  // It may go into debt.
  void spend(Time now, std::size_t tokens = 1) {
    pace_.spend(now, static_cast<int>(tokens) * rate_.interval);
  }
  void refund(int tokens) { pace_.refund(tokens * rate_.interval); }

 private:
  Rate rate_;
  TokenBucket pace_;
};

}  // namespace larkspur
