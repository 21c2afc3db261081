// What this node asks each peer to tell it.
//
// Public nodes offer everything to each other. A home node shares the slices of the id space evenly among
// its outbound peers, and each pushes its share unasked, so a body arrives once and no id is ever sent.
// Peers in remote places get everything late, so the few that would be much later than the rest get no share.
// A pusher that lets other peers fill in too much of its share loses it for a while. If all have, the link
// is probably too slow for pushes, and the node takes offers, which it can fetch at its own pace. One peer's
// word is not enough for that, or it could oust the rest with transactions that it shows to us alone.
// While a backlog comes in, a new link's misses don't count: they are mostly from before it was asked to
// push.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

class Subscriptions {
 public:
  explicit Subscriptions(Context context) : context_(context) {}

  // Whether this node is fed by slices, and so takes nothing that it did not ask for.
  bool by_slices() const { return !context_.settings.listens && context_.settings.variant.slices; }

  void connected(Time now, PeerId peer) { peers_.reset(peer).connected_at = now; }
  // Works the subscriptions out afresh, and sends those that changed.
  void revise(Time now);
  const wire::Subscribe& to(PeerId peer) const { return peers_[peer].sent; }
  // The slices that the peer pushes now, or did so lately that bodies may be on their way.
  wire::Slices pushed_by(Time now, PeerId peer) const;

  void heard_lag(PeerId peer, std::uint8_t centiseconds);
  void distances_changed() { stale_ = true; }

  // A new transaction has come from this peer.
  void delivered(PeerId peer, ShortId id);
  // It pushes too much that the pool won't take, for which no other peer's word is needed.
  void pushed_spam(PeerId peer) { peers_[peer].spams = true; }
  // Demotes pushers that fail, and restores those whose time is up.
  void review(Time now, bool caught_up);
  void prefetch(PeerId peer) const { peers_.prefetch(peer); }

 private:
  struct Peer {
    wire::Subscribe sent;
    bool subscribed = false;
    wire::Slices pushed_before = 0;
    Time connected_at{};
    Time changed_at{};
    float delivered = 0;  // both counts fade
    float missed = 0;
    Duration lag{};                      // as it claims
    std::optional<PeerId> filled_in_by;  // the first peer to make up for a miss
    bool corroborated = false;           // another has too
    bool spams = false;
    bool demoted = false;
    unsigned demotions = 0;
    Time demoted_until{};
  };

  std::uint8_t own_lag() const;
  std::vector<PeerId> choose_pushers() const;
  void share_slices(const std::vector<PeerId>& pushers);
  wire::Subscribe for_feeder(PeerId peer, bool any_pushers) const;
  void update(Time now, PeerId peer, const wire::Subscribe& subscription);

  Context context_;
  bool stale_ = false;
  PerPeer<Peer> peers_;
  std::array<std::optional<PeerId>, wire::kSliceCount> pushers_{};
};

}  // namespace larkspur
