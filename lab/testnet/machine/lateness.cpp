#include "lab/testnet/machine/lateness.hpp"

#include <algorithm>
#include <numeric>

namespace larkspur::lab {

void Lateness::add(Clock::duration late) {
  late = std::max(late, Clock::duration::zero());
  counts_[std::min<std::size_t>(late / kStep, counts_.size() - 1)].fetch_add(1, std::memory_order_relaxed);
  Clock::rep known = greatest_.load(std::memory_order_relaxed);
  while (late.count() > known && !greatest_.compare_exchange_weak(known, late.count())) {
  }
}

Clock::duration Lateness::quantile(double share) const {
  const double wanted = share * std::accumulate(counts_.begin(), counts_.end(), 0.0);
  double seen = 0;
  for (std::size_t step = 0; step + 1 < counts_.size(); ++step) {
    seen += static_cast<double>(counts_[step]);
    if (seen >= wanted) return std::min<Clock::duration>(kStep * (step + 1), greatest());
  }
  return greatest();
}

}  // namespace larkspur::lab
