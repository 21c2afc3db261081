// Where the pool's log ended at each of the last few reviews, which tells young entries from old ones.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

class Arrivals {
 public:
  Arrivals(Time now, Position end) { note(now, end); }

  void note(Time now, Position end) {
    marks_.push({now, end});
    if (std::ssize(marks_) > tuning::kDeadAfter / tuning::kReviewInterval) marks_.pop();
  }

  // Every entry before this position had arrived by that time, or by the oldest time that is remembered.
  Position end_at(Time time) const {
    const auto later = std::ranges::upper_bound(marks_, time, {}, &Mark::at);
    return (later == marks_.begin() ? later : std::prev(later))->end;
  }
  // How many entries come in this time, at the rate of the marks that are remembered.
  std::size_t in(Duration time) const {
    return static_cast<std::size_t>((std::prev(marks_.end())->end - marks_.front().end) * time /
                                    tuning::kDeadAfter);
  }

 private:
  struct Mark {
    Time at;
    Position end;
  };

  Fifo<Mark> marks_;
};

}  // namespace larkspur
