// Runs a second event loop on a thread of its own, until it is destroyed.
#pragma once

#include <thread>
#include <utility>
//
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "program/signal_stack.hpp"

namespace larkspur {

class LoopThread {
 public:
  // An exception ends the thread, and is thrown again from `main`.
  LoopThread(boost::asio::io_context& loop, boost::asio::io_context& main, const char* name)
      : loop_(loop), thread_([&loop, &main, name] {
          pthread_setname_np(pthread_self(), name);
          const SignalStack spare;
          const auto keeps_running = boost::asio::make_work_guard(loop);
          try {
            loop.run();
          } catch (...) {
            boost::asio::post(main, [error = std::current_exception()] { std::rethrow_exception(error); });
          }
        }) {}
  ~LoopThread() { loop_.stop(); }

 private:
  boost::asio::io_context& loop_;
  std::jthread thread_;
};

}  // namespace larkspur
