// The public nodes that a node knows of. A *tried* address has answered one of its dials, and a *new* address
// has only been named by somebody, its *source*.
//
// Every network group has a *rank*, which is a hash under the book's secret key. The book keeps and offers
// the lowest ranks that it has heard of, so it holds a uniform sample of the groups. An attacker gains
// nothing by repeating its addresses or by having many in a group, and can't tell which of them rank well.
//
// Only tried addresses are passed on or saved. There is one for each group, and while it answers it is never
// replaced by another in its group. But an anchor that was replaced while it was down is kept as a *senior*,
// and may take its group back. Among few groups, nothing else would join the sides of a partition again.
//
// One link each does not hold a network together. So while under `kFewestLinks` groups are up, other machines
// of a group are kept too, as *spares*. Each has a rank of its own, which is worse than that of any group.
//
// New addresses are kept in a bucket for their source's group, so false ones crowd out only that source's
// own. Dialling a new address costs its source one credit, and a true one earns two. So a liar soon costs us
// only four dials a minute. Only nodes that we dialled get a bucket. A *caller*, which dialled us, can name
// only itself.
//
// All sources name the same best ranks, which come to about a hundred addresses. That is too few on the small
// side of a partition. So a bucket also keeps *fallbacks* of any rank, the latest that its source has named.
// A new address is erased when a dial fails, but a fallback stays for days: its node may only be cut off.
#pragma once

#include <span>

#include "larkspur/protocol/random.hpp"
#include "peers/ban_list.hpp"
#include "peers/banned_ranges.hpp"
#include "peers/rate_limiter.hpp"

namespace larkspur {

using Rank = std::uint64_t;
inline constexpr Rank kWorstRank = ~Rank{0};
inline constexpr Rank kBestSpare = kWorstRank << 32;
// Spares fill this many slots at most. A random network with three links from each node does not fall apart.
inline constexpr std::size_t kFewestLinks = 3;

struct TriedAddress {
  enum class State : std::uint8_t { kUp, kFull, kDown };

  Rank rank = 0;
  NetAddress address;
  State state = State::kUp;   // when last tried
  std::uint8_t failures = 0;  // in a row
  std::uint8_t insisted = 0;  // how often it was asked to make room, by a node whose slots were full
  bool anchor = false;        // it is an outbound peer, or was one until it went missing
  bool called = false;        // somebody has claimed it since it last answered
  Time tried_at = kLongAgo;
  Time answered_at{};
  Time renewed_at{};            // `insisted` has been falling since then
  Time replaced_at = kLongAgo;  // for lacking a ledger
};

struct NewAddress {
  Rank rank = 0;
  NetAddress address;
};

struct Fallback : NewAddress {
  std::uint8_t dials = 0;  // since it last answered
  Time tried_at = kLongAgo;
  Time first_tried_at = kNever;  // of those dials

  bool keeps_failing() const { return dials > 2; }
};

class AddressBook {
 public:
  using Key = std::array<std::uint8_t, 16>;
  struct Bucket {
    Rank source = 0;
    RateLimiter credit;
    std::vector<NewAddress> addresses;  // by rank, one for each
    std::vector<Fallback> fallbacks;    // the oldest first, one for each rank
  };
  static constexpr Rank kCallers = 0;  // the source of nodes that named themselves
  static constexpr std::size_t kMostSources = 16;
  static constexpr std::size_t kMostSeniors = 16;
  static constexpr std::size_t kFallbacks = 32;  // for each

  // It keeps `capacity` tried addresses and as many callers, and half as many new addresses from each source.
  AddressBook(const Key& key, std::size_t capacity);

  const Key& key() const { return key_; }
  static Key draw_key(Random& random);
  static Rank rank_under(const Key& key, const NetAddress& address);
  // That of its group, even if it is a spare.
  Rank rank_of(const NetAddress& address) const { return rank_under(key_, address); }

  void hear(Time now, const NetAddress& source, std::span<const NetAddress> addresses);
  // A node that dialled us from `caller` says where it listens.
  void hear_caller(Time now, const NetAddress& caller, NetAddress claimed);
  // How many callers from off the internet in a row did not answer where they seemed to be.
  unsigned near_callers_lost() const { return near_callers_lost_; }
  // Takes back the fallbacks of an earlier run. They give way to new sources, as old ones do.
  void restore_fallbacks(std::span<const Fallback> fallbacks);
  std::span<const Bucket> buckets() const { return buckets_; }
  // How many groups it knows a node in, up to `most`. Callers are left out, since anybody can be one.
  std::size_t groups_known(std::size_t most) const;
  // Whether the book would take this address as a tried one.
  bool is_news(Time now, const NewAddress& candidate) const;
  // Call for every dial, so that no fallback repeats it.
  void note_dial(Time now, const NetAddress& address);
  // The three steps of dialling a new address. An address that answers has proved it, whoever told of it.
  void charge(Time now, Rank source);
  void disprove(Time now, const NetAddress& address, std::optional<Rank> source);
  // Nothing if it is banned, or another address holds its group and no spare is wanted.
  TriedAddress* prove(Time now, const NetAddress& address, std::optional<Rank> source);

  // By rank.
  std::span<TriedAddress> tried() { return tried_; }
  std::span<const TriedAddress> tried() const { return tried_; }
  // The one that was replaced first comes first.
  std::span<const TriedAddress> seniors() const { return seniors_; }
  void add_senior(const TriedAddress& entry);
  // A senior has welcomed us. Whoever holds its group gives way at the next `prove`.
  void make_way_for(const NetAddress& senior);
  // Among the tried addresses and the seniors.
  TriedAddress* find(const NetAddress& address);
  // A newly tried address must rank below this to be kept for long.
  Rank bar() const { return tried_.size() < capacity_ ? kWorstRank : tried_.back().rank; }
  void forget(const NetAddress& address);
  // Those that have failed again and again since before that time.
  void forget_dead_fallbacks(Time before);
  void ban(const NetAddress& address, Time until);
  // Forgets these, and from now on takes none of them. It replaces the last call's.
  void exclude(const BannedRanges& ranges);
  const BannedRanges& excluded() const { return excluded_; }

  // Up to `count` tried addresses that were up when last tried, drawn at random, that `asker` may be told of.
  std::vector<NetAddress> sample(std::size_t count, const NetAddress& asker, Random& random) const;

 private:
  Bucket* bucket_of(Rank source);
  Rank spare_rank(const NetAddress& address) const;
  bool is_spare(const NetAddress& address) const;
  bool wants_spares() const;
  // The rank under which the address is kept, or would be.
  Rank place_of(const NetAddress& address) const;
  void erase_new(const NetAddress& address);
  void add(Time now, Bucket& bucket, const std::vector<NewAddress>& heard, std::size_t most);
  template <typename Change>
  void change_fallbacks(const NetAddress& address, Change change);

  Key key_;
  std::size_t capacity_;
  std::vector<TriedAddress> tried_;
  std::vector<TriedAddress> seniors_;
  std::vector<Bucket> buckets_;  // the callers', and then the sources' from the longest silent on
  BannedRanges excluded_;
  BanList banned_;
  BanList false_callers_;  // by group
  unsigned near_callers_lost_ = 0;
};

}  // namespace larkspur
