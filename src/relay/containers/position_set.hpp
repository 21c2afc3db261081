// A set of positions in a window of the pool's log, at one bit each: which entries a peer is known to hold.
//
// Positions before the window, or too far into it, are not kept. That costs only a needless offer, and
// holds a peer's share of memory to 16 KiB however far it lags.
#pragma once

#include <boost/container/small_vector.hpp>

#include "larkspur/pool.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class PositionSet {
 public:
  void insert(Position position) {
    const Position word = position / 64 - first_word_;  // wraps to a huge number before the window
    if (word >= tuning::kKnownEntriesWindow / 64) return;
    if (word >= words_.size()) words_.resize(word + 1);
    words_[word] |= std::uint64_t{1} << position % 64;
  }

  bool contains(Position position) const {
    const Position word = position / 64 - first_word_;
    return word < words_.size() && (words_[word] >> position % 64 & 1) != 0;
  }

  // Moves the window's start up to `position`, or up to 63 short of it.
  void forget_before(Position position) {
    if (position / 64 <= first_word_) return;
    const auto gone = std::min<Position>(position / 64 - first_word_, words_.size());
    words_.erase(words_.begin(), words_.begin() + static_cast<std::ptrdiff_t>(gone));
    first_word_ = position / 64;
  }

 private:
  Position first_word_ = 0;
  boost::container::small_vector<std::uint64_t, 2> words_;
};

}  // namespace larkspur
