// Splits the delay of a link's answers into its two directions. journal/one-way-delays.md
//
// A late answer can't show whether the download is full, or the question waited in the upload. So the peer
// says when the question reached it, by its own clock. The two clocks need not agree: each direction is
// compared with the quickest that it has been. That record fades, since clocks drift.
//
// A peer can claim any split, but neither part is taken to exceed the whole round trip.
#pragma once

#include <algorithm>
#include <utility>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class OneWay {
 public:
  void asked(Time now) { asked_at_ = now; }
  // A date that answers no question is ignored.
  void dated(Time now, std::uint32_t ms) {
    if (asked_at_ == kNever) return;
    const Time asked_at = std::exchange(asked_at_, kNever);
    const Duration passed = std::chrono::milliseconds(ms - std::exchange(ms_, ms));
    const Duration drift = passed / tuning::kClocksDrift;
    const bool first = !std::exchange(known_, true);
    left_by_ = first ? asked_at : std::clamp(left_by_ + passed - drift, asked_at, now);
    back_by_ = first ? now : std::clamp(back_by_ + passed + drift, left_by_, now);
    up_ = left_by_ - asked_at;
    down_ = now - back_by_;
  }

  bool is_known() const { return known_; }
  // By how much the last dated question, and its date, took longer than the quickest.
  Duration up() const { return up_; }
  Duration down() const { return down_; }

 private:
  Time asked_at_ = kNever;
  // With no delay, the last dated question would have left at the first, and been answered at the second.
  Time left_by_{};
  Time back_by_{};
  Duration up_{};
  Duration down_{};
  std::uint32_t ms_ = 0;
  bool known_ = false;
};

}  // namespace larkspur
