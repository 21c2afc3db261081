// How far a node has heard its sources out. It tells a payment that is lost from one that waits in a queue.
//
// A public node dates each push and offer: it has told the peer all that its pool held by then. The receiver
// compares that with the quickest date that the link has carried, so a queue at either end shows in the very
// next message. While the network is busy, a source with nothing to tell sends a bare date at each review.
// In a quiet network that would cost more than the payments. There, and for a peer that sends no dates, a
// prompt answer from any source shows that the line is clear. Nobody can forge that.
//
// A date is only a claim, so the node goes by most of its sources, and by three at least. Even a true one
// shows no more than that nothing queues: the two sources of a payment's slice may both withhold it.
//
// So an honest source is never silent for long while the network is busy. One that is, while two others
// speak, has most likely lost power, and loses its slices. A link whose delays vary is given longer.
//
// A date depends only on the clock and on the feed, which knows no stems. Mostly it is the time of sending.
#pragma once

#include "relay/fluff/exchange/subscriptions.hpp"

namespace larkspur {

class Watermarks {
 public:
  Watermarks(Context context, const Feed& feed, const Subscriptions& subscriptions)
      : context_(context), feed_(feed), subscriptions_(subscriptions) {}

  void connected(PeerId peer) { peers_.reset(peer); }
  // Its `Hello` is its first date.
  void greeted(Time now, PeerId peer) { peers_[peer].origin = peers_[peer].came_at = now; }

  // Dates a push or an offer that is about to leave.
  void stamp(Time now, PeerId peer, wire::Message& news);
  // Sends the bare dates. Call at each review.
  void review(Time now);

  void take(Time now, PeerId peer, wire::Watermark watermark);
  // Sets `Link::silent_since`. Call at each review, unless a backlog is what keeps the node busy.
  void find_silent(Time now);
  // When its last word would have come, but for queues. It can't talk away one that most sources show.
  Time heard_promptly(PeerId peer) const;
  // All that most sources would have brought by this time, but for queues, has come.
  Time heard_through(Time now) const;

 private:
  struct Peer {
    Time origin{};  // when a watermark of 0 would have come, but for queues
    Time came_at = kLongAgo;
    Duration lateness{};  // of the last that came
    Duration jitter{};    // the most of that lately
    bool dates = false;   // any has
    Time sent_at = kLongAgo;
  };

  bool carries_dates(PeerId peer) const { return (context_.links[peer].features & wire::kWatermarks) != 0; }
  wire::Watermark date_for(PeerId peer, Time time) const;
  // When its last answer came, if that was prompt.
  Time answered_at(PeerId peer) const;
  // The same as `heard_through`, for one source. The line was last shown to be clear at `clear_at`.
  Time heard_from(Time now, PeerId peer, Time clear_at) const;

  Context context_;
  const Feed& feed_;
  const Subscriptions& subscriptions_;
  PerPeer<Peer> peers_;
};

}  // namespace larkspur
