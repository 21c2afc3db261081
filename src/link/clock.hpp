// The machine's clocks, read for the state machines, and a timer that wakes the event loop for them.
#pragma once

#include <functional>
#include <utility>
//
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

Time monotonic_time();
Now read_clocks();
// The same in all processes whose `monotonic_time` has one zero, and 0 if the system won't say.
std::uint64_t this_boot();
// What the calling thread has used so far.
Duration thread_cpu_time();

// Rings at the earliest time asked for since it last rang. A later time costs no system call, so the owner
// may set it after every event, and must expect it to ring early. If the machine sleeps through that time, it
// rings within a second of waking.
class Alarm {
 public:
  Alarm(boost::asio::io_context& io, std::function<void()> ring, Time (*clock)() = monotonic_time);

  void ring_by(Time time);

 private:
  void wait();

  Time (*clock_)();
  boost::asio::steady_timer timer_;
  // Shared, so that a wait that had already finished when the alarm was destroyed can tell.
  std::shared_ptr<std::function<void()>> ring_;
  Time set_for_ = kNever;
};

}  // namespace larkspur
