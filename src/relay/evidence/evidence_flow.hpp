// Whether evidence is coming in so fast that more may be queued behind it, here or at any node before this
// one.
//
// No node can see another's queue, but what leaves that queue goes on to every node that holds the entries.
// So each of those sees a steady flow, and withholds its shops' counts by itself. It needs no peer's word.
//
// Only checked and urgent pieces count, since no others hold one up. Offers prove nothing, so a peer can't
// stop a count by making or withholding them.
#pragma once

#include <algorithm>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class EvidenceFlow {
 public:
  void news_came(Time now, std::size_t bytes) {
    extend(now, tuning::kPaceOfQueuedEvidence * static_cast<std::int64_t>(bytes));
  }
  // An offer must wait, since the node is checking as many pieces as it can.
  void checks_ran_out(Time now) { extend(now, tuning::kLongestPauseInEvidence); }
  bool is_flood(Time now) const { return now < ends_at_ && now - began_at_ >= tuning::kFloodOfEvidence; }

 private:
  void extend(Time now, Duration by) {
    if (now >= ends_at_) began_at_ = ends_at_ = now;
    ends_at_ = std::min(ends_at_ + by, now + tuning::kLongestPauseInEvidence);
  }

  Time began_at_ = kLongAgo;
  Time ends_at_ = kLongAgo;
};

}  // namespace larkspur
