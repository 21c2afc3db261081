// The sending side of the fluff: what each peer hears of the pool, and when.
//
// A peer has a cursor into the pool's log and a subscription, and no queue of announcements, so a frozen
// peer costs nothing. A timer moves the point up to which the cursors may run. All inbound peers share
// one, or a spy with many links would see the earliest of many draws.
//
// The feed reads only the pool, which holds no stems, so it cannot give one away. In particular it offers
// a transaction to the peer that sent its stem like to any other.
//
// A peer can make us queue 8,192 positions in each of two lanes; what it asks beyond that is ignored.
// So is what it asks beyond its allowance, or four bytes could buy a body without end.
#pragma once

#include "relay/containers/position_set.hpp"
#include "relay/containers/token_bucket.hpp"
#include "relay/fluff/entry_allowance.hpp"
#include "relay/fluff/offer_draft.hpp"

namespace larkspur {

class Feed {
 public:
  explicit Feed(Context context) : context_(context) {}

  void connected(Time now, PeerId peer);
  void disconnected(PeerId peer);
  void subscribe(Time now, PeerId peer, const wire::Subscribe& subscription);
  void request(Time now, PeerId peer, const wire::Request& request);
  void send_full_ids(Time now, PeerId peer, const wire::GetFullIds& question);

  // The peer has shown that it holds this entry, so it needn't hear of it.
  void holds(PeerId peer, Position position) { readers_[peer].known.insert(position); }
  // The pool has grown: starts the timers.
  void appended(Time now) {
    if (!running_) start_timers(now);
  }
  // The fluff of this entry starts here, so no peer can have it yet, and none may be subscribed to it.
  void launch(Time now, Position position, Upload upload);

  void prefetch(PeerId peer) const { readers_.prefetch(peer); }
  void tick(Time now);
  Time deadline() const { return deadline_; }
  std::optional<wire::Message> poll_fresh(Time now, PeerId peer);
  std::optional<wire::Message> poll_backlog(PeerId peer);

 private:
  struct Reader {
    wire::Subscribe subscription;
    Position cursor = 0;
    Position limit = 0;  // how far the cursor may run
    Time level_at{};     // when it last reached its limit
    Fifo<Position> asked;
    PositionSet known;
    OfferDraft draft;
    Fifo<Position> asked_backlog;
    bool has_subscribed = false;
    EntryAllowance allowance;
  };
  // A timer and the peers that share it. It keeps its own time even while there is nothing to send, so
  // that the delay to a peer doesn't tell when the transaction arrived.
  struct TimerGroup {
    Delay delay;
    Time next{};
    bool armed = false;
    std::vector<PeerId> peers;
  };

  void seat(PeerId peer);
  void unseat(PeerId peer);
  void start_timers(Time now);
  std::optional<wire::Message> answer(Fifo<Position>& asked);
  wire::Bodies run_cursor(Time now, PeerId peer, Reader& reader);

  Context context_;
  Time deadline_ = kNever;
  bool running_ = false;  // every group's timer is armed
  TokenBucket launches_;
  PerPeer<Reader> readers_;
  std::vector<TimerGroup> groups_;
};

}  // namespace larkspur
