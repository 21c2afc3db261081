// The fluff phase: everything between this node's pool and its peers' pools.
//
// It is told nothing about stems or own payments, until the moment that one is to be fluffed here. So no
// offer, request, tally or catch-up can depend on which stems the node holds.
#pragma once

#include "relay/catch_up/catch_up.hpp"
#include "relay/catch_up/catch_up_server.hpp"
#include "relay/catch_up/confirmed_server.hpp"
#include "relay/catch_up/missed_payments.hpp"
#include "relay/expiry_clock.hpp"
#include "relay/fluff/subscriptions.hpp"
#include "relay/tallies/tally_checker.hpp"
#include "relay/tallies/tally_sender.hpp"
#include "tx/validity.hpp"

namespace larkspur {

class Fluff final : private FateSink {
 public:
  Fluff(Time now, Context context, Pool& pool, const Chain& chain, const Ledger& ledger);

  // A peer's stem, if the pool would take it. Condemns the peer if it is invalid by anybody's clock.
  std::optional<Transaction> check_stem(Now now, PeerId peer, RawTx raw);
  // Whether the pool can take a transaction of any size.
  bool has_room() const;
  // Starts the fluff of a transaction here, unless it has come as fluff or the pool would not take it.
  void launch(Time now, const Transaction& transaction, Upload upload);
  // Puts a transaction that the policy has deferred into the log, set aside, and tells no peer.
  void set_aside(Time now, const Transaction& transaction);
  void expire(Time now, const ExpiryClock& clock);
  void settle(Now now, const Block& block);
  void unsettle(Time now, const Rollback& rollback);
  void catch_up_with_everyone(Time now);
  void seek(const MissedPayment& missed) { missed_.add(missed); }
  std::optional<action::ReportGap> poll_gap() { return missed_.poll_gap(); }

  void connected(Time now, PeerId peer);
  void greeted(Time now) { subscriptions_.revise(now); }
  void disconnected(Time now, PeerId peer);
  void receive(Now now, PeerId peer, wire::Message&& message);
  std::optional<wire::Message> poll_fresh(Time now, PeerId peer);
  std::optional<wire::Message> poll_backlog(PeerId peer);
  // Does a bounded part of the work on a message that is long in the making. True if more remains.
  bool prepare_backlog(Time now, PeerId peer) { return catch_up_.fold(now, peer); }
  void tick(Time now);
  Time deadline() const;
  // Call five times a second.
  void review(Time now);
  void prefetch(PeerId peer) const;

  // How many transactions the pool has taken in this run, other than by catch-up.
  std::uint64_t fresh_deliveries() const { return fresh_deliveries_; }
  Policy& policy() { return *policy_; }
  const Hearsay& hearsay() const { return hearsay_; }
  std::size_t declined() const { return declined_.count(); }
  std::size_t missed() const { return missed_.sought(); }
  bool behind(Time now) const { return fetcher_.behind(now); }
  bool caught_up(Time now) const { return catch_up_.caught_up(now); }
  bool catching_up(PeerId peer) const { return catch_up_.running(peer); }
  wire::Slices pushed_by(PeerId peer) const { return subscriptions_.to(peer).push; }

 private:
  ExpiryRange acceptable(Minute now) const;
  void set_fate(Position position, Fate fate) override;
  Verdict verdict(const RawTx& raw) const;
  std::optional<Transaction> check(Now now, PeerId peer, RawTx raw);
  Position append(Time now, const Transaction& transaction, bool backlog);
  // How long an offer is left to other peers before we ask.
  Duration patience(Time now, PeerId peer, const wire::Offer& offer);
  void offered(Time now, PeerId peer, wire::Offer&& offer);
  // A node that starts a fluff pushes it to outbound peers, and can't know that another got there first. So
  // an inbound peer may send one needless body for each that the pool takes.
  bool excuse_repeat(PeerId peer);
  void decline(Now now, PeerId peer, const RawTx& raw, Verdict verdict);
  void reconsider(Time now);
  void take_bodies(Now now, PeerId peer, wire::Bodies&& bodies);
  // A checked body that the pool would take.
  void take(Now now, PeerId peer, const Transaction& transaction, const Fetcher::Answer& answer);
  void take_confirmed(Now now, PeerId peer, wire::Confirmed&& answer);
  void take_believed(Time now);
  // Before another of this sender's transactions is judged for the pool. False if none was waiting.
  bool end_wait_of(Time now, const Sender& sender);

  Context context_;
  Pool& pool_;
  const Chain& chain_;
  const Ledger& ledger_;
  bool revived_ = false;
  std::uint64_t fresh_deliveries_ = 0;
  Minute minute_ = 0;  // as `expire` was last told
  PoolSummary summary_;
  std::unique_ptr<Policy> policy_;
  Declined declined_;
  Feed feed_;
  Hearsay hearsay_;
  Fetcher fetcher_;
  Subscriptions subscriptions_;
  Nudges nudges_;
  TallyChecker tally_checker_;
  TallySender tally_sender_;
  CatchUp catch_up_;
  CatchUpServer catch_up_server_;
  MissedPayments missed_;
  ConfirmedServer confirmed_server_;
};

}  // namespace larkspur
