// Holds the endpoint's timers back for a moment after the process was frozen or starved.
//
// After such a stall, peers that look silent may not be: their bytes are waiting in the kernel. So the next
// tick waits for the sockets to be polled, and for what they hold to be read, within reason.
#pragma once

#include <algorithm>
#include <optional>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class StallGuard {
 public:
  // Call once in each turn, after reading. `all_read` says that no link has input waiting.
  bool may_tick(Time now, bool all_read) {
    if (!resumed_at_ && now - kStall > due_) resumed_at_ = now;
    if (resumed_at_ && now < *resumed_at_ + (all_read ? kPollAfterStall : kReadAfterStall)) return false;
    resumed_at_.reset();
    return true;
  }

  // Call at the end of each turn, with the endpoint's deadline. Returns when the next turn must begin.
  Time plan_next_turn(Time now, Time deadline) {
    return due_ = std::max(now, resumed_at_ ? *resumed_at_ + kPollAfterStall : deadline);
  }

 private:
  static constexpr Duration kStall = std::chrono::milliseconds(250);  // waking this late counts as one
  static constexpr Duration kPollAfterStall = std::chrono::milliseconds(20);
  static constexpr Duration kReadAfterStall = std::chrono::milliseconds(200);

  Time due_ = kNever;
  std::optional<Time> resumed_at_;  // from a stall, with no tick since
};

}  // namespace larkspur
