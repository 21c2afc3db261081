// A set of positions in the pool's log, at one bit for each between the first and the last.
#pragma once

#include <boost/container/small_vector.hpp>
#include <utility>

#include "larkspur/pool.hpp"

namespace larkspur {

class PositionSet {
 public:
  void insert(Position position) {
    const Position word = position / 64;
    if (words_.empty()) first_word_ = word;
    if (word < first_word_) words_.insert(words_.begin(), std::exchange(first_word_, word) - word, 0);
    if (word - first_word_ >= words_.size()) words_.resize(word - first_word_ + 1);
    words_[word - first_word_] |= bit(position);
  }

  void erase(Position position) {
    if (contains(position)) words_[position / 64 - first_word_] &= ~bit(position);
  }

  bool contains(Position position) const {
    const Position word = position / 64 - first_word_;  // wraps to a huge number before the first
    return word < words_.size() && (words_[word] & bit(position)) != 0;
  }

  // Frees the room of those before `position`. Up to 63 of them may stay.
  void forget_before(Position position) {
    if (position / 64 <= first_word_) return;
    const auto gone = std::min<Position>(position / 64 - first_word_, words_.size());
    words_.erase(words_.begin(), words_.begin() + static_cast<std::ptrdiff_t>(gone));
    first_word_ += gone;
  }

 private:
  static std::uint64_t bit(Position position) { return std::uint64_t{1} << position % 64; }

  Position first_word_ = 0;
  boost::container::small_vector<std::uint64_t, 2> words_;
};

}  // namespace larkspur
