// Follows chosen transactions hop by hop. It only listens, so a run is the same with it and without.
#pragma once

#include <mutex>

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

// Hosts report every transaction, from any thread, and each only what happens at its own node.
class Journeys {
 public:
  Journeys(const Plan& plan, std::span<const TxIndex> followed);

  void stemmed(TxIndex tx, Journey::StemHop hop);
  void delivered(TxIndex tx, NodeIndex node, Journey::Arrival arrival);
  // Once, after the run.
  std::vector<Journey> finish();

 private:
  std::vector<Journey> journeys_;
  std::vector<Journey*> by_tx_;  // null for those not followed
  std::mutex stems_mutex_;
};

// Every stem hop, every start of a fluff, the spread, and the path to the last node, a line for each.
std::vector<std::string> tell(const Plan& plan, const Journey& journey, const Answer& answer);

}  // namespace larkspur::lab
