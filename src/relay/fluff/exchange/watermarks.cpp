#include "relay/fluff/exchange/watermarks.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur {

wire::Watermark Watermarks::date_for(PeerId peer, Time time) const {
  return static_cast<wire::Watermark>((time - context_.links[peer].opened_at) / wire::kWatermarkUnit);
}

// The pool's end is noted only at reviews, so a lag of less than one does not show.
void Watermarks::stamp(Time now, PeerId peer, wire::Message& news) {
  if (!context_.settings.listens || !carries_dates(peer)) return;
  peers_[peer].sent_at = now;
  Time told = now;
  while (!feed_.has_told(peer, context_.arrivals.end_at(told))) {
    told -= tuning::kReviewInterval;
    if (told < now - tuning::kDeadAfter) return;
  }
  if (auto* bodies = std::get_if<wire::Bodies>(&news)) bodies->watermark = date_for(peer, told);
  if (auto* offer = std::get_if<wire::Offer>(&news)) offer->watermark = date_for(peer, told);
}

void Watermarks::review(Time now) {
  if (!context_.settings.listens || context_.links.upload_short() ||
      context_.arrivals.in(tuning::kRateWindow) < tuning::kBusyRate / 2)
    return;
  for (const PeerId peer : context_.links.all()) {
    const bool waits = (context_.links[peer].lanes & (flag(Lane::kControl) | flag(Lane::kFresh))) != 0;
    if (peers_[peer].sent_at < now - tuning::kBetweenWatermarks && carries_dates(peer) && !waits &&
        feed_.has_subscriber(peer))
      context_.links.send(peer, wire::Offer{{}, date_for(peer, now)});
  }
}

void Watermarks::take(Time now, PeerId peer, wire::Watermark watermark) {
  if (watermark == 0 || !carries_dates(peer)) return;
  Peer& state = peers_[peer];
  const Duration gap = now - std::exchange(state.came_at, now);
  state.origin += gap / tuning::kWatermarkDrift;
  const auto units = static_cast<std::int16_t>((now - state.origin) / wire::kWatermarkUnit - watermark);
  const Duration delay = units * wire::kWatermarkUnit;
  state.origin += std::min(delay, Duration{});
  state.lateness = std::max(delay, Duration{});
  state.jitter = std::clamp(state.jitter - gap / tuning::kDelayFades, state.lateness,
                            std::max(state.lateness, tuning::kSlowLink));
  state.dates = true;
}

void Watermarks::find_silent(Time now) {
  Links& links = context_.links;
  if (context_.arrivals.in(tuning::kRateWindow) < tuning::kBusyRate || links.too_thin()) return;
  for (const PeerId peer : links.outbound()) {
    Link& link = links[peer];
    if (!carries_dates(peer) || subscriptions_.to(peer) == wire::Subscribe{}) continue;
    const Time since = std::max(link.heard_at, subscriptions_.since(peer) + links.round_trip_to(peer));
    const Time due = since + tuning::kSilentSource + peers_[peer].jitter + links.queueing();
    if (due < now && links.sources_heard_since(due - tuning::kBetweenWatermarks) >= 2)
      link.silent_since = now;
  }
}

Time Watermarks::heard_promptly(PeerId peer) const {
  boost::container::small_vector<Duration, tuning::kOutboundLinks> delays;
  for (const PeerId source : context_.links.outbound()) {
    if (subscriptions_.to(source) != wire::Subscribe{}) delays.push_back(peers_[source].lateness);
  }
  std::ranges::sort(delays);
  const Duration usual = delays.empty() ? Duration{} : delays[delays.size() / 2];
  return context_.links[peer].heard_at - std::max(peers_[peer].lateness, usual);
}

Time Watermarks::answered_at(PeerId peer) const {
  const Link& link = context_.links[peer];
  return link.round_trip && link.queueing() < tuning::kLagging ? link.measured_from + *link.round_trip
                                                               : kLongAgo;
}

Time Watermarks::heard_from(Time now, PeerId peer, Time clear_at) const {
  const Link& link = context_.links[peer];
  const Peer& state = peers_[peer];
  const bool prompt = state.dates && state.lateness < tuning::kPromptWatermark;
  const Time dated = !state.dates ? kLongAgo
                     : prompt     ? state.came_at + tuning::kBetweenWatermarks
                                  : state.came_at - state.lateness;
  const Time answered = answered_at(peer);
  const bool was_clear = state.dates && state.came_at > answered ? prompt : answered != kLongAgo;
  const bool may_rest = !state.dates || context_.arrivals.in(tuning::kRateWindow) < tuning::kBusyRate;
  const bool rests = was_clear && may_rest && !context_.links.fallen_silent(now, link);
  return std::min(now, std::max(dated, rests ? clear_at : answered));
}

Time Watermarks::heard_through(Time now) const {
  const std::vector<PeerId>& sources = context_.links.sources();
  if (context_.links.most_sources_silent(now)) return kLongAgo;
  Time clear_at = kLongAgo;
  for (const PeerId peer : sources) clear_at = std::max(clear_at, answered_at(peer));
  boost::container::small_vector<Time, tuning::kOutboundLinks> times;
  for (const PeerId peer : sources) {
    if (subscriptions_.to(peer) != wire::Subscribe{}) times.push_back(heard_from(now, peer, clear_at));
  }
  // A few sources must not pass for a majority because the others have lost their slices.
  const std::size_t outvoted = std::max(times.size(), std::min(sources.size(), tuning::kUsualSources)) / 2;
  std::ranges::sort(times, std::greater());
  return outvoted < times.size() ? times[outvoted] : kLongAgo;
}

}  // namespace larkspur
