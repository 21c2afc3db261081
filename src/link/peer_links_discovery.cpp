// The dials that discovery asks for. peer_links.cpp has those of a fixed list.
#include <sodium.h>

#include "link/peer_links.hpp"

namespace larkspur {

void PeerLinks::dial_discovered(Time now) {
  if (options_.discovery == nullptr) return;
  while (const auto dial = options_.discovery->poll_dial(now)) {
    const PeerPtr peer = add(Tcp::socket(io_));
    peer->list = &discovered_;
    peer->candidate = static_cast<std::size_t>(dial->ticket);
    peer->errand = dial->seed ? Errand::kSeed : dial->visit ? Errand::kVisit : Errand::kFound;
    std::vector<Address>& addresses = discovered_.addresses;
    addresses.resize(std::max(addresses.size(), peer->candidate + 1));
    addresses[peer->candidate] = dial->seed ? options_.seeds[*dial->seed] : Address::of(dial->address);
    dialling_.emplace(peer->serial, peer);
    // A name may stand for many seeds, and each dial starts at any of them.
    peer->dial(addresses[peer->candidate], randombytes_random(), Dialer::kDialTimeout);
  }
}

LinkInfo PeerLinks::link_info(const Peer& peer) const {
  const LinkStatus status = status_of(peer);
  const bool outbound = status.direction == Direction::kOutbound;
  return {.direction = status.direction,
          .address = outbound ? status.address.key() : AddressKey{},
          .remote = net_address(peer.remote()),
          .ticket = discovered(peer) ? std::optional(static_cast<DialTicket>(peer.candidate)) : std::nullopt,
          .invited = peer.list == &as_inbound_,
          .version = peer.version()};
}

void PeerLinks::tell_discovery(Now now, const Peer& peer, Ending why) {
  if (options_.discovery == nullptr) return;
  if (peer.id && why == Ending::kBadMessage) options_.discovery->misbehaved(now, *peer.id);
  if (!peer.id && discovered(peer)) {
    using enum DialFailure;
    const DialFailure failure = is_lasting(why) ? kLasting : why == Ending::kHungUp ? kBusy : kAbsent;
    options_.discovery->dial_failed(now.time, static_cast<DialTicket>(peer.candidate), failure);
  }
}

}  // namespace larkspur
