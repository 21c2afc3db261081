// Transactions that peers hold and the pool would not take, remembered so that they are not fetched again.
//
// Pools may rightly differ: over a cheat's spends, or because one node has heard of a block and another not
// yet. An offer of what was declined counts as dealt with, so the two stop there. After each block, what now
// fits is asked for again, from a peer that had it. Should that fail, we catch up with everyone. We do so too
// for one that we had to forget, once a block names its sender or a minute ends. So declining costs time, and
// never an open payment.
//
// Where ids cover all bytes, most entries are unchecked. So a forgery may be chosen over a real payment of
// the same sender. Whatever was passed over therefore gets a second look two seconds later, and is all asked
// for if there is still room.
//
// No peer is blamed for any of this, since its ledger may merely differ. But we stop asking a peer that
// brings more than 128 kB a second of it (4 MiB at once), and hang up if 4 MiB more come unasked. Not counted
// is whatever a cheat could have got into an honest peer's pool, or it could have us slow down honest links.
// If most outbound peers bring too much, it is our ledger that differs, and none of them is slowed down.
//
// Peers can make it remember 131,072 between them, at about 120 bytes each.
// The one that has brought most loses its oldest.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "larkspur/policy.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

class RecentRejects {
 public:
  RecentRejects(Context context, const Policy& policy);

  void connected(PeerId peer) { peers_.reset(peer); }
  void disconnected(PeerId peer);

  void add(Time now, PeerId peer, const Header& header, Verdict verdict);
  // Whether this peer's offer of it is hereby dealt with, and if so what the id stands for.
  std::optional<Fingerprint> covers(PeerId peer, ShortId id);
  bool covers(PeerId peer, const TxId& id) { return note_offer(peer, find(id)); }
  // Whether the peer is not to be asked for anything just now.
  bool resting(Time now, PeerId peer) const;

  // Call after a block, or after expiry has made room. Gives offers to act on as if those peers had made
  // them.
  std::vector<std::pair<PeerId, wire::Offer>> reconsider(Time now, Minute expired_through);
  void block_added(const Block& block);
  // A block has confirmed it, so `MissedPayments` takes over. Returns whether it had been declined.
  bool forget_confirmed(const TxId& id) { return withdraw(id).has_value(); }
  // Call after a reorganisation, which may change any verdict. A catch-up then brings them again.
  void forget_all(Time now);
  // Whether to call `reconsider` again now, although nothing has happened.
  bool second_look_due(Time now) const { return now >= second_look_at_; }
  // The peers to catch up with.
  std::vector<PeerId> poll_missed(Time now);

  bool empty() const { return entries_.empty(); }
  std::size_t count() const { return entries_.size(); }

 private:
  // The short id; or, if another has that, a number that no short id is.
  using Key = std::uint64_t;
  struct Entry {
    Header header;
    PeerId peer{};
    PeerId other{};  // another that offered it, an outbound one if possible; or else `peer`
    Verdict verdict{};
    bool shared = false;  // it has dealt with another peer's offer
  };
  struct Peer {
    Fifo<Key> brought;  // the oldest first; some may be gone
    TokenBucket spam;
    bool lost_some = false;  // that a block might have let in
    bool missed = false;
    boost::unordered_flat_map<std::uint64_t, std::size_t> contested;  // bytes by sender, since the last block
  };
  using Entries = boost::unordered_flat_map<Key, Entry, SaltedHasher>;

  static Key key_of(ShortId id) { return static_cast<Key>(id); }
  Key spare_key(const TxId& id) const { return entries_.hash_function()(id) | Key{1} << 63; }
  Entries::iterator find(const TxId& id);
  // Forgets one that turned out not to be spam, and returns the best peer to ask for it.
  std::optional<PeerId> withdraw(const TxId& id);
  // False if nothing was found.
  bool note_offer(PeerId peer, Entries::iterator found);
  void note_holder(PeerId peer, Entry& entry) const;
  bool is_outbound(PeerId peer) const {
    return context_.links.is_open(peer) && context_.links[peer].direction == Direction::kOutbound;
  }
  void charge(Time now, PeerId peer, const Header& header);
  void forget(Entries::iterator found);
  void forget_oldest(PeerId peer);
  // Unless it has come by then, we catch up with everyone in two seconds.
  void await(Time now, const TxId& id);
  std::vector<TxId> worth_fetching(Time now, Minute expired_through);

  Context context_;
  const Policy& policy_;
  Entries entries_;
  PerPeer<Peer> peers_;
  bool lost_shared_ = false;
  boost::unordered_flat_set<std::uint64_t> lost_senders_;  // hashed
  bool lost_may_fit_ = false;
  Minute reconsidered_through_ = 0;
  Time second_look_at_ = kNever;
  Fifo<std::pair<Time, TxId>> awaited_;  // asked for again, and due by then
};

}  // namespace larkspur
