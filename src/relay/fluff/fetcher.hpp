// The receiving side of offers: asks one peer at a time for each missing transaction.
//
// An offer is kept, under the peer that made it, until everything in it has reached the pool or been
// declined. So when a request goes unanswered, the next peer that offered the same id is asked without any
// list of who else has it, and no peer can touch what another offered. Then the offer's checksum must add up;
// if it doesn't, a short id has collided, and we and the peer tell each other the full ids.
//
// Each peer has a window of requests that follows how fast it answers, so a slow link is not buried, and
// a peer that lets requests lapse waits behind the others for a while. A peer can make us keep 256 KiB of
// its offers. Whatever we drop or give up on is left to catch-up.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/fluff/feed.hpp"
#include "relay/fluff/hearsay.hpp"
#include "relay/settlement/declined.hpp"

namespace larkspur {

class Fetcher {
 public:
  Fetcher(Context context, Feed& feed, Declined& declined, Hearsay& hearsay);

  void connected(PeerId peer) { sources_.reset(peer); }
  void disconnected(PeerId peer);
  // What is still missing at `ask_from` is asked for.
  void offered(Time now, PeerId peer, wire::Offer&& offer, Time ask_from);
  // For what we declined earlier. The peer did not say it just now, so it is not to blame for how much it is.
  void ask_again(Time now, PeerId peer, wire::Offer&& offer);

  struct Answer {
    bool asked = false;  // of this peer, or at least it owes us a late answer
    bool backlog = false;
    Witnesses witnesses;
  };
  // A body has come from this peer, valid or not; `pushed` if it is in a slice that the peer pushes.
  Answer arrived(Time now, PeerId peer, ShortId id, bool pushed);
  // After a message of bodies: uses the room that it made in the peer's window.
  void refill(Time now, PeerId peer);
  // Crosses off what has reached the pool, so that it isn't offered back.
  void cross_off(Time now, PeerId peer);
  // While the pool is full nothing is asked for, and offers are dropped.
  void set_paused(bool paused) { paused_ = paused; }
  bool paused() const { return paused_; }

  std::size_t open_pages(PeerId peer) const { return sources_[peer].pages; }
  // Whether offers of this peer were lost since the last call. Waits until the rest have been dealt with.
  bool poll_missed(PeerId peer);
  // Whether outbound peers, if we have any, have offered more than we can fetch, for seconds.
  bool behind(Time now) const;

  void prefetch(PeerId peer) const { sources_.prefetch(peer); }
  // Before a timer has every peer's offers looked through.
  void prefetch_offers() const;
  void tick(Time now);
  Time deadline() const { return sweep_at_; }

 private:
  // Ids in three runs: not yet asked of this peer, asked, and in the pool.
  template <typename Id>
  struct Wanted {
    std::vector<Id> ids;
    std::uint32_t unasked = 0;
    std::uint32_t missing = 0;

    void cross_off(std::uint32_t index);
  };
  struct Batch {
    Wanted<ShortId> short_ids;
    Wanted<TxId> ids;
    std::uint32_t residue = 0;  // the checksum, less what has reached the pool
    std::uint32_t held = 0;     // how many have
    bool backlog = false;
    Time ask_from{};
    Time asked_at{};
  };
  struct Source {
    std::vector<Batch> batches;
    std::size_t bytes = 0;
    std::array<std::uint32_t, 2> outstanding{};  // fresh, backlog
    std::uint32_t window = 256;
    std::uint32_t backlog_window = 64;  // a further limit, for that lane
    std::uint32_t pages = 0;
    std::uint32_t lapsed = 0;  // requests that it may yet answer
    bool missed = false;
    bool listed = false;
    Time brought_at = kLongAgo;  // any body, asked for or not
    Time doubted_until = kLongAgo;
    Time lapsed_at = kLongAgo;
    Time answered_at = kLongAgo;
    std::array<Time, 2> answered_through{};  // when the request that it last answered was made
    Time throttled_since = kNever;           // the window has been too small since then
    EntryAllowance allowance;                // for offers of what the pool already held
  };
  struct Flight {
    Time asked_at;
    PeerId peer;
    bool backlog;
    Witnesses witnesses;
  };

  Duration request_timeout() const {
    return context_.settings.request_timeout + context_.links.extra_round_trip();
  }
  static std::size_t footprint(const Batch& batch);
  // Whether the pool has it or has declined it.
  bool dealt_with(Time now, PeerId peer, Batch& batch, ShortId id);
  bool dealt_with(Time now, PeerId peer, Batch& batch, const TxId& id);
  template <typename Id>
  void cross_off(Time now, PeerId peer, Batch& batch, Wanted<Id>& wanted);
  // False if the peer's window filled first.
  bool ask(Time now, PeerId peer, Batch& batch);
  template <typename Id>
  bool ask(Time now, PeerId peer, Batch& batch, Wanted<Id>& wanted, std::vector<Id>& request);
  // True once the batch needs no more attention.
  bool pursue(Time now, PeerId peer, Batch& batch, bool& throttled);
  void pursue_all(Time now, PeerId peer);
  void time_out(Time now);

  Context context_;
  Feed& feed_;
  Declined& declined_;
  Hearsay& hearsay_;
  Time sweep_at_ = kNever;
  bool paused_ = false;
  PerPeer<Source> sources_;
  boost::unordered_flat_map<ShortId, Flight, SaltedHasher> flights_;
  std::vector<PeerId> busy_;  // the peers with batches
};

}  // namespace larkspur
