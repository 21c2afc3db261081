// The fluff phase: spreading fresh transactions between this node's pool and its peers' pools.
//
// `Subscriptions` say how each peer should tell us of them, `Fetcher` asks for those that are offered, and
// `Feed` does the same service for the peers. Bodies that arrive become candidates for `Admission`.
//
// It is told nothing about a stem until the pool has taken it. So no offer or request can depend on which
// stems the node holds.
#pragma once

#include "relay/admission/admission.hpp"
#include "relay/fluff/fetcher.hpp"
#include "relay/fluff/subscriptions.hpp"

namespace larkspur {

class Fluff {
 public:
  Fluff(Context context, Admission& admission);

  void connected(Time now, PeerId peer);
  void greeted(Time now) { subscriptions_.revise(now); }
  void disconnected(Time now, PeerId peer);
  // Acts on a `Subscribe`, `Request`, `NotFound` or `GetFullIds`, and ignores other messages.
  void receive(Time now, PeerId peer, const wire::Message& message);
  // An offer that we did not subscribe to is left to other peers for a while, unless it is `expected`.
  void offered(Time now, PeerId peer, wire::Offer&& offer, bool expected);
  // A body has come. Returns nothing for one that we have, or that the peer had no reason to send.
  std::optional<Candidate> arrived(Time now, PeerId peer, RawTx&& raw);
  void admitted(Time now, const Outcome& outcome, Upload upload);
  // Asks again for whatever was deferred and now fits. Call after a block or an expiry.
  void reconsider(Time now);
  // Call when admission has dealt with all that had come.
  void send_requests(Time now) { fetcher_.send_requests(now); }

  std::optional<wire::Message> poll_fresh(Time now, PeerId peer);
  std::optional<wire::Message> poll_backlog(PeerId peer) { return feed_.poll_backlog(peer); }
  void tick(Time now);
  Time deadline() const;
  // Call five times a second.
  void review(Time now, bool caught_up);
  void prefetch(PeerId peer) const;

  // How many transactions have come in this run, other than by catch-up.
  std::uint64_t fresh_deliveries() const { return fresh_deliveries_; }
  Fetcher& fetcher() { return fetcher_; }
  Subscriptions& subscriptions() { return subscriptions_; }

 private:
  // How long an offer is left to other peers before we ask.
  Duration patience(Time now, PeerId peer, const wire::Offer& offer) const;
  // A node that starts a fluff pushes it to outbound peers, and can't know that another got there first. So
  // an inbound peer may send one needless body for each entry, however old: it may have been away.
  bool excuse_repeat(PeerId peer);

  Context context_;
  Admission& admission_;
  std::uint64_t fresh_deliveries_ = 0;
  Feed feed_;
  Fetcher fetcher_;
  Subscriptions subscriptions_;
};

}  // namespace larkspur
