// Looks between windows at the graph that discovery is making, and tells the stage and the record.
#pragma once

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class GraphWatch {
 public:
  // It does nothing for a plan without discovery.
  GraphWatch(Stage& stage, std::span<const std::unique_ptr<Host>> hosts, Duration start);

  void advance(Duration now);
  void finish();

 private:
  Graph look() const;

  Stage& stage_;
  std::span<const std::unique_ptr<Host>> hosts_;
  Duration start_;
  Duration next_look_;
  bool load_began_ = false;
};

}  // namespace larkspur::lab
