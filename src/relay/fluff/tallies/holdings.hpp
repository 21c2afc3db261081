// Which of our entries one peer is known to hold, as of its last finished round. A shop's count waits for
// this: see relay/vouching/vouchers.hpp.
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

  // The peer holds all before `checked` but `lacks`, and also `accounted`.
  void round_finished(Time asked_at, Position checked, const PositionSet& accounted,
                      const PositionSet& lacks) {
    if (PositionSet gained = lacks_.without(lacks); !gained.empty())
      late_.push({asked_at, std::move(gained)});
    while (!late_.empty() && late_.front().first < asked_at - tuning::kBreakRemembered) late_.pop();
    checked_ = checked;
    accounted_ = accounted;
    lacks_ = lacks;
    all_before_ = std::min(checked, lacks.first());
    for (const auto& [at, gained] : late_) all_before_ = std::min(all_before_, gained.first());
  }

  // `since` is `kLongAgo` for every position before this.
  Position all_before() const { return all_before_; }
  const PositionSet& lacks() const { return lacks_; }
  // `kNever` if it is not known to hold it, and `kLongAgo` unless a recent round found it lacking.
  Time since(Position position) const {
    if (position < checked_ ? lacks_.contains(position) : !accounted_.contains(position)) return kNever;
    Time since = kLongAgo;
    for (const auto& [at, gained] : late_) since = gained.contains(position) ? at : since;
    return since;
  }

 private:
  using Ids = boost::unordered_flat_set<wire::LongId, SaltedHasher>;

  std::size_t generation_;
  Ids newer_;
  Ids older_;
  Position checked_ = 0;
  Position all_before_ = 0;
  PositionSet accounted_;
  PositionSet lacks_;
  Fifo<std::pair<Time, PositionSet>> late_;  // what each recent round showed that the one before did not
};

}  // namespace larkspur
