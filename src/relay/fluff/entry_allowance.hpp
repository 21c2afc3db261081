// How often a peer may bring up the entries of our pool: by offering them, or by asking for them.
//
// An honest peer does that about once for each entry, so the allowance grows with the pool and not with the
// clock. No rate of traffic and no size of backlog runs it out, and saying the same things over again does.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

class EntryAllowance {
 public:
  // False, and nothing is left, if `count` is more than there was.
  bool spend(Time now, const Pool& pool, const Settings& settings, std::size_t count) {
    // What we have settled is still news to a peer whose chain lags.
    if (count > left_) earn(now, pool, settings.chain_ledger ? pool.end() - pool.begin() : pool.count());
    const bool enough = count <= left_;
    left_ = enough ? left_ - count : 0;
    return enough;
  }

 private:
  void earn(Time now, const Pool& pool, std::size_t entries) {
    const auto by_time = (now - earned_at_) / tuning::kMentionInterval;
    const std::size_t earned = tuning::kMentionsOfOneEntry * (pool.end() - earned_through_) + by_time;
    left_ = std::min(left_ + earned, tuning::kMentionsOfOneEntry * entries + tuning::kEntriesInFlight);
    earned_at_ += by_time * tuning::kMentionInterval;
    earned_through_ = pool.end();
  }

  std::size_t left_ = 0;
  Position earned_through_ = 0;
  Time earned_at_ = kLongAgo;
};

}  // namespace larkspur
