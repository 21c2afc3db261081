// Follows one key's payments forward from every suspect, over the links that were open at each moment.
//
// It knows the relay's own rules. A relay ranks a lasting set of peers and uses the best, so a route changes
// only while that one is absent. A sender keeps to a stand-in first hop for a while. A stem by a stand-in,
// the sender's or a relay's, is longer.
//
// Each *trial* is one sender, with the ranks that would explain all the clues so
// far. A clue splits a trial by the ways to it, and light trials are thinned out: this is a particle filter.
//
// So a restart is worth more here than to `OriginFinder`, which follows three hops and forgets the ranks.
#pragma once

#include "lab/estimators/lessons.hpp"
#include "lab/estimators/stem_ends.hpp"

namespace larkspur::lab {

class RouteTrials {
 public:
  // The rehearsal gives the usual length of each kind of sender's stems. Relays chose their lasting sets at
  // `start`, when payments began.
  RouteTrials(const Lessons& lessons, const Knowledge& knowledge, Duration start);

  // Whether there is anything to gain: stems are used, the links' times are known, and some relay went down.
  bool useful() const { return useful_; }
  // By node: the chance that it sent the payments, from `priors` by node. Safe to call from many threads.
  std::vector<double> senders(std::span<const StemEnd> clues, std::span<const double> priors) const;

 private:
  const Knowledge& knowledge_;
  Duration start_;
  ByKind<int> usual_hops_;                     // that follow the first
  std::vector<std::vector<NodeIndex>> peers_;  // by node: all that it ever dialled, or the first 64
  bool useful_ = false;
};

}  // namespace larkspur::lab
