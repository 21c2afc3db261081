#include "relay/overload_floor.hpp"

namespace larkspur {

OverloadFloor::OverloadFloor(Time now, const Settings& settings)
    : floor_(tuning::kOverloadFloor * static_cast<double>(settings.overload_per_second)),
      knows_wallets_from_(now + tuning::kGettingToKnow),
      calm_at_(now) {}

void OverloadFloor::review(Time now, Duration period, const Load& load) {
  // A network that has all but stopped shows no high rate, but is offered at least what we take.
  const double rate = std::max(load.network, load.taken);
  excess_ = std::clamp(excess_ + (rate / floor_ - 1) * in_seconds(period), 0.0, tuning::kOverloadBurst);

  offered_.push({now, load.offered});
  while (now - offered_.front().first > tuning::kUsualSpread) offered_.pop();
  // The wallets may have changed during a freeze.
  if (period > tuning::kFreeze) knows_wallets_from_ = now + tuning::kGettingToKnow;
  const bool calm = !load.refuses && (excess_ < tuning::kOverloadBurst / 2 || now < knows_wallets_from_);
  if (calm) {
    calm_at_ = now;
    calm_offered_ = offered_.front().second;
  }
  exceeded_ = !calm && excess_ == tuning::kOverloadBurst;

  crowded_ = excess_ > 0 && load.sure_lag >= (crowded_ ? tuning::kUsualLag : tuning::kCrowdedLag);
  share_ = load.returning * floor_ / std::max({load.network, load.returning, floor_ / 4});
  const bool spares_steady = now - calm_at_ < tuning::kPromisedSpread && load.sure_lag < tuning::kDireLag;
  assured_ = std::max({load.stuck ? 0 : share_, spares_steady ? tuning::kSteadyWallets * calm_offered_ : 0,
                       crowded_ ? 0 : tuning::kLeastWalletRate});
}

double OverloadFloor::burst() const {
  const double least =
      crowded_ ? std::clamp<double>(assured_, 1, tuning::kWalletBurst) : tuning::kWalletBurst;
  return std::max(least, assured_ * in_seconds(tuning::kPulseInterval));
}

}  // namespace larkspur
