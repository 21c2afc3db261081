// What a simulated machine has to do at a set time, apart from its relay's own timers.
#pragma once

#include "lab/sim/stage/stage.hpp"
#include "relay/containers/timers.hpp"

namespace larkspur::lab {

struct Chore {
  enum class Kind : std::uint8_t {
    kFault,
    kSubmit,
    kLookAtHeld,
    kOutboxSynced,
    kGuestSynced,
    kPoolSynced,
    kMarksSynced,
    kDialTimeout,
    kWritable,
    kReceipt,
    kBlock
  };
  Kind kind;
  std::uint32_t subject = 0;  // a fault, a submission, a save of marks or a socket
  std::uint32_t tag = 0;      // the process or the connection that it is meant for
  std::uint32_t took_us = 0;  // of a receipt
};

class Chores {
 public:
  void schedule(Duration at, Chore chore) { timers_.set(Time(at), chore); }
  std::optional<Chore> poll(Duration at) { return timers_.poll(Time(at)); }
  Duration next_due() const {
    const Time deadline = timers_.deadline();
    return deadline == kNever ? kForever : deadline.time_since_epoch();
  }

 private:
  Timers<Chore> timers_;
};

}  // namespace larkspur::lab
