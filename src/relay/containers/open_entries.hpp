// How many open entries the pool has for each expiry minute, and where in its log they begin. A whole tally
// is laid out by this, and reads nothing before that place.
#pragma once

#include <boost/container/flat_map.hpp>

#include "larkspur/pool.hpp"
#include "relay/containers/prefetch.hpp"

namespace larkspur {

class OpenEntries {
 public:
  struct InMinute {
    std::size_t count = 0;
    Position first = 0;  // none lies before this
  };

  explicit OpenEntries(const Pool& pool) {
    scan(pool, pool.begin(), pool.end(), [&](Position position, const PoolEntry& entry) {
      if (entry.fate == Fate::kOpen) add(position, entry.expiry);
      return true;
    });
  }

  void add(Position position, Minute expiry) {
    InMinute& minute = minutes_[expiry];
    if (minute.count++ == 0 || position < minute.first) minute.first = position;
  }
  void remove(Minute expiry) {
    if (--minutes_[expiry].count == 0) minutes_.erase(expiry);
  }
  void expire(Minute minute) { minutes_.erase(minutes_.begin(), minutes_.upper_bound(minute)); }

  const boost::container::flat_map<Minute, InMinute>& minutes() const { return minutes_; }
  // No open entry lies before this, and it is no later than `end`.
  Position begin(Position end) const {
    for (const auto& [expiry, minute] : minutes_) end = std::min(end, minute.first);
    return end;
  }
  void prefetch() const {
    if (!minutes_.empty()) prefetch_one(*minutes_.rbegin());
  }

 private:
  boost::container::flat_map<Minute, InMinute> minutes_;
};

}  // namespace larkspur
