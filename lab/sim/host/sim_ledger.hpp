// A simulated node's ledger: which of the chain's blocks it has taken, and when it may take the next.
#pragma once

#include "lab/sim/host/host_clock.hpp"
#include "larkspur/relay.hpp"
#include "watch/ledger_age.hpp"

namespace larkspur::lab {

class SimLedger {
 public:
  SimLedger(const Stage& stage, HostIndex index, const HostClock& clock)
      : stage_(stage), clock_(clock), index_(index), view_(stage.blocks), age_(stage.plan.settings) {}

  LedgerView& view() { return view_; }
  const LedgerAge& age() const { return age_; }
  const Settlements::Hearings& heard() const { return heard_; }
  // Whether the wallet would hold this submission back, for want of a block.
  bool is_behind_for(TxIndex submission) const;

  // Starts waiting for the next block, and says until when. Nothing if it waits already, or none will come.
  std::optional<Duration> start_waiting();
  // Ends the wait, and says whether the block has come.
  bool finish_waiting();
  // A new process awaits no block yet, and has had none.
  void process_started();
  void take_block(Relay& relay);
  // After any input to the relay.
  void update(Relay& relay);
  // Whether the chain's software has more blocks for it.
  bool is_catching_up() const { return view_.taken() < stage_.timetable->due(index_, clock_.time()); }

  void wipe();

 private:
  const Stage& stage_;
  const HostClock& clock_;
  HostIndex index_;
  LedgerView view_;
  LedgerAge age_;
  Settlements::Hearings heard_{1};
  Duration awaited_at_ = kForever;
};

}  // namespace larkspur::lab
