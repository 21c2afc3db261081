// An adversary that takes part in the network: an ordinary relay, with its messages watched and meddled with
// on the way in and out. docs/scenario-format.md describes the roles. The simulator and the testnet both
// run these, and the node's binary contains none of it.
#pragma once

#include <functional>

#include "lab/adversary/greed.hpp"
#include "lab/adversary/junk.hpp"
#include "lab/adversary/spam_pump.hpp"
#include "lab/scenario/format/scenario.hpp"
#include "relay/links/links.hpp"

namespace larkspur::lab {

// How an adversary reports to whoever hosts it. All are optional.
struct Hooks {
  std::function<void(Now, PeerId, const wire::Message&)> heard;
  std::function<void(Now, PeerId, const wire::Message&)> sent;
  // It has swallowed this peer's stem, and wants every adversary linked to that node to `echo` it.
  std::function<void(Now, PeerId, const RawTx&)> wants_echo;
  SpamPump::Supply spam;  // a spammer must have it
};

class HostilePeer final : public Endpoint {
 public:
  // `relay` does whatever the role leaves honest, and must outlive this.
  HostilePeer(Behaviour behaviour, Endpoint& relay, Hooks hooks, const RandomSeed& seed);

  // Shows a transaction as fluff to this peer alone: pushes it, offers it, and hands it over if asked.
  void echo(PeerId peer, const RawTx& raw);

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  void tick(Now now) override;
  Time deadline() const override { return std::min(relay_.deadline(), pump_ ? pump_->deadline() : kNever); }
  std::optional<PeerId> poll_ready() override;
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override { return relay_.poll_drop(); }

 private:
  struct Peer {
    Fifo<wire::Message> extra;
    Fifo<RawTx> echoed;
    Junk::Diet diet = Junk::Diet::kEverything;
  };

  void send(PeerId peer, wire::Message message);
  void answer_for_echoes(PeerId peer, const wire::Request& request);
  std::optional<wire::Message> next_message(Now now, PeerId peer);

  Behaviour behaviour_;
  Endpoint& relay_;
  Hooks hooks_;
  std::optional<Junk> junk_;
  std::optional<Greed> greed_;
  std::unique_ptr<SpamPump> pump_;
  PerPeer<Peer> peers_;
  Fifo<PeerId> ready_;
};

}  // namespace larkspur::lab
