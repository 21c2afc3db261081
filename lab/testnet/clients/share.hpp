// One machine's share of a testnet that spans several: what the run is told, and what it tells as it goes.
//
// The machines agree on nothing but the plan and the time. So a share keeps to the timetable whatever the
// others do, and runs to the plan's end, since it can't know that all is everywhere.
#pragma once

#include "lab/estimators/sightings.hpp"
#include "lab/testnet/clients/pool_history.hpp"
#include "lab/testnet/links/placement.hpp"
#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {

// How the share has gone since this machine's lab started. Each takes the place of the last.
struct ShareReport {
  Duration up_at{};           // when all its nodes had started
  std::size_t unsettled = 0;  // honest nodes that lacked links, or were not ready, at time 0
  Conditions conditions;
  std::vector<Traffic> traffic;  // by slot
  std::vector<Span> fault_spans;

  bool finished = false;  // only the last has what the adversaries saw:
  std::vector<Witnessed> witnessed;
  std::vector<std::pair<TxIndex, Sighting>> sightings;
};

// The default is a whole testnet, and tells nobody.
struct Share {
  Placement placement;
  Duration nodes_start{};  // before time 0
  bool rejoins = false;    // the nodes' folders are as an earlier lab left them

  // All are called from many threads. An answer is told when it is sent for, and again when it comes.
  std::function<void(TxIndex submission, const Answer&)> on_answer;
  std::function<void(NodeIndex, const PoolHistory::Step&)> on_pool_step;
  std::function<void(const ShareReport&)> on_report;
  // Tells a new history what earlier labs on this machine had read.
  std::function<void(NodeIndex, PoolHistory&)> recall;
};

}  // namespace larkspur::lab
