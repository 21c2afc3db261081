// A few threads with an event loop each. Whatever is given one loop runs on one thread, and needs no locks.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "link/address.hpp"

namespace larkspur::lab {

namespace asio = boost::asio;
using Socket = Tcp::socket;
using ErrorCode = boost::system::error_code;

// Calls `work` with each number below `count`, and returns when all is done. The static lab has no oneTBB.
void on_all_cores(std::size_t count, const std::function<void(std::size_t)>& work);

class Workers {
 public:
  explicit Workers(std::size_t count);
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
