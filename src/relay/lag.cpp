#include "relay/lag.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur {
namespace {

std::uint8_t as_reported(Duration lag) {
  return static_cast<std::uint8_t>(
      lag < tuning::kUsualLag ? 0 : std::min(lag, tuning::kLongestLag) / wire::Pulse::kUnit);
}

}  // namespace

void Lag::receive(Time now, PeerId peer, const wire::Pulse& pulse) {
  Peer& state = peers_[peer];
  heard_at_ = state.heard_at = now;
  const Duration period = std::chrono::milliseconds(pulse.sent_ms - state.sent_ms);
  state.sent_ms = pulse.sent_ms;
  state.undelayed = std::min(now, state.undelayed + period + period / tuning::kDelayFades);
  // A report that has had to queue is out of date, and the lag has probably grown meanwhile.
  const Duration delay = now - state.undelayed;
  const auto by_now = [&](std::uint8_t units) {
    return units == 0 ? Duration{} : units * wire::Pulse::kUnit + delay;
  };
  state.its_own = by_now(pulse.lag);
  state.reported = by_now(std::max(pulse.lag, pulse.diallers_lag));
  state.rate = pulse.rate;
  if (!context_.links.is_source(peer) || now - state.sampled_at < tuning::kPulseInterval / 2) return;
  state.sampled_at = now;
  state.behind = delay + follow_samples(now, peer, pulse.ids, period);
}

Duration Lag::follow_samples(Time now, PeerId peer, std::span<const ShortId> ids, Duration period) {
  std::vector<Sample>& lacking = peers_[peer].lacking;
  for (const ShortId id : ids)
    lacking.push_back({id, now, std::min(period, tuning::kReviewInterval) / std::ssize(ids)});
  std::erase_if(lacking, [&](const Sample& sample) {
    return now - sample.named_at > tuning::kLongestLag || context_.pool.find(sample.id) ||
           rejects_.covers(peer, wire::LongId{static_cast<std::uint32_t>(sample.id)}, false);
  });
  Duration traffic{};
  for (const Sample& sample : lacking)
    traffic += sample.stands_for * std::max(now - sample.named_at, tuning::kSampleIsLate).count() /
               tuning::kSampleIsLate.count();
  return lacking.empty() ? traffic
                         : std::min(traffic, now - lacking.front().named_at + tuning::kReviewInterval);
}

Duration Lag::follow_input(Duration period) {
  bytes_.add(static_cast<double>(std::exchange(taken_, 0)), period);
  // With less traffic, a wait might tell of the node's own wallets.
  const bool busy = 2 * fresh_entries_.per_second() > tuning::kHeavyRate || waiting_ > tuning::kMuchInput;
  const double seconds = busy ? static_cast<double>(waiting_) / std::max(bytes_.per_second(), 1.0) : 0;
  const auto waits = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  return std::min(waits, std::exchange(waited_, waits));  // one stall is no lag
}

template <typename Figure>
Figure Lag::reached_by_most(Time now, std::span<const PeerId> peers, Figure Peer::* figure,
                            const Figure* tie_break) const {
  if (now - heard_at_ > tuning::kPulseHolds) return {};
  boost::container::small_vector<Figure, tuning::kAllLinks> figures;
  for (const PeerId peer : peers) {
    if ((context_.links[peer].features & wire::kPulses) == 0) continue;
    figures.push_back(now - peers_[peer].heard_at > tuning::kPulseHolds ? Figure{} : peers_[peer].*figure);
  }
  if (tie_break != nullptr && figures.size() % 2 == 0) figures.push_back(*tie_break);
  std::ranges::sort(figures);
  return figures.empty() ? Figure{} : figures[(figures.size() - 1) / 2];
}

// Public nodes have a voice of their own, so they are left out where home nodes are the majority.
Duration Lag::of_diallers(Time now) const {
  const std::vector<PeerId>& all = context_.links.inbound();
  if (all.size() < 2) return {};
  std::vector<PeerId> at_home;
  std::ranges::copy_if(all, std::back_inserter(at_home),
                       [&](PeerId peer) { return !context_.links[peer].listens; });
  return reached_by_most(now, 2 * at_home.size() > all.size() ? at_home : all, &Peer::its_own);
}

double Lag::excess(Time now, std::uint64_t deliveries) const {
  const auto fresh = static_cast<double>(deliveries - deliveries_);
  return std::clamp(excess_ + fresh - tuning::kHeavyRate * in_seconds(now - measured_at_), 0.0,
                    tuning::kHeavyBurst);
}

void Lag::pooled(Time now, std::uint64_t deliveries) {
  if (context_.settings.listens && deadline_ == kNever && excess(now, deliveries) == tuning::kHeavyBurst)
    deadline_ = now;
}

bool Lag::seems_heavy(Time now, std::uint64_t deliveries) const {
  return deadline_ != kNever || waiting_ > tuning::kMuchInput ||
         excess(now, deliveries) == tuning::kHeavyBurst ||
         reached_by_most(now, context_.links.sources(), &Peer::rate) > 0;
}

void Lag::tick(Time now, std::uint64_t deliveries) {
  excess_ = excess(now, deliveries);
  const Duration period = now - std::exchange(measured_at_, now);
  const Position first_new = std::min(std::exchange(pool_end_, context_.pool.end()), context_.pool.end());
  const auto fresh = static_cast<double>(deliveries - std::exchange(deliveries_, deliveries));
  entries_.add(static_cast<double>(pool_end_ - first_new), period);
  fresh_entries_.add(fresh, period);

  const std::vector<PeerId>& sources = context_.links.sources();
  const double own_rate = fresh_entries_.per_second();
  const double their_rate = reached_by_most(now, sources, &Peer::rate, &own_rate);
  network_rate_ = std::min(their_rate, entries_.per_second());
  input_wait_ = follow_input(period);
  if (input_wait_ < tuning::kUsualLag) drained_at_ = now;
  own_ = std::max(input_wait_, reached_by_most(now, sources, &Peer::behind));
  of_network_ = std::min(reached_by_most(now, sources, &Peer::reported, &own_), tuning::kLongestLag);

  // A node that lags sees too low a rate. A home node speaks for as long as its sources do.
  if (excess_ == tuning::kHeavyBurst || own_ >= tuning::kUsualLag)
    heavy_until_ = now + tuning::kPromisedSpread;
  const bool heavy = context_.settings.listens ? now < heavy_until_ : 2 * their_rate > tuning::kHeavyRate;
  deadline_ = heavy || waited_ >= tuning::kUsualLag ? now + tuning::kPulseInterval : kNever;
  if (heavy) send_pulses(now, std::max(first_new, context_.pool.begin()));
}

void Lag::send_pulses(Time now, Position first_new) {
  wire::Pulse pulse{
      .rate = static_cast<std::uint32_t>(fresh_entries_.per_second()) / tuning::kRateStep * tuning::kRateStep,
      .lag = as_reported(own_),
      .diallers_lag = as_reported(of_diallers(now))};
  const Position step = (pool_end_ - first_new) / wire::kMaxSamples + 1;
  // Among few entries, a sample would tell a spy when one of them came.
  const bool samples = context_.settings.listens && 2.0 * pulse.rate > tuning::kHeavyRate;
  for (Position position = first_new; samples && position < pool_end_; position += step) {
    const PoolEntry entry = entry_at(context_.pool, position);
    if (entry.present && !entry.backlog && entry.fate == Fate::kOpen)
      pulse.ids.push_back(entry.id.short_id());
  }
  std::ranges::sort(pulse.ids);
  for (const PeerId peer : context_.links.all()) {
    const Link& link = context_.links[peer];
    if ((link.features & wire::kPulses) == 0 || link.control.size() > tuning::kMostBeforePulse) continue;
    pulse.sent_ms = static_cast<std::uint32_t>(
        std::chrono::floor<std::chrono::milliseconds>(now - link.opened_at).count());
    context_.links.send(peer, pulse);
  }
}

}  // namespace larkspur
