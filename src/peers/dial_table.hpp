// A discovering node's outbound connections: the dials under way, and the links that hold its slots.
#pragma once

#include "larkspur/protocol/endpoint.hpp"
#include "peers/address_book.hpp"

namespace larkspur {

enum class DialFailure : std::uint8_t {
  kAbsent,   // nothing answered, so trying again costs the far end nothing
  kBusy,     // it took the connection, and hung up or kept silent
  kLasting,  // the same would happen again: it misbehaved, is on another network, or is this very node
};

struct DialAttempt {
  enum class Kind : std::uint8_t {
    kFree,     // an unused ticket
    kFeeler,   // a visit that only checks whether the address answers
    kFetch,    // a visit that asks for addresses
    kSeed,     // the same, to a seed
    kDial,     // asks for a link
    kRedial,   // asks a missing anchor for a link
    kReclaim,  // asks a senior for a link, which holds up no other dial to its group
    kLink,     // it succeeded, and holds a slot
  };
  Kind kind = Kind::kFree;
  Rank rank = 0;
  NetAddress address;
  std::optional<Rank> source;  // who named the address, if it is new
  std::size_t seed = 0;
  Time since{};  // of a link

  bool wants_link() const { return kind == Kind::kDial || kind == Kind::kRedial || kind == Kind::kReclaim; }
};

class DialTable {
 public:
  explicit DialTable(std::size_t slots) : slots_(slots) {}

  DialTicket add(const DialAttempt& attempt);
  DialAttempt& operator[](DialTicket ticket) { return attempts_[static_cast<std::size_t>(ticket)]; }
  // Frees the ticket, and the slot if it has one.
  DialAttempt remove(DialTicket ticket);
  // Gives a slot to an attempt that was just removed, under its old ticket.
  void make_link(Time now, DialTicket ticket, DialAttempt attempt);

  std::size_t slots() const { return slots_; }
  std::size_t links() const { return links_; }
  bool full() const { return links_ == slots_; }
  // Links that seem to be dead keep their slots only until others have come up.
  void set_replaceable(std::size_t links) { replaceable_ = links; }
  std::size_t replaceable() const { return std::min(replaceable_, links_); }
  bool under_half_full() const { return 2 * (links_ - replaceable()) < slots_; }
  bool needs_spares() const { return links_ - replaceable() < kFewestLinks; }
  // How many links lead to a network group to which an earlier one leads.
  std::size_t repeated_groups() const;
  std::size_t dials() const { return attempts_.size() - count(DialAttempt::Kind::kFree) - links_; }
  std::size_t count(DialAttempt::Kind kind) const;
  bool is_dialling(Rank rank) const;
  bool is_dialling(const NetAddress& address) const;
  std::optional<DialTicket> link_of(Rank rank) const;
  bool is_linked(Rank rank) const { return link_of(rank).has_value(); }
  bool has_or_wants_link(Rank rank) const;
  std::size_t links_ranked_above(Rank rank) const;

  // The wallet's first hop counts as the best rank of all, so it is never displaced.
  void set_first_hop(Rank rank) { first_hop_ = rank; }
  std::optional<Rank> first_hop() const { return first_hop_; }
  Rank standing(Rank rank) const { return rank == first_hop_ ? 0 : rank; }
  // These need at least one link.
  DialTicket worst_link() const;
  Rank worst_standing() const { return standing(attempts_[static_cast<std::size_t>(worst_link())].rank); }

 private:
  std::vector<DialAttempt> attempts_;  // by ticket
  std::size_t slots_;
  std::size_t links_ = 0;
  std::size_t replaceable_ = 0;
  std::optional<Rank> first_hop_;
};

}  // namespace larkspur
