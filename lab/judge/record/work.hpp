// What a run asked of an honest node, for each transaction submitted. Only the simulator can count it.
#pragma once

#include <optional>

namespace larkspur::lab {

struct NodeWork {
  double messages = 0;  // sent plus received
  double signature_checks = 0;
  double bytes_sent = 0;
};

struct Work {
  std::optional<NodeWork> home;  // the mean
  NodeWork public_mean;
  NodeWork public_most;  // each figure from the node where it is highest
};

}  // namespace larkspur::lab
