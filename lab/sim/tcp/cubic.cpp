#include "lab/sim/tcp/cubic.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

constexpr double kCubicScale = 0.4;
constexpr double kCubicDecrease = 0.7;
// The growth for each round trip at which it shares a path evenly with Reno.
constexpr double kRenoGrowth = 3 * (1 - kCubicDecrease) / (1 + kCubicDecrease);

}  // namespace

void Cubic::acknowledged(const AckNews& news) {
  const Duration since_last = news.now - std::exchange(last_ack_, news.now);
  if (queue_is_growing(news)) state_.slow_start_until = std::min(state_.slow_start_until, state_.window);
  if (news.repair == Repair::kFast || !news.window_was_full) return;
  State& it = state_;
  const auto arrived = static_cast<double>(news.arrived);
  if (it.window < it.slow_start_until) {
    it.window = std::min(it.window + arrived, it.slow_start_until);
    return begin_growth();
  }
  it.growing_for += since_last;
  const double plateau_after = std::cbrt(std::max(0.0, it.plateau - it.window_after_loss) / kCubicScale);
  const double ahead = to_seconds(it.growing_for + news.round_trip.value_or(Duration{})) - plateau_after;
  const double target = std::max(it.plateau, it.window_after_loss) + kCubicScale * std::pow(ahead, 3);
  it.reno_window += kRenoGrowth * arrived / it.window;
  it.window += arrived * std::clamp(target - it.window, 0.0, it.window / 2) / it.window;
  it.window = std::max(it.window, it.reno_window);
}

bool Cubic::queue_is_growing(const AckNews& news) {
  constexpr int kSamples = 8;
  constexpr double kLeastWindow = 16;
  if (!news.round_trip) return false;
  least_round_trip_ = std::min(least_round_trip_, *news.round_trip);
  const Duration margin = std::clamp<Duration>(least_round_trip_ / 8, 4ms, 16ms);
  slow_samples_ = *news.round_trip > least_round_trip_ + margin ? slow_samples_ + 1 : 0;
  return slow_samples_ >= kSamples && state_.window >= kLeastWindow;
}

void Cubic::lost(Repair repair) {
  before_loss_ = state_;
  State& it = state_;
  // A window that keeps falling gives way to a newcomer.
  it.plateau = it.window < it.plateau ? it.window * (1 + kCubicDecrease) / 2 : it.window;
  it.window = it.slow_start_until = std::max(2.0, it.window * kCubicDecrease);
  if (repair == Repair::kAfterTimeout) {
    it.window = 1;
    it.plateau = 0;
  }
  begin_growth();
}

void Cubic::resumed(Duration now, std::int64_t timeouts) {
  last_ack_ = now;
  State& it = state_;
  if (timeouts == 0 || it.window <= kFirstWindow) return;
  it.slow_start_until = std::max(it.slow_start_until, 0.75 * it.window);
  it.window = std::max<double>(kFirstWindow, it.window / std::exp2(static_cast<double>(timeouts)));
  begin_growth();
}

void Cubic::begin_growth() {
  state_.growing_for = {};
  state_.window_after_loss = state_.reno_window = state_.window;
}

}  // namespace larkspur::lab
