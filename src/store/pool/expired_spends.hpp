// Which conflict keys of which senders had an entry that has lately expired: see `Pool::last_expired`.
//
// Each is known by its spend tag, the 64 keyed bits that `PoolIndex` already holds, so expiry reads no disk.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <ranges>

#include "larkspur/pool.hpp"

namespace larkspur::store {

class ExpiredSpends {
 public:
  void add(std::uint64_t tag, Minute expiry) { tags_[expiry].insert(tag); }

  // The latest expiry with this tag, or 0.
  Minute latest(std::uint64_t tag) const {
    for (const auto& [expiry, tags] : std::views::reverse(tags_)) {
      if (tags.contains(tag)) return expiry;
    }
    return 0;
  }

  // Forgets those that no longer count as rivals in this minute.
  void expire(Minute minute) {
    std::erase_if(tags_, [&](const auto& each) { return !counts_as_rival(each.first, minute); });
  }

 private:
  std::map<Minute, boost::unordered_flat_set<std::uint64_t>> tags_;  // by expiry
};

}  // namespace larkspur::store
