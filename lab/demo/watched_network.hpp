// Real nodes, with the logbook of all that their pools and their spies show, and the fault panel for their
// faults. The demo has two: the one that it is about, and a copy that runs without the stem.
#pragma once

#include "lab/demo/fault_panel.hpp"
#include "lab/demo/spies.hpp"

namespace larkspur::lab {

struct WatchedNetwork {
  // The logbook is written on the loop's thread. The plan has no submissions or faults.
  WatchedNetwork(Plan planned, LocalNetwork::Options options, const Stopwatch& stopwatch,
                 asio::io_context& loop);

  // Marks the logbook, and has the pools' readers forget what is older than `oldest`.
  void mark(Duration at, Duration oldest);

  const Plan plan;
  Logbook logbook{plan};
  Spies spies{plan, logbook};
  LocalNetwork nodes;
  FaultPanel fault_panel;
};

}  // namespace larkspur::lab
