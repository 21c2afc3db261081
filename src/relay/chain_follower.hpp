// Passes on what changes the verdicts on payments: a block, a rollback, and the passing of time.
//
// The policy works through each in steps. The fluff and own payments are told only when it has finished.
// larkspur/relay.hpp says what the calls mean. A `wall` is the machine's own time, and a `now` the agreed
// one.
#pragma once

#include "relay/link_changes.hpp"

namespace larkspur {

class ChainFollower {
 public:
  ChainFollower(Now wall, const Ledger& ledger, AgreedClock& clock, Admission& admission, Fluff& fluff,
                Pledges& pledges, OwnPayments& own, LinkChanges& link_changes)
      : ledger_(ledger),
        clock_(clock),
        admission_(admission),
        fluff_(fluff),
        pledges_(pledges),
        own_(own),
        link_changes_(link_changes),
        last_minute_(clock.read(wall).minute) {}

  void settle(Now now, const Block& block);
  void unsettle(Now now, const Rollback& rollback);
  void hear_time(Now wall, bool newest, bool has_blocks, Duration waited);
  void follow_clock(Now wall);
  // Whether the pool may go by another minute, as just after a suspend or a jump of the clock.
  bool is_out_of_date(Now wall) const;

  // Takes the policy's next step, if it has one.
  void tick(Now now);
  Time deadline() const { return work_at_; }

 private:
  // Call after anything that may have left the policy work to do, or have finished it.
  void follow_policy(Now now);

  const Ledger& ledger_;
  AgreedClock& clock_;
  Admission& admission_;
  Fluff& fluff_;
  Pledges& pledges_;
  OwnPayments& own_;
  LinkChanges& link_changes_;
  Minute last_minute_;
  Time work_at_ = kNever;
  bool awaits_piece_ = false;  // of a block or a rollback
  bool verdicts_changed_ = false;
};

}  // namespace larkspur
