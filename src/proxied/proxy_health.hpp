// Whether the send proxy works.
//
// It is down if it can't be reached. It is in doubt if several visits have gone unanswered for a while, and
// is then tested with *probes*, which are visits that carry nothing. It is down if those go unanswered too.
// Tor takes connections long before it can carry them, so only an answered visit shows that it is up again.
// At the start it has the benefit of the doubt.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class ProxyHealth {
 public:
  // So many unanswered visits raise a doubt.
  static constexpr unsigned kSeveralVisits = 4;
  static constexpr Duration kSilenceBeforeProbing = std::chrono::seconds(3);
  static constexpr Duration kLongestSilence = 3 * kSilenceBeforeProbing;
  // Payments and wallets wait for the first answer, and many probes go to nodes that are away or by slow
  // circuits. So this many begin together, in a doubt and when the proxy takes connections again.
  static constexpr unsigned kProbesAtOnce = 24;
  static constexpr Duration kBetweenProbes = std::chrono::milliseconds(125);
  // A slow proxy may build fewer circuits than that, and every probe would then time out in its queue. So
  // after each long stretch they slow down, until all that were queued have been given up.
  static constexpr unsigned kProbesInAStretch = 400;
  static constexpr unsigned kSlowProbes = 15;
  static constexpr Duration kBetweenSlowProbes = std::chrono::seconds(1);

  bool down() const { return down_; }

  void reached(bool reachable) {
    reachable_ = reachable;
    if (reachable) return;
    down_ = true;
    probe_at_ = kLongAgo;
    probes_ = 0;
  }
  void visit_began(Time now) {
    if (++unanswered_ == kSeveralVisits && !down_) probe_at_ = now + kSilenceBeforeProbing;
  }
  void visit_answered() { *this = {}; }

  // Whether to begin a probe.
  bool poll_probe(Time now) {
    if (!reachable_ || now < probe_at_) return false;
    // Counted from here, so that a node that was frozen does not blame the proxy.
    if (++probes_ == 1) down_at_ = now + kLongestSilence - kSilenceBeforeProbing;
    const bool slow = probes_ % (kProbesInAStretch + kSlowProbes) >= kProbesInAStretch;
    probe_at_ = probes_ < kProbesAtOnce ? now : now + (slow ? kBetweenSlowProbes : kBetweenProbes);
    return true;
  }
  Time next_probe() const { return reachable_ ? probe_at_ : kNever; }

  void tick(Time now) { down_ |= now >= down_at_; }
  Time deadline() const { return down_ ? kNever : down_at_; }

 private:
  bool down_ = false;
  bool reachable_ = true;
  std::uint64_t unanswered_ = 0;  // visits that began after the last answer
  std::uint64_t probes_ = 0;
  Time probe_at_ = kNever;
  Time down_at_ = kNever;
};

}  // namespace larkspur
