// What a cluster's machines were, and how well each kept up: what to read before believing a run's times.
#pragma once

#include "lab/cluster/outages.hpp"

namespace larkspur::lab {

struct MachineConditions {
  Hardware hardware;
  Conditions conditions;  // of all its labs
  std::size_t unsettled = 0;
  std::vector<std::string> failures;
  Duration clock_ahead{};  // of machine 0's, at the start; every time is corrected by it
  // Half the round trip of that reading, plus the most that any later one proves the clock to have moved.
  Duration clock_uncertainty{};
  Percentiles round_trip;  // to machine 0, from time 0 on
  double least_round_trip = 0;

  static MachineConditions of(const MachineRecord& record, const std::vector<Outage>& outages);
  // Short of cores, of disk or of network.
  bool overloaded() const;
  bool clock_is_doubtful() const;
};

struct ClusterConditions {
  std::vector<std::optional<MachineConditions>> machines;  // nothing for one without a record
  std::vector<Outage> outages;
  Duration end{};                      // of the run
  std::size_t presumed_submitted = 0;  // turns in outages, which no record says were taken
  boost::json::array timeline{};

  // As if all the nodes had been on one machine, which ran as late as the latest did.
  Conditions overall() const;
  // No machine was lost or gave up, and every node had settled by time 0.
  bool whole() const;
  boost::json::object to_json() const;
  std::string summary() const;
};

}  // namespace larkspur::lab
