// A list for each window of time that is still to come.
#pragma once

#include <deque>
#include <stdexcept>

#include "larkspur/protocol/time.hpp"

namespace larkspur::lab {

template <typename List>
class Windows {
 public:
  Windows(Duration start, Duration window) : start_(start), window_(window) {}

  List& at(Duration time) {
    if (time < start_) throw std::logic_error("a packet would arrive in a window that has already begun");
    const auto index = static_cast<std::size_t>((time - start_) / window_);
    if (index >= lists_.size()) lists_.resize(index + 1);
    return lists_[index];
  }

  // Begins the next window, and puts its list in the place of `present`.
  void advance(List& present) {
    start_ += window_;
    present.clear();
    if (lists_.empty()) return;
    present.swap(lists_.front());
    // The emptied list keeps its memory for a later window.
    if (lists_.size() < kListsKept) lists_.push_back(std::move(lists_.front()));
    lists_.pop_front();
  }

 private:
  static constexpr std::size_t kListsKept = 64;

  Duration start_;
  Duration window_;
  std::deque<List> lists_;
};

}  // namespace larkspur::lab
