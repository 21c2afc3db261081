// A greedy spy has every peer push it every body. Its own relay would drop those peers for wasting bytes, so
// this keeps from the relay the bodies that it has no use for.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "relay/links/links.hpp"

namespace larkspur::lab {

class Greed {
 public:
  void connected(PeerId peer) { invitations_.reset(peer); }
  // Notes what the relay really asks for.
  void sending(PeerId peer, const wire::Message& message);
  void sift(PeerId peer, wire::Bodies& bodies);

 private:
  struct Invitation {
    wire::Slices pushed = 0;
    std::set<ShortId> requested;
  };

  PerPeer<Invitation> invitations_;
  bool fed_by_slices_ = false;  // and so takes nothing uninvited
  boost::unordered_flat_set<ShortId> passed_;
};

}  // namespace larkspur::lab
