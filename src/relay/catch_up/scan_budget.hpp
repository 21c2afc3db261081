// Paces passes over the pool that strangers ask for. One costs 18 ms when the pool holds an hour's traffic,
// so a limit for each link is not enough: thirty links would take the whole thread.
#pragma once

#include "larkspur/settings.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class ScanBudget {
 public:
  explicit ScanBudget(const Settings& settings) : settings_(settings) {}

  bool allows(Time now) const { return !scans_.exceeds(now, tuning::kScansSavedUp); }
  void charge(Time now, std::uint64_t entries) {
    scans_.spend(now, Duration(entries * 1'000'000 / settings_.scanned_per_second));
  }
  // Whether a new link's first pass may go ahead of the budget. Nearly always, but hanging up and dialling
  // again must not be a way round it.
  bool welcomes_newcomer(Time now) {
    return newcomers_.take(now, tuning::kNewcomerInterval, tuning::kAllLinks);
  }

 private:
  const Settings& settings_;
  TokenBucket scans_;
  TokenBucket newcomers_;
};

}  // namespace larkspur
