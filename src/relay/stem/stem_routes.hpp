// Where a stem goes next.
//
// Relayed stems: woven routes lead from inbound to inbound and from outbound to outbound, so a stem from a
// home node need not be its own. By default each stem draws its own way: with routes pinned for the epoch, as
// in the paper, payments that surface together betray each other's senders. A pinned relay that hangs up is
// not replaced until the next epoch, or a peer could draw routes until it liked one. Nothing that a peer
// claims is used.
//
// A stem ends by a coin that is tossed where the weave turns, at a node that got it from an outbound peer.
// Were it tossed for a whole home node, any stem from a node known to end stems would be its own. And a fluff
// that starts at a first hop leaves a public sender only that hop's few public inbound peers to hide among.
//
// Own payments: they leave by an outbound link, which an attacker can't simply open. A wallet reuses its
// key, so each new first hop is a new chance of meeting a spy; the same few are kept, in the same order,
// across epochs and restarts. The first of them loses its place only by swallowing payments.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

class StemRoutes {
 public:
  StemRoutes(Time now, Context context, std::vector<AddressKey> first_hops);

  void connected(PeerId peer) { pins_.reset(peer); }
  void disconnected(PeerId peer);
  void rotate_if_due(Time now);

  // Nothing if the stem ends here.
  std::optional<PeerId> next_hop(PeerId from, const TxId& id);
  // The hop for an own payment's `attempt`, counted from 0. Nothing if there are not that many peers.
  std::optional<PeerId> first_hop(unsigned attempt);
  // Whether a payment that first left by this address came back without needing another.
  void judge_first_hop(AddressKey address, bool delivered);
  // The lasting first hops, if they have changed since the last call.
  std::optional<std::vector<AddressKey>> poll_first_hops();

 private:
  struct Pin {
    bool drawn = false;
    std::optional<PeerId> to;
  };

  std::optional<PeerId> draw_among(const std::vector<PeerId>& peers, std::span<const PeerId> except);
  // Routes that merge leave some links with no relayed stems, and own payments stand out on those.
  std::optional<PeerId> draw_unused(const std::vector<PeerId>& peers, PeerId from);
  std::optional<PeerId> draw_textbook_relay();
  std::optional<PeerId> draw_next_hop(PeerId from, Random& dice);
  std::optional<PeerId> link_to(AddressKey address) const;

  Context context_;
  Time epoch_ends_{};
  std::uint64_t epoch_key_ = 0;
  bool diffuser_ = false;
  PerPeer<Pin> pins_;
  std::vector<PeerId> textbook_relays_;
  std::vector<AddressKey> first_hops_;
  bool first_hops_changed_ = false;
  unsigned first_hop_failures_ = 0;  // in a row
};

}  // namespace larkspur
