// When a node visits addresses in its book. A visit is a connection that ends after one answer.
//
// Every node fetches addresses, often at first and then rarely. A public node also sends feelers, which check
// the addresses that it will pass on.
#pragma once

#include "peers/dial_search.hpp"

namespace larkspur {

class VisitSchedule {
 public:
  // `born` is when the node's age was zero.
  VisitSchedule(Time now, Time born, bool listens);

  // The caller must dial what this returns.
  std::optional<DialAttempt> next(DialSearch& search);
  void fetch_answered(Time now, Random& random);
  void fetch_failed(Time now);
  Time next_feeler_at() const { return feelers_.ready_at(); }

 private:
  static std::optional<DialAttempt> choose(DialSearch& search, DialAttempt::Kind kind);

  RateLimiter feelers_;
  Time born_;
  Time fetch_at_;
  bool listens_;
};

}  // namespace larkspur
