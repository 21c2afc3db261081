// Tallies what the pool took in each period, once, for all the peers that subscribe. See
// relay/tallies/tally.hpp.
//
// A peer may have each of the last few tallies itemized once, which costs one pass over that period.
#pragma once

#include "relay/fluff/offer_draft.hpp"

namespace larkspur {

class TallySender {
 public:
  TallySender(Time now, Context context);

  void connected(PeerId peer) { peers_.reset(peer); }
  void subscribe(PeerId peer, bool wanted) { peers_[peer].subscribed = wanted; }
  void itemize(PeerId peer, const wire::Itemize& itemize);
  void tick(Time now);
  Time deadline() const { return next_at_; }

 private:
  struct Period {
    std::uint64_t number = 0;
    Position from = 0;
    Position to = 0;
    std::size_t buckets = 0;
  };
  struct Peer {
    bool subscribed = false;
    std::uint64_t itemized = 0;  // the latest period's number
  };

  Context context_;
  Time next_at_;
  PerPeer<Peer> peers_;
  Fifo<Period> periods_;
};

}  // namespace larkspur
