// The supernode's end of its links: it asks to be offered everything, stays alive, and passes nothing on.
#pragma once

#include "lab/adversary/hostile_peer.hpp"

namespace larkspur::lab {

class ListeningPeer final : public Endpoint {
 public:
  // If `greedy`, it asks for bodies in place of offers.
  explicit ListeningPeer(Hooks hooks, bool greedy = false) : hooks_(std::move(hooks)), greedy_(greedy) {}

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  void tick(Now now) override;
  Time deadline() const override { return check_at_; }
  std::optional<PeerId> poll_ready() override { return links_.poll_ready(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override;

 private:
  Hooks hooks_;
  bool greedy_;
  Settings settings_{.listens = true};  // a false claim, which gets it the quick timer and launches
  Links links_{settings_};
  Time check_at_{};
};

}  // namespace larkspur::lab
