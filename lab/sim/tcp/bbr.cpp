#include "lab/sim/tcp/bbr.hpp"

#include <algorithm>

#include "lab/sim/stage/segment.hpp"

namespace larkspur::lab {
namespace {

constexpr double kStartupGain = 2.885;  // 2 / ln 2, which doubles the rate in each round trip
constexpr std::array kCycleGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
constexpr Packets kLeastWindow = 4;
constexpr Duration kRoundTripKept = 10s;
constexpr Duration kRoundTripProbe = 200ms;
constexpr Duration kLongestBunch = 100ms;
// From this pace on, the kernel sends packets in pairs.
constexpr double kPairsFromBytesASecond = 150'000;

}  // namespace

void Bbr::RecentMost::note(std::int64_t round, double value) {
  if (round != round_) {
    for (round_ = std::max(round_, round - std::ssize(by_round_)); round_ < round;)
      by_round_[static_cast<std::size_t>(++round_) % by_round_.size()] = 0;
    most_ = std::ranges::max(by_round_);
  }
  double& of_round = by_round_[static_cast<std::size_t>(round) % by_round_.size()];
  of_round = std::max(of_round, value);
  most_ = std::max(most_, value);
}

void Bbr::acknowledged(const AckNews& news) {
  const bool new_round = news.packets_a_second && news.delivered_before >= round_ends_at_;
  if (new_round) {
    ++round_;
    round_ends_at_ = news.delivered;
    conserving_ = false;
  }
  if (news.packets_a_second && (!news.short_of_data || *news.packets_a_second >= rate_.get()))
    rate_.note(round_, *news.packets_a_second);
  measure_bunching(news);
  follow_cycle(news);
  leave_startup(news, new_round);
  measure_round_trip(news, new_round);
  set_pace(pacing_gain());
  set_window(news);
  resumed_ = resumed_ && news.arrived == 0;
}

double Bbr::pacing_gain() const {
  if (mode_ == Mode::kStartup) return kStartupGain;
  if (mode_ == Mode::kDrain) return 1 / kStartupGain;
  return mode_ == Mode::kProbeRate ? kCycleGains[phase_] : 1;
}

Packets Bbr::path_holds(double gain) const {
  if (round_trip_ == kForever) return kFirstWindow;
  const auto product = static_cast<Packets>(std::ceil(gain * rate_.get() * to_seconds(round_trip_)));
  // Some more wait in the kernels at both ends, and a probe for more rate needs two on a short path.
  const Packets at_the_ends = pace_ < kPairsFromBytesASecond ? 3 : 6;
  const Packets probing = mode_ == Mode::kProbeRate && phase_ == 0 ? 2 : 0;
  return (product + at_the_ends + 1) / 2 * 2 + probing;
}

void Bbr::measure_bunching(const AckNews& news) {
  if (!news.packets_a_second) return;
  double expected = rate_.get() * to_seconds(news.now - bunch_began_);
  if (static_cast<double>(in_bunch_) <= expected) {
    bunch_began_ = news.now;
    in_bunch_ = 0;
    expected = 0;
  }
  in_bunch_ += news.arrived;
  bunch_.note(round_, std::min(static_cast<double>(in_bunch_) - expected, static_cast<double>(window_)));
}

void Bbr::follow_cycle(const AckNews& news) {
  if (mode_ != Mode::kProbeRate) return;
  const double gain = kCycleGains[phase_];
  bool done = news.now - phase_began_ > round_trip_;
  if (gain > 1) done = done && (news.lost > 0 || news.in_flight_before >= path_holds(gain));
  if (gain < 1) done = done || news.in_flight_before <= path_holds(1);
  if (!done) return;
  phase_ = (phase_ + 1) % kCycleGains.size();
  phase_began_ = news.now;
}

void Bbr::leave_startup(const AckNews& news, bool new_round) {
  if (!found_rate_ && new_round && !news.short_of_data) {
    const bool grew = rate_.get() >= 1.25 * startup_rate_;
    if (grew) startup_rate_ = rate_.get();
    flat_rounds_ = grew ? 0 : flat_rounds_ + 1;
    found_rate_ = flat_rounds_ >= 3;
  }
  if (mode_ == Mode::kStartup && found_rate_) mode_ = Mode::kDrain;
  if (mode_ == Mode::kDrain && news.in_flight <= path_holds(1)) begin_cycle(news.now);
}

void Bbr::begin_cycle(Duration now) {
  mode_ = Mode::kProbeRate;
  // Any phase but the one that drains. The clock stands in for chance.
  const auto chance = static_cast<std::size_t>(now.count()) % (kCycleGains.size() - 1);
  phase_ = (2 + chance) % kCycleGains.size();
  phase_began_ = now;
}

void Bbr::measure_round_trip(const AckNews& news, bool new_round) {
  if (round_trip_ == kForever && news.round_trip)
    pace_ = kStartupGain * kFirstWindow * Segment::kMostPayload / to_seconds(*news.round_trip);
  const bool stale = round_trip_ != kForever && news.now > round_trip_at_ + kRoundTripKept;
  if (news.round_trip && (*news.round_trip < round_trip_ || stale)) {
    round_trip_ = *news.round_trip;
    round_trip_at_ = news.now;
  }
  if (stale && !resumed_ && mode_ != Mode::kProbeRoundTrip) {
    save_window();
    mode_ = Mode::kProbeRoundTrip;
    probe_ends_at_ = kForever;
  }
  if (mode_ != Mode::kProbeRoundTrip) return;
  if (probe_ends_at_ != kForever) {
    probe_had_round_ = probe_had_round_ || new_round;
    if (probe_had_round_) end_round_trip_probe(news.now);
  } else if (news.in_flight <= kLeastWindow) {
    probe_ends_at_ = news.now + kRoundTripProbe;
    probe_had_round_ = false;
    round_ends_at_ = news.delivered;
  }
}

void Bbr::end_round_trip_probe(Duration now) {
  if (now <= probe_ends_at_) return;
  round_trip_at_ = now;
  window_ = std::max(window_, saved_window_);
  mode_ = Mode::kStartup;
  if (found_rate_) begin_cycle(now);
}

void Bbr::set_pace(double gain) {
  const double pace = 0.99 * gain * rate_.get() * Segment::kMostPayload;
  if (pace > 0 && (found_rate_ || pace > pace_)) pace_ = pace;
}

void Bbr::set_window(const AckNews& news) {
  if (news.arrived > 0) {
    window_ = std::max<Packets>(window_ - news.lost, 1);
    const Repair before = std::exchange(repair_, news.repair);
    if (repair_ == Repair::kFast && before != Repair::kFast) {
      conserving_ = true;
      round_ends_at_ = news.delivered;
      window_ = news.in_flight + news.arrived;
    } else if (repair_ == Repair::kNone && before != Repair::kNone) {
      conserving_ = false;
      window_ = std::max(window_, saved_window_);
    }

    if (conserving_) {
      window_ = std::max(window_, news.in_flight + news.arrived);
    } else if (found_rate_) {
      const auto bunch =
          static_cast<Packets>(std::min(bunch_.get(), rate_.get() * to_seconds(kLongestBunch)));
      const Packets target = path_holds(mode_ == Mode::kDrain ? kStartupGain : 2) + bunch;
      window_ = std::max(kLeastWindow, std::min(window_ + news.arrived, target));
    } else if (window_ < path_holds(kStartupGain) || news.delivered < kFirstWindow) {
      window_ = std::max(kLeastWindow, window_ + news.arrived);
    }
  }
  if (mode_ == Mode::kProbeRoundTrip) window_ = std::min(window_, kLeastWindow);
}

void Bbr::save_window() {
  const bool is_cut = repair_ != Repair::kNone || mode_ == Mode::kProbeRoundTrip;
  saved_window_ = is_cut ? std::max(saved_window_, window_) : window_;
}

void Bbr::lost(Repair repair) {
  save_window();
  if (repair != Repair::kAfterTimeout) return;
  repair_ = repair;
  conserving_ = false;
  window_ = 1;
  startup_rate_ = 0;
}

void Bbr::undo_timeout() {
  startup_rate_ = 0;
  flat_rounds_ = 0;
}

void Bbr::resumed(Duration now, std::int64_t /*timeouts*/) {
  resumed_ = true;
  bunch_began_ = now;
  in_bunch_ = 0;
  if (mode_ == Mode::kProbeRate) set_pace(1);
  if (mode_ == Mode::kProbeRoundTrip) end_round_trip_probe(now);
}

}  // namespace larkspur::lab
