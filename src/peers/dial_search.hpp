// One search for something to dial. It gives the schedules what they all read, and remembers the earliest
// time that any of them was waiting for.
#pragma once

#include "peers/dial_table.hpp"

namespace larkspur {

struct DialSearch {
  Time now;
  const AddressBook& book;
  const DialTable& table;
  Time retry_at = kNever;  // when a search that found nothing is worth repeating

  bool has_come(Time time) {
    if (time > now) retry_at = std::min(retry_at, time);
    return time <= now;
  }

  // The best new address that ranks below `bar`. With `needs_credit`, its source must have credit left.
  std::optional<DialAttempt> best_new(DialAttempt::Kind kind, Rank bar, bool needs_credit) {
    std::optional<DialAttempt> best;
    for (const AddressBook::Bucket& bucket : book.buckets()) {
      for (const NewAddress& candidate : bucket.addresses) {
        if (candidate.rank >= (best ? best->rank : bar)) break;
        if (needs_credit && !has_come(bucket.credit.ready_at())) break;
        if (!table.is_dialling(candidate.rank))
          best = DialAttempt{kind, candidate.rank, candidate.address, bucket.source};
      }
    }
    return best;
  }
};

}  // namespace larkspur
