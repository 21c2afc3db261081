// Hears SIGTERM and SIGINT, and ends the process if a stop takes too long. It has a thread of its own, since
// any other may be waiting for a disk that never answers, the event loop's too.
//
// That end is a crash like any other, so nothing that was acknowledged is lost.
#pragma once

#include <array>
#include <csignal>
#include <functional>
#include <thread>
#include <utility>
//
#include <boost/asio/io_context.hpp>

namespace larkspur {

// A process has one at a time.
class StopSignals {
 public:
  static constexpr std::array kNumbers{SIGTERM, SIGINT};
  // Less than the unit's `TimeoutStopSec`, so that the log says why.
  static constexpr std::chrono::seconds kLongestStop{20};

  // The first signal begins the stop, and has `loop` call `stop`.
  StopSignals(boost::asio::io_context& loop, std::function<void()> stop);
  // The stop is over.
  ~StopSignals();

  // From now on the time counts, and a signal ends the process at once.
  static void begin_stop();
  // Whether a signal began it.
  static bool heard();

 private:
  std::jthread thread_;
};

}  // namespace larkspur
