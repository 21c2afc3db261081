#include "relay/links/upload.hpp"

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
  return links_.backed_up() && 2 * late > talking && rate() > tuning::kLeastCapacity;
}

double Upload::rate() const { return sent_lately_ / seconds(tuning::kUsualSpread); }

void Upload::shed(Time now) {
  if (now >= sheds_until_) {
    sheds_for_ = now < sheds_until_ + tuning::kDistrust ? std::min(2 * sheds_for_, tuning::kLimitKept)
                                                        : tuning::kLeastShedding;
  }
  sheds_until_ = now + sheds_for_;
}

void Upload::adjust(Time now) {
  const bool in_the_way =
      now - in_the_way_at_ <= tuning::kReviewInterval || pace_.exceeds(now, tuning::kLongestQueue);
  if (in_the_way) shed(now);
  if (pace_.exceeds(now, tuning::kSlowLink)) swamped_until_ = now + tuning::kLeastShedding;
  if (links_.backed_up() || links_.queueing() > 2 * tuning::kLongestQueue) {
    limit_->backed_up_at = now;
    limit_->rate = std::clamp(limit_->rate * tuning::kLimitFall, limit_->capacity / 4, limit_->capacity);
  } else if (in_the_way && links_.queueing() < tuning::kLongestQueue) {
    limit_->rate *= tuning::kLimitRise;
  }
  if (limit_->rate < 4 * limit_->capacity && now - limit_->backed_up_at < tuning::kLimitKept) return;
  limit_.reset();
  pace_ = {};
}

void Upload::review(Time now) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  if (settings_.listens) look_for_queues(now, elapsed);
  const double kept = std::max(0.0, 1 - seconds(elapsed) / seconds(tuning::kUsualSpread));
  sent_lately_ *= kept;
  blocked_lately_ *= kept;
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
  const bool full = now - stalled_at_ > tuning::kUsualSpread + tuning::kBackedUp && seems_full(now);
  if (full) shed(now);
  full_since_ = full ? std::min(full_since_, now) : links_.backed_up() ? full_since_ : kNever;
  // An outage makes the answers late that it catches. Only a queue makes the next ones late too.
  const bool hidden = full && full_since_ <= now - tuning::kSlowLink && rate() < tuning::kSlowUpload &&
                      !limit_ && seems_full(now, full_since_);
  if (hidden || (links_.backed_up() && 2 * blocked_lately_ > sent_lately_)) {
    const double carried = std::max(rate(), tuning::kLeastCapacity);
    if (!limit_ || carried < limit_->rate) {
      limit_ = {carried, carried / 2, now};
      blocked_lately_ = 0;
      shed(now);
    }
  }
  if (limit_) adjust(now);
  links_.set_upload_short(now < sheds_until_);
}

}  // namespace larkspur
