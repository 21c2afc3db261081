// What the attacker learns from. It has the protocol's code, so it runs a network of its own that is like the
// real one, and there it sees everything. lab/sim/rehearsal.hpp makes that run.
#pragma once

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

// The true way of one rehearsed transaction.
struct Route {
  struct Hop {
    NodeIndex from = 0;
    NodeIndex to = 0;
  };
  NodeIndex source = 0;
  std::vector<Hop> stem;         // every hop of every attempt, in order of time
  NodeIndex launcher = kNoNode;  // the first node whose pool had it
};

struct Lessons {
  Knowledge knowledge;
  Sightings sightings;
  std::vector<Route> routes;  // one for each of `sightings`
};

}  // namespace larkspur::lab
