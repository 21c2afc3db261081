// Shows other threads that this one is in a call for which the disk may keep it waiting.
#pragma once

#include <atomic>
#include <cstdint>

namespace larkspur::store {

class DiskWait {
 public:
  DiskWait() {
    thread_local std::uint64_t count = 0;
    of_this_thread().store(++count, std::memory_order_relaxed);
  }
  DiskWait(const DiskWait&) = delete;
  DiskWait& operator=(const DiskWait&) = delete;
  ~DiskWait() { of_this_thread().store(0, std::memory_order_relaxed); }

  // The number of the one that exists, or 0. Any thread may read this, for as long as the caller's lasts.
  static std::atomic<std::uint64_t>& of_this_thread() {
    thread_local std::atomic<std::uint64_t> wait = 0;
    return wait;
  }
};

}  // namespace larkspur::store
