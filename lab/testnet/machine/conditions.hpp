// What a testnet run cost, and how well the machine and the lab kept up: the things a simulation doesn't
// have.
#pragma once

#include <boost/json/object.hpp>

#include "lab/judge/record/result.hpp"
#include "lab/scenario/plan/all_cores.hpp"
#include "lab/testnet/machine/child_process.hpp"
#include "lab/testnet/machine/footprint.hpp"
#include "lab/testnet/machine/lateness.hpp"

namespace larkspur::lab {

struct Conditions {
  // CPU time from time 0 on, and the most memory, for each honest node.
  std::vector<ChildProcess::Usage> home_nodes, public_nodes;
  Percentiles link_lateness;    // of the emulator's timers, in seconds
  Percentiles wallet_lateness;  // of submissions
  Percentiles live_lag;         // from `at_ms` until a live stream showed the entry
  Percentiles disk_sync;        // of the lab's own syncs beside the nodes' folders
  std::vector<double> busy;     // the share of the whole machine's CPU time in use, each second
  std::size_t watched_live = 0;
  std::uint64_t examined = 0;  // bodies and stems from honest nodes that adversaries checked
  double lab_cpu_seconds = 0;  // from time 0 on, with the adversaries
  double seconds = 0;          // from time 0 to the end
  Footprint footprint;

  // Whether the times say more about this machine than about the nodes.
  bool overloaded() const { return short_of_cores() || disk_stalled(); }
  bool short_of_cores() const;
  bool disk_stalled() const;
  boost::json::object to_json() const;
  // A few lines for the terminal.
  std::string summary() const;
};

Percentiles percentiles_of(const Lateness& lateness);

// Reads the kernel's account of all cores.
class CpuGauge {
 public:
  CpuGauge() { busy_since_last_call(); }
  double busy_since_last_call();

 private:
  double idle_ = 0, total_ = 0;
};

}  // namespace larkspur::lab
