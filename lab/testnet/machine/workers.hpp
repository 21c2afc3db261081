// A few threads with an event loop each. Whatever is given one loop runs on one thread, and needs no locks.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "lab/scenario/plan/all_cores.hpp"
#include "lab/testnet/machine/lateness.hpp"
#include "link/address.hpp"

namespace larkspur::lab {

namespace asio = boost::asio;
using Socket = Tcp::socket;
using ErrorCode = boost::system::error_code;

// `socket`, which must be idle, on another loop.
Socket moved_to(const asio::any_io_executor& loop, Socket& socket);

// Rounds up by at most a millisecond, so that timers ring together. A machine of a cluster has tens of
// thousands a second, and a wake costs more than a packet.
Clock::time_point next_beat(Clock::time_point time);

class Workers {
 public:
  // A profile shows their `name`.
  explicit Workers(std::size_t count, const char* name = "lab");
  ~Workers() { stop(); }

  // Takes the loops in turn.
  asio::io_context& next() { return loops_[turn_++ % loops_.size()]; }
  // Once it returns no handler runs, and the caller may touch what they touched.
  void stop();

 private:
  std::deque<asio::io_context> loops_;
  std::vector<std::jthread> threads_;
  std::atomic<std::size_t> turn_ = 0;
};

}  // namespace larkspur::lab
