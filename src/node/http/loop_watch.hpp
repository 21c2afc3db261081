// Lets the sockets' thread notice that the disk holds up the node's loop, which reads old payments and events
// itself. Wallets are owed an answer within a second even then.
//
// It counts its looks and not the time, since a freeze of the whole node starts that second again. A loop
// that is merely busy is left to give its own answers.
#pragma once

#include "link/clock.hpp"
#include "store/disk/disk_wait.hpp"

namespace larkspur {

class LoopWatch {
 public:
  using Look = std::uint64_t;
  static constexpr Duration kBetweenLooks = std::chrono::milliseconds(50);
  static constexpr Look kPatience = 18;

  // Make it on the node's thread. All else is for the sockets' thread. `refuse` answers the requests that are
  // due by that look, and returns whether there were any.
  LoopWatch(boost::asio::io_context& sockets, std::function<bool(Look)> refuse)
      : refuse_(std::move(refuse)), alarm_(sockets, [this] { look(); }) {}

  // A wallet's request is about to go to the loop. Returns when it is due.
  Look watch() {
    if (looks_ >= last_due_) alarm_.ring_by(monotonic_time() + kBetweenLooks);
    return last_due_ = looks_ + kPatience;
  }
  // If so, refuse further ones at once, or their retries would pile up before the loop.
  bool is_held_up() const { return held_up_by_ != 0 && held_up_by_ == loops_wait_; }

 private:
  void look() {
    ++looks_;
    if (const std::uint64_t wait = loops_wait_; wait != 0 && refuse_(looks_)) held_up_by_ = wait;
    if (looks_ < last_due_) alarm_.ring_by(monotonic_time() + kBetweenLooks);
  }

  const std::atomic<std::uint64_t>& loops_wait_ = store::DiskWait::of_this_thread();
  std::function<bool(Look)> refuse_;
  Look looks_ = 0;
  Look last_due_ = 0;
  std::uint64_t held_up_by_ = 0;
  Alarm alarm_;
};

}  // namespace larkspur
