#include "relay/fluff/fetcher.hpp"

namespace larkspur {
namespace {

Time round_up(Time time) {
  return time + (tuning::kTimerStep - time.time_since_epoch() % tuning::kTimerStep) % tuning::kTimerStep;
}

std::uint16_t id_count(const wire::Offer& offer) {
  return static_cast<std::uint16_t>(offer.short_ids.size() + offer.ids.size());
}

std::size_t footprint(const wire::Offer& offer) {
  constexpr std::size_t kBookkeeping = 128;
  return kBookkeeping + std::span(offer.short_ids).size_bytes() + std::span(offer.ids).size_bytes();
}

// Null if that place in the offer has a short id.
const TxId* full_id(const wire::Offer& offer, std::size_t index) {
  return index < offer.short_ids.size() ? nullptr : &offer.ids[index - offer.short_ids.size()];
}

ShortId short_id(const wire::Offer& offer, std::size_t index) {
  const TxId* full = full_id(offer, index);
  return full != nullptr ? full->short_id() : offer.short_ids[index];
}

}  // namespace

Fetcher::Fetcher(Context context, Feed& feed, RecentRejects& rejects, Quarantine& quarantine)
    : context_(context),
      feed_(feed),
      rejects_(rejects),
      quarantine_(quarantine),
      wanted_(0, SaltedHasher{context.random.bits()}) {}

Fetcher::Key Fetcher::key_of(const OpenOffer& offer, Index index) const {
  const TxId* full = full_id(offer.offer, index);
  return full != nullptr ? key_of(*full) : static_cast<Key>(offer.offer.short_ids[index]);
}

void Fetcher::offered(Time now, PeerId peer, wire::Offer&& offer, Time ask_from) {
  Peer& state = peers_[peer];
  if (state.bytes >= tuning::kMostOfferBytes) {
    state.missed = true;
    if (now - state.window.answered_at() > tuning::kGiveUpRequest)
      context_.links.wasted(now, peer, footprint(offer));
    return;
  }
  const bool backlog = offer.kind >= wire::Offer::Kind::kPage;
  OpenOffer open{std::move(offer), peer, backlog};
  for (Index index = 0; index < id_count(open.offer); ++index) {
    if (!try_cross_off(open, index)) open.queued.push_back(index);
  }
  if (!backlog && !state.allowance.spend(now, context_.pool, context_.settings, open.in_pool))
    context_.links.wasted(now, peer, open.in_pool * sizeof(ShortId));
  if (open.queued.empty()) return verify(now, open);

  open.missing = static_cast<Index>(open.queued.size());
  open.references = 1;
  state.bytes += footprint(open.offer);
  state.pages += backlog ? 1 : 0;
  if (state.window.doubted(now)) ask_from = std::max(ask_from, now + timeout());
  state.lanes[backlog].queue.set(ask_from, state.offers.insert(state.offers.end(), std::move(open)));
  serve(now, peer);
}

void Fetcher::ask_again(Time now, PeerId peer, wire::Offer&& offer) {
  Peer& state = peers_[peer];
  if (state.bytes < tuning::kMostOfferBytes) return offered(now, peer, std::move(offer), now);
  state.missed = true;
}

// True if the pool has the transaction, or has declined it.
bool Fetcher::try_cross_off(OpenOffer& offer, Index index) {
  const PeerId peer = offer.peer;
  if (const TxId* id = full_id(offer.offer, index)) {
    const auto position = context_.pool.find(*id);
    if (!position) return rejects_.covers(peer, *id);
    feed_.holds(peer, *position);
    ++offer.in_pool;
    return true;
  }
  const ShortId id = offer.offer.short_ids[index];
  std::optional<Fingerprint> match;
  if (const auto found = context_.pool.find(id)) {
    match = found->id;
    ++offer.in_pool;
    if (!offer.backlog) feed_.holds(peer, found->position);
  } else if (!rejects_.empty()) {
    match = rejects_.covers(peer, id);
  }
  if (match)
    offer.offer.checksum ^= static_cast<std::uint32_t>(salted_hash(*match, context_.links[peer].their_salt));
  return match.has_value();
}

void Fetcher::count_off(Time now, OpenOffer& offer) {
  if (--offer.missing > 0) return;
  peers_[offer.peer].pages -= offer.backlog ? 1 : 0;
  if (!offer.incomplete) verify(now, offer);
}

void Fetcher::give_up(Time now, OpenOffer& offer) {
  offer.incomplete = peers_[offer.peer].missed = true;
  count_off(now, offer);
}

void Fetcher::verify(Time now, const OpenOffer& offer) {
  const std::vector<ShortId>& ids = offer.offer.short_ids;
  if (ids.empty() || offer.offer.checksum == 0) return;
  // We took the peer to hold our matches, and so did not offer them.
  if (!offer.backlog) feed_.send_full_ids(now, offer.peer, {ids});
  context_.links.send(offer.peer, wire::GetFullIds{ids});
}

void Fetcher::release(OfferRef offer) {
  if (--offer->references > 0) return;
  Peer& state = peers_[offer->peer];
  state.bytes -= footprint(offer->offer);
  state.offers.erase(offer);
}

void Fetcher::serve_soon(PeerId peer) {
  if (!std::exchange(peers_[peer].to_serve, true)) to_serve_.push(peer);
}

void Fetcher::send_requests(Time now) {
  while (const auto peer = to_serve_.pop()) {
    if (std::exchange(peers_[*peer].to_serve, false)) serve(now, *peer);
  }
}

void Fetcher::serve(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  const bool resting = !rejects_.empty() && rejects_.resting(now, peer);
  bool throttled = false;
  Time wake_at = resting && !state.offers.empty() ? now + timeout() : kNever;
  for (const bool backlog : {false, true}) {
    const bool drained = !resting && drain(now, peer, backlog, paused_);
    if (drained) wake_at = std::min(wake_at, state.lanes[backlog].queue.deadline());
    throttled |= !resting && !drained;
    flush(peer, backlog);
  }
  state.throttled_since = throttled ? std::min(state.throttled_since, now) : kNever;
  if (wake_at != kNever && round_up(wake_at) < state.wake_at)
    wake_ups_.set(state.wake_at = round_up(wake_at), peer);
}

bool Fetcher::drain(Time now, PeerId peer, bool backlog, bool abandon) {
  Peer& state = peers_[peer];
  Lane& lane = state.lanes[backlog];
  const bool outbound = context_.links[peer].direction == Direction::kOutbound;
  const std::size_t most = outbound ? tuning::kMostAnnouncements : wire::kMaxFullIds;
  while (lane.current || (lane.current = lane.queue.poll(now))) {
    const OfferRef offer = *lane.current;
    for (; !offer->queued.empty(); offer->queued.pop_back()) {
      if (try_cross_off(*offer, offer->queued.back())) {
        count_off(now, *offer);
      } else if (abandon) {
        give_up(now, *offer);
      } else if (state.window.has_room(backlog) && lane.announcements < most) {
        announce(now, offer, offer->queued.back());
      } else {
        return false;
      }
    }
    lane.current.reset();
    release(offer);
  }
  return true;
}

void Fetcher::flush(PeerId peer, bool backlog) {
  wire::Request& request = peers_[peer].lanes[backlog].request;
  if (request.short_ids.empty() && request.ids.empty()) return;
  request.backlog = backlog;
  context_.links.send(peer, std::exchange(request, {}));
}

void Fetcher::announce(Time now, OfferRef offer, Index index) {
  const PeerId peer = offer->peer;
  const Key key = key_of(*offer, index);
  Wanted& wanted = wanted_.try_emplace(key, Wanted{now}).first->second;
  if (std::ranges::count(wanted.announcements, peer, &Announcement::peer) >= tuning::kOffersOfOneId)
    return give_up(now, *offer);
  ++offer->references;
  ++peers_[peer].lanes[offer->backlog].announcements;
  const bool outbound = context_.links[peer].direction == Direction::kOutbound;
  wanted.announcements.push_back({offer, now, index, peer, outbound});
  Asked asked = who_is_asked(wanted);
  review_by(request_if_due(now, wanted.announcements.back(), wanted, asked), key, wanted);
}

Fetcher::Asked Fetcher::who_is_asked(const Wanted& wanted) {
  Asked asked = Asked::kNobody;
  for (const Announcement& each : wanted.announcements) {
    if (each.state != Announcement::State::kRequested) continue;
    if (each.outbound) return Asked::kOutbound;
    asked = Asked::kInbound;
  }
  return asked;
}

Time Fetcher::turn_of(const Announcement& announcement, const Wanted& wanted, Asked asked) const {
  if (asked == Asked::kNobody) return kLongAgo;
  if (asked == Asked::kOutbound) return announcement.at + tuning::kLongestWaitInTimeouts * timeout();
  const Duration head_start = context_.settings.inbound_head_start + context_.links.extra_round_trip();
  return wanted.since + (announcement.outbound ? head_start : timeout());
}

Time Fetcher::request_if_due(Time now, Announcement& announcement, const Wanted& wanted, Asked& asked) {
  const OpenOffer& offer = *announcement.offer;
  const PeerId peer = announcement.peer;
  const ShortId id = short_id(offer.offer, announcement.index);
  if (quarantine_.note_offer(peer, id)) return now + timeout();  // the body is here, in quarantine
  if (const Time turn = turn_of(announcement, wanted, asked); turn > now) return turn;

  announcement.state = Announcement::State::kRequested;
  announcement.at = now;
  asked = std::max(asked, announcement.outbound ? Asked::kOutbound : Asked::kInbound);
  Peer& state = peers_[peer];
  state.window.requested(offer.backlog);
  wire::Request& request = state.lanes[offer.backlog].request;
  const TxId* full = full_id(offer.offer, announcement.index);
  full != nullptr ? request.ids.push_back(*full) : request.short_ids.push_back(id);
  if (request.short_ids.size() + request.ids.size() == wire::kMaxFullIds) flush(peer, offer.backlog);
  serve_soon(peer);
  return now + timeout();
}

Time Fetcher::time_out_if_due(Time now, Announcement& announcement) {
  if (!peers_[announcement.peer].window.time_out(now, announcement.offer->backlog, announcement.at,
                                                 timeout()))
    return std::max(announcement.at + timeout(), now + 2 * tuning::kTimerStep);
  announcement.state = Announcement::State::kTimedOut;
  serve_soon(announcement.peer);
  return announcement.at + tuning::kGiveUpRequest;
}

void Fetcher::remove(Time now, const Announcement& announcement) {
  if (!announcement.crossed_off) give_up(now, *announcement.offer);
  Peer& state = peers_[announcement.peer];
  --state.lanes[announcement.offer->backlog].announcements;
  if (state.throttled_since != kNever) serve_soon(announcement.peer);
  release(announcement.offer);
}

// Does whatever is due for one id: times requests out, forgets what is over, and asks the next announcers.
void Fetcher::review(Time now, Key key) {
  using enum Announcement::State;
  const auto found = wanted_.find(key);
  if (found == wanted_.end()) return;
  Wanted& wanted = found->second;
  auto& announcements = wanted.announcements;
  Time due = kNever;
  const auto is_over = [&](Announcement& each) {
    if (each.state == kRequested) due = std::min(due, time_out_if_due(now, each));
    if (each.state == kRequested) return false;
    if (each.crossed_off || paused_ || each.state == kNotFound) return true;
    if (each.state == kWaiting) return false;
    if (now < each.at + tuning::kGiveUpRequest) due = std::min(due, each.at + tuning::kGiveUpRequest);
    return now >= each.at + tuning::kGiveUpRequest;
  };
  auto kept = announcements.begin();
  for (Announcement& each : announcements) is_over(each) ? remove(now, each) : void(*kept++ = each);
  announcements.erase(kept, announcements.end());
  if (announcements.empty()) return void(wanted_.erase(found));

  // A peer that has just brought a body is neither frozen nor withholding.
  const auto best = std::ranges::min_element(announcements, {}, [&](const Announcement& each) {
    return std::tuple(each.state != kWaiting, !each.outbound, now - peers_[each.peer].brought_at);
  });
  std::rotate(announcements.begin(), best, best + 1);
  Asked asked = who_is_asked(wanted);
  for (Announcement& each : announcements) {
    if (each.state == kWaiting) due = std::min(due, request_if_due(now, each, wanted, asked));
  }
  review_by(due, key, wanted);
}

void Fetcher::review_by(Time due, Key key, Wanted& wanted) {
  if (round_up(due) < wanted.review_at) reviews_[wanted.review_at = round_up(due)].push_back(key);
}

Fetcher::Answer Fetcher::arrived(Time now, PeerId peer, const TxId& id, bool pushed) {
  Peer& state = peers_[peer];
  state.brought_at = now;
  Answer answer;
  for (const bool full : {false, true}) {
    if (wanted_.empty()) break;
    const auto found = wanted_.find(full ? key_of(id) : static_cast<Key>(id.short_id()));
    if (found == wanted_.end()) continue;
    for (Announcement& each : found->second.announcements) {
      prefetch_one(*each.offer);  // for `cross_off`, after the signature check
      feed_.prefetch(each.peer);
      peers_.prefetch(each.peer);
      answer.announcers.add(context_.links, each.peer);
      if (answer.asked || each.peer != peer || each.state != Announcement::State::kRequested) continue;
      each.state = Announcement::State::kAnswered;
      answer.asked = true;
      answer.backlog = each.offer->backlog;
      state.window.answered(now, answer.backlog, each.at, timeout(),
                            context_.links[peer].round_trip.value_or(Duration{}));
      if (state.throttled_since != kNever) serve_soon(peer);
    }
  }
  if (!answer.asked && !pushed) answer.asked = state.window.answered_late(now);
  return answer;
}

void Fetcher::not_found(Time now, PeerId peer, const wire::NotFound& lacked) {
  for (const bool backlog : {false, true}) drain(now, peer, backlog, /*abandon=*/true);
  const auto end_request = [&](Key key) {
    const auto found = wanted_.find(key);
    if (found == wanted_.end()) return;
    for (Announcement& each : found->second.announcements) {
      if (each.peer != peer || each.state != Announcement::State::kRequested) continue;
      each.state = Announcement::State::kNotFound;
      // It counts as a timeout, or false offers could have us send requests as fast as they come.
      peers_[peer].window.time_out(now, each.offer->backlog, kLongAgo, timeout());
      return review(now, key);
    }
  };
  for (const ShortId id : lacked.short_ids) end_request(static_cast<Key>(id));
  for (const TxId& id : lacked.ids) end_request(key_of(id));
  serve_soon(peer);
}

void Fetcher::cross_off(Time now, const TxId& id) {
  for (const bool full : {false, true}) {
    if (wanted_.empty()) break;
    const auto found = wanted_.find(full ? key_of(id) : static_cast<Key>(id.short_id()));
    if (found == wanted_.end()) continue;
    for (Announcement& each : found->second.announcements) {
      if (!each.crossed_off && (each.crossed_off = try_cross_off(*each.offer, each.index)))
        count_off(now, *each.offer);
    }
    review(now, found->first);
  }
}

// The next announcers are asked on the coming timer step, so that many hang-ups share one review.
void Fetcher::disconnected(Time now, PeerId peer) {
  for (const OpenOffer& offer : peers_[peer].offers) {
    // The queue is drained from its back, and those still in it have no announcement.
    const std::size_t first = offer.queued.empty() ? 0 : offer.queued.back() + 1;
    for (auto index = static_cast<Index>(first); index < id_count(offer.offer); ++index) {
      const auto found = wanted_.find(key_of(offer, index));
      if (found == wanted_.end()) continue;
      auto& announcements = found->second.announcements;
      const auto gone = std::ranges::remove(announcements, peer, &Announcement::peer);
      if (!gone.empty()) review_by(now, found->first, found->second);
      announcements.erase(gone.begin(), gone.end());
    }
  }
  peers_.reset(peer);
}

void Fetcher::tick(Time now) {
  while (!reviews_.empty() && reviews_.begin()->first <= now) {
    const std::vector<Key> keys = std::move(reviews_.begin()->second);
    reviews_.erase(reviews_.begin());
    for (const Key key : keys) {
      const auto found = wanted_.find(key);
      if (found == wanted_.end() || found->second.review_at > now) continue;
      found->second.review_at = kNever;
      review(now, key);
    }
  }
  while (const auto peer = wake_ups_.poll(now)) {
    if (peers_[*peer].wake_at > now) continue;
    peers_[*peer].wake_at = kNever;
    serve_soon(*peer);
  }
}

bool Fetcher::poll_missed(PeerId peer) {
  Peer& state = peers_[peer];
  return state.missed && !paused_ && std::exchange(state.missed, false);
}

bool Fetcher::behind(Time now) const {
  return paused_ || std::ranges::any_of(context_.links.outbound(), [&](PeerId peer) {
           const Peer& state = peers_[peer];
           return state.throttled_since <= now - tuning::kBehindAfter &&
                  now - state.window.answered_at() < tuning::kBehindAfter;
         });
}

}  // namespace larkspur
