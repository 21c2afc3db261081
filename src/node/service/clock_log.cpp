#include "node/service/clock_log.hpp"

#include <fmt/format.h>

#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kCompareClocksEvery = 1s;

}  // namespace

ClockLog::ClockLog(boost::asio::io_context& io, const Relay& relay)
    : relay_(relay), alarm_(io, [this] { look(); }) {
  alarm_.ring_by(monotonic_time());
}

void ClockLog::compare_with_chain(Now now) {
  const auto instead = relay_.clock(now).instead;
  if (std::exchange(overruled_, instead.has_value()) == instead.has_value()) return;
  if (!instead) return log_event(spdlog::level::info, "clock-right", {}, "it goes by its own clock again");
  const std::int64_t ahead = std::int64_t{60} * now.minute + now.second - *instead / 1s;
  log_event(spdlog::level::warn, "clock-wrong", {{"seconds_ahead", ahead}},
            fmt::format("this machine's clock is {} s {} the time of the chain's blocks, so the node goes by "
                        "theirs. Put the clock right, or else the blocks' `time`",
                        std::abs(ahead), ahead > 0 ? "ahead of" : "behind"));
}

void ClockLog::look() {
  const Now now = read_clocks();
  alarm_.ring_by(now.time + kCompareClocksEvery);
  compare_with_chain(now);
  const Minute minutes = relay_.closed_minutes(now);
  if (std::exchange(closed_, minutes > 0) == (minutes > 0)) return;
  if (!closed_)
    return log_event(spdlog::level::info, "pool-reopened", {}, "the pool takes all payments again");
  log_event(spdlog::level::err, "pool-closed", {{"minutes", minutes}},
            fmt::format("not ready: the clock is behind, or was ahead, so it can't take payments that "
                        "expire in the next {} minutes. If the clock is wrong, put it right. If it is right, "
                        "wait that long; or stop the node and remove its pool-* files, after which the "
                        "pool's readers must start again from seq 1",
                        minutes));
}

}  // namespace larkspur
