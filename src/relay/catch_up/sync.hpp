// Finds what the fluff has missed, in three ways, and helps peers to do the same:
//   - tallies expose what a peer left out in the last few seconds;
//   - catch-up compares whole pools;
//   - missed payments are those that a block names and the pool lacks.
// Each has one part that asks and one that answers. This class hands them their messages and their turns.
#pragma once

#include "relay/catch_up/catch_up.hpp"
#include "relay/catch_up/catch_up_server.hpp"
#include "relay/catch_up/confirmed_server.hpp"
#include "relay/catch_up/missed_payments.hpp"
#include "relay/fluff/fluff.hpp"
#include "relay/tallies/tally_checker.hpp"
#include "relay/tallies/tally_sender.hpp"

namespace larkspur {

class Sync {
 public:
  Sync(Time now, Context context, Admission& admission, Fluff& fluff);

  void connected(Time now, PeerId peer);
  void disconnected(PeerId peer);
  // Acts on its own messages, and ignores the rest. It sees every offer first, and passes on the fluff's.
  void receive(Now now, PeerId peer, wire::Message&& message);
  void admitted(Time now, const Outcome& outcome);
  // Call after admission has dealt with one part of the answer to `GetConfirmed`.
  void confirmed_answered(Time now, PeerId peer, std::size_t gained, bool last);

  void block_added(Now now, const Block& block);
  void rolled_back(Time now, const Rollback& rollback);
  void catch_up_with_everyone(Time now);

  std::optional<wire::Message> poll_backlog(PeerId peer);
  void tick(Time now);
  Time deadline() const { return std::min(tally_checker_.deadline(), tally_sender_.deadline()); }
  // Call five times a second.
  void review(Time now);

  CatchUp& catch_up() { return catch_up_; }
  MissedPayments& missed() { return missed_; }

 private:
  void offered(Time now, PeerId peer, wire::Offer&& offer);
  void hint_everyone();

  Context context_;
  Admission& admission_;
  Fluff& fluff_;
  ResyncHints resync_hints_;
  TallyChecker tally_checker_;
  TallySender tally_sender_;
  CatchUp catch_up_;
  CatchUpServer catch_up_server_;
  MissedPayments missed_;
  ConfirmedServer confirmed_server_;
};

}  // namespace larkspur
