// What befell whole machines from outside the plan, as their records show it.
//
// A machine is down from its last beat until a new lab has started all its nodes, and for good if none
// finishes. It is paused between two beats that are over a second apart. It is cut off while machine 0 does
// not answer it for as long, though both run; machines that are cut off together are taken to share a side.
#pragma once

#include "lab/cluster/machine_record.hpp"

namespace larkspur::lab {

// By machine. Nothing for one whose record is missing.
using MachineRecords = std::vector<std::optional<MachineRecord>>;

struct Outage {
  FaultKind kind = FaultKind::kPowerLoss;  // or a pause, or a partition
  std::vector<std::size_t> machines;       // ascending
  Span span;

  bool lost() const { return kind != FaultKind::kPartition && span.end == kForever; }
  bool operator==(const Outage&) const = default;
};

// Where an outage begins that a machine never ran before.
inline constexpr Duration kBeforeTheRun = -std::chrono::seconds(1);

// Those that lasted beyond time 0, in order of their beginnings.
std::vector<Outage> find_outages(const MachineRecords& records);
// Whether the machine was down or paused at any moment from `first` to `last`.
bool stopped(const std::vector<Outage>& outages, std::size_t machine, Duration first, Duration last);

}  // namespace larkspur::lab
