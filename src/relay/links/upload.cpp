#include "relay/links/upload.hpp"

#include <boost/container/small_vector.hpp>

#include "larkspur/protocol/codec.hpp"

namespace larkspur {
namespace {

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void Upload::reset(PeerId peer) {
  peers_.reset(peer);
  for (std::vector<PeerId>& waiting : waiting_) std::erase(waiting, peer);
}

void Upload::polled(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  const Time since = std::exchange(state.has_output_since, now);
  if (since > now - tuning::kLongestQueue) return;
  if (since - std::exchange(state.waited_at, now) < tuning::kSlowLink)
    state.blocked_until = now + tuning::kSlowLink;
}

void Upload::sent(Time now, PeerId peer, const wire::Message& message) {
  Peer& state = peers_[peer];
  const std::size_t bytes = wire::encoded_size(message) + wire::kFrameOverhead + tuning::kPacketHeaders;
  state.turn -= std::min(state.turn, bytes);
  const auto size = static_cast<double>(bytes);
  sent_lately_ += size;
  blocked_lately_ += now < state.blocked_until ? size : 0;
  if (limit_ && !pace_.exceeds(now, 2 * tuning::kSlowLink))
    pace_.spend(now,
                std::chrono::duration_cast<Duration>(std::chrono::duration<double>(size / limit_->rate)));
}

void Upload::idle(PeerId peer) {
  peers_[peer].has_output_since = kNever;
  peers_[peer].turn = 0;
}

bool Upload::may_serve(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  if (!limit_ || state.turn > 0 || (!any_waits() && !pace_.exceeds(now, tuning::kLongestQueue))) return true;
  in_the_way_at_ = now;
  if (!std::exchange(state.waits, true)) waiting_[links_[peer].outbound()].push_back(peer);
  return false;
}

bool Upload::takes_stem(Time now, PeerId peer, std::size_t bytes) {
  double& lately = peers_[peer].stems_lately;
  const double before = std::exchange(lately, lately + static_cast<double>(bytes));
  return !limit_ || now >= swamped_until_ ||
         before * static_cast<double>(stem_senders_ + 1) < limit_->rate * seconds(tuning::kUsualSpread) / 2;
}

Time Upload::deadline() const {
  if (!any_waits()) return kNever;
  return std::clamp(pace_.paid_until() - tuning::kLongestQueue, turn_at_ + Duration{1},
                    turn_at_ + tuning::kLongestBetweenTurns);
}

void Upload::tick(Time now) {
  if (now < deadline()) return;
  outbound_next_ = !outbound_next_;
  std::vector<PeerId>& waiting = waiting_[outbound_next_ != waiting_[outbound_next_].empty()];
  const PeerId peer = waiting.front();
  waiting.erase(waiting.begin());
  turn_at_ = now;
  peers_[peer].waits = false;
  peers_[peer].turn = tuning::kAnswerBatchBytes;
  for (const Lane lane : {Lane::kFresh, Lane::kBacklog}) links_.wake(peer, lane);
}

bool Upload::seems_full(Time now, Time asked_since) const {
  std::size_t talking = 0;
  std::size_t late = 0;
  for (const PeerId peer : links_.outbound()) {
    const Link& link = links_[peer];
    if (!link.round_trip || now - link.heard_at > tuning::kBackedUp) continue;
    ++talking;
    if (link.measured_from < asked_since) continue;
    late += link.queueing() >= tuning::kBackedUp || *link.round_trip >= tuning::kSlowLink ? 1 : 0;
  }
  return 2 * late > talking && rate() > tuning::kLeastCapacity;
}

Duration Upload::queueing_of_tallies(Time now) const {
  boost::container::small_vector<Duration, tuning::kOutboundLinks> waits;
  for (const PeerId peer : links_.outbound()) {
    const Link& link = links_[peer];
    if (!link.round_trip) continue;
    const bool recent = now - link.tallied_at < settings_.tally_period + tuning::kSlowLink;
    waits.push_back(recent ? link.tally_trip - *link.round_trip : tuning::kMostStretch);
  }
  std::ranges::sort(waits);
  return waits.empty() ? tuning::kMostStretch : waits[(waits.size() - 1) / 2];
}

Duration Upload::usual_trip(Time now) const {
  boost::container::small_vector<Duration, tuning::kOutboundLinks> trips;
  for (const PeerId peer : links_.outbound()) {
    const Link& link = links_[peer];
    if (!link.round_trip) continue;
    const bool recent = now - link.tallied_at < settings_.tally_period + tuning::kSlowLink;
    trips.push_back(recent ? std::min(link.tally_trip, link.latest_round_trip) : link.latest_round_trip);
  }
  std::ranges::sort(trips);
  return trips.empty() ? Duration{} : trips[(trips.size() - 1) / 2];
}

// Links that have yet to catch up don't count, or a node that has just started could keep no limit.
bool Upload::lacks_tallies(Time now) const {
  const auto lacks = [&](PeerId peer) {
    const Link& link = links_[peer];
    return link.tallied_at != kLongAgo && now - link.tallied_at > link.tally_trip + tuning::kKeepingUp;
  };
  return 2 * std::ranges::count_if(links_.outbound(), lacks) > std::ssize(links_.outbound());
}

double Upload::rate() const { return sent_lately_ / seconds(tuning::kUsualSpread); }

void Upload::shed(Time now) {
  if (now >= sheds_until_) {
    sheds_for_ = now < sheds_until_ + tuning::kDistrust ? std::min(2 * sheds_for_, tuning::kLimitKept)
                                                        : tuning::kLeastShedding;
  }
  sheds_until_ = now + sheds_for_;
}

// A queue on our own line would have grown or shrunk by now, unless the sockets were all full.
void Upload::follow_distance(Time now) {
  distance_ = backed_up() ? std::min(distance_, trip_) : Duration{};
  const bool sends_less = limit_ || now < sheds_until_;
  if (!sends_less || !backed_up() || !too_late() || blocked() ||
      std::chrono::abs(trip_ - steady_trip_) > tuning::kLongestQueue) {
    steady_trip_ = trip_;
    steady_since_ = now;
  } else if (steady_since_ < now - settings_.tally_period - 2 * trip_) {
    distance_ = trip_;
    sheds_until_ = now;
    if (limit_ && !limit_->proved) lift();
  }
}

void Upload::lift() {
  limit_.reset();
  pace_ = {};
}

void Upload::adjust(Time now) {
  const bool in_the_way =
      now - in_the_way_at_ <= tuning::kReviewInterval || pace_.exceeds(now, tuning::kLongestQueue);
  if (in_the_way) shed(now);
  const bool long_queue = delayed_by(tuning::kSlowLink) || (backed_up() && blocked());
  if (long_queue && pace_.exceeds(now, tuning::kSlowLink)) swamped_until_ = now + tuning::kLeastShedding;
  limit_->longest_trip = std::max(limit_->longest_trip, trip_);
  const bool shorter = trip_ < limit_->longest_trip - tuning::kBackedUp;
  // Lost packets make a trip far longer than the queue, which then drains in less than one.
  const Duration drains_in = std::min(limit_->longest_trip, tuning::kMostStretch);
  limit_->proved |= blocked() || (shorter && now - limit_->set_at > drains_in);
  if (shorter && !too_late() && !limit_->proved) return lift();
  if (too_late()) {
    limit_->backed_up_at = now;
    limit_->rate = std::clamp(limit_->rate * tuning::kLimitFall, limit_->capacity / 4, limit_->capacity);
  } else if (in_the_way && own_queue() < tuning::kLongestQueue) {
    limit_->rate *= tuning::kLimitRise;
    if (now - limit_->backed_up_at > tuning::kLeastShedding) limit_->rate = std::max(limit_->rate, rate());
  }
  if (limit_->rate > limit_->capacity / 3) limit_->high_at = now;
  const bool draining = trip_ < limit_->longest_trip - tuning::kMostStretch;
  const bool futile = too_late() && !blocked() &&
                      (now - limit_->high_at > (draining ? 2 : 1) * tuning::kPromisedSpread ||
                       (now - limit_->set_at > tuning::kLeastShedding && lacks_tallies(now)));
  if (futile) gave_up_at_ = now;
  if (futile || limit_->rate >= 4 * limit_->capacity || now - limit_->backed_up_at >= tuning::kLimitKept)
    lift();
}

void Upload::review(Time now) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  if (settings_.listens) look_for_queues(now, elapsed);
  const double kept = std::max(0.0, 1 - seconds(elapsed) / seconds(tuning::kUsualSpread));
  sent_lately_ *= kept;
  blocked_lately_ *= kept;
  stem_senders_ = 0;
  for (const PeerId peer : links_.every()) {
    double& lately = peers_[peer].stems_lately;
    lately = lately > tuning::kPacketHeaders ? lately * kept : 0;
    stem_senders_ += lately > 0 ? 1 : 0;
  }
}

void Upload::look_for_queues(Time now, Duration elapsed) {
  for (const PeerId peer : links_.all()) {
    if (links_.first_lane(peer)) peers_[peer].has_output_since = std::min(peers_[peer].has_output_since, now);
  }
  // Sockets also wait for a node that is short of processor time.
  if (elapsed > tuning::kLongestReviewGap) {
    stalled_at_ = now;
    blocked_lately_ = 0;
    for (const PeerId peer : links_.all()) peers_[peer].waited_at = peers_[peer].blocked_until = kLongAgo;
  }
  queueing_ = std::min(links_.queueing(), queueing_of_tallies(now));
  trip_ = usual_trip(now);
  follow_distance(now);
  const bool beyond_distance = distance_ == Duration{} || delayed_by(tuning::kBackedUp);
  const bool queued = backed_up() && beyond_distance;
  const bool full = links_.backed_up() && beyond_distance &&
                    now - stalled_at_ > tuning::kUsualSpread + tuning::kBackedUp && seems_full(now);
  if (full) shed(now);
  full_since_ = full ? std::min(full_since_, now) : links_.backed_up() ? full_since_ : kNever;
  // A longer route shows in full within one trip. Only a queue goes on changing. But one that grows by a
  // second each second looks the same, so no route is taken to be over three seconds long.
  late_since_ = delayed_by(tuning::kBackedUp) ? std::min(late_since_, now) : kNever;
  if (now - trip_ < late_since_) first_trip_ = std::min(trip_, tuning::kMostStretch + tuning::kSlowLink);
  const bool grows = trip_ > first_trip_ + tuning::kLongestQueue;
  // An outage makes the answers late that it catches. Only a queue makes the next ones late too.
  const bool hidden = full && full_since_ <= now - tuning::kSlowLink && delayed_by(tuning::kSlowLink) &&
                      grows && gave_up_at_ < now - tuning::kDistrust && rate() < tuning::kSlowUpload &&
                      !limit_ && seems_full(now, full_since_);
  if (hidden || (queued && blocked())) {
    const double carried = std::max(rate(), tuning::kLeastCapacity);
    if (!limit_ || carried < limit_->rate) {
      limit_ = {carried, carried / 2, now, now, now, trip_, blocked()};
      steady_since_ = now;
      blocked_lately_ = 0;
      shed(now);
    }
  }
  if (limit_) adjust(now);
  links_.set_upload_short(now < sheds_until_);
}

}  // namespace larkspur
