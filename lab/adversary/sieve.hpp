// A spy asks each peer for more than its own relay wants. That relay would charge the peer for the rest, and
// in the end drop it. So this lets through only what the relay has asked for on one link, or can use.
#pragma once

#include <set>

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"

namespace larkspur::lab {

class Sieve {
 public:
  // Notes what the relay really asks for.
  void sending(const wire::Message& message);
  // Whether anything is left of it.
  bool sift(wire::Offer& offer) const;
  // Takes out the uninvited bodies, and returns an offer of those that the relay wanted offered. A relay that
  // `takes_launches` keeps those that its pool lacks.
  wire::Offer sift(wire::Bodies& bodies, const Pool& pool, bool takes_launches);

 private:
  wire::Subscribe subscription_;
  std::multiset<ShortId> requested_;
};

}  // namespace larkspur::lab
