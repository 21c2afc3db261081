// The program that a simulated machine runs, from one start until it is killed.
//
// It is a stack of endpoints. The relay is at the bottom. In front of it there may be a hostile peer, then a
// witness, and then discovery. A supernode or a censor has no relay, only its own endpoint.
#pragma once

#include "lab/adversary/caller.hpp"
#include "lab/adversary/hostile_peer.hpp"
#include "lab/adversary/wire_witness.hpp"
#include "lab/sim/host/sim_discovery.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

// The nodes that this host dials if it does not discover its peers.
std::vector<NodeIndex> listed_peers(const Stage& stage, HostIndex host);

class HostProcess {
 public:
  // What the machine gives a process that starts. The references must last until it stops.
  struct Machine {
    Stage& stage;
    HostIndex index;
    const HostClock& clock;
    Pool& pool;
    const Chain& chain;
    Ledger& ledger;
    WireWitness::Testimony& testimony;
    const std::optional<SimDiscovery::Saved>& saved_book;
    Recovered recovered;
    Hooks hooks;
  };

  void start(Machine machine);
  void stop();
  // Counts starts, so that a chore meant for an earlier process can be told apart.
  std::uint32_t number() const { return number_; }

  // The front of the stack. There is none while the process is stopped.
  Endpoint& endpoint() { return *endpoint_; }
  // Each of these is null if the stack has no such part.
  Relay* relay() { return relay_ ? &*relay_ : nullptr; }
  const Relay* relay() const { return relay_ ? &*relay_ : nullptr; }
  Endpoint* adversary() { return adversary_.get(); }
  Caller* caller() { return caller_; }  // an adversary that decides for itself when to dial
  WireWitness* witness() { return witness_.get(); }
  SimDiscovery* discovery() const { return discovery_.get(); }

 private:
  Endpoint* endpoint_ = nullptr;
  std::optional<Relay> relay_;
  std::unique_ptr<Endpoint> adversary_;
  Caller* caller_ = nullptr;
  std::unique_ptr<WireWitness> witness_;
  std::unique_ptr<SimDiscovery> discovery_;
  std::uint32_t number_ = 0;
};

}  // namespace larkspur::lab
