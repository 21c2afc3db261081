// Whether the send proxy works.
//
// It is down if it can't be reached. It is in doubt if several visits have gone unanswered for a while, and
// is then tested with *probes*, which are visits that carry nothing. It is down if those go unanswered too.
// Tor takes connections long before it can carry them, so only an answered visit shows that it is up again.
// At the start it has the benefit of the doubt.
//
// A Tor that has no directory holds every request, and at each new one logs a line for each that it holds. So
// probes keep their full pace only while a payment or a wallet waits for them, and only for some minutes.
// Otherwise each visit that is still open puts off the next probe. journal/probing-tor.md has the figures.
#pragma once

#include <algorithm>
#include <utility>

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
  static constexpr unsigned kIdleProbesAtOnce = 4;  // in a doubt, if nobody waits
  static constexpr Duration kBetweenProbes = std::chrono::milliseconds(125);
  // A slow proxy may build fewer circuits than that, and every probe would then time out in its queue. So
  // after each long stretch they slow down, until all that were queued have been given up.
  static constexpr unsigned kProbesInAStretch = 400;
  static constexpr unsigned kSlowProbes = 15;
  static constexpr Duration kBetweenSlowProbes = std::chrono::seconds(1);

  static constexpr unsigned kMostProbesAtFullPace = 6 * (kProbesInAStretch + kSlowProbes);
  // A wallet that was refused is likely to come again within this.
  static constexpr Duration kWantedFor = std::chrono::seconds(30);

  bool down() const { return down_; }

  void reached(bool reachable) {
    reachable_ = reachable;
    if (reachable) return;
    down_ = was_away_ = true;
    probe_at_ = kLongAgo;
    probes_ = 0;
  }
  void visit_began(Time now) {
    if (++unanswered_ == kSeveralVisits && !down_) probe_at_ = now + kSilenceBeforeProbing;
  }
  void visit_answered() {
    down_ = was_away_ = false;
    reachable_ = true;
    unanswered_ = probes_ = 0;
    probe_at_ = down_at_ = kNever;
  }
  // A wallet has come, or a payment has yet to get out.
  void wanted(Time now) {
    if (std::exchange(wanted_until_, now + kWantedFor) <= now && probes_ > 0)
      probe_at_ = std::min(probe_at_, now);
  }

  // Whether to begin a probe.
  bool poll_probe(Time now, unsigned open_visits = 0) {
    if (!reachable_ || now < probe_at_) return false;
    // Counted from here, so that a node that was frozen does not blame the proxy.
    if (++probes_ == 1) down_at_ = now + kLongestSilence - kSilenceBeforeProbing;
    const bool slow = probes_ % (kProbesInAStretch + kSlowProbes) >= kProbesInAStretch;
    const bool eager = now < wanted_until_ && probes_ < kMostProbesAtFullPace;
    const Duration pause = kBetweenProbes * (eager ? 1 : 1 + open_visits);
    const bool together = probes_ < (eager || was_away_ ? kProbesAtOnce : kIdleProbesAtOnce);
    probe_at_ = together ? now : now + std::max(pause, slow ? kBetweenSlowProbes : Duration{});
    return true;
  }
  Time next_probe() const { return reachable_ ? probe_at_ : kNever; }

  void tick(Time now) { down_ |= now >= down_at_; }
  Time deadline() const { return down_ ? kNever : down_at_; }

 private:
  bool down_ = false;
  bool reachable_ = true;
  bool was_away_ = false;         // it has been unreachable since the last answer
  std::uint64_t unanswered_ = 0;  // visits that began after the last answer
  std::uint64_t probes_ = 0;
  Time wanted_until_ = kLongAgo;
  Time probe_at_ = kNever;
  Time down_at_ = kNever;
};

}  // namespace larkspur
