// One run of a plan's hosts, window by window. It fills in the stage's record, and judges nothing.
#pragma once

#include <tbb/partitioner.h>

#include "lab/sim/group.hpp"

namespace larkspur::lab {

// Uses the threads of the oneTBB arena that it is made and run in.
class Simulation {
 public:
  explicit Simulation(Stage& stage);

  // The record's deliveries can be read for as long as this object lasts.
  void run(const std::function<void(double)>& progress = {});
  // How many stems and bodies from honest nodes the witnesses looked at.
  std::uint64_t examined() const { return examined_; }
  // How often hosts have woken of their own accord: the work done, by a measure that needs no clock.
  std::uint64_t steps() const;

 private:
  void run_window(Duration end);
  void hear_witnesses();

  Stage& stage_;
  Duration start_;  // of the nodes
  std::vector<std::unique_ptr<Host>> hosts_;
  std::vector<Group> groups_;
  std::vector<Mailbag> mailbags_;  // one for each thread
  tbb::affinity_partitioner same_threads_;
  std::uint64_t examined_ = 0;
};

}  // namespace larkspur::lab
