// What each machine of a cluster does: set its clock by machine 0's, run its share, and keep its record.
//
// If it finds its own record of this run, it rejoins: the nodes start on the disks that they had, and their
// pools are held against what they showed before.
#pragma once

#include <atomic>
#include <filesystem>

#include "lab/scenario/format/scenario.hpp"
#include "link/address.hpp"

namespace larkspur::lab {

struct MachineOptions {
  std::vector<Address> hosts;
  std::size_t index = 0;
  Duration start{};   // the Unix time, by machine 0's clock, at which the nodes start
  Duration settle{};  // from then until time 0
  std::filesystem::path programs;
  std::filesystem::path records;  // a folder, which the machines may share
  // Lets a machine rejoin with its disks. That gain was not measured. Off, so that a run leaves no data
  // behind. Turn it on if machines will be stopped. journal/cluster.md
  std::optional<std::filesystem::path>
      keep;             // likewise, for the nodes' folders; without it there is no rejoining
  bool direct = false;  // as `Placement::direct`
  // Pools to watch live, each at ten times the bytes in the record. By default, this machine's part of eight.
  std::optional<std::size_t> live;
};

// Why this scenario can't span machines, if it can't.
std::optional<std::string> objection_to_spanning(const Scenario& scenario, bool direct);

// The scenario's `network.machines` must be the number of hosts. Returns the record's path; see `run_testnet`
// for the rest.
tl::expected<std::filesystem::path, std::string> run_machine(const Scenario& scenario,
                                                             const MachineOptions& options,
                                                             const std::atomic<bool>& stop);

}  // namespace larkspur::lab
