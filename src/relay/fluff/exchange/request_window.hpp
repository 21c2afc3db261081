// How many ids one peer may be asked for at once.
//
// The window doubles with each round of prompt answers and halves with each round of late ones, so a fast
// link is used and a slow one is not buried. Only an answer makes room in it. So a peer that does not answer
// is soon asked for nothing more, and no request is given up but with its link.
//
// A delay that a narrower window does not shorten soon ceases to count. See relay/links/plateau.hpp.
#pragma once

#include <algorithm>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class RequestWindow {
 public:
  // How many ids the next request may have. It leaves room for a second, so that the link is never idle.
  std::size_t room() const {
    return outstanding_ >= std::min(size_, widest() - requests_)
               ? 0
               : std::min(size_ / 2, tuning::kMostInARequest);
  }
  // The ids that are owed beyond the most that the narrowest window allows, with its last request.
  std::size_t load() const {
    return outstanding_ - std::min(outstanding_, tuning::kLeastRequestWindow * 3 / 2);
  }
  // Whether it is as wide as it began.
  bool untried() const { return size_ == tuning::kFirstRequestWindow; }
  void narrow_to(std::size_t ids) { size_ = std::clamp(ids, tuning::kLeastRequestWindow, size_); }
  void requested(std::size_t ids) {
    outstanding_ += ids;
    ++requests_;
  }

  // `queued` is by how much the answer took longer than a round trip. It widens the window by `proved` ids at
  // most, since an empty answer shows nothing of what the line carries.
  void answered(std::size_t ids, Duration queued, std::size_t proved) {
    const bool in_use = 2 * outstanding_ >= size_;
    outstanding_ -= ids;
    --requests_;
    if (queued > tuning::kLongestQueue) {
      size_ -= std::min((ids + 1) / 2, size_ - tuning::kLeastRequestWindow);
    } else if (in_use) {
      size_ = std::min(size_ + std::min(ids, proved), widest());
    }
  }

 private:
  static constexpr std::size_t widest() { return tuning::kMostRequested - tuning::kMostInARequest; }

  std::size_t size_ = tuning::kFirstRequestWindow;
  std::size_t outstanding_ = 0;
  std::size_t requests_ = 0;
};

}  // namespace larkspur
