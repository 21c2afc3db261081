// One job, shared among the cores that the program may use.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace larkspur {

inline std::size_t usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? static_cast<std::size_t>(CPU_COUNT(&allowed))
                                                             : std::thread::hardware_concurrency();
}

// Calls `work(first, end)` for runs of `share` that make up 0 to `count`, in any order, and waits for them. A
// share should take a millisecond or so. The caller works too, and alone if there are not two whole shares,
// or if the system has no more threads. Each thread gets a heap of its own, so there are few unless it
// `is_long`.
void in_parallel(std::size_t count, std::size_t share, const auto& work, bool is_long = false) {
  constexpr std::size_t kMostForAShortJob = 8;
  std::atomic<std::size_t> next = 0;
  const auto take_shares = [&] {
    for (std::size_t first = 0; (first = next.fetch_add(share)) < count;)
      work(first, std::min(count, first + share));
  };
  std::size_t threads = is_long ? count / share : std::min(count / share, kMostForAShortJob);
  if (threads > 1) threads = std::min(threads, usable_cores());
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < threads) helpers.push_back(std::async(take_shares));
  take_shares();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace larkspur
