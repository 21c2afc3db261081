// The faults that a user asks for. It carries them out on the nodes and the links, and writes them in the
// logbook as a scenario's would be: from just before the node is hit until it is back.
//
// A node has one fault of its own at a time, and a split of the whole network may lie on top of that.
#pragma once

#include "lab/demo/logbook.hpp"
#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

enum class Condition : std::uint8_t { kRunning, kKilled, kPaused, kCutOff, kStarting };
std::string_view name(Condition condition);

// The error is a sentence for the user.
using Done = tl::expected<void, std::string>;

class FaultPanel {
 public:
  FaultPanel(const Plan& plan, LocalNetwork& network, const Stopwatch& stopwatch, Logbook& logbook);

  // Kills, pauses or cuts off a running node.
  Done strike(NodeIndex node, Condition condition);
  // Does nothing to a node that is running or starting.
  void restore(NodeIndex node);
  // Parts the first half of each kind of node from the rest.
  Done split();
  void heal();
  // Takes on the faults that the other has now. Both have the same nodes.
  void imitate(const FaultPanel& other);
  // Notices the nodes that have started. Call it every few milliseconds.
  void step();

  Condition condition(NodeIndex node) const { return nodes_[node].condition; }
  bool is_split() const { return split_.has_value(); }
  // Nodes can reach each other if their sides are equal.
  std::uint32_t side(NodeIndex node) const;
  // Whether there is no running node that it could have a link to.
  bool is_alone(NodeIndex node) const;
  // 0 while it can't answer, and for a spy.
  std::uint16_t api_port(NodeIndex node) const;
  // Whether the payment has left its stem, and reached every running honest node on the side where it did.
  bool has_spread(const Trace& trace) const;

 private:
  struct Node {
    Condition condition = Condition::kRunning;
    std::uint64_t fault = 0;  // in the logbook, unless it is running
  };
  bool in_first_half(NodeIndex node) const;
  void set_sides();
  void end_fault(NodeIndex node);

  const Plan& plan_;
  LocalNetwork& network_;
  const Stopwatch& stopwatch_;
  Logbook& logbook_;
  std::vector<Node> nodes_;
  std::optional<std::uint64_t> split_;
};

}  // namespace larkspur::lab
