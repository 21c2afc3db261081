// Whether visits are queuing inside the proxy, and how fast more may begin.
//
// Tor builds only so many circuits a second, and takes them in turn. How many is not known beforehand. A
// visit to a node that is away also hangs, but it costs Tor nothing more, and must keep no other visit
// waiting.
//
// The two can be told apart. A visit on a new circuit is *overtaken* once a later such visit is answered, so
// it is in no queue. The proxy is *clogged* while many visits are old and have not been overtaken. Only a
// trickle then begins, or every visit would time out in the queue.
#pragma once

#include <algorithm>
#include <deque>

#include "proxied/visit.hpp"

namespace larkspur {

class ProxyQueue {
 public:
  static constexpr std::size_t kMany = 256;
  static constexpr Duration kOld = std::chrono::seconds(3);
  static constexpr Duration kTrickle = std::chrono::milliseconds(100);
  // Even otherwise visits are spaced, so that a burst does not hold the node's thread.
  static constexpr Duration kSpacing = std::chrono::microseconds(80);

  bool clogged(Time now) const { return queued_.size() >= kMany && now >= queued_[kMany - 1].second + kOld; }
  // When the next visit may begin.
  Time free_at() const { return free_at_; }

  void began(Time now, VisitId id, bool new_circuit) {
    if (new_circuit) queued_.emplace_back(id, now);
    free_at_ = clogged(now) ? now + kTrickle : std::max(free_at_, now - kBurst) + kSpacing;
  }
  void ended(VisitId id, bool answered) {
    const auto visit = std::ranges::lower_bound(queued_, id, {}, &Queued::first);
    if (visit == queued_.end() || visit->first != id) return;
    queued_.erase(answered ? queued_.begin() : visit, std::next(visit));
  }

 private:
  using Queued = std::pair<VisitId, Time>;
  static constexpr Duration kBurst = static_cast<Duration::rep>(kMany) * kSpacing;

  std::deque<Queued> queued_;  // open, on new circuits, and not overtaken; in order
  Time free_at_ = kLongAgo;
};

}  // namespace larkspur
