// How many transactions may be unanswered before a further batch is refused unread.
//
// To refuse a batch as a whole costs next to nothing. To read it, and refuse each transaction later, costs
// the deciding thread a third of what it would to take them. So a queue that has proved too long is cut to
// three quarters, and then grows again with what is served in time.
#pragma once

#include <algorithm>
#include <atomic>

namespace larkspur {

class BatchLimit {
 public:
  // What two cores get through in their second. A small body can list many, and each has an answer to hold.
  static constexpr std::size_t kMost = 24'000;
  // Over a second of the peak, so that one stall gets no later batch refused.
  static constexpr std::size_t kLeast = 4000;

  // Any thread may ask. Only one may call the others.
  bool admits(std::size_t unanswered) const { return unanswered < limit_; }

  // A batch that came behind this many has waited too long.
  void too_long(std::size_t ahead) { limit_ = std::clamp<std::size_t>(ahead * 3 / 4, kLeast, limit_); }
  void served(std::size_t transactions) { limit_ = std::min(limit_ + (transactions + 7) / 8, kMost); }

 private:
  std::atomic<std::size_t> limit_ = kMost;
};

}  // namespace larkspur
