// The real node's `Discovery` on the simulated internet. This turns node numbers into addresses and back.
#pragma once

#include "lab/adversary/poisoner.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/line.hpp"
#include "peers/discovery.hpp"

namespace larkspur::lab {

class SimDiscovery {
 public:
  struct Target {
    DialTicket ticket{};
    std::optional<NodeIndex> node;  // none if nobody is at that address
  };

  // What outlasts a restart.
  struct Saved {
    SavedBook book;
    SavedHops hops;
  };

  SimDiscovery(const Stage& stage, NodeIndex node, const HostClock& clock, Endpoint& relay,
               const std::optional<Saved>& saved, const RandomSeed& seed, const RandomSeed& poison_seed);

  // What the links talk to.
  Endpoint& endpoint() { return poisoner_ ? static_cast<Endpoint&>(*poisoner_) : discovery_; }
  Discovery& discovery() { return discovery_; }
  Saved save() const { return {discovery_.save(), discovery_.save_hops()}; }
  // How many inbound connections the machine accepts, counting those that have no slot yet.
  std::size_t max_connections() const;

  std::optional<Target> poll_dial();
  // Adds the addresses and the ticket that a real node would know of this link.
  void describe(const Socket& socket, LinkInfo& link) const;
  std::vector<NodeIndex> outbound() const;
  // The nodes whose addresses it would give a stranger who asked often enough, in order.
  std::vector<NodeIndex> given_out() const;
  // With the places of quiet links, as if spies could count those exactly too.
  std::size_t slots_taken() const { return discovery_.slots().taken() + discovery_.quiet_places().taken(); }

 private:
  const Stage& stage_;
  const HostClock& clock_;
  NodeIndex node_;
  std::vector<NodeIndex> seeds_;
  Discovery discovery_;
  std::unique_ptr<Poisoner> poisoner_;
};

}  // namespace larkspur::lab
