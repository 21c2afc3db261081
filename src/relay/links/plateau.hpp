// A link's latest round trips, for as long as they have been alike. They tell a longer route from a queue.
//
// A queue that our requests make follows their number. So a delay is not of their making if it has stayed the
// same while that number halved or doubled, or could fall no further. The number is the *load*: the ids that
// outbound peers owe beyond their narrowest windows. It is the whole node's, since links share a line. If
// each went by its own, they would take each other's queues for distance, and those would grow without end.
//
// A peer can fake a plateau, but it could as well have been that far from the start.
#pragma once

#include <algorithm>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class Plateau {
 public:
  // `load` is as it was when the question was asked.
  void note(Time asked_at, Duration trip, std::size_t load) {
    const bool unlike = std::max(high_, trip) - std::min(low_, trip) > tuning::kLongestQueue;
    if (answers_ == 0 || unlike || lasted() > 2 * tuning::kRouteSettles) {
      answers_ = 0;
      first_ = last_ = asked_at;
      low_ = high_ = trip;
      least_load_ = most_load_ = load;
    }
    ++answers_;
    last_ = std::max(last_, asked_at);
    low_ = std::min(low_, trip);
    high_ = std::max(high_, trip);
    least_load_ = std::min(least_load_, load);
    most_load_ = std::max(most_load_, load);
  }

  Duration level() const { return low_; }
  Duration lasted() const { return last_ - first_; }
  bool ignores_load() const {
    return answers_ >= tuning::kAlikeAnswers && lasted() >= tuning::kSlowLink &&
           2 * least_load_ <= most_load_;
  }

 private:
  Time first_{};  // when the questions were asked
  Time last_{};
  Duration low_{};
  Duration high_{};
  std::size_t least_load_ = 0;
  std::size_t most_load_ = 0;
  std::size_t answers_ = 0;
};

}  // namespace larkspur
