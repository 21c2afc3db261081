// Threads that start with their first job, and are done without while the system allows no more, as at a
// container's limit on processes. Asio's own pool throws then, or waits for ever if it has got some of them.
// It also keeps thread-local state, which the threads of the store's model would share.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace larkspur {

class LazyThreads {
 public:
  // Jobs that have not begun are dropped.
  ~LazyThreads() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    has_news_.notify_all();
  }

  // On one of up to `threads`, or here and now if there is none to be had. Any thread may call it.
  void run(std::size_t threads, auto job) {
    std::unique_lock lock(mutex_);
    if (!has_any_of(threads)) return lock.unlock(), job();
    jobs_.emplace_back([held = std::make_shared<decltype(job)>(std::move(job))] { (*held)(); });
    lock.unlock();
    has_news_.notify_one();
  }

 private:
  bool has_any_of(std::size_t wanted) {
    try {
      while (threads_.size() < wanted && !is_stopping_) threads_.emplace_back([this] { work(); });
      return true;
    } catch (const std::system_error&) {
      return !threads_.empty();
    }
  }

  void work() {
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      has_news_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
      if (is_stopping_) return;
      const std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
  }

  std::mutex mutex_;
  std::condition_variable has_news_;
  std::deque<std::function<void()>> jobs_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace larkspur
