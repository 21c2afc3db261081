// Where a stem goes next.
//
// Relayed stems: woven routes lead from inbound to inbound and from outbound to outbound, so a stem from a
// home node need not be its own. Each stem draws its own way: with routes pinned for the epoch, as in the
// paper, payments that surface together betray each other's senders. Nothing that a peer claims is used.
//
// A stem ends by a coin that is tossed where the weave turns, at a node that got it from an outbound peer.
// Were it tossed for a whole home node, any stem from a node known to end stems would be its own. And a fluff
// that starts at a first hop leaves a public sender only that hop's few public inbound peers to hide among.
//
// Own payments: they leave by an outbound link, which an attacker can't simply open. A wallet reuses its
// key, so each new first hop is a new chance of meeting a spy; the same few are kept, in the same order,
// across epochs and restarts. The first of them loses its place only by swallowing payments.
//
// The virtual methods are for lab/baselines, which runs other designs for comparison.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

class StemRoutes {
 public:
  // The first call after this must be `rotate_if_due`.
  StemRoutes(Context context, std::vector<AddressKey> first_hops)
      : context_(context), first_hops_(std::move(first_hops)) {}
  virtual ~StemRoutes() = default;

  virtual void disconnected(PeerId /*peer*/) {}
  void rotate_if_due(Time now);

  // Nothing if the stem ends here.
  virtual std::optional<PeerId> next_hop(PeerId from, const TxId& id);
  // How many first hops an own payment tries before the node fluffs it.
  virtual unsigned attempts() const { return 1 + context_.settings.restems; }
  // The hop for an own payment's `attempt`, counted from 0. Nothing if there are not that many peers.
  std::optional<PeerId> first_hop(unsigned attempt);
  // Whether a payment that first left by this address came back without needing another.
  void judge_first_hop(AddressKey address, bool delivered);
  // The lasting first hops, if they have changed since the last call.
  virtual std::optional<std::vector<AddressKey>> poll_first_hops();

 protected:
  virtual void begin_epoch() { epoch_key_ = context_.random.bits(); }
  // A first hop that is not among those `taken`.
  virtual std::optional<PeerId> draw_first_hop(std::span<const PeerId> taken) { return draw_outbound(taken); }

  std::optional<PeerId> draw_outbound(std::span<const PeerId> except) const;
  // The chance behind one stem's choices. Within an epoch, sending the stem again draws nothing new.
  Random dice_for(PeerId from, const TxId& id) const;
  // The peers among which the weave lets a stem go on.
  std::vector<PeerId> onward(PeerId from) const;

  Context context_;
  std::vector<AddressKey> first_hops_;

 private:
  std::optional<PeerId> link_to(AddressKey address) const;

  Time epoch_ends_ = kLongAgo;
  std::uint64_t epoch_key_ = 0;
  bool first_hops_changed_ = false;
  unsigned first_hop_failures_ = 0;  // in a row
};

// Makes a replacement for `StemRoutes`: see `Variant`.
struct StemRoutesFactory {
  virtual ~StemRoutesFactory() = default;
  virtual std::unique_ptr<StemRoutes> make(Context context, std::vector<AddressKey> first_hops) const = 0;
};

// The routes that the settings ask for, with their first epoch begun.
std::unique_ptr<StemRoutes> make_stem_routes(Time now, Context context, std::vector<AddressKey> first_hops);

}  // namespace larkspur
