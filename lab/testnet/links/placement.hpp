// Which machine runs which nodes of a testnet, and where the other machines' labs are.
#pragma once

#include "lab/scenario/format/units.hpp"
#include "link/address.hpp"

namespace larkspur::lab {

// By default there is one machine, which has every node.
struct Placement {
  std::vector<Tcp::endpoint> machines = std::vector<Tcp::endpoint>(1);
  std::size_t index = 0;  // of this one
  std::uint64_t run = 0;  // the same on all machines of a run, so that strangers can be told apart
  // Nodes dial each other, and not the emulator, so real delay and loss act on their TCP and the lab carries
  // no bytes. It is off, since the scenario's latency, bandwidth and partitions are then not applied. Turn it
  // on for heavy loads, on a network that you shape yourself. journal/heavy-cluster.md
  bool direct = false;

  bool alone() const { return machines.size() == 1; }
  std::size_t machine_with(NodeIndex node) const { return machine_of(node, machines.size()); }
  bool here(NodeIndex node) const { return machine_with(node) == index; }

  // This machine's nodes are numbered from 0 too, in slots.
  std::size_t slots(std::size_t nodes) const {
    return (nodes + machines.size() - 1 - index) / machines.size();
  }
  std::size_t slot_of(NodeIndex node) const { return node / machines.size(); }
  NodeIndex node_in(std::size_t slot) const { return static_cast<NodeIndex>(slot * machines.size() + index); }

  // Every interface, since a machine's own name often resolves to loopback, unless all the machines are this
  // one.
  Tcp::endpoint listens_at() const {
    for (const Tcp::endpoint& machine : machines) {
      if (!machine.address().is_loopback()) return {Tcp::v4(), machines[index].port()};
    }
    return machines[index];
  }

  // For direct links. The first port after the lab's is discovery's.
  Tcp::endpoint endpoint_of(NodeIndex node) const {
    const Tcp::endpoint& lab = machines[machine_with(node)];
    return {lab.address(), static_cast<std::uint16_t>(lab.port() + 2 + slot_of(node))};
  }
};

}  // namespace larkspur::lab
