// Lists of all that a pool holds, settled or not: those that this node gives, and those that it has been
// given.
//
// After hours away a node has missed millions of payments, and nearly all have expired. To ask for each would
// take far more than a peer allows. A listing costs 8 bytes for each entry of the peer's pool, however long
// the absence was. Then only what it names is requested. A further question brings only what the pool has
// taken since.
//
// A page covers a fixed range of the log and is sorted, so no choice of questions shows the order of arrival.
// Whoever asks pays for it, as for a tally. We ask for twice as many pages after a prompt answer, and for
// half as many after a late one.
//
// Only the ids that our pool lacks are kept, at up to 10 bytes each. An outbound peer can make us keep
// `tuning::kMostMissedIds`. All inbound peers share as many, beyond `tuning::kFewMissedIds` for each. A peer
// that names more is treated like one that gives no listings.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "relay/containers/salted_hash.hpp"
#include "relay/links/context.hpp"

namespace larkspur {

class Listings {
 public:
  explicit Listings(Context context) : context_(context) {}

  // Call when a link opens, and when it closes.
  void reset(PeerId peer);
  // Drops all that peers have listed.
  void forget();

  void receive(PeerId peer, const wire::GetListing& question);
  std::optional<wire::Message> poll_page(PeerId peer);

  bool available(PeerId peer) const {
    return (context_.links[peer].features & wire::kListings) != 0 && !peers_[peer].too_long;
  }
  // Brings the peer's listing up to date, unless that is under way. `stamp` is the caller's own time.
  void update(Time now, PeerId peer, Duration stamp);
  void receive(Time now, PeerId peer, const wire::Listing& page);
  bool is_awaited(PeerId peer) const { return peers_[peer].pages_to_come > 0; }
  // Whether it has ever been read to its end.
  bool is_whole(PeerId peer) const { return peers_[peer].whole; }
  // The `stamp` of an update that has ended since the last call. The listing has all that the peer held then.
  std::optional<Duration> poll_updated(PeerId peer) {
    return std::exchange(peers_[peer].updated, std::nullopt);
  }
  // Whether it has named an entry with this short id, which our pool lacked.
  bool names(PeerId peer, ShortId id) const { return peers_[peer].ids && peers_[peer].ids->contains(id); }

 private:
  struct Peer {
    Position cursor = 0;  // in our pool
    std::size_t pages_to_give = 0;
    std::optional<boost::unordered_flat_set<ShortId, SaltedHasher>> ids;
    std::size_t pages_to_come = 0;
    std::size_t window = 1;  // pages
    Time asked_at = kLongAgo;
    Duration stamp{};
    std::optional<Duration> updated;
    bool whole = false;
    bool too_long = false;
  };

  static void forget(Peer& state);
  bool is_too_long(PeerId peer) const;

  Context context_;
  PerPeer<Peer> peers_;
};

}  // namespace larkspur
