#include "relay/links/uplink.hpp"

namespace larkspur {
namespace {

Duration queue_allowed(Lane lane) { return tuning::kQueueOfLane.at(static_cast<std::size_t>(lane) - 1); }

}  // namespace

void Uplink::reset(PeerId peer) {
  if (peers_.covers(peer)) {
    for (const Write& write : peers_[peer].writes) unacknowledged_ -= write.bytes;
  }
  peers_.reset(peer);
}

void Uplink::sent(Time now, PeerId peer, Lane lane, std::size_t bytes) {
  if (!peers_[peer].gives_receipts) return;
  peers_[peer].writing = true;
  if (is_trickle(now, lane))
    trickle_.spend(now,
                   tuning::kSlowLink * std::min(bytes, tuning::kLeastSendWindow) / tuning::kLeastSendWindow);
  line_.sent(bytes);
  if (lane != Lane::kFresh || in_doubt(now)) peers_[peer].window.sent(bytes);
}

bool Uplink::wants_receipt(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  state.gives_receipts = true;
  state.writing = false;
  const std::size_t size = line_.size(now, queue_allowed(Lane::kFresh));
  const bool for_line = may_judge(now, peer) &&
                        (first_late_ || links_.queueing() >= tuning::kBackedUp ||
                         line_.queued_within(now, tuning::kUsualSpread) || 8 * line_.unstamped() >= size ||
                         2 * line_.in_flight() >= size || state.stamped_at < now - tuning::kPromisedSpread);
  const bool for_link = state.window.unstamped() > 0 &&
                        (in_doubt(now) || 8 * state.window.unstamped() >= state.window.size(now, {}));
  const bool wanted =
      std::exchange(state.probed, false) || for_line || for_link || state.stamped_at == kLongAgo;
  if (wanted) {
    const bool judges = may_judge(now, peer);
    const std::size_t bytes = state.window.unstamped();
    unacknowledged_ += bytes;
    state.writes.push({judges ? line_.stamp(now, unacknowledged_) : SendWindow::Stamp{kLongAgo},
                       state.window.stamp(now), bytes});
    state.stamped_at = now;
    if (judges) unjudged_since_ = std::min(unjudged_since_, now);
    probe_waits_ &= !judges;
  }
  if (!probe_waits_ && 4 * line_.unstamped() > size) probe_line(now);
  return wanted;
}

void Uplink::acknowledged(Time now, PeerId peer, Duration took) {
  Peer& state = peers_[peer];
  const auto write = state.writes.pop();
  if (!write) return;
  state.trip = took;
  state.least_trip = std::min(state.least_trip, took);
  unacknowledged_ -= write->bytes;
  line_.arrived(now, write->bytes, took);
  state.window.arrived(now, write->bytes, took);
  state.window.acknowledged(now, write->link, took, std::max(state.least_trip, line_.path()));
  if (took > state.least_trip + tuning::kLongestQueue) state.slow_at = now;
  if (acknowledges_early(peer)) state.doubted_until = now + tuning::kDistrust;
  const bool trusted = links_.is_source(peer) && is_credible(now, peer);
  if (trusted) follow_jitter(now, write->link.at, took - state.least_trip);
  if (write->line.at > kLongAgo && (trusted || judges_are_silent(now))) judge(now, peer, write->line);
  if (trusted) unjudged_since_ = kNever;
}

void Uplink::follow_jitter(Time now, Time written_at, Duration delay) {
  const auto before = std::exchange(last_delay_, {written_at, delay});
  const auto [first, second] = std::minmax(before, last_delay_);
  if (first.first + first.second > second.first + second.second + tuning::kLateReceipt) overtaken_at_ = now;
  const Duration most =
      std::clamp(2 * (line_.path() - tuning::kSocketQueue), Duration{}, tuning::kSocketQueue);
  line_.set_slack(overtaken_at_ > now - tuning::kPromisedSpread ? most : Duration{});
}

bool Uplink::acknowledges_early(PeerId peer) const {
  const Link& link = links_[peer];
  const auto was_slow = [&](PeerId other) { return peers_[other].slow_at > link.measured_from; };
  return link.queueing() >= tuning::kBackedUp && !was_slow(peer) &&
         2 * std::ranges::count_if(links_.outbound(), was_slow) > std::ssize(links_.outbound());
}

void Uplink::judge(Time now, PeerId peer, SendWindow::Stamp stamp) {
  if (stamp.at < newest_judged_) return;
  newest_judged_ = stamp.at;
  const Peer& state = peers_[peer];
  const bool late = line_.is_late(stamp, state.trip, state.least_trip);
  const LateReceipt receipt{peer, stamp.at, state.trip};
  const LateReceipt first = std::exchange(first_late_, std::nullopt).value_or(receipt);
  if (late && !line_.queued_within(now, tuning::kSlowLink)) {
    const auto leaps = [&](Duration trip) {
      return trip > line_.path() + tuning::kSocketQueue && leapt_at_ < now - tuning::kShortFor;
    };
    const bool steady = leaps(first.trip) && std::chrono::abs(state.trip - first.trip) < tuning::kLateReceipt;
    stamp.alone = steady && stamp.at >= first.written_at + tuning::kLongestQueue;
    if (leaps(state.trip) && !leaps(first.trip)) {
      first_late_ = receipt;
    } else if (!stamp.alone && (steady || (first.peer == peer &&
                                           (links_.sources().size() > 1 || first.written_at == stamp.at)))) {
      first_late_ = first;
    }
    if (first_late_) return line_.clear(now, stamp);
  }
  const Duration before = line_.path();
  line_.acknowledged(now, stamp, state.trip, state.least_trip);
  if (late && stamp.alone) leapt_at_ = now;
  if (line_.path() > std::max(before, state.least_trip) + tuning::kSocketQueue && !is_full(now) &&
      checks_path_at_ == kNever) {
    path_before_ = before;
    checks_path_at_ = now + tuning::kUsualSpread;
  } else if (now >= checks_path_at_) {
    checks_path_at_ = kNever;
    if (!stamp.alone && line_.path() > path_before_ + tuning::kSocketQueue) line_.drain();
  }
}

bool Uplink::has_room(Time now, Lane lane, std::size_t promised) const {
  if (lane == Lane::kOwn && links_.stays_full())
    return line_.in_flight() + promised <
           std::max(line_.size(now, queue_allowed(lane)), 2 * tuning::kCrowdingBytes);
  return is_trickle(now, lane) ||
         (!line_.draining() && line_.in_flight() + promised < line_.size(now, queue_allowed(lane)));
}

std::size_t Uplink::link_size(Time now, PeerId peer, Lane lane) const {
  const SendWindow& window = peers_[peer].window;
  const Duration queue = queue_allowed(lane);
  if (!is_full(now)) return lane == Lane::kFresh ? SIZE_MAX : window.size(now, queue + window.path());
  return std::max(window.proven_size(now, queue + window.path()),
                  line_.size(now, queue) / links_.every().size());
}

bool Uplink::link_has_room(Time now, PeerId peer, Lane lane) const {
  if (lane == Lane::kFresh ? !is_full(now) : is_trickle(now, lane)) return true;
  const SendWindow& window = peers_[peer].window;
  if (lane == Lane::kOwn && links_.stays_full()) return true;
  return !window.draining() && window.in_flight() < link_size(now, peer, lane);
}

std::size_t Uplink::message_bytes(Time now, PeerId peer, Lane lane) const {
  const std::size_t window = std::min(line_.size(now, queue_allowed(lane)), link_size(now, peer, lane));
  const auto in_a_moment =
      static_cast<std::size_t>(line_.rate() * std::chrono::duration<double>(tuning::kLateReceipt).count());
  return std::clamp(std::min(window / 4, line_.saturated(now) ? in_a_moment : SIZE_MAX),
                    tuning::kLeastSendWindow / 4, tuning::kBodyBatchBytes);
}

void Uplink::await_line(Time now) {
  line_.drain_if_due(now);
  if (now >= probed_at_ + tuning::kBetweenProbes || (line_.has_drained() && !probe_waits_)) probe_line(now);
}

void Uplink::await_link(Time now, PeerId peer) {
  SendWindow& window = peers_[peer].window;
  window.drain_if_due(now);
  if (window.unstamped() > 0 || window.has_drained()) probe(peer);
}

void Uplink::probe_line(Time now) {
  if (!settings_.listens && !is_full(now) && !line_.has_drained()) return;
  const bool anybody = judges_are_silent(now);
  const auto slowness = [&](PeerId peer) {
    const Peer& state = peers_[peer];
    const Duration out = state.writes.empty() ? Duration{} : now - state.writes.front().link.at;
    return std::tuple(state.probed || !state.gives_receipts, !is_credible(now, peer),
                      std::max(state.trip, out));
  };
  const std::vector<PeerId>& peers = anybody ? links_.all() : links_.sources();
  if (peers.empty()) return;
  probed_at_ = now;
  probe_waits_ = true;
  probe(std::ranges::min(peers, {}, slowness));
}

void Uplink::probe(PeerId peer) {
  if (!std::exchange(peers_[peer].probed, true) && !peers_[peer].writing && links_[peer].control.empty())
    links_.send(peer, wire::KeepAlive{});
}

}  // namespace larkspur
