// How long the proxy takes to answer visits on new circuits, and how many of them it gets through.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class ProxyPace {
 public:
  static constexpr Duration kCountedOver = std::chrono::seconds(2);
  static constexpr Duration kPeakLasts = std::chrono::seconds(5);
  static constexpr Duration kSteadyWithin = std::chrono::seconds(1);

  void answered(Time now, Duration took) {
    delay_ += (took - delay_) / 4;
    if (std::chrono::abs(delay_ - settled_delay_) > kSteadyWithin) {
      settled_delay_ = delay_;
      settled_at_ = now;
    }
    steady_ = now >= settled_at_ + delay_;
  }
  void got_through(Time now, std::size_t visits) {
    through_at_.insert(through_at_.end(), visits, now);
    while (through_at_.front() <= now - kCountedOver) through_at_.pop_front();
    if (now >= peak_since_ + kPeakLasts) {
      peak_before_ = std::exchange(peak_, 0);
      peak_since_ = now;
    }
    peak_ = std::max(peak_, through_at_.size());
  }

  Duration delay() const { return delay_; }
  // Whether the delay has hardly moved for as long as a visit takes.
  bool steady() const { return steady_; }
  // How many visits get through in this time, at the best recent rate.
  std::size_t carries_in(Duration time) const {
    const auto peak = static_cast<Duration::rep>(std::max(peak_, peak_before_));
    return static_cast<std::size_t>(peak * time / kCountedOver);
  }

 private:
  Duration delay_{};          // smoothed
  Duration settled_delay_{};  // it has stayed near this
  Time settled_at_ = kLongAgo;
  bool steady_ = false;
  std::deque<Time> through_at_;
  std::size_t peak_ = 0;  // the most of those
  std::size_t peak_before_ = 0;
  Time peak_since_ = kLongAgo;
};

}  // namespace larkspur
