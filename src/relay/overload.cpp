#include "relay/overload.hpp"

namespace larkspur {

Overload::Overload(Time now, const Settings& settings)
    : floor_(tuning::kOverloadFloor * static_cast<double>(settings.overload_per_second)),
      measured_at_(now),
      knows_wallets_from_(now + tuning::kGettingToKnow),
      calm_at_(now) {}

bool Overload::measure(Time now, Duration period, double network_rate) {
  demand_.add(static_cast<double>(std::exchange(submitted_, 0)), period);
  taken_.add(static_cast<double>(std::exchange(admitted_, 0)), period);
  excess_ =
      std::clamp(excess_ + (network_rate / floor_ - 1) * in_seconds(period), 0.0, tuning::kOverloadBurst);

  demands_.push({now, demand_.per_second()});
  while (now - demands_.front().first > tuning::kUsualSpread) demands_.pop();
  // The wallets may have changed during a freeze.
  if (period > tuning::kFreeze) knows_wallets_from_ = now + tuning::kGettingToKnow;
  const bool refuses = now - refused_at_ < tuning::kOverloadPeriod;
  if (refuses || (excess_ >= tuning::kOverloadBurst / 2 && now >= knows_wallets_from_))
    return excess_ == tuning::kOverloadBurst;
  calm_at_ = now;
  calm_demand_ = demands_.front().second;
  return false;
}

double Overload::least_rate(Time now, double network_rate, bool may_rise) const {
  double share = taken_.per_second() * floor_ / std::max(network_rate, floor_ / 4);
  if (!may_rise) share = std::min(share, cap_->allowed);
  const double steady = now - calm_at_ < tuning::kPromisedSpread ? tuning::kSteadyWallets * calm_demand_ : 0;
  return is_dire() ? share : std::max({share, steady, tuning::kLeastWalletRate});
}

void Overload::review(Time now, const Signs& signs) {
  const Duration period = now - std::exchange(measured_at_, now);
  // A network that has all but stopped shows no high rate, but is offered at least what we take.
  const double rate = std::max(signs.network_rate, taken_.per_second());
  const bool overloaded = measure(now, period, rate) && signs.network_lag >= tuning::kTooMuchLag;
  if (!overloaded && now - refused_at_ > tuning::kUsualSpread) cap_.reset();
  if (overloaded && !cap_) cap_ = Cap{taken_.per_second(), taken_.per_second()};
  if (!cap_) return spell_.reset();

  if (!signs.cut_off) in_touch_at_ = now;
  const bool cut_off = signs.cut_off && now - in_touch_at_ < tuning::kPromisedCatchUp;
  const bool begins = !spell_ && signs.network_lag >= tuning::kTooMuchLag;
  if (signs.network_lag >= tuning::kUsualLag) {
    cut(now, period, signs.network_lag);
  } else if (!cut_off) {
    ease(now, period);
  }
  if (spell_)
    spell_->is_dire =
        excess_ > 0 && (spell_->is_dire || std::min(signs.own_lag, signs.network_lag) >= tuning::kDireLag);
  // A node that lags or is cut off sees too low a rate.
  const bool may_rise = !cut_off && signs.own_lag < tuning::kTooMuchLag;
  cap_->allowed = std::max(cap_->rate, least_rate(now, rate, may_rise));
  if (!spell_) cap_->rate = cap_->allowed;
  cap_->shut = cut_off && demand_.per_second() > tuning::kSteadyWallets * cap_->allowed;
  if (begins && demand_.per_second() > cap_->allowed) {
    // They have had that much of their burst. A steady wallet is over its rate by chance, and only a little.
    const double had = (demand_.per_second() - cap_->allowed) * in_seconds(tuning::kLagShows);
    credit_ = std::max(0.0, tuning::kWalletBurst - had);
    credited_at_ = now;
  }
}

void Overload::cut(Time now, Duration period, Duration lag) {
  if (!spell_ && cap_->eased_from != kNever) {
    cap_->rate *= 1 - tuning::kTrimming * in_seconds(period);
    cap_->growth = tuning::kSlowestEasing;
    cap_->eased_from = now;
  }
  if (lag < tuning::kTooMuchLag) return;
  if (!spell_) {
    spell_ = {now - tuning::kLagShows, taken_.per_second() * in_seconds(tuning::kLagShows)};
    cap_->rate = tuning::kFirstCut * std::min(cap_->rate, taken_.per_second());
  }
  const Duration grown = std::max(lag - spell_->worst_lag, Duration{});
  spell_->worst_lag += grown;
  cap_->rate /= std::exp2(1.0 * grown / tuning::kLagHalves + 1.0 * period / tuning::kLastingLagHalves);
}

void Overload::ease(Time now, Duration period) {
  Cap& cap = *cap_;
  if (const auto spell = std::exchange(spell_, std::nullopt)) {
    cap.rate = spell->admitted / in_seconds(now - spell->began_at);
    cap.eased_from = now;
  }
  // What the network can carry may have grown.
  if (now - cap.eased_from > tuning::kPromisedCatchUp) cap.growth = tuning::kQuickestEasing;
  cap.rate *= 1 + cap.growth * in_seconds(period);
}

bool Overload::admit(Time now) {
  ++submitted_;
  if (cap_) {
    const double rate = cap_->shut ? tuning::kLeastWalletRate : cap_->allowed;
    const double at_once =
        std::max<double>(is_dire() ? 1 : tuning::kWalletBurst, rate * in_seconds(tuning::kPulseInterval));
    credit_ = std::min(credit_ + rate * in_seconds(now - std::exchange(credited_at_, now)), at_once);
    if (credit_ < 1) {
      refused_at_ = now;
      return false;
    }
    --credit_;
  }
  ++admitted_;
  if (spell_) ++spell_->admitted;
  return true;
}

}  // namespace larkspur
