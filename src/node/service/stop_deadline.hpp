// Ends the process if a stop takes too long, as it does when a thread waits for a disk that never answers.
//
// That is a crash like any other, so nothing that was acknowledged is lost.
#pragma once

#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "node/service/logging.hpp"

namespace larkspur {

class StopDeadline {
 public:
  // Less than the unit's `TimeoutStopSec`, so that the log says why.
  static constexpr std::chrono::seconds kLongestStop{20};

  // The stop has begun, unless it had already. It is over when this is destroyed.
  void start() {
    if (waiter_.joinable()) return;
    try {
      waiter_ = std::jthread(wait_for_stop);
    } catch (const std::system_error&) {
      return;  // the system allows no more threads, which is no reason not to stop
    }
  }

 private:
  static void wait_for_stop(const std::stop_token& stopped) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    if (std::condition_variable_any().wait_for(lock, stopped, kLongestStop,
                                               [&] { return stopped.stop_requested(); }))
      return;
    log_event(spdlog::level::err, "failed", {},
              "the stop takes too long, so the node does not wait. Suspect the disk");
    std::_Exit(EXIT_FAILURE);
  }

  std::jthread waiter_;
};

}  // namespace larkspur
