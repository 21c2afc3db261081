// A set of positions in the pool's log, at one bit for each between the first and the last.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "larkspur/pool.hpp"

namespace larkspur {

class PositionSet {
 public:
  void insert(Position position) { make_word(position / 64) |= bit(position); }
  void insert(const PositionSet& others) {
    for (std::size_t index = 0; index < others.words_.size(); ++index)
      make_word(others.first_word_ + index) |= others.words_[index];
  }

  void erase(Position position) {
    if (contains(position)) words_[position / 64 - first_word_] &= ~bit(position);
  }

  void for_each(const auto& visit) const {
    for (Position number = first_word_; number < first_word_ + words_.size(); ++number) {
      for (std::uint64_t left = word(number); left != 0; left &= left - 1)
        visit(number * 64 + static_cast<Position>(std::countr_zero(left)));
    }
  }

  // The lowest, or the greatest position there is.
  Position first() const {
    for (Position number = first_word_; number < first_word_ + words_.size(); ++number) {
      if (word(number) != 0) return number * 64 + static_cast<Position>(std::countr_zero(word(number)));
    }
    return ~Position{0};
  }
  bool empty() const {
    return std::ranges::all_of(words_, [](std::uint64_t each) { return each == 0; });
  }
  bool contains(Position position) const { return (word(position / 64) & bit(position)) != 0; }
  // A bit for each of the 64 positions from 64 times `number` on.
  std::uint64_t word(Position number) const {
    const Position index = number - first_word_;  // wraps to a huge number before the first
    return index < words_.size() ? words_[index] : 0;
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
  std::uint64_t& make_word(Position number) {
    if (number - first_word_ < words_.size()) return words_[number - first_word_];
    if (words_.empty()) first_word_ = number;
    if (number < first_word_) words_.insert(words_.begin(), std::exchange(first_word_, number) - number, 0);
    if (number - first_word_ >= words_.size()) words_.resize(number - first_word_ + 1);
    return words_[number - first_word_];
  }

  Position first_word_ = 0;
  boost::container::small_vector<std::uint64_t, 2> words_;
};

}  // namespace larkspur
