#include "relay/overload.hpp"

#include <numeric>

namespace larkspur {
namespace {

constexpr Duration kMeasureEvery = 1s;
// A burst, or the rush after a pause, is over by then; and a cut takes about as long to show in the pools.
constexpr std::size_t kMeasurements = 3;
// As shares of the rate that counts as overload: what the cuts aim at, and where they end.
constexpr double kAim = 0.6;
constexpr double kRelief = 0.53;
constexpr double kLeastCap = 20;
constexpr int kBurst = 64;

}  // namespace

void Overload::review(Time now, std::uint64_t deliveries) {
  if (now - measured_at_ < kMeasureEvery) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count();
  const double rate = static_cast<double>(deliveries - std::exchange(deliveries_, deliveries)) / seconds;
  const double own_rate = static_cast<double>(std::exchange(admitted_, 0)) / seconds;
  const double load = rate / static_cast<double>(settings_.overload_per_second);

  loads_.push_back(load);
  if (loads_.size() > kMeasurements) loads_.erase(loads_.begin());
  if (loads_.size() < kMeasurements) return;
  if (std::ranges::min(loads_) > 1) {
    cap_ = std::max(cap_.value_or(own_rate) * kAim / load, kLeastCap);
    loads_.clear();
  } else if (std::reduce(loads_.begin(), loads_.end()) < kRelief * kMeasurements) {
    cap_.reset();  // by the mean, or short bursts could keep the cap on
  }
}

bool Overload::admit(Time now) {
  if (cap_ && !pace_.take(now, std::chrono::duration_cast<Duration>(1s / *cap_), kBurst)) return false;
  ++admitted_;
  return true;
}

}  // namespace larkspur
