// Whether the send proxy works.
//
// It is down if it can't be reached, or if several visits have gone unanswered for a long time and none was
// answered meanwhile, though others were made to test it. Tor takes connections long before it can carry
// them, so only an answered visit shows that it is up again. At the start it has the benefit of the doubt.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class ProxyHealth {
 public:
  static constexpr unsigned kSeveralVisits = 4;
  static constexpr Duration kSilenceBeforeProbing = std::chrono::seconds(3);
  static constexpr Duration kLongestSilence = 3 * kSilenceBeforeProbing;

  bool down() const { return down_; }
  // From when it is worth making visits that only test it.
  Time probe_from() const {
    if (!reachable_) return kNever;
    if (down_) return kLongAgo;
    return down_at_ == kNever ? kNever : down_at_ - kLongestSilence + kSilenceBeforeProbing;
  }

  void reached(bool reachable) {
    reachable_ = reachable;
    down_ |= !reachable;
  }
  void visit_began(Time now) {
    if (++unanswered_ == kSeveralVisits) down_at_ = now + kLongestSilence;
  }
  void visit_answered() { *this = {}; }

  void tick(Time now) { down_ |= now >= down_at_; }
  Time deadline() const { return down_ ? kNever : down_at_; }

 private:
  bool down_ = false;
  bool reachable_ = true;
  std::uint64_t unanswered_ = 0;  // visits that began after the last answer
  Time down_at_ = kNever;
};

}  // namespace larkspur
