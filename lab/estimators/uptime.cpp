#include "lab/estimators/uptime.hpp"

namespace larkspur::lab {
namespace {

// The weight of a payment that stayed unseen for longer than `kLongestUnseen`.
constexpr double kSeenLater = 0.02;

// How many of the times lie in the node's outages, `margin` or more after their starts.
double count_while_down(const KnownNode& node, std::span<const Duration> times, Duration margin) {
  std::ptrdiff_t count = 0;
  for (const Span& outage : node.down) {
    count += std::max<std::ptrdiff_t>(0, std::ranges::lower_bound(times, outage.end) -
                                             std::ranges::lower_bound(times, outage.begin + margin));
  }
  return static_cast<double>(count);
}

bool down_between(const KnownNode& node, Duration first, Duration last) {
  return std::ranges::any_of(node.down, [&](const Span& outage) { return outage.touches(first, last); });
}

}  // namespace

Uptime::Uptime(const Knowledge& knowledge, const Sightings& sightings)
    : knowledge_(knowledge), share_missed_(knowledge.nodes.size()) {
  std::vector<Duration> times;
  for (const SeenTransaction& seen : sightings) {
    if (!seen.sightings.empty()) times.push_back(seen.sightings.front().at);
  }
  std::ranges::sort(times);
  for (const NodeIndex node : knowledge.suspects) {
    share_missed_[node] =
        count_while_down(knowledge.nodes[node], times, {}) / static_cast<double>(times.size() + 1);
  }
}

double Uptime::as_sender(NodeIndex node, std::span<const Duration> times) const {
  constexpr double kGreatestLogarithm = 30;
  const KnownNode& known = knowledge_.nodes[node];
  if (known.down.empty()) return 1;
  const double surely_down = count_while_down(known, times, kLongestUnseen);
  const double just_down = count_while_down(known, times, {}) - surely_down;
  // Its wallet skips the turns that fall in an outage, so it has fewer chances to leave a longer history.
  const double logarithm = surely_down * std::log(kSeenLater) + just_down * std::log(0.2) -
                           (static_cast<double>(times.size()) - 1) * std::log1p(-share_missed_[node]);
  return std::exp(std::clamp(logarithm, -kGreatestLogarithm, kGreatestLogarithm));
}

double Uptime::as_relay(NodeIndex node, std::span<const Duration> times, const Surfacing& surfacing,
                        double chance_of_change) const {
  const KnownNode& known = knowledge_.nodes[node];
  if (known.down.empty()) return 1;
  bool explains_change = false;
  for (const std::uint32_t payment : surfacing.payments) {
    if (count_while_down(known, times.subspan(payment, 1), kLongestUnseen) > 0) return kSeenLater;
    if (payment + 1 == times.size() || surfacing.keeps(payment)) continue;
    // If the place itself went down, the change needs no other cause.
    const Duration next = times[payment + 1];
    explains_change |= down_between(known, next - kLongestUnseen, next) &&
                       !down_between(knowledge_.nodes[surfacing.places.front().node], times[payment], next);
  }
  return explains_change ? 1 / chance_of_change : 1;
}

}  // namespace larkspur::lab
