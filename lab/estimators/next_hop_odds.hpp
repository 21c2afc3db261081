// Whether relays prefer their nearer peers as next hops, counted in the rehearsal. If they do, a stem has
// fewer ways to each place, and so its first hop is easier to find.
#pragma once

#include "lab/estimators/lessons.hpp"

namespace larkspur::lab {

class NextHopOdds {
 public:
  NextHopOdds(const Lessons& lessons, const Knowledge& knowledge);

  // Beside 1 for a peer at random. It is 1 for all unless the rehearsal shows a preference beyond doubt.
  float of(NodeIndex relay, NodeIndex peer) const {
    if (by_relay_.empty()) return 1;
    const auto found = std::ranges::find(by_relay_[relay], peer, &Candidate::node);
    return found == by_relay_[relay].end() ? 1 : found->chance;
  }

 private:
  std::vector<Candidates> by_relay_;
};

}  // namespace larkspur::lab
