// The blocks whose gaps are on their way to the disk. After a crash, only those blocks would show them.
//
// Each is held until its own place in the log is synced, however much has been logged since.
#pragma once

#include <deque>

#include "store/events/event_log.hpp"

namespace larkspur::store {

class UnsavedGaps {
 public:
  void add(std::uint64_t height) { unlogged_ = std::min(unlogged_, height); }
  // The log has all that were added so far.
  void logged_in(const EventLog& log) {
    if (unlogged_ != kNone) logged_.push_back({std::exchange(unlogged_, kNone), log.end()});
    while (!logged_.empty() && log.is_synced(logged_.front().end)) logged_.pop_front();
  }
  std::uint64_t lowest() const {
    std::uint64_t height = unlogged_;
    for (const Logged& each : logged_) height = std::min(height, each.height);
    return height;
  }

 private:
  static constexpr std::uint64_t kNone = UINT64_MAX;

  struct Logged {
    std::uint64_t height = 0;
    Place end;
  };

  std::uint64_t unlogged_ = kNone;
  std::deque<Logged> logged_;
};

}  // namespace larkspur::store
