// Notices when the whole process stands still while a wallet waits, as when it is paused or its machine
// sleeps.
//
// The wallet's second is then gone whatever the node does. A refusal would be as late as an acknowledgement,
// and needless too. A loop that is merely busy keeps turning, and so is not taken for a frozen one.
#pragma once

#include "link/clock.hpp"

namespace larkspur {

class FreezeWatch {
 public:
  explicit FreezeWatch(boost::asio::io_context& io) : alarm_(io, [this] { pulse(); }) {}

  // Watches for the next second.
  void watch() {
    resumed_at();
    until_ = monotonic_time() + kWatched;
    if (due_ == kNever) pulse();
  }

  // When the last freeze that it saw ended.
  Time resumed_at() {
    if (const Time now = monotonic_time(); now - kLeastFreeze > due_) {
      ran_at_ = due_ - kPulse;
      resumed_at_ = due_ = now;
      until_ = now + kWatched;
    }
    return resumed_at_;
  }
  // Whether that freeze may have covered this moment.
  bool covered(Time time) { return time < resumed_at() && time > ran_at_; }

 private:
  static constexpr Duration kWatched = std::chrono::seconds(1);
  static constexpr Duration kPulse = std::chrono::milliseconds(50);
  // A shorter one leaves time to answer.
  static constexpr Duration kLeastFreeze = std::chrono::milliseconds(700);

  void pulse() {
    resumed_at();
    const Time now = monotonic_time();
    due_ = now < until_ ? now + kPulse : kNever;
    alarm_.ring_by(due_);
  }

  Alarm alarm_;
  Time due_ = kNever;
  Time until_ = kLongAgo;
  Time ran_at_ = kLongAgo;  // the last pulse before it
  Time resumed_at_ = kLongAgo;
};

}  // namespace larkspur
