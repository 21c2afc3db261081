// Whether the ledger is below the height that most outbound peers have had for `tuning::kPromisedSpread`.
//
// A chain's software can be stuck and still call its block the newest. Peers show that. They get that long
// to be first with a block, and a height that they have since dropped does not count.
#pragma once

#include <algorithm>
#include <deque>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class PeersHeight {
 public:
  // Most outbound peers are at this height or above, from now on.
  void note(Time now, std::uint64_t height) {
    while (changes_.size() > 1 && changes_[1].at <= now - tuning::kPromisedSpread) changes_.pop_front();
    if (height != changes_.back().height) changes_.push_back({now, height});
  }
  bool is_above(std::uint64_t height) const {
    return changes_.front().height > height &&
           std::ranges::all_of(changes_, [&](const Change& change) { return change.height > height; });
  }

 private:
  struct Change {
    Time at = kLongAgo;
    std::uint64_t height = 0;
  };

  std::deque<Change> changes_{Change{}};  // the first is the last that is old enough
};

}  // namespace larkspur
