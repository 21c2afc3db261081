// Counts the bytes on the links from the first submission to the last delivery. Nobody knows which delivery
// is the last until the run is over, so the counters are read each time that deliveries stop.
#pragma once

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class TrafficMeter {
 public:
  TrafficMeter(const Stage& stage, std::span<const std::unique_ptr<Host>> hosts)
      : stage_(stage), hosts_(hosts.first(stage.nodes())), readings_(hosts_.size()) {}

  // Call after each window, with its end.
  void advance(Duration now, bool delivered);
  void finish(Record& record);

 private:
  void read();
  Work work() const;

  const Stage& stage_;
  std::span<const std::unique_ptr<Host>> hosts_;
  std::vector<LineTraffic> readings_;
  bool started_ = false;
  bool delivering_ = false;
};

}  // namespace larkspur::lab
