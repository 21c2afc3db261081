// Transactions that peers hold and the pool would not take, remembered so that they are not fetched again.
//
// Pools may rightly differ: over a cheat's spends, or because one node has heard of a block and another not
// yet. An offer of what was declined counts as dealt with, so the two stop there. After each block and each
// minute, what now fits is asked for again. So declining costs time, and never an open payment.
//
// Where ids cover all bytes, most entries are unchecked. So a forgery may be chosen over a real payment of
// the same sender. Whatever was passed over therefore gets a second look two seconds later, and is all asked
// for if there is still room.
//
// What an inbound peer brought deals with its own offers alone, and is forgotten with its link. So strangers
// can't change what we fetch from anybody else. Each peer has a quota, at about 150 bytes an entry. What it
// brings beyond that is not remembered, and is found again by a whole tally. That comes each minute, and as
// soon as the first forgotten spend of any sender fits.
//
// A peer names a transaction only once, and may be the last that holds it. So what an outbound peer brought
// is asked for again of every outbound peer, and of every inbound one whose offer it has dealt with.
// It outlasts that peer's link, until the table is full. A whole tally then finds it at those who named it.
//
// What has expired by our clock is kept apart, in `RecentHeaders`. An offer of it is dealt with unless the
// policy now wants to hear it as a rival. Nothing need be asked for again, so an exact id counts whoever
// brought the body. Strangers have a table of their own, and it deals with no short id.
//
// So is what a full pool had no room for. Its exact id is dealt with for as long as there is still none.
#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <unordered_map>

#include "larkspur/policy.hpp"
#include "relay/admission/recent_headers.hpp"
#include "relay/links/context.hpp"
#include "relay/links/long_id.hpp"

namespace larkspur {

class RecentRejects {
 public:
  // Whether this would be turned away again for want of room.
  using LacksRoom = std::function<bool(const Header&)>;

  RecentRejects(Context context, const Policy& policy, const Ledger& ledger, LacksRoom lacks_room);

  void connected(PeerId peer) { peers_.reset(peer); }
  void add(PeerId peer, const Header& header, Verdict verdict);
  // For what expires before `acceptable.earliest`.
  void add_expired(Now now, PeerId peer, const Header& header, ExpiryRange acceptable) {
    minute_ = now.minute;
    (context_.links[peer].outbound() ? expired_ : expired_of_strangers_).add(header, acceptable);
  }
  void add_without_room(const Header& header, ExpiryRange acceptable) {
    without_room_.add(header, acceptable);
  }
  // Whether this peer's offer is hereby dealt with. Unless it is `exact`, only the short id counts.
  // If so, the peer is noted as one to ask.
  bool covers(PeerId peer, wire::LongId id, bool exact);

  // Peers may share a bit, or inherit one. That costs only a needless request.
  using Holders = std::bitset<tuning::kAllLinks>;
  struct Retry {
    TxId id;
    std::optional<PeerId> only_from;  // an inbound peer; otherwise any outbound peer may have it
    Holders holders;

    bool is_for(PeerId peer, bool outbound) const {
      return only_from ? peer == *only_from : outbound || holders[bit_of(peer)];
    }
  };
  // Forgets and returns those that are now worth fetching. Call after a block, or when the minute changes.
  std::vector<Retry> reconsider(Time now, ExpiryRange acceptable);
  // Whether to call `reconsider` again now, although nothing has happened.
  bool second_look_due(Time now) const { return now >= second_look_at_; }
  // Whether this peer has gone beyond its quota, with what might fit later, since the last call.
  bool poll_overflowed(PeerId peer) { return std::exchange(peers_[peer].overflow, {}).any; }
  // Whether some of that may be wanted now. So is all by a sender who had no funds here, since it may be a
  // rival that the policy never heard.
  bool misses_forgotten(PeerId peer, ExpiryRange acceptable) const;
  // Call after a reorganisation, which may change any verdict. What has expired stays so.
  void forget_all();

  void disconnected(PeerId peer) {
    any_left_ |= peers_[peer].count > 0 && !peers_[peer].own;
    peers_.reset(peer);
  }
  std::size_t count() const;

 private:
  struct Entry {
    Header header;
    PeerId peer{};
    Verdict verdict{};
    std::uint64_t link = 0;  // its salt, since another link may come to have that PeerId
    Holders holders;
  };
  using Table = std::unordered_multimap<ShortId, Entry, SaltedHasher>;
  struct Overflow {
    bool any = false;
    bool unwatched = false;          // of a sender without funds, or of too many senders
    std::map<Sender, Header> first;  // by conflict key
  };
  struct Peer {
    std::unique_ptr<Table> own;  // an inbound peer's
    std::size_t count = 0;
    Overflow overflow;
  };

  static std::size_t bit_of(PeerId peer) { return static_cast<std::size_t>(peer) % tuning::kAllLinks; }
  bool was_declined(PeerId peer, wire::LongId id, bool exact);
  bool has_expired(PeerId peer, wire::LongId id, bool exact);
  bool has_no_room(PeerId peer, wire::LongId id) const;
  void forget_the_departed();
  void forget(Overflow& overflow, const Header& header) const;
  void take_fitting(Time now, Table& table, ExpiryRange acceptable, bool second_look,
                    std::vector<Retry>& retries);

  Context context_;
  const Policy& policy_;
  const Ledger& ledger_;
  LacksRoom lacks_room_;
  Table shared_;           // from outbound peers
  RecentHeaders expired_;  // from outbound peers too
  RecentHeaders expired_of_strangers_;
  RecentHeaders without_room_;
  PerPeer<Peer> peers_;
  bool any_left_ = false;  // an outbound peer with entries, since the last of those were forgotten
  Time second_look_at_ = kNever;
  Minute minute_ = 0;  // when the last expired body came
};

}  // namespace larkspur
