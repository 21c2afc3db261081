// Gets from each peer what its pool holds and ours doesn't: on every new link, and whenever offers were lost.
//
// It compares pools rather than remembering where it left off, so it works the same after a restart, a
// wipe or a partition, and with a peer never seen before. While much is coming in, only a few outbound
// peers are used, since each would name the same things, and a home node's upload is the last resort.
//
// A large backlog is not fed on to peers, most of which have it. They get a `ResyncHint` instead, once it is
// in. Only outbound peers can start or prolong a backlog, and only by supplying more than a trickle. So
// nothing that a stranger sends makes this node keep a transaction from its peers, or say that it is not
// ready.
#pragma once

#include "relay/catch_up/scan_budget.hpp"
#include "relay/containers/pool_summary.hpp"
#include "relay/fluff/fetcher.hpp"
#include "relay/links/resync_hints.hpp"

namespace larkspur {

class CatchUp {
 public:
  CatchUp(Context context, const PoolSummary& summary, Fetcher& fetcher, ResyncHints& resync_hints)
      : context_(context),
        summary_(summary),
        fetcher_(fetcher),
        resync_hints_(resync_hints),
        budget_(context.settings) {}

  void connected(Time now, PeerId peer);
  void want(Time now, PeerId peer);
  // After a freeze, no catch-up that began before it counts.
  void start_over(Time now);
  void summary(Time now, PeerId peer, const wire::Summary& theirs, ExpiryRange acceptable);
  // Reads the next part of a large pool into the digests for this peer, if any are being made, and sends them
  // once they are whole. True if there is more to read.
  bool fold(PeerId peer);
  void page(Time now, PeerId peer, wire::Offer&& offer);
  // Whether a transaction that comes now by catch-up from this peer is part of a large backlog.
  bool is_backlog(Time now, PeerId peer) const;
  // One has come, and is good.
  void gained(Time now, PeerId peer);
  // Asks for the next page, or finishes, if the fetcher has got that far.
  void advance(PeerId peer);
  // Starts the catch-ups whose turn has come. Call several times a second.
  void review(Time now, Minute latest_expiry);

  bool running(PeerId peer) const { return peers_[peer].stage != Stage::kIdle; }
  // Whether a large backlog is coming in.
  bool gaining(Time now) const;
  bool caught_up(Time now) const;

 private:
  enum class Stage : std::uint8_t {
    kIdle,
    kAwaitingSummary,
    kFolding,
    kAwaitingPage,
    kBetweenPages,
    kFinishing
  };
  struct Peer {
    Stage stage = Stage::kIdle;
    bool finished_once = false;
    Time wanted_since = kNever;
    Time started_at = kLongAgo;
    bool budgeted = false;      // an inbound peer's, and not its first
    Time gained_at = kLongAgo;  // when it last supplied part of a backlog
    // The earliest minute in its summary that our clock did not accept yet. We catch up again once it does.
    Minute too_far_ahead = ~Minute{0};
    wire::Digests digests;  // while folding
    Position folded = 0;    // our entries before this are in them
  };

  void start_waiting(Time now);

  Context context_;
  const PoolSummary& summary_;
  Fetcher& fetcher_;
  ResyncHints& resync_hints_;
  ScanBudget budget_;
  PerPeer<Peer> peers_;
  Time gained_at_ = kLongAgo;
  Time started_over_at_ = kLongAgo;
  TokenBucket trickle_;
  bool backlog_grew_ = false;
};

}  // namespace larkspur
