// Chooses whom a discovering node dials, and which outbound links it keeps.
//
// There is one rule. The outbound peers are the best-ranked tried addresses that accept a link, and a better
// one takes the slot of the worst. Only the wallet's first hop keeps its slot regardless. The rule has four
// effects:
//
// - A node returns to the same peers after a restart.
// - Separate islands of nodes join up.
// - A partition heals even after both sides have refilled their slots.
// - An attacker who never leaves does not collect the links of honest nodes that do.
//
// Three schedules propose dials: `SeedSchedule`, `LinkSchedule` and `VisitSchedule`, in that order of
// priority. This class limits their rate, and records each outcome in the address book.
#pragma once

#include "peers/link_schedule.hpp"
#include "peers/saved_book.hpp"
#include "peers/seed_schedule.hpp"
#include "peers/visit_schedule.hpp"

namespace larkspur {

// Every dial ends in `failed`, or in `answered` and, if that made it a link, `lost`. Then its ticket is free.
struct Dial {
  DialTicket ticket{};
  std::optional<std::size_t> seed;  // which of the shell's seeds to dial, if not `address`
  NetAddress address;
  bool visit = false;  // it ends after one answer
};

class OutboundSelector {
 public:
  struct Options {
    std::size_t slots = 8;
    std::size_t seeds = 0;
    bool listens = false;
    bool asks_anchors = false;  // even its former peers are asked for addresses, once at the start
  };

  OutboundSelector(Time now, Options options, const std::optional<SavedBook>& saved, Random& random);

  // This many links seem to be dead, so others are dialled for their slots. If a dial that is welcome
  // `needs_a_slot`, report one of them `lost` first.
  void set_replaceable(Time now, std::size_t links) {
    if (links > table_.replaceable()) due_ = now;
    table_.set_replaceable(links);
  }
  bool needs_a_slot(DialTicket ticket) { return table_.full() && table_[ticket].wants_link(); }
  void note_replaced(Time now, const NetAddress& without_ledger) {
    if (TriedAddress* entry = book_.find(without_ledger)) entry->replaced_at = now;
  }

  std::optional<Dial> poll_dial(Time now);
  // When `poll_dial` may have something again.
  Time deadline() const { return due_; }

  // What to say on a dial that has reached `address`. The caller adds where this node listens.
  wire::Introduce reached(Time now, DialTicket ticket, const NetAddress& address);
  struct Outcome {
    bool linked = false;
    bool newly_tried = false;             // the address had not answered before
    std::optional<DialTicket> displaced;  // a link to close, of which nothing more is to be reported
  };
  Outcome answered(Time now, DialTicket ticket, const wire::Addresses& answer);
  void failed(Time now, DialTicket ticket, DialFailure failure);
  void lost(Time now, DialTicket ticket, bool misbehaved);

  void hear(Time now, const NetAddress& source, std::span<const NetAddress> addresses);
  void hear_caller(Time now, const NetAddress& caller, const NetAddress& claimed);
  void exclude(Time now, const BannedRanges& ranges) {
    book_.exclude(ranges);
    due_ = now;
  }
  void keep_as_first_hop(DialTicket link) { table_.set_first_hop(table_[link].rank); }

  const AddressBook& book() const { return book_; }
  const DialTable& table() const { return table_; }
  // Whether a node of its network group is an outbound peer, or is being asked to be one.
  bool is_peer(const NetAddress& address) const { return table_.has_or_wants_link(book_.rank_of(address)); }
  SavedBook save() const;

 private:
  DialAttempt finish(Time now, DialTicket ticket);
  Outcome link(Time now, DialTicket ticket, DialAttempt attempt, TriedAddress& entry);
  void mark_down(Time now, const NetAddress& address, bool for_good);
  void limit_missing_anchors();

  Random& random_;
  AddressBook book_;
  DialTable table_;
  SeedSchedule seeds_;
  LinkSchedule links_;
  VisitSchedule visits_;
  RateLimiter dials_;
  std::size_t anchors_to_ask_;
  Time due_;
  Time polled_at_;
};

}  // namespace larkspur
