// Threads that start with their first job, and are done without while the system allows no more, as at a
// container's limit on processes. Asio's own pool throws then, or waits for ever if it has got some of them.
#pragma once

#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>
//
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace larkspur {

class LazyThreads {
 public:
  // Jobs that have not begun are dropped.
  ~LazyThreads() { pool_.stop(); }

  // On one of up to `threads`, or here and now if there is none to be had. Any thread may call it.
  void run(std::size_t threads, auto job) {
    has_any_of(threads) ? boost::asio::post(pool_, std::move(job)) : job();
  }

 private:
  bool has_any_of(std::size_t wanted) {
    const std::scoped_lock lock(mutex_);
    try {
      while (threads_.size() < wanted) threads_.emplace_back([this] { pool_.attach(); });
      return true;
    } catch (const std::system_error&) {
      return !threads_.empty();
    }
  }

  boost::asio::thread_pool pool_{0};
  std::mutex mutex_;
  std::vector<std::jthread> threads_;
};

}  // namespace larkspur
