// Makes one record of a cluster's many, and has the judge of every other run judge it.
//
// Outages count as faults beside the plan's. A lost machine's nodes are down for good, so the promises of the
// others still bind.
#pragma once

#include "lab/cluster/cluster_conditions.hpp"

namespace larkspur::lab {

struct ClusterResult {
  Plan plan;      // with the outages among its faults
  Result result;  // its cost is the CPU time of all nodes and labs from time 0 on, and the nodes' memory
  ClusterConditions conditions;
};

// Takes files, and folders that are searched for *.record. Errors are sentences for the user.
tl::expected<MachineRecords, std::string> read_records(const std::vector<std::filesystem::path>& paths);
// At least one record must be there. The details are for an HTML report.
tl::expected<ClusterResult, std::string> merge(const MachineRecords& records, bool details = false);

}  // namespace larkspur::lab
