// The public nodes that a node knows of: contacts, which have answered it, and rumours, which have not.
//
// Every network group has a rank, a hash under the book's secret key, and the book keeps and offers the
// lowest ranks that it has heard of. That is a uniform sample of the groups, however often each was named: an
// attacker gains nothing by repeating its addresses, or by having many in a group, and can't tell which rank
// well. Only contacts are passed on or saved, one for each group, and a contact that answers is never
// replaced by another in its group.
//
// Rumours are kept in a bucket for the group that told them, so false ones crowd out only their teller's
// own. Trying a rumour costs the teller credit, and a true one earns it back twice, so a liar soon costs us
// four dials a minute. Only nodes that we dialled get a bucket. A node that dials us can name just itself.
//
// All tellers name the same best ranks, so those come to about a hundred addresses: too few on a small side
// of a partition. A bucket therefore also keeps *spares* of any rank, from its teller's last long answer.
#pragma once

#include <span>

#include "peers/allowance.hpp"
#include "peers/ban_list.hpp"
#include "relay/boundary/random.hpp"

namespace larkspur {

using Rank = std::uint64_t;
inline constexpr Rank kWorstRank = ~Rank{0};

struct Contact {
  enum class State : std::uint8_t { kUp, kFull, kDown };

  Rank rank = 0;
  NetAddress address;
  State state = State::kUp;   // when last tried
  std::uint8_t failures = 0;  // in a row
  bool regular = false;       // it is an outbound peer, or was one until it went missing
  Time tried_at = kLongAgo;
  Time answered_at{};
};

struct Rumour {
  Rank rank = 0;
  NetAddress address;
};

class AddressBook {
 public:
  using Key = std::array<std::uint8_t, 16>;
  struct Bucket {
    Rank teller = 0;
    Allowance credit;
    std::vector<Rumour> rumours;  // by rank, one for each
    std::vector<NetAddress> spares;
  };
  static constexpr Rank kCallers = 0;  // the teller of nodes that named themselves
  static constexpr std::size_t kMostTellers = 16;
  static constexpr std::size_t kSpares = 32;  // for each

  // It keeps `capacity` contacts and as many callers, and half as many rumours from each teller.
  AddressBook(const Key& key, std::size_t capacity);

  const Key& key() const { return key_; }
  Rank rank_of(const NetAddress& address) const;

  void hear(Time now, const NetAddress& teller, std::span<const NetAddress> addresses);
  // A node that dialled us from `caller` says where it listens.
  void hear_caller(Time now, const NetAddress& caller, NetAddress claimed);
  std::span<const Bucket> buckets() const { return buckets_; }
  // The next spare that is no contact, from each teller in turn. `place` starts at 0, and is moved past it.
  std::optional<Rumour> next_spare(Time now, std::size_t& place) const;
  // The three steps of trying a rumour. An address that answers has proved it, whoever told of it.
  void charge(Time now, Rank teller);
  void disprove(Time now, const NetAddress& address, std::optional<Rank> teller);
  // Nothing if it is banned, or another address holds its group.
  Contact* prove(Time now, const NetAddress& address, std::optional<Rank> teller);

  // By rank.
  std::span<Contact> contacts() { return contacts_; }
  std::span<const Contact> contacts() const { return contacts_; }
  Contact* find(const NetAddress& address);
  // A new contact must rank below this to be kept for long.
  Rank bar() const { return contacts_.size() < capacity_ ? kWorstRank : contacts_.back().rank; }
  void forget(const NetAddress& address);
  void ban(const NetAddress& address, Time until);

  // Up to `count` contacts that were up when last tried, drawn at random, that `asker` may be told of.
  std::vector<NetAddress> sample(std::size_t count, const NetAddress& asker, Random& random) const;

 private:
  Bucket* bucket_of(Rank teller);
  void add(Time now, Bucket& bucket, const std::vector<Rumour>& heard, std::size_t most);
  bool is_news(Time now, const Rumour& rumour) const;

  Key key_;
  std::size_t capacity_;
  std::vector<Contact> contacts_;
  std::vector<Bucket> buckets_;  // the callers', and then the tellers' from the longest silent on
  BanList banned_;
  BanList false_callers_;  // by group
};

}  // namespace larkspur
