// Whom a discovering node dials, and which links it keeps.
//
// Its outbound peers are the best-ranked contacts that will have it, so one for each network group. A better
// one takes the slot of the worst. That one rule brings a node back to the same peers after a restart, joins
// islands, heals a partition whose sides have refilled their slots, and keeps an attacker who never leaves
// from collecting the links of honest nodes that do. Only the wallet's first hop keeps its slot regardless.
//
// Besides links it makes visits, which end after one answer: to seeds, to ask for addresses (often at first,
// then rarely), and from a public node to test the addresses that it will pass on.
#pragma once

#include "peers/saved_book.hpp"
#include "relay/boundary/endpoint.hpp"

namespace larkspur {

// Every dial ends in `failed`, or in `answered` and, if that made it a link, `lost`. Then its ticket is free.
struct Dial {
  DialTicket ticket{};
  std::optional<std::size_t> seed;  // which of the shell's seeds to dial, if not `address`
  NetAddress address;
  bool visit = false;
};

enum class DialFailure : std::uint8_t {
  kAbsent,   // nothing answered, so trying again costs the far end nothing
  kBusy,     // it took the connection, and hung up or kept silent
  kLasting,  // the same would happen again: it misbehaved, is on another network, or is this very node
};

class Scout {
 public:
  struct Options {
    std::size_t slots = 8;
    std::size_t seeds = 0;
    bool listens = false;
  };

  Scout(Time now, Options options, const std::optional<SavedBook>& saved, Random& random);

  std::optional<Dial> poll_dial(Time now);
  // When `poll_dial` may have something again.
  Time deadline() const { return due_; }

  // What to say on a dial that has reached `address`, but for where we listen.
  wire::Introduce reached(DialTicket ticket, const NetAddress& address);
  struct Outcome {
    bool linked = false;
    bool new_contact = false;
    std::optional<DialTicket> displaced;  // a link to close, of which nothing more is to be reported
  };
  Outcome answered(Time now, DialTicket ticket, const wire::Addresses& answer);
  void failed(Time now, DialTicket ticket, DialFailure failure);
  void lost(Time now, DialTicket ticket, bool misbehaved);

  void hear(Time now, const NetAddress& teller, std::span<const NetAddress> addresses);
  void hear_caller(Time now, const NetAddress& caller, const NetAddress& claimed);
  void keep_as_first_hop(DialTicket link);

  const AddressBook& book() const { return book_; }
  SavedBook save() const;

 private:
  struct Errand {
    enum class Kind : std::uint8_t { kFree, kTest, kAsk, kSeed, kDial, kRedial, kLink };
    Kind kind = Kind::kFree;
    Rank rank = 0;
    NetAddress address;
    std::optional<Rank> teller;
    std::size_t seed = 0;
    Time since{};
  };
  struct Seed {
    bool dialling = false;
    bool wanted = true;         // it has not answered yet, and the node had no book
    bool busy = false;          // it was more than absent at one of its failures
    std::uint8_t failures = 0;  // in a row
    Time tried_at = kLongAgo;
    Time missing_since{};  // the first of those failures
    double jitter = 1;
  };
  using Kind = Errand::Kind;

  // scout_choice.cpp
  std::optional<Errand> next_seed(Time now);
  std::optional<Errand> next_link(Time now);
  std::optional<Errand> next_visit(Time now);
  std::optional<Errand> best_rumour(Time now, Kind kind, Rank bar, bool on_credit);
  std::optional<Errand> next_spare(Time now);
  Duration wait_for(const Seed& seed) const;
  Time retry_at(const Contact& contact) const;
  // If not, the scout wakes then.
  bool is_time(Time now, Time time);
  bool under_way(Rank rank) const;
  bool linked(Rank rank) const;
  std::size_t count(Kind kind) const;
  Rank standing(Rank rank) const { return rank == first_hop_ ? 0 : rank; }
  const Errand* worst_link() const;
  bool needy() const { return 2 * links_ < options_.slots; }

  // scout.cpp
  // Whether it asks a full node to evict somebody for it.
  bool insists() const;
  Errand finish(Time now, DialTicket ticket);
  Outcome link(Time now, DialTicket ticket, Errand errand, Contact& contact);
  void mark_down(Time now, const NetAddress& address, bool for_good);
  void limit_missing_regulars();

  Options options_;
  Random& random_;
  AddressBook book_;
  std::vector<Errand> errands_;  // by ticket
  std::vector<Seed> seeds_;
  std::optional<Rank> first_hop_;
  std::size_t links_ = 0;
  unsigned refusals_ = 0;         // since the last new link
  std::size_t spares_tried_ = 0;  // since the slots were last full
  bool struggling_ = false;       // a dial has failed since the slots were last full
  bool doubtful_turn_ = false;
  Allowance dials_;
  Allowance seed_dials_;
  Allowance tests_;
  Time born_;
  Time ask_at_;
  Time due_;
};

}  // namespace larkspur
