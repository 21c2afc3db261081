// A payer's cap on unsettled bytes, which grows as its payments are confirmed.
#pragma once

#include <algorithm>

#include "lab/judge/deadlines/occupancy.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {

class EarnedCap {
 public:
  // `confirmed` has a time for each of its payments that was, in any order.
  EarnedCap(std::size_t allowance, std::vector<Duration> confirmed) : allowance_(allowance) {
    std::ranges::sort(confirmed);
    for (std::size_t count = kPaymentsPerAllowance;
         count <= confirmed.size() && earned_at_.size() + 1 < kMostAllowances; count += kPaymentsPerAllowance)
      earned_at_.push_back(confirmed[count - 1]);
  }

  std::size_t at(Duration time) const {
    return allowance_ *
           (1 + static_cast<std::size_t>(std::ranges::lower_bound(earned_at_, time) - earned_at_.begin()));
  }
  // When these entries are more than it, as for `Occupancy`.
  std::vector<Span> exceeded_by(std::vector<std::pair<Span, std::size_t>> entries) const {
    for (const Duration earned : earned_at_) entries.emplace_back(Span{Duration{}, earned}, allowance_);
    return Occupancy(entries).above(allowance_ * (1 + earned_at_.size()));
  }

 private:
  std::size_t allowance_;
  std::vector<Duration> earned_at_;  // each further allowance
};

}  // namespace larkspur::lab
