// A node of a testnet as faults see it, whether an honest process or a hostile peer in the lab.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

// Called from the lab's main thread only. None of the calls waits for the node.
class Member {
 public:
  virtual ~Member() = default;

  // Starts it if it is down, and resumes it if it is paused.
  virtual void run() = 0;
  virtual void pause() = 0;
  // A crash, a power loss or a wipe. The last two reach the disk even if it is already down.
  virtual void kill(FaultKind kind) = 0;
  // Whether it runs and serves by now. Throws if it has ended unasked.
  virtual bool poll_up() = 0;
};

// A node on another machine, whose own lab carries out the same faults.
class Elsewhere final : public Member {
 public:
  void run() override {}
  void pause() override {}
  void kill(FaultKind) override {}
  bool poll_up() override { return true; }
};

}  // namespace larkspur::lab
