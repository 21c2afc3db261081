// Whether the send proxy works.
//
// It is down if it can't be reached, or if several visits have gone unanswered for a long time and none was
// answered meanwhile. Tor takes connections long before it can carry them, so only an answered visit shows
// that it is up again. At the start it has the benefit of the doubt.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class ProxyHealth {
 public:
  static constexpr unsigned kSeveralVisits = 4;
  // A key has turned to many more recipients by then, and they have had time to answer.
  static constexpr Duration kLongestSilence = std::chrono::seconds(9);

  bool down() const { return down_; }
  // Whether it is worth making visits that only test it.
  bool worth_probing() const { return down_ && reachable_; }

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
