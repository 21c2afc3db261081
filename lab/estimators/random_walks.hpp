// Bayes' rule for a key whose payments keep taking new routes, as they do when routes last only an epoch.
//
// `OriginFinder` counts each place once, which is right while routes last. Here each payment is a new random
// walk along outbound links, until a node starts the fluff or meets a spy. So it matters how *often* a place
// is seen. A node that dials a spy gives it an eighth of its own payments, and few of anyone else's. It also
// matters what is *not* seen: that node can't own a busy key that it never showed.
//
// The rehearsal says how likely a walk is to end after each hop.
#pragma once

#include "lab/estimators/lessons.hpp"

namespace larkspur::lab {

class RandomWalks {
 public:
  // `chance_of_change` is that of a payment's not surfacing where its key's last one did.
  RandomWalks(const Lessons& lessons, double chance_of_change);

  // By node: how well it explains the key's payments as their sender. The best has 1, and spies have 0.
  // `launchers` has an entry for each of `sightings`. Safe to call from many threads.
  std::vector<double> likelihoods(const Knowledge& knowledge, const Sightings& sightings,
                                  std::span<const Candidates> launchers, const KeyHistory& key) const;

 private:
  // A longer walk says nothing about its start.
  static constexpr std::size_t kLongestWalk = 10;

  // By node: how well a walk that ends there fits what was seen of one payment.
  struct Endings {
    std::vector<double> in_launch;
    std::vector<double> at_spy;
  };

  Endings launch_endings(const Knowledge& knowledge, const Candidates& launchers) const;
  // By node: the same for all the walks that start there, on average.
  std::vector<double> walk_back(const Knowledge& knowledge, const Endings& endings) const;

  double chance_of_change_;
  // By the sender's kind and the hops so far: the chance that a suspect starts the fluff.
  ByKind<std::array<double, kLongestWalk>> launch_chance_;
  ByKind<double> share_of_launches_;  // by the launcher's kind
};

}  // namespace larkspur::lab
