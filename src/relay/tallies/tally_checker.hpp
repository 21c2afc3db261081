// Holds each peer's tallies against the pool. See relay/tallies/tally.hpp.
//
// Every outbound peer of a home node tallies everything, so one honest peer is enough to expose a
// transaction that the others keep from us. It works the other way too: an entry of ours that no tally of
// a peer accounts for is offered to that peer, so nothing can end in a home node's pool, however it got
// there. A bucket that doesn't add up is itemized, which settles both directions.
//
// A peer can have 4 tallies waiting, and each costs a pass over what the pool took since its last.
#pragma once

#include "relay/containers/position_set.hpp"
#include "relay/fluff/offer_draft.hpp"
#include "relay/links/resync_hints.hpp"

namespace larkspur {

class TallyChecker {
 public:
  TallyChecker(Context context, ResyncHints& resync_hints) : context_(context), resync_hints_(resync_hints) {}

  void connected(PeerId peer);
  void appended(Time now, Position position) {
    if (now >= next_mark_at_) mark(now, position);
  }
  void received(Time now, PeerId peer, wire::Tally&& tally);
  // False if we did not ask this peer to itemize.
  bool itemized(Time now, PeerId peer, const wire::Offer& offer);

  // A node that is behind takes everything long after its peers tallied it, and offering all that back would
  // fill its upload. So it sends them a `ResyncHint` instead.
  void set_behind(bool behind) { behind_ = behind; }

  void tick(Time now);
  Time deadline() const { return deadline_; }

 private:
  struct Peer {
    Position checked = 0;   // everything before this it holds, or has been offered
    Position checking = 0;  // the same, once it has itemized
    Time asked_at = kLongAgo;
    unsigned waiting = 0;
    PositionSet accounted;  // by its tallies so far
  };
  struct Waiting {
    Time arrived_at;
    PeerId peer;
    std::uint64_t link;
    wire::Tally tally;
  };
  struct Mark {
    Time time;
    Position end;
  };

  void mark(Time now, Position end);
  // The pool's end at about that time.
  Position end_at(Time time) const;
  // Returns the buckets that don't add up.
  std::vector<std::uint16_t> explain(Peer& state, const wire::Tally& tally, Position sure_before) const;
  void check(Time now, const Waiting& waiting);
  void offer_unaccounted(PeerId peer);

  Context context_;
  Time deadline_ = kNever;
  Time next_mark_at_{};
  bool behind_ = false;
  ResyncHints& resync_hints_;
  PerPeer<Peer> peers_;
  Fifo<Waiting> waiting_;
  Fifo<Mark> marks_;
};

}  // namespace larkspur
