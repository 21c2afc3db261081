#include "relay/overload.hpp"

namespace larkspur {

void Overload::review(Time now, std::uint64_t deliveries, std::ptrdiff_t heard) {
  if (now - measured_at_ < tuning::kOverloadPeriod) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count();
  const double load = static_cast<double>(deliveries - std::exchange(deliveries_, deliveries)) / seconds /
                      static_cast<double>(settings_.overload_per_second);
  periods_.push_back({load, static_cast<double>(std::exchange(submitted_, 0)) / seconds});
  excess_ = std::clamp(excess_ + (load - 1) * seconds, 0.0, tuning::kOverloadBurst);
  if (periods_.size() < 2) return;
  const bool just_started = std::ssize(periods_) <= tuning::kUsualSpread / tuning::kOverloadPeriod + 1;
  if (just_started || (excess_ == 0 && !cap_)) {
    calm_at_ = now;
    calm_demand_ = std::max(periods_[0].demand, periods_[1].demand);
  }
  // A change takes a while to show in the pools.
  if (!cap_ || now - cap_->set_at >= tuning::kUsualSpread) adjust(now, heard);
  if (!just_started) periods_.erase(periods_.begin());
}

void Overload::adjust(Time now, std::ptrdiff_t heard) {
  const Period& last = periods_.back();
  const Period& before = periods_[periods_.size() - 2];
  const auto [least, most] = std::minmax(last.load, before.load);
  const bool lasting =
      std::ranges::all_of(periods_, [](const Period& period) { return period.load > tuning::kOverloadGone; });
  const bool over = least > 1 && ((cap_ && lasting) || excess_ >= tuning::kOverloadBurst);
  if (!over && now - refused_at_ > tuning::kUsualSpread) cap_.reset();
  // A fault lowers the rate too, and its nodes will have to fetch whatever is let in meanwhile.
  if (most >= tuning::kOverloadRelief) busy_at_ = now;
  const bool eased = most < tuning::kOverloadGone || now - busy_at_ > tuning::kPromisedSpread;
  if (!over && !(cap_ && eased && 2 * heard > cap_->heard)) return;

  const double demand = (last.demand + before.demand) / 2;
  const double rate = std::min(cap_ ? cap_->rate : demand, demand) * tuning::kOverloadAim /
                      std::max(last.load, tuning::kOverloadGone / 16);
  const double steady = now - calm_at_ < tuning::kPromisedSpread ? tuning::kSteadyWallets * calm_demand_ : 0;
  busy_at_ = now;
  excess_ = 0;
  cap_ = {std::max({rate, steady, tuning::kLeastWalletRate}), demand, heard, now};
}

bool Overload::admit(Time now) {
  ++submitted_;
  if (!cap_ || periods_.back().demand < (cap_->rate + cap_->demand) / 2) return true;
  if (pace_.take(now, std::chrono::duration_cast<Duration>(1s / cap_->rate), tuning::kWalletBurst))
    return true;
  refused_at_ = now;
  return false;
}

}  // namespace larkspur
