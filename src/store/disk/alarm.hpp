// The store's first disk error, raised on any thread.
//
// It is final. After a failed sync the kernel may have dropped the pages and will report the next sync as
// good, so trying again would only turn a loss into a lie.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "store/disk/disk.hpp"

namespace larkspur::store {

class Alarm {
 public:
  explicit Alarm(std::function<void()> wake) : wake_(std::move(wake)) {}

  void raise(const std::string& why) {
    {
      const std::lock_guard lock(mutex_);
      if (raised_.exchange(true)) return;
      unreported_ = why;
      cause_ = std::current_exception();
    }
    wake_();
  }

  bool raised() const { return raised_; }

  // The reason, once.
  std::optional<std::string> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(unreported_, std::nullopt);
  }

  // The same, as the exception that was being handled when it was raised, if any was.
  void throw_if_raised() {
    const auto why = take();
    if (why && cause_) std::rethrow_exception(cause_);
    if (why) throw DiskError(*why);
  }

 private:
  std::function<void()> wake_;
  std::mutex mutex_;
  std::atomic<bool> raised_ = false;
  std::optional<std::string> unreported_;
  std::exception_ptr cause_;
};

}  // namespace larkspur::store
