// Chooses the public nodes to which a node keeps its quiet links, and redials them. These are its *hops*. The
// relay decides which of them a payment takes. journal/quiet-discovery.md has the reasons for all this.
//
// A hop knows the sender, so each one that is *used*, by being given a payment, is one more chance of a spy.
//
// - **The draw.** The hops are the best-ranked addresses that anybody has named, that answer, and that are
//   not peers just then. There is one for each network group. The ranks are under a key of their own, so they
//   say nothing of the node's peers or of the addresses that it gives out. Naming an address often or early
//   gains nothing, since a better one displaces a hop until that is used.
// - **A refusal steers nobody.** A hop needs only to finish a handshake, and stays however it treats us
//   afterwards. One that hangs up sooner may be flooded, so worse ones wait while it gets more tries.
// - **Giving up is slow.** A hop must have been away for an hour while the node had peers, or ten minutes if
//   it is unused. Of used hops, one a week is replaced at most. Restarts change neither count.
//   The key then changes, or whoever knocked the hop out could take its rank with an address in its group.
// - **A wrong greeting is an absence like any other**, once a hop is used. It may be a moment's mistake.
// - **An eviction is no absence.** Strangers can cause one every second, so whoever admits us is there.
// - **A reserve** is dialled only while the hops fail the relay. The node must send by something then, and
//   spies who have traced two of its peers can name it. It is the same one each time, until that is absent
//   and another has served, or the relay finds that it swallows payments. The key then changes, or it would
//   have the best rank again at the next draw.
//
// Nothing here is written to the address book, or read by whatever chooses peers and visits. So a hop may
// become a peer as well, by chance: avoiding it would show where it is.
//
// Each answer to our requests for addresses can cost `kFromAnAnswer` times `kTriesWhenBusy` dials in vain.
#pragma once

#include "peers/outbound_selector.hpp"

namespace larkspur {

class QuietHops {
 public:
  // With fewer public nodes, spies could tell the hops from who is no peer. So none are drawn.
  static constexpr std::size_t kSmallestNetwork = 16;
  static constexpr std::size_t kFromAnAnswer = 4;  // candidates
  static constexpr std::uint8_t kTriesWhenBusy = 8;
  static constexpr Duration kUnusedGivenUpAfter = std::chrono::minutes(10);
  static constexpr Duration kUsedGivenUpAfter = std::chrono::hours(1);
  static constexpr std::chrono::minutes kBetweenReplacements = std::chrono::weeks(1);

  // `peers` must outlive it.
  QuietHops(std::size_t wanted, const OutboundSelector& peers, const std::optional<SavedHops>& saved,
            const Random& random);

  static bool owns(DialTicket ticket) { return static_cast<std::size_t>(ticket) >= kFirstTicket; }

  void hear(const NetAddress& source, std::span<const NetAddress> addresses);
  // Gives up those that the book now excludes, used or not. Their places are filled as at a first draw.
  void drop_excluded();

  // Call after any change of peers too. A dial ends in `closed`, with or without `connected` before that.
  std::optional<Dial> poll_dial(Now now);
  Time deadline() const { return due_; }
  // Returns a link to close, which may be this one. Nothing more is to be reported of that.
  std::optional<DialTicket> connected(Now now, DialTicket ticket);
  void closed(Time now, DialTicket ticket, DialFailure failure);
  // Returns a link to close, as `connected` does.
  std::optional<DialTicket> want_reserve(bool wanted);
  // In place of `closed`, for a reserve that the relay has dropped as of no use.
  void give_up_reserve(DialTicket ticket);
  bool is_reserve(DialTicket ticket) const {
    return owns(ticket) &&
           entries_[static_cast<std::size_t>(ticket) - kFirstTicket].role == Entry::Role::kReserve;
  }
  // The far end has said hello.
  void mark_admitted(DialTicket ticket);
  // Returns whether it was unused until now.
  bool mark_used(DialTicket ticket);

  // The hops that are worth waiting for: those that are not given up, or all during the first draw.
  // A later draw is not waited for, or liars could get a tiny network's wallets refused again and again.
  std::size_t expected() const;
  SavedHops save() const;

 private:
  static constexpr std::size_t kFirstTicket = 0x8000;

  struct Entry {
    enum class Role : std::uint8_t { kNone, kCandidate, kHop, kReserve };
    enum class Link : std::uint8_t { kDown, kDialling, kUp };
    Role role = Role::kNone;
    Link link = Link::kDown;
    bool used = false;
    bool admitted = false;      // at its last dial
    std::uint8_t failures = 0;  // of a candidate or a reserve
    NetAddress address;
    Rank rank = 0;
    std::uint64_t heard = 0;     // the oldest candidate makes room, since false addresses have the best ranks
    Time changed_at = kLongAgo;  // when `link` did
    Time retry_at = kLongAgo;
    Time missing_since = kNever;  // in this run, and since the node last had no peer
    Time counted_until = kNever;
    Duration away{};  // since it last admitted us

    bool given_up() const;
  };

  Entry& at(DialTicket ticket) { return entries_[static_cast<std::size_t>(ticket) - kFirstTicket]; }
  DialTicket ticket_of(const Entry& entry) const;
  std::size_t count(Entry::Role role) const { return std::ranges::count(entries_, role, &Entry::role); }
  bool is_large_network() const { return peers_.book().groups_known(kSmallestNetwork) == kSmallestNetwork; }
  bool is_drawing() const;
  void add_candidate(const NewAddress& heard);
  // Nothing if the candidate can't be a hop now, null if a place is free, or else the hop that would go.
  std::optional<Entry*> place_for(Now now, const Entry& candidate);
  void rank_anew();
  void start_anew(Now now);
  void follow_peers(Time now);
  Entry* next_candidate(Now now);
  Entry* reserve_that_is(Entry::Link link);
  Entry* next_reserve(Time now);
  DialTicket put_back(Entry& reserve);
  bool has_come(Time now, Time time);

  std::size_t wanted_;
  const OutboundSelector& peers_;
  Random random_;
  AddressBook::Key key_;
  Minute replaced_at_ = 0;
  std::vector<Entry> entries_;  // by ticket
  std::uint64_t heard_ = 0;
  std::size_t peers_seen_ = 0;
  Time draw_at_ = kNever;
  bool first_draw_over_ = false;
  bool wants_reserve_ = false;
  Time reserve_sought_at_ = kLongAgo;
  Time reserve_sought_since_ = kNever;  // in vain
  Time due_ = kLongAgo;
};

}  // namespace larkspur
