// Whether visits are queuing inside the proxy, and how fast more may begin.
//
// Tor builds only so many circuits a second, and takes them in turn. How many is not known beforehand. A
// visit to a node that is away also hangs, but it costs Tor nothing more, and must keep no other visit
// waiting.
//
// The two can be told apart. A visit on a new circuit is *overtaken* once a later such visit is answered, so
// it is in no queue. The proxy is *clogged* while many visits are old and have not been overtaken. Only a
// trickle then begins, or every visit would time out in the queue.
//
// A queue also shows in a run of answers that are all late, though none was overtaken. Late answers bring
// retries, which would keep the queue long for ever. So for a while only a *window* of visits may wait, and
// the proxy counts as clogged while that is full. It grows with each prompt answer, and shrinks with each
// old one. One honest answer overtakes whatever spies hold back, so they can't fake such a run.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "proxied/visit.hpp"

namespace larkspur {

class ProxyQueue {
 public:
  static constexpr std::size_t kMany = 256;
  static constexpr Duration kOld = std::chrono::seconds(3);
  static constexpr Duration kTrickle = std::chrono::milliseconds(100);
  // Even otherwise visits are spaced, so that a burst does not hold the node's thread.
  static constexpr Duration kSpacing = std::chrono::microseconds(80);
  static constexpr Duration kLate = std::chrono::seconds(4);
  static constexpr std::size_t kRun = 16;
  static constexpr std::size_t kLeastWindow = 12;
  static constexpr Duration kWindowLasts = std::chrono::minutes(1);
  static constexpr Duration kTrickleBeyondWindow = std::chrono::seconds(1);

  bool clogged(Time now) const { return (now < window_until_ && window_is_full()) || many_are_old(now); }
  // When the next visit may begin.
  Time free_at() const {
    return window_is_full() ? std::max(free_at_, std::min(began_at_ + kTrickleBeyondWindow, window_until_))
                            : free_at_;
  }

  // While payments wait, the node says so several times a second. A freeze is then not held against the
  // proxy.
  void running(Time now) {
    if (now > std::exchange(ran_at_, now) + kFrozenAfter) thawed_at_ = now;
  }
  void began(Time now, VisitId id, bool new_circuit) {
    if (new_circuit) queued_.emplace_back(id, now);
    began_at_ = now;
    free_at_ = many_are_old(now) ? now + kTrickle : std::max(free_at_, now - kBurst) + kSpacing;
  }
  void ended(Time now, VisitId id, bool answered) {
    const auto visit = std::ranges::lower_bound(queued_, id, {}, &Queued::first);
    if (visit == queued_.end() || visit->first != id) return;
    running(now);
    if (answered) fit_window(now, now - std::max(visit->second, thawed_at_));
    queued_.erase(answered ? queued_.begin() : visit, std::next(visit));
  }

 private:
  using Queued = std::pair<VisitId, Time>;
  static constexpr Duration kBurst = static_cast<Duration::rep>(kMany) * kSpacing;
  static constexpr Duration kFrozenAfter = std::chrono::seconds(1);

  bool many_are_old(Time now) const {
    return queued_.size() >= kMany && now >= queued_[kMany - 1].second + kOld;
  }
  bool window_is_full() const { return queued_.size() >= window_; }
  void fit_window(Time now, Duration took) {
    window_ = took < kOld ? window_ + 1 : std::max(window_ - 1, kLeastWindow);
    late_in_a_row_ = took < kLate ? 0 : late_in_a_row_ + 1;
    if (late_in_a_row_ < kRun) return;
    window_ = kLeastWindow;
    window_until_ = now + kWindowLasts;
  }

  std::deque<Queued> queued_;  // open, on new circuits, and not overtaken; in order
  Time free_at_ = kLongAgo;
  Time began_at_ = kLongAgo;
  Time ran_at_ = kLongAgo;
  Time thawed_at_ = kLongAgo;
  std::size_t late_in_a_row_ = 0;
  std::size_t window_ = kLeastWindow;
  Time window_until_ = kLongAgo;
};

}  // namespace larkspur
