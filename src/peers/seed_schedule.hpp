// When a node visits each of its seeds, the addresses that its operator gave it to start from.
//
// It visits them at once if it has no address book, and keeps trying while it has no link. After that it
// returns ever more rarely.
#pragma once

#include "peers/dial_search.hpp"

namespace larkspur {

class SeedSchedule {
 public:
  // `born` is when the node's age was zero.
  SeedSchedule(Time now, Time born, std::size_t seeds, bool listens, bool has_book);

  // The caller must dial what this returns, and report `finished` and then `answered` or `failed`.
  std::optional<DialAttempt> next(DialSearch& search);
  void finished(Time now, std::size_t seed, Random& random);
  void answered(std::size_t seed);
  void failed(Time now, std::size_t seed, DialFailure failure);

 private:
  struct Seed {
    bool dialling = false;
    bool wanted = true;           // it has not answered yet, and the node had no book
    bool busy = false;            // it was more than absent at its last failure
    std::uint8_t failures = 0;    // in a row
    std::uint8_t times_busy = 0;  // of those
    Time tried_at = kLongAgo;
    Time dialled_at{};
    Time missing_since{};  // the first of those failures
    double jitter = 1;
  };

  Time next_dial_at(const Seed& seed, const DialTable& table) const;

  std::vector<Seed> seeds_;
  RateLimiter dials_;
  Time born_;
  bool listens_;
};

}  // namespace larkspur
