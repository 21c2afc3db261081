// Transactions that a public node has been shown, and waits to hear of from others before its pool takes
// them.
//
// A black hole can show a stem back to its sender as fluff. A sender that believed it would be the first to
// announce its own payment, and one that alone did not could be found by probing. So every public node is
// wary of a secret half of all senders, whatever stems it holds. It believes their transactions once four
// outbound peers have offered them, which a real fluff soon brings about through the nodes that are not wary.
// Failing that it hands the body to one outbound peer, so that the fluff starts there, and a little later
// believes it anyway. Both draws go by the sender, or a wallet's many payments would each be a new chance.
//
// What is handed on must still fit the pool afterwards. So it holds one transaction of a sender, and only
// until another of theirs comes. Beyond 4,096 in all, newcomers are believed at once. journal/embargo.md has
// what all this buys, and what it costs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

// The outbound peers that have offered a transaction. Inbound links are too cheap to count.
class Witnesses {
 public:
  void add(const Links& links, PeerId peer) {
    if (links[peer].direction == Direction::kOutbound && !enough() && !include(peer)) peers_[count_++] = peer;
  }
  bool include(PeerId peer) const { return std::ranges::count(std::span(peers_).first(count_), peer) > 0; }
  bool enough() const { return count_ == tuning::kEnoughWitnesses; }

 private:
  std::array<PeerId, tuning::kEnoughWitnesses> peers_{};
  std::uint8_t count_ = 0;
};

class Hearsay {
 public:
  struct Story {
    Transaction transaction;
    std::optional<PeerId> from;  // these two have it, unless they have hung up
    std::optional<PeerId> handed_to;
  };

  explicit Hearsay(Context context);

  void connected(PeerId peer) { to_hand_.reset(peer); }
  void disconnected(PeerId peer);

  // False if the transaction is to be believed now. One that was `pushed` is a fluff's start, which should
  // not have to wait, so it is handed on at once.
  bool hold(Time now, std::optional<PeerId> from, const Transaction& transaction, const Witnesses& witnesses,
            bool pushed);
  bool holds(const TxId& id) const;
  // The peer has offered this. False if it is not held.
  bool vouch(PeerId peer, ShortId id);
  // Believes what it holds of this sender. False if that is nothing.
  bool believe(const Sender& sender);
  std::size_t bytes() const { return bytes_; }

  std::optional<Story> poll_believed();
  std::optional<wire::Message> poll_handed(PeerId peer);
  void tick(Time now);
  Time deadline() const { return sweep_at_; }

 private:
  struct Held {
    Story story;
    Time since;
    Witnesses witnesses;
    bool handed = false;
  };

  Random dice_for(const Sender& sender) const;
  bool witnesses_are_about(Time now) const;
  void hand_on(Held& held);

  Context context_;
  Time sweep_at_ = kNever;
  std::size_t bytes_ = 0;
  std::size_t waiting_to_hand_ = 0;
  Fifo<ShortId> believed_;
  boost::unordered_flat_map<ShortId, Held, SaltedHasher> held_;
  boost::unordered_flat_map<Sender, ShortId, SaltedHasher> held_by_sender_;
  PerPeer<std::vector<RawTx>> to_hand_;
};

}  // namespace larkspur
