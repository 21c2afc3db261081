// How many bytes a wasteful peer may have on their way to us.
//
// Whatever is on its way waits in the queue of our line, ahead of everybody else's. It still has to cross
// that line after the peer is dropped. The kernel's own window grows with that very queue, so a flooder could
// leave many seconds behind on a slow line. Here its link may have as much under way as it has brought in
// about the last second. So all such links together queue a second of the line, whatever its speed, and
// `kLeast` each.
//
// This starves a far or lossy link, so any other peer is left to the kernel. A peer that ignores TCP's window
// is not stopped, but it needs no link. journal/bugs/flooder-left-a-queue.md
#pragma once

#include <algorithm>
#include <cmath>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class ReceiveWindow {
 public:
  // What Linux offers a new connection.
  static constexpr std::size_t kLeast = 64 << 10;
  // The window is worked out afresh after this many bytes.
  static constexpr std::size_t kStep = 16 << 10;

  // Returns whether that has completed a step.
  bool received(Time now, std::size_t bytes) {
    if ((in_step_ += bytes) < kStep) return false;
    const std::chrono::duration<double> since = now - std::exchange(stepped_at_, now);
    lately_ = lately_ * std::exp(-since.count()) + static_cast<double>(std::exchange(in_step_, 0));
    return true;
  }
  std::size_t size() const { return std::max(kLeast, static_cast<std::size_t>(lately_)); }

 private:
  double lately_ = 0;
  std::size_t in_step_ = 0;
  Time stepped_at_ = kLongAgo;
};

}  // namespace larkspur
