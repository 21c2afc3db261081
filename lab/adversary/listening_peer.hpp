// The supernode's end of its links: it asks to be offered everything, stays alive, and passes nothing on.
#pragma once

#include "lab/adversary/hostile_peer.hpp"

namespace larkspur::lab {

class ListeningPeer final : public Endpoint {
 public:
  explicit ListeningPeer(Hooks hooks) : hooks_(std::move(hooks)) {}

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
  Settings settings_{.listens = true};  // a false claim, which puts it on the quicker timer
  Links links_{settings_};
  Time check_at_{};
};

}  // namespace larkspur::lab
