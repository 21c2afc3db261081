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
};

}  // namespace larkspur::lab
