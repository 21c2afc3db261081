#include "relay/overload.hpp"

#include <numeric>

namespace larkspur {

void Overload::review(Time now, std::uint64_t deliveries) {
  if (now - measured_at_ < tuning::kOverloadPeriod) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count();
  const double rate = static_cast<double>(deliveries - std::exchange(deliveries_, deliveries)) / seconds;
  const double own_rate = static_cast<double>(std::exchange(admitted_, 0)) / seconds;
  const double load = rate / static_cast<double>(settings_.overload_per_second);

  loads_.push_back(load);
  if (loads_.size() > tuning::kOverloadPeriods) loads_.erase(loads_.begin());
  if (loads_.size() < tuning::kOverloadPeriods) return;
  if (std::ranges::min(loads_) > 1) {
    cap_ = std::max(cap_.value_or(own_rate) * tuning::kOverloadAim / load, tuning::kLeastWalletRate);
    loads_.clear();
  } else if (std::reduce(loads_.begin(), loads_.end()) < tuning::kOverloadRelief * tuning::kOverloadPeriods) {
    cap_.reset();  // by the mean, or short bursts could keep the cap on
  }
}

bool Overload::admit(Time now) {
  if (cap_ && !pace_.take(now, std::chrono::duration_cast<Duration>(1s / *cap_), tuning::kWalletBurst))
    return false;
  ++admitted_;
  return true;
}

}  // namespace larkspur
