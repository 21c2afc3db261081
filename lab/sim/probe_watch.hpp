// Makes the spies' probes between windows, and records them.
//
// Spies are simply told what each honest public node would answer, as if they had the addresses to ask from
// and held all its spare slots. So probes cost nothing and change nothing in the run.
#pragma once

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class ProbeWatch {
 public:
  // It does nothing unless the plan has discovery, and spies that probe.
  ProbeWatch(Stage& stage, std::span<const std::unique_ptr<Host>> hosts);

  void advance(Duration now);

 private:
  Stage& stage_;
  std::span<const std::unique_ptr<Host>> relays_;
  std::vector<std::vector<NodeIndex>> given_out_;  // by relay, in the last round
  Duration next_round_ = kForever;
};

}  // namespace larkspur::lab
