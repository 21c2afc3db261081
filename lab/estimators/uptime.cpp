#include "lab/estimators/uptime.hpp"

namespace larkspur::lab {
namespace {

// The weight of a payment that stayed unseen for longer than `kLongestUnseen`.
constexpr double kSeenLater = 0.02;

// How many of the times lie in the outages, `margin` or more after their starts.
double count_while_down(std::span<const Span> outages, std::span<const Duration> times, Duration margin) {
  std::ptrdiff_t count = 0;
  for (const Span& outage : outages) {
    count += std::max<std::ptrdiff_t>(0, std::ranges::lower_bound(times, outage.end) -
                                             std::ranges::lower_bound(times, outage.begin + margin));
  }
  return static_cast<double>(count);
}

bool down_between(const KnownNode& node, Duration first, Duration last) {
  return std::ranges::any_of(node.down, [&](const Span& outage) { return outage.touches(first, last); });
}

// When it was down, or was known to have no quiet link open.
std::vector<Span> silences_of(const KnownNode& node) {
  if (node.quiet.empty() || node.hidden_hops > 0) return node.down;
  std::vector<Span> open, gaps = node.down, silences;
  for (const PassingLink& link : node.quiet) open.push_back(link.open);
  std::ranges::sort(open);
  for (Duration until = open.front().begin; const Span& span : open) {
    if (span.begin > until) gaps.push_back({until, span.begin});
    until = std::max(until, span.end);
  }
  std::ranges::sort(gaps);
  for (const Span& gap : gaps) {
    if (silences.empty() || gap.begin > silences.back().end) silences.push_back(gap);
    silences.back().end = std::max(silences.back().end, gap.end);
  }
  return silences;
}

}  // namespace

Uptime::Uptime(const Knowledge& knowledge, const Sightings& sightings)
    : knowledge_(knowledge), silences_(knowledge.nodes.size()), share_missed_(knowledge.nodes.size()) {
  std::vector<Duration> times;
  for (const SeenTransaction& seen : sightings) {
    if (!seen.sightings.empty()) times.push_back(seen.sightings.front().at);
  }
  std::ranges::sort(times);
  for (const NodeIndex node : knowledge.suspects) {
    silences_[node] = silences_of(knowledge.nodes[node]);
    share_missed_[node] =
        count_while_down(silences_[node], times, {}) / static_cast<double>(times.size() + 1);
  }
}

double Uptime::as_sender(NodeIndex node, std::span<const Duration> times) const {
  constexpr double kGreatestLogarithm = 30;
  const std::vector<Span>& silences = silences_[node];
  if (silences.empty()) return 1;
  const double surely_down = count_while_down(silences, times, kLongestUnseen);
  const double just_down = count_while_down(silences, times, {}) - surely_down;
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
    if (count_while_down(known.down, times.subspan(payment, 1), kLongestUnseen) > 0) return kSeenLater;
    if (payment + 1 == times.size() || surfacing.keeps(payment)) continue;
    // If the place itself went down, the change needs no other cause.
    const Duration next = times[payment + 1];
    explains_change |= down_between(known, next - kLongestUnseen, next) &&
                       !down_between(knowledge_.nodes[surfacing.places.front().node], times[payment], next);
  }
  return explains_change ? 1 / chance_of_change : 1;
}

}  // namespace larkspur::lab
