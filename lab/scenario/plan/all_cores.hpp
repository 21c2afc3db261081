// For making a plan's keys and signatures. The static lab has no oneTBB.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace larkspur::lab {

// Those that this process may run on.
inline std::size_t usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                           : std::thread::hardware_concurrency();
}

// Calls `work` with each number below `count`, and returns when all is done. Throws if any call did.
// A thread is worth starting for `least_for_a_thread` calls.
inline void on_all_cores(std::size_t count, const std::function<void(std::size_t)>& work,
                         std::size_t least_for_a_thread = 1) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    for (std::size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min(usable_cores(), count / least_for_a_thread))
    others.push_back(std::async(std::launch::async, take_turns));
  take_turns();
  for (std::future<void>& other : others) other.get();
}

}  // namespace larkspur::lab
