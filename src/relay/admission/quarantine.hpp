// Holds a new transaction out of a public node's pool until other peers have offered it too.
//
// A black hole can send a stem back to its sender as if it were fluff. This is called an echo. A sender that
// took an echo at once would be the first to announce its own payment. A sender that alone held back could be
// found by probing. So every public node quarantines the transactions of a secret half of all senders,
// whatever stems it holds.
//
// A transaction is released once four outbound peers have offered it. A real fluff soon brings that about,
// through the other half of the nodes. Otherwise the node hands the body to one outbound peer, so that the
// fluff starts there, and releases it a little later. Both draws go by the sender, or each payment of a
// wallet would be a new chance for the attacker.
//
// What is handed on must still fit the pool afterwards. So it holds one transaction of a sender, and only
// until another of theirs comes. Beyond 4,096 in all, nothing more is held. journal/embargo.md has what this
// buys, and what it costs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

// The outbound peers that have offered a transaction. Inbound links are too cheap to count.
class Announcers {
 public:
  void add(const Links& links, PeerId peer) {
    if (links[peer].direction == Direction::kOutbound && !enough() && !include(peer)) peers_[count_++] = peer;
  }
  bool include(PeerId peer) const { return std::ranges::count(std::span(peers_).first(count_), peer) > 0; }
  bool enough() const { return count_ == tuning::kEnoughAnnouncers; }

 private:
  std::array<PeerId, tuning::kEnoughAnnouncers> peers_{};
  std::uint8_t count_ = 0;
};

class Quarantine {
 public:
  struct HeldTransaction {
    Transaction transaction;
    std::optional<PeerId> from;  // these two have it, unless they have hung up
    std::optional<PeerId> handed_to;
  };

  explicit Quarantine(Context context);

  void connected(PeerId peer) { to_hand_.reset(peer); }
  void disconnected(PeerId peer);

  // False if the transaction is to enter the pool now. One that was `pushed` is a fluff's start, which should
  // not have to wait, so it is handed on at once.
  bool hold(Time now, std::optional<PeerId> from, const Transaction& transaction,
            const Announcers& announcers, bool pushed);
  bool holds(const TxId& id) const;
  // The peer has offered this. False if it is not held.
  bool note_offer(PeerId peer, ShortId id);
  // Releases what it holds of this sender. False if that is nothing.
  bool release(const Sender& sender);
  std::size_t bytes() const { return bytes_; }

  std::optional<HeldTransaction> poll_released();
  std::optional<wire::Message> poll_handed(PeerId peer);
  void tick(Time now);
  Time deadline() const { return sweep_at_; }

 private:
  struct Held {
    HeldTransaction item;
    Time since;
    Announcers announcers;
    bool handed = false;
  };

  Random dice_for(const Sender& sender) const;
  bool enough_peers_are_heard(Time now) const;
  void hand_on(Held& held);

  Context context_;
  Time sweep_at_ = kNever;
  std::size_t bytes_ = 0;
  std::size_t waiting_to_hand_ = 0;
  Fifo<ShortId> released_;
  boost::unordered_flat_map<ShortId, Held, SaltedHasher> held_;
  boost::unordered_flat_map<Sender, ShortId, SaltedHasher> held_by_sender_;
  PerPeer<std::vector<RawTx>> to_hand_;
};

}  // namespace larkspur
