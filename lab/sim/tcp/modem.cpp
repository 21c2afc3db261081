#include "lab/sim/tcp/modem.hpp"

#include <algorithm>

namespace larkspur::lab {

std::optional<Duration> Modem::carry(Duration now, std::uint32_t bytes) {
  using Exact = decltype(free_at_);
  // However slow the line, a modem has room for a few whole packets.
  constexpr double kLeastQueueBytes = 6 * 1500;

  const LineState& state = state_at(line_, now);
  const Exact per_byte(8 / state.mbit.*direction_);
  if (free_at_ - now > std::max<Exact>(state.queue, kLeastQueueBytes * per_byte)) return std::nullopt;
  free_at_ = std::max<Exact>(free_at_, now) + bytes * per_byte;
  if (state.loss > 0 && static_cast<double>(dice_()) <= state.loss * std::minstd_rand::max())
    return std::nullopt;
  return std::chrono::ceil<Duration>(free_at_);
}

}  // namespace larkspur::lab
