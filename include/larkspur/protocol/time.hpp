// Time as the protocol is told it. Nothing in relay/ or peers/ reads a clock.
#pragma once

#include <chrono>
#include <optional>
#include <utility>

#include "larkspur/transaction.hpp"

namespace larkspur {

using Duration = std::chrono::microseconds;

// A reading of a clock that never goes back, from any starting point at or after zero.
struct MonotonicClock;
using Time = std::chrono::time_point<MonotonicClock, Duration>;
inline constexpr Time kNever = Time::max();
// Long enough ago for any timeout to have passed.
inline constexpr Time kLongAgo = Time{} - std::chrono::hours(24);

struct Now {
  Time time;                // for every timer
  Minute minute = 0;        // the wall clock, which may jump; only expiry depends on it
  std::uint8_t second = 0;  // of that minute

  static Now at(Time time, Duration unix_time) {
    const auto minutes = std::chrono::floor<std::chrono::minutes>(unix_time);
    const auto seconds = std::chrono::floor<std::chrono::seconds>(unix_time - minutes);
    return {time, static_cast<Minute>(minutes.count()), static_cast<std::uint8_t>(seconds.count())};
  }
  Duration rest_of_minute() const { return std::chrono::minutes(1) - std::chrono::seconds(second); }
};

struct ClockStatus {
  std::optional<Duration> wall_ahead;  // of chain time, if blocks have given that
  std::optional<Duration> instead;     // the Unix time to go by, if that is not the wall clock's
  bool dated = false;                  // the node follows a chain, so only blocks expire payments
  bool in_doubt = false;               // it has yet to bear out the time that the relay goes by
};

}  // namespace larkspur
