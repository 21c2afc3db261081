// Where the pool's log ended in each second that the node has run, for as long as the pool holds those
// entries. So it shows what the rate was at any entry's time.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

class Timeline {
 public:
  // The log runs from `begin` to `end`.
  void note(Time now, Position begin, Position end) {
    const auto second = std::chrono::floor<std::chrono::seconds>(now.time_since_epoch());
    if (std::exchange(second_, second) == second) return;
    ends_.push(end);
    const auto most = std::chrono::floor<std::chrono::seconds>(tuning::kLongestLifetime).count();
    while (ends_.front() < begin || std::ssize(ends_) > most) ends_.pop();
  }

  // How many entries came in this time after that one, and in the rest of the last second. Nothing if it is
  // older than what is noted.
  std::optional<Position> after(Position entry, Duration time) const {
    const auto next = std::ranges::upper_bound(ends_, entry);
    if (next == ends_.begin() || next == ends_.end()) return std::nullopt;
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(time).count();
    return *std::ranges::next(next, seconds, std::prev(ends_.end())) - entry;
  }

 private:
  std::chrono::seconds second_ = std::chrono::seconds::min();
  Fifo<Position> ends_;
};

}  // namespace larkspur
