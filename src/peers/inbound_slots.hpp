// Who holds a public node's inbound slots, and whether a newcomer gets one.
//
// One machine (an IPv4 address or an IPv6 /64) gets an eighth of the slots, or 8 if that is more. That leaves
// room for the nodes behind a carrier's NAT or a Tor exit. An address that may be the operator's own gateway
// has no such limit. When every slot is taken, peers/eviction.hpp decides.
//
// A working peer whose link ends keeps its place: peers/kept_places.hpp. One that is evicted does not, or it
// would evict the newcomer in turn. Nor does an address that may be a gateway, since anybody could claim
// that. Places are cheap, so only two peers of a network group hold theirs at once. A third is a newcomer.
#pragma once

#include "larkspur/protocol/random.hpp"
#include "peers/eviction.hpp"
#include "peers/kept_places.hpp"
#include "peers/rate_limiter.hpp"

namespace larkspur {

class InboundSlots {
 public:
  static constexpr std::size_t for_one_machine(std::size_t slots) {
    return std::max<std::size_t>(slots / 8, 8);
  }

  struct Admission {
    bool admitted = false;
    std::optional<PeerId> evicted;  // it has lost its slot, and the caller must close its link
  };

  // `random` must outlive it.
  InboundSlots(std::size_t slots, Random& random);

  // `since` is when the link came up. An urgent newcomer has no good place to go instead.
  Admission admit(Time now, PeerId peer, const NetAddress& remote, Time since, bool urgent);
  // Returns the newest peers, as far as they no longer fit. The caller must release them.
  std::vector<PeerId> resize(std::size_t slots);
  // The age of the place that is kept for this address, or zero.
  Duration standing_of(Time now, const NetAddress& remote) const;
  // The rest take any peer, with a slot or without.
  void release(Time now, PeerId peer, bool misbehaved);
  // The peer has said something that only a working node would.
  void mark_active(PeerId peer) {
    if (holds(peer)) holders_[static_cast<std::size_t>(peer)]->peer.idle = false;
  }
  std::size_t taken() const { return taken_; }
  bool holds(PeerId peer) const {
    const auto index = static_cast<std::size_t>(peer);
    return index < holders_.size() && holders_[index].has_value();
  }

 private:
  struct Holder {
    InboundPeer peer;
    NetAddress machine;
    Duration absent{};  // the part of its age for which it was away
    bool returned = false;
    bool may_keep_place = false;
  };

  bool is_at_limit(const NetAddress& remote) const;
  void vacate(PeerId peer);

  std::size_t slots_;
  Random& random_;
  std::vector<std::optional<Holder>> holders_;  // by PeerId
  std::size_t taken_ = 0;
  KeptPlaces places_;
  RateLimiter eviction_tokens_;
};

}  // namespace larkspur
