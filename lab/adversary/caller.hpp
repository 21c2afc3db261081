// A hostile machine's side of its links to one public node: the censor's, or the searcher's. It makes its own
// dials, as many as it likes.
#pragma once

#include "lab/adversary/heard_ids.hpp"
#include "lab/adversary/hostile_peer.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

class Caller : public Endpoint {
 public:
  // Whether to dial the node once more. Poll it after any input. Each dial ends in `connected` or
  // `dial_failed`.
  virtual bool poll_dial(Time now) = 0;
  virtual void dial_failed(Time now) = 0;
};

// The side of `plan.censor` that faces `victim`. All sides share `heard`, which must outlive them.
std::unique_ptr<Caller> make_caller(Time now, const Plan& plan, NodeIndex victim, HeardIds& heard,
                                    Hooks hooks, const RandomSeed& seed);

}  // namespace larkspur::lab
