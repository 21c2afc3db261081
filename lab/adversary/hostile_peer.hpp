// An adversary that takes part in the network: an ordinary relay, with its messages watched and meddled with
// on the way in and out. docs/scenario-format.md describes the roles. The simulator and the testnet both
// run these, and the node's binary contains none of it.
//
// A spy claims to be a public node and has every peer offer it everything. So it is on the quick timer, and
// is sent every launch. A traitor's *victims* are the honest nodes that dial it. It serves them as a
// `Sabotage` says, and runs a `SearchingPeer` against them. Its relay asks them for nothing.
#pragma once

#include <functional>

#include "lab/adversary/junk.hpp"
#include "lab/adversary/saboteur.hpp"
#include "lab/adversary/search/searching_peer.hpp"
#include "lab/adversary/sieve.hpp"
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
  // Whether this peer is one of the spies. Traitors and delaying spies serve those truly.
  std::function<bool(PeerId)> is_accomplice;
  SpamPump::Supply spam;  // a spammer must have it
};

class HostilePeer final : public Endpoint {
 public:
  // The part that does whatever the role leaves honest. The relay and its pool must outlive this.
  struct Inside {
    Endpoint& relay;
    const Pool& pool;
    Settings settings;
  };

  // A traitor draws a discreet program, and a sabotage for each victim.
  HostilePeer(Time now, Behaviour behaviour, Inside inside, Hooks hooks, const RandomSeed& seed);
  // A traitor that runs this program, and its sabotage, against every victim.
  HostilePeer(Time now, const AttackProgram& program, OwnSupply supply, Inside inside);

  // Shows a transaction as fluff to this peer alone, in every way that the wire has.
  void echo(PeerId peer, const RawTx& raw);

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  bool receive_visit(Now now, const wire::Stem& stem) override;
  void tick(Now now) override;
  Time deadline() const override;
  std::optional<PeerId> poll_ready() override;
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override;

 private:
  struct Peer {
    std::uint64_t link = 0;  // tells it from an earlier one with its PeerId
    bool greeted = false;    // by us
    bool victim = false;
    bool quiet = false;
    Time heard_at = kLongAgo;  // by the relay
    Time feigned_at = kLongAgo;
    Time sent_at = kLongAgo;
    Fifo<wire::Message> output;
    Saboteur saboteur;
    Sieve sieve;
    Junk::Diet diet = Junk::Diet::kEverything;
  };
  struct Held {
    PeerId peer;
    std::uint64_t link;
    wire::Message message;
  };

  Sabotage sabotage_for(PeerId peer, bool victim);
  void send(PeerId peer, wire::Message message);
  void send(Time now, PeerId peer, Saboteur::Output output);
  void stock(ShortId id, std::vector<RawTx>& bodies) const;
  // Whether the relay should see what is left of this message.
  bool intercept(Now now, PeerId peer, wire::Message& message);
  bool sift(Now now, PeerId peer, wire::Message& message);
  void listen(wire::Subscribe& subscription) const;
  std::optional<wire::Message> from_relay(Now now, PeerId peer);
  std::optional<wire::Message> next_message(Now now, PeerId peer);

  Behaviour behaviour_;
  Inside inside_;
  Hooks hooks_;
  Random random_;
  std::optional<Junk> junk_;
  std::unique_ptr<SpamPump> pump_;
  std::unique_ptr<SearchingPeer> search_;
  std::optional<Sabotage> given_sabotage_;
  std::uint64_t links_ = 0;
  PerPeer<Peer> peers_;
  Timers<Held> held_;
  Fifo<PeerId> ready_;
};

}  // namespace larkspur::lab
