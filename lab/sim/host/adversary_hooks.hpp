// What the simulator lends a hostile node: a way to report to the spies, a private network to its
// accomplices, and a supply of spam. All of it outlasts the node's process.
#pragma once

#include "lab/adversary/hostile_peer.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/line.hpp"
#include "peers/discovery.hpp"

namespace larkspur::lab {

class AdversaryHooks {
 public:
  AdversaryHooks(Stage& stage, HostIndex index, const HostClock& clock, Line& line)
      : stage_(stage), clock_(clock), line_(line), index_(index) {}

  // Call in order of time.
  void will_spam(TxIndex submission) { spam_.push_back(submission); }
  Hooks make();
  // An accomplice has asked this node to echo a transaction to its sender. `discovery` may be null.
  void echo(const Packet& request, HostilePeer& adversary, const Discovery* discovery);

 private:
  NodeIndex far_node(PeerId peer) const { return stage_.node_of(line_[peer].far_host); }
  void ask_for_echo(PeerId peer, const RawTx& raw);
  SpamPump::Supply spam_supply();

  Stage& stage_;
  const HostClock& clock_;
  Line& line_;
  HostIndex index_;
  std::vector<TxIndex> spam_;
  std::size_t spam_made_ = 0;
};

}  // namespace larkspur::lab
