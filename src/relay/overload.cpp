#include "relay/overload.hpp"

namespace larkspur {
namespace {

// It takes this many to say what wallets did before the rate rose.
std::size_t periods_kept() { return tuning::kUsualSpread / tuning::kOverloadPeriod + 1; }

}  // namespace

void Overload::found_idle() {
  if (periods_.size() < periods_kept())
    periods_.insert(periods_.begin(), periods_kept() - periods_.size(), {});
}

void Overload::review(Time now, std::uint64_t deliveries, std::ptrdiff_t heard) {
  if (now - measured_at_ < tuning::kOverloadPeriod) return;
  if (now - measured_at_ > tuning::kFreeze) periods_.clear();  // the wallets may have changed meanwhile
  const double seconds = std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count();
  const double load = static_cast<double>(deliveries - std::exchange(deliveries_, deliveries)) / seconds /
                      static_cast<double>(settings_.overload_per_second);
  periods_.push_back({load, static_cast<double>(std::exchange(submitted_, 0)) / seconds});
  excess_ = std::clamp(excess_ + (load - 1) * seconds, 0.0, tuning::kOverloadBurst);
  if (!cap_ || 2 * heard > cap_->heard) in_touch_at_ = now;
  cut_off_ = in_touch_at_ < now && now - in_touch_at_ < tuning::kPromisedCatchUp;
  if (periods_.size() < 2) return;
  const bool just_started = periods_.size() <= periods_kept();
  if (!cap_ && (just_started || excess_ == 0)) {
    calm_at_ = now;
    calm_demand_ = std::max(periods_[0].demand, periods_[1].demand);
  }
  // A change takes a while to show in the pools.
  if (!cap_ || cap_->rate > cap_->demand || now - cap_->set_at >= tuning::kUsualSpread) adjust(now, heard);
  if (!just_started) periods_.erase(periods_.begin());
}

void Overload::adjust(Time now, std::ptrdiff_t heard) {
  const Period& last = periods_.back();
  const Period& before = periods_[periods_.size() - 2];
  const auto [least, most] = std::minmax(last.load, before.load);
  const bool lasting = cap_ && std::ranges::min(periods_, {}, &Period::load).load > tuning::kOverloadGone;
  const bool over = least > 1 && (lasting || excess_ >= tuning::kOverloadBurst);
  if (!over && now - refused_at_ > tuning::kUsualSpread) cap_.reset();
  // A fault lowers the rate too, and its nodes will have to fetch whatever is let in meanwhile.
  if (most >= tuning::kOverloadRelief) busy_at_ = now;
  const bool eased = most < tuning::kOverloadGone || now - busy_at_ > tuning::kPromisedSpread;
  if (!over && (!cap_ || !eased || cut_off_)) return;

  const double demand = (last.demand + before.demand) / 2;
  const double share = tuning::kOverloadAim / std::max(last.load, tuning::kOverloadGone / 16);
  const double rate = std::min(cap_ ? cap_->rate : demand, demand) * share;
  const double steady = now - calm_at_ < tuning::kPromisedSpread ? tuning::kSteadyWallets * calm_demand_ : 0;
  busy_at_ = now;
  excess_ = 0;
  cap_ = {std::max({rate, steady, tuning::kLeastWalletRate}), demand, heard, now};
}

bool Overload::admit(Time now) {
  ++submitted_;
  if (!cap_ || periods_.back().demand < (cap_->rate + cap_->demand) / 2) return true;
  const double rate =
      cut_off_ && now - refused_at_ < tuning::kUsualSpread ? tuning::kLeastWalletRate : cap_->rate;
  if (pace_.take(now, std::chrono::duration_cast<Duration>(1s / rate), tuning::kWalletBurst)) return true;
  refused_at_ = now;
  return false;
}

}  // namespace larkspur
