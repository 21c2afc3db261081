// Where the stems of a key's payments ended, as far as spies saw that directly: at a spy, or in a launch.
// Each such end is a clue to the route.
#pragma once

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

struct StemEnd {
  Duration at{};
  NodeIndex from = 0;
  NodeIndex spy = kNoNode;  // that it gave the stem to, or the relay if that was traced; none for a launch
  int hops = 0;             // that the stem asked for
  bool again = false;       // the payment had surfaced before, so somebody lost patience

  bool same_place(const StemEnd& other) const {
    return from == other.from && spy == other.spy && hops == other.hops;
  }
};

// A payment's clues stay together. Of a run at one place, it keeps the ends and one every few seconds.
std::vector<StemEnd> find_stem_ends(const Knowledge& knowledge, const Sightings& sightings,
                                    const KeyHistory& key);

}  // namespace larkspur::lab
