// Which of our entries one peer is known to hold, as of its last finished round, and since when we know. A
// shop's count begins no earlier: see relay/vouching/vouchers.hpp.
//
// A round that showed something new is kept for as long as the pool has its entries, at about 100 bytes. What
// came late is dated exactly for a minute, and then gets the date of the last that came late. So a date may
// become later, but never earlier.
//
// A whole round shows only what is open at the peer, whose block may have come before ours. So it does not
// take back what earlier rounds have shown. A peer that sets an entry aside reports a doubt of it instead.
//
// A peer lists an entry only once. Our pool may decline it then, and take it after the next block. No later
// tally shows that entry, so the ids that were listed and not taken are remembered here. There are two
// generations of them, at about 16 bytes an id. Whoever brings more than one generation has also overrun
// `RecentRejects`, and the whole round that follows shows everything afresh.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/position_set.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class Holdings {
 public:
  Holdings(std::size_t generation, std::uint64_t salt)
      : generation_(generation), newer_(0, SaltedHasher{salt}), older_(0, SaltedHasher{salt}) {}

  void listed_and_not_taken(wire::LongId id) {
    if (newer_.size() >= generation_) {
      std::swap(older_, newer_);
      newer_.clear();
    }
    newer_.insert(id);
  }
  bool was_listed(wire::LongId id) const { return newer_.contains(id) || older_.contains(id); }

  // The peer holds all before `checked` but `lacks`, and also `accounted`. The pool begins at `begin`.
  void round_finished(Time now, Position begin, Position checked, const PositionSet& accounted,
                      const PositionSet& lacks);

  // The entries among these that the rounds so far did not find lacking, though they had got that far.
  PositionSet seemed_held(const PositionSet& entries) const;

  const PositionSet& lacks() const { return lacks_; }
  // `kNever` if it is not known to hold it.
  Time since(Position position) const;
  // `since` is at most `time` for every position before this.
  Position all_before(Time time) const;

 private:
  using Ids = boost::unordered_flat_set<wire::LongId, SaltedHasher>;
  struct Round {
    Time at;
    Position checked = 0;
    PositionSet accounted;
  };
  // Entries that one round found lacking, and the next did not.
  struct Late {
    Time at = kLongAgo;
    Position first = ~Position{0};
    PositionSet entries;
  };

  std::size_t generation_;
  Ids newer_;
  Ids older_;
  std::vector<Round> rounds_;  // in the order of both `at` and `checked`
  PositionSet lacks_;
  Position first_lacked_ = ~Position{0};
  Fifo<Late> late_;
  Late long_ago_;
};

}  // namespace larkspur
