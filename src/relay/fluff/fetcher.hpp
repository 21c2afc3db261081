// Requests the transactions that peers offer and the pool lacks.
//
// Each missing id has one record, which lists the peers that announced it. The record lasts while any of them
// is waiting, so hanging up and coming back resets nothing. The first announcer is asked at once, and the
// rest wait while a request is outstanding:
//   - A request to an outbound peer holds the others back until it times out.
//   - Inbound links cost an attacker nothing, so they share one turn, which starts with the record. Their
//     requests hold outbound peers back for a short head start, and each other for one timeout.
//   - Nobody waits more than five timeouts.
// Outbound peers are asked first, and of those the one that last brought a body.
//
// An offer is kept until each id in it has reached the pool or been declined. Then its checksum must add up.
// If it does not, a short id has collided, and we and the peer tell each other the full ids.
//
// Nothing is scanned: work is done when an id is offered, arrives or times out, or its announcer hangs up. It
// is linear in that id's announcers, and only an offer or an arrival looks in the pool. A peer can make us
// keep 256 KiB of its offers, and 4,096 announcements in each lane (1,024 if it is inbound). Whatever we drop
// or give up on is left to catch-up.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "relay/admission/quarantine.hpp"
#include "relay/admission/recent_rejects.hpp"
#include "relay/containers/timers.hpp"
#include "relay/fluff/feed.hpp"
#include "relay/fluff/request_window.hpp"

namespace larkspur {

class Fetcher {
 public:
  Fetcher(Context context, Feed& feed, RecentRejects& rejects, Quarantine& quarantine);

  void connected(PeerId peer) { peers_.reset(peer); }
  void disconnected(Time now, PeerId peer);
  // What is still missing at `ask_from` is asked for.
  void offered(Time now, PeerId peer, wire::Offer&& offer, Time ask_from);
  // For what we declined earlier. The peer did not say it just now, so it is not to blame for how much it is.
  void ask_again(Time now, PeerId peer, wire::Offer&& offer);

  struct Answer {
    bool asked = false;  // of this peer, or at least it owes us a late answer
    bool backlog = false;
    Announcers announcers;
  };
  // A body has come from this peer, valid or not; `pushed` if it is in a slice that the peer pushes.
  Answer arrived(Time now, PeerId peer, const TxId& id, bool pushed);
  // Frees those requests at once, and leaves the peer's queued offers to catch-up. They may have expired too,
  // and would hold up later ones.
  void not_found(Time now, PeerId peer, const wire::NotFound& lacked);
  // Call when the pool has taken or declined this transaction.
  void cross_off(Time now, const TxId& id);
  // Call after `arrived` and `cross_off`, to use the room that they made in peers' windows.
  void send_requests(Time now);
  // While the pool is full nothing is asked for, and offers are dropped.
  void set_paused(bool paused) { paused_ = paused; }
  bool paused() const { return paused_; }

  std::size_t open_pages(PeerId peer) const { return peers_[peer].pages; }
  // Whether offers of this peer were lost since the last call. Waits until the pool has room.
  bool poll_missed(PeerId peer);
  // Whether outbound peers have offered more than we can fetch, for seconds.
  bool behind(Time now) const;

  void prefetch(PeerId peer) const { peers_.prefetch(peer); }
  void tick(Time now);
  Time deadline() const {
    return std::min(reviews_.empty() ? kNever : reviews_.begin()->first, wake_ups_.deadline());
  }

 private:
  // A short id, or a hash of a full id that no short id can equal.
  using Key = std::uint64_t;
  // Counts through an offer's short ids and then its full ids.
  using Index = std::uint16_t;

  struct OpenOffer {
    wire::Offer offer;  // each id that is crossed off is taken out of its checksum
    PeerId peer{};
    bool backlog = false;
    bool incomplete = false;                          // we gave up on one of its ids
    Index missing = 0;                                // ids that are not crossed off
    Index in_pool = 0;                                // ids that were crossed off because the pool has them
    Index references = 0;                             // its announcements, and its place in the queue
    boost::container::small_vector<Index, 8> queued;  // missing ids that have no announcement yet
  };
  using OfferRef = std::list<OpenOffer>::iterator;

  struct Announcement {
    enum class State : std::uint8_t { kWaiting, kRequested, kTimedOut, kAnswered, kNotFound };
    OfferRef offer;
    Time at;  // when it was made, and later when it was requested
    Index index = 0;
    PeerId peer{};
    bool outbound = false;
    bool crossed_off = false;  // it stays only to see whether the peer answers
    State state = State::kWaiting;
  };
  // Who has a request outstanding. An outbound peer counts before an inbound one.
  enum class Asked : std::uint8_t { kNobody, kInbound, kOutbound };
  struct Wanted {
    Time since;
    Time review_at = kNever;
    boost::container::small_vector<Announcement, 4> announcements;
  };

  struct Lane {
    Timers<OfferRef> queue;  // by the time from which they may be asked for
    std::optional<OfferRef> current;
    std::size_t announcements = 0;
    wire::Request request;  // not sent yet
  };
  struct Peer {
    std::list<OpenOffer> offers;
    std::size_t bytes = 0;
    std::size_t pages = 0;
    std::array<Lane, 2> lanes;  // fresh, backlog
    RequestWindow window;
    EntryAllowance allowance;       // for offers of what the pool already held
    Time brought_at = kLongAgo;     // any body, asked for or not
    Time throttled_since = kNever;  // its queue has waited for room since then
    Time wake_at = kNever;
    bool missed = false;
    bool to_serve = false;  // it is in `to_serve_`
  };
  static_assert(std::is_nothrow_move_constructible_v<Peer>, "a copy would leave every OfferRef dangling");

  Duration timeout() const { return context_.settings.request_timeout + context_.links.extra_round_trip(); }
  Key key_of(const TxId& id) const { return wanted_.hash_function()(id) | Key{1} << 63; }
  Key key_of(const OpenOffer& offer, Index index) const;

  // Offers
  bool try_cross_off(OpenOffer& offer, Index index);
  void count_off(Time now, OpenOffer& offer);
  void give_up(Time now, OpenOffer& offer);
  void verify(Time now, const OpenOffer& offer);
  void release(OfferRef offer);

  // Each peer's queue
  void serve_soon(PeerId peer);
  void serve(Time now, PeerId peer);
  // False if the peer's window filled first.
  bool drain(Time now, PeerId peer, bool backlog, bool abandon);
  void flush(PeerId peer, bool backlog);

  // Each missing id
  void announce(Time now, OfferRef offer, Index index);
  static Asked who_is_asked(const Wanted& wanted);
  Time turn_of(const Announcement& announcement, const Wanted& wanted, Asked asked) const;
  // These return when the announcement next needs attention.
  Time request_if_due(Time now, Announcement& announcement, const Wanted& wanted, Asked& asked);
  Time time_out_if_due(Time now, Announcement& announcement);
  void remove(Time now, const Announcement& announcement);
  void review(Time now, Key key);
  void review_by(Time due, Key key, Wanted& wanted);

  Context context_;
  Feed& feed_;
  RecentRejects& rejects_;
  Quarantine& quarantine_;
  bool paused_ = false;
  PerPeer<Peer> peers_;
  boost::unordered_flat_map<Key, Wanted, SaltedHasher> wanted_;
  boost::container::flat_map<Time, std::vector<Key>> reviews_;
  Timers<PeerId> wake_ups_;
  Fifo<PeerId> to_serve_;
};

}  // namespace larkspur
