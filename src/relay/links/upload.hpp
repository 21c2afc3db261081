// Keeps what a public node serves to others within what its upload carries.
//
// Every socket holds some bytes that the line has yet to take. On a full, slow line those add up to many
// seconds, and the node's own requests, keep-alives and stems wait behind them. There are three remedies.
//
// The upload *seems full* if most outbound peers answer late, though they are still talking. No few peers can
// fake that, and a partition does not cause it. It then counts as *short* for a while: `Feed` offers what it
// would push, and launches to few peers. Subscribers soon move to others. That does little harm if the cause
// lay elsewhere, so it is done at once.
//
// A *limit* is set if the queues keep growing while the node sends little, or if most of what it sends has
// had to wait for its socket. It starts at half of what the line has just carried. It falls while there are
// queues, and rises while it is in the way. It is lifted once it has proved far too low, or the queues have
// long been gone. Control messages and stems count towards it, but never wait. For all else the peers take
// turns, and the outbound ones get every other turn, so that strangers can't shut them out.
//
// Late answers may have another cause: a longer route, busy peers, or a flood on the download. So the limit
// is never below what the node sends without a queue. And a delay that stays the same while the node sends
// less is taken for *distance*, and only a longer delay counts from then on. A limit that has once shortened
// a delay then stays, since it may be all that keeps a queue away. Any other is lifted. So is one whose delay
// went sooner than a queue could drain. One that has long been at its lowest in vain is given up, and for a
// while only blocked sockets can set another. It gets twice as long if the delay has fallen by seconds.
//
// A limit makes the node's own answers late. Its peers must not take that for a queue of their own, or limits
// would spread and keep each other in force. So ordinary tallies never wait, and a limit goes by those.
// A node that is behind has none to go by. Giving up then breaks the ring.
//
// If what never waits is beyond the limit by itself, and the queue is long, the node is *swamped* for a
// while. It then relays only a share of each peer's stems, so that a flood does not crowd out a quiet sender.
#pragma once

#include "relay/containers/token_bucket.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

class Upload {
 public:
  Upload(Time now, const Settings& settings, Links& links)
      : settings_(settings), links_(links), reviewed_at_(now) {}

  void reset(PeerId peer);
  // The shell asks for this peer's next message. Call `sent` or `idle` afterwards.
  void polled(Time now, PeerId peer);
  void sent(Time now, PeerId peer, const wire::Message& message);
  void idle(PeerId peer);
  // Whether the peer may be served now. If not, its lanes are woken when its turn comes.
  bool may_serve(Time now, PeerId peer);
  // Call for each stem that the peer sends. Whether the upload has room for it.
  bool takes_stem(Time now, PeerId peer, std::size_t bytes);
  // What the node has lately sent, in bytes a second.
  double rate() const;

  // Call several times a second. It also tells `Links` whether the upload is short.
  void review(Time now);
  void tick(Time now);
  Time deadline() const;

 private:
  struct Peer {
    Time has_output_since = kNever;  // and the shell has not asked for it
    Time waited_at = kLongAgo;       // when its socket last ended a long wait
    Time blocked_until = kLongAgo;   // that was not the first in a row
    std::size_t turn = 0;            // the bytes that are left of it
    double stems_lately = 0;         // the bytes that it has sent, which fade like `sent_lately_`
    bool waits = false;              // for a turn
  };
  struct Limit {
    double capacity;  // both in bytes a second
    double rate;
    Time backed_up_at;
    Time set_at;
    Time high_at;  // the rate was last well above its least
    Duration longest_trip;
    bool proved;  // sockets have blocked, or it has shortened the delay
  };

  bool backed_up() const {
    return queueing_ >= tuning::kBackedUp || links_.usual_round_trip() >= tuning::kSlowLink;
  }
  Duration own_queue() const { return distance_ == Duration{} ? queueing_ : trip_ - distance_; }
  // Whether a limit must fall.
  bool too_late() const {
    return (distance_ == Duration{} && backed_up()) || own_queue() > 2 * tuning::kLongestQueue;
  }
  Duration queueing_of_tallies(Time now) const;
  bool lacks_tallies(Time now) const;
  bool blocked() const { return 2 * blocked_lately_ > sent_lately_; }
  bool seems_full(Time now, Time asked_since = kLongAgo) const;
  bool delayed_by(Duration delay) const { return trip_ >= distance_ + delay; }
  Duration usual_trip(Time now) const;
  void follow_distance(Time now);
  void look_for_queues(Time now, Duration elapsed);
  void shed(Time now);
  void adjust(Time now);
  void lift();
  bool any_waits() const { return !waiting_[0].empty() || !waiting_[1].empty(); }

  const Settings& settings_;
  Links& links_;
  PerPeer<Peer> peers_;
  Time reviewed_at_;
  double sent_lately_ = 0;      // older bytes fade over `tuning::kUsualSpread`
  double blocked_lately_ = 0;   // of those
  Time stalled_at_ = kLongAgo;  // a review came late
  Time full_since_ = kNever;
  Time late_since_ = kNever;  // by `trip_`
  Duration first_trip_{};     // a trip after that
  Time swamped_until_ = kLongAgo;
  std::size_t stem_senders_ = 0;
  Duration queueing_{};  // as far as tallies wait too
  Duration trip_{};      // the same, with the round trip
  Duration distance_{};  // the part of that that sending less did not shorten
  Duration steady_trip_{};
  Time steady_since_ = kNever;
  Time sheds_until_ = kLongAgo;
  Duration sheds_for_{};
  std::optional<Limit> limit_;
  Time gave_up_at_ = kLongAgo;  // on a limit that did not help
  TokenBucket pace_;
  std::array<std::vector<PeerId>, 2> waiting_;  // inbound and outbound
  bool outbound_next_ = false;
  Time turn_at_ = kLongAgo;
  Time in_the_way_at_ = kLongAgo;
};

}  // namespace larkspur
