// Follows one key's payments forward from every suspect, over the links that were open at each moment.
//
// It knows the relay's own rules. A relay ranks a lasting set of peers and uses the best, so a route changes
// only while that one is absent. A sender keeps to a stand-in first hop for a while. A stem by a stand-in,
// the sender's or a relay's, is longer.
//
// Each *trial* is one sender, with the ranks that would explain all the clues so
// far. A clue splits a trial by the ways to it, and light trials are thinned out: this is a particle filter.
//
// A sender with quiet links leaves by those, as `QuietHops` has it.
//
// So a restart is worth more here than to `OriginFinder`, which follows three hops and forgets the ranks.
//
// Where relays keep coming and going, the ways to one clue can be billions. So each key has a `TrialBudget`.
// A key that exceeds it starts that clue again, and follows a thinner sample of the ways from then on. After
// three thinnings it is given up. The budget counts steps and not time, so a seed still decides the result.
#pragma once

#include <atomic>

#include "lab/estimators/lessons.hpp"
#include "lab/estimators/next_hop_odds.hpp"
#include "lab/estimators/quiet_hops.hpp"

namespace larkspur::lab {

struct TrialBudget {
  // For up to this many suspects. With more, it grows in proportion.
  static constexpr std::size_t kSuspects = 2000;

  // A step is one relay on one way. Each clue adds to what a key has saved, up to the most.
  std::size_t steps_for_each_clue = 4'000'000;
  std::size_t most_steps = 20'000'000;
  std::size_t most_ways = 1'000'000;  // to one clue; each takes about 200 bytes
};

class RouteTrials {
 public:
  // The rehearsal gives the usual length of each kind of sender's stems. Relays chose their lasting sets at
  // `start`, when payments began.
  RouteTrials(const Lessons& lessons, const Knowledge& knowledge, Duration start, TrialBudget budget = {});

  // Whether there is anything to gain: stems are used, the links' times are known, and some relay went down.
  bool useful() const { return useful_; }
  // By node: the chance that it sent the payments, from `priors` by node. Empty if the key was given up.
  // Safe to call from many threads.
  std::vector<double> senders(std::span<const StemEnd> clues, std::span<const double> priors) const;
  // Of the calls to `senders` so far.
  OverBudget over_budget() const { return {thinned_, given_up_}; }

 private:
  const Knowledge& knowledge_;
  Duration start_;
  TrialBudget budget_;
  QuietHops quiet_;
  NextHopOdds next_hops_;
  mutable std::atomic<std::size_t> thinned_ = 0, given_up_ = 0;
  ByKind<int> usual_hops_;                     // that follow the first
  std::vector<std::vector<NodeIndex>> peers_;  // by node: all that it ever dialled, or the first 64
  bool useful_ = false;
};

}  // namespace larkspur::lab
