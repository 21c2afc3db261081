// Runs the stand-in chain between the simulator's windows, while no host runs. Without a chain it does
// nothing.
#pragma once

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class ChainDriver {
 public:
  ChainDriver(Stage& stage, std::span<const std::unique_ptr<Host>> hosts) : stage_(stage), hosts_(hosts) {}

  // Shows the chain the followed streams as they are `now`, and makes the blocks that are due before `until`.
  void advance(Duration now, Duration until);
  void finish();

 private:
  struct Stream {
    Duration since{};  // its node has been in touch. A fault may have come and gone within one window
    Position read = 0;
  };

  void read_streams(Duration now);
  void hear_makers(Duration now);

  Stage& stage_;
  std::span<const std::unique_ptr<Host>> hosts_;
  std::map<NodeIndex, Stream> streams_;
};

}  // namespace larkspur::lab
