// What an honest simulated node reports against itself: wrongs that no peer could see on the wire.
#pragma once

#include "lab/adversary/wire_witness.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/sim_pool.hpp"

namespace larkspur::lab {

class SelfAudit {
 public:
  SelfAudit(const Stage& stage, HostIndex index, const HostClock& clock, WireWitness::Testimony& testimony)
      : stage_(stage), clock_(clock), testimony_(testimony), index_(index) {}

  // Reports each open entry that one of the first `taken` blocks has settled.
  void check_pool(SimPool& pool, BlockNumber taken);
  // Reports the drop if the peer is honest, and nothing explains it.
  void check_drop(NodeIndex peer, Drop::Why why);

 private:
  bool is_honest(NodeIndex node) const { return stage_.plan.nodes[node].honest(); }

  const Stage& stage_;
  const HostClock& clock_;
  WireWitness::Testimony& testimony_;
  HostIndex index_;
};

}  // namespace larkspur::lab
