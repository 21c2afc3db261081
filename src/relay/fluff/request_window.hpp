// How many requests one peer may have outstanding, and when one of them has timed out.
//
// The window grows with each prompt answer and shrinks with each late or missing one, so a slow link is not
// buried. Fresh transactions and catch-up are requested in separate lanes, and each lane is answered in
// order.
#pragma once

#include <algorithm>

#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/time.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class RequestWindow {
 public:
  bool has_room(bool backlog) const {
    return lanes_[backlog].outstanding < (backlog ? std::min(size_, backlog_size_) : size_);
  }
  void requested(bool backlog) { ++lanes_[backlog].outstanding; }

  // The body has come.
  void answered(Time now, bool backlog, Time requested_at, Duration timeout, Duration round_trip) {
    --lanes_[backlog].outstanding;
    answered_at_ = now;
    lanes_[backlog].answered_through = requested_at;
    const bool prompt = now - requested_at < timeout;
    size_ = std::clamp(prompt ? size_ + 1 : size_ - 1, tuning::kLeastRequestWindow, wire::kMaxFullIds);
    if (prompt) doubted_until_ = kLongAgo;
    if (!backlog) return;
    const bool short_queue = now - requested_at - round_trip < tuning::kBacklogQueue;
    backlog_size_ = std::clamp(short_queue ? backlog_size_ + 1 : backlog_size_ - 1,
                               tuning::kLeastBacklogRequest, wire::kMaxFullIds);
  }
  // False if no request that has timed out is still unanswered.
  bool answered_late(Time now) {
    if (overdue_ == 0) return false;
    --overdue_;
    answered_at_ = now;
    return true;
  }

  // Gives up on the request if its time is over. One that later answers have passed over is not on its way.
  bool time_out(Time now, bool backlog, Time requested_at, Duration timeout) {
    const bool answering = now - answered_at_ < timeout && lanes_[backlog].answered_through <= requested_at;
    if (now - requested_at < (answering ? tuning::kMostTimeouts : 1) * timeout) return false;
    --lanes_[backlog].outstanding;
    size_ = std::max(size_ - 1, tuning::kLeastRequestWindow);
    overdue_ = std::min(overdue_ + 1, tuning::kMostQueuedRequests);
    doubted_until_ = now + tuning::kDistrust;
    return true;
  }

  // Whether a request has timed out lately, and none has been answered promptly since.
  bool doubted(Time now) const { return now < doubted_until_; }
  Time answered_at() const { return answered_at_; }

 private:
  struct Lane {
    std::size_t outstanding = 0;
    Time answered_through{};  // when the request that was last answered was made
  };

  std::array<Lane, 2> lanes_{};  // fresh, backlog
  std::size_t size_ = tuning::kFirstRequestWindow;
  std::size_t backlog_size_ = tuning::kLeastBacklogRequest;  // a further limit, for that lane
  std::size_t overdue_ = 0;
  Time answered_at_ = kLongAgo;
  Time doubted_until_ = kLongAgo;
};

}  // namespace larkspur
