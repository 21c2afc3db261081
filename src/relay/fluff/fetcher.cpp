#include "relay/fluff/fetcher.hpp"

#include <ranges>

namespace larkspur {
namespace {

constexpr std::size_t kMaxBytes = 256 << 10;
constexpr std::uint32_t kLeastWindow = 16;
constexpr std::uint32_t kMostWindow = wire::kMaxFullIds;
// Fresh bodies wait behind the backlog that is on its way, in the line or for a slow core. Its window aims
// for this much of a queue, but stays large enough to finish in time when the queue is not of its making.
constexpr Duration kBacklogQueue = 200ms;
constexpr std::uint32_t kLeastBacklogWindow = 64;
constexpr Duration kSweepInterval = 100ms;
// A peer that keeps answering is given this many timeouts for any one request.
constexpr int kPatience = 4;
constexpr std::uint32_t kMostLapsed = 8192;
constexpr Duration kDoubt = 30s;
constexpr Duration kGiveUp = 4s;
constexpr Duration kBehindAfter = 3s;
constexpr std::size_t kUsualBatches = 8;

ShortId short_id(ShortId id) { return id; }
ShortId short_id(const TxId& id) { return id.short_id(); }

}  // namespace

Fetcher::Fetcher(Context context, Feed& feed, Declined& declined, Hearsay& hearsay)
    : context_(context),
      feed_(feed),
      declined_(declined),
      hearsay_(hearsay),
      flights_(0, SaltedHasher{context.random.bits()}) {}

void Fetcher::disconnected(PeerId peer) {
  boost::unordered::erase_if(flights_, [&](const auto& flight) { return flight.second.peer == peer; });
  std::erase(busy_, peer);
  sources_.reset(peer);
}

std::size_t Fetcher::footprint(const Batch& batch) {
  return sizeof batch + std::span(batch.short_ids.ids).size_bytes() + std::span(batch.ids.ids).size_bytes();
}

void Fetcher::offered(Time now, PeerId peer, wire::Offer&& offer, Time ask_from) {
  Source& source = sources_[peer];
  const auto shorts = static_cast<std::uint32_t>(offer.short_ids.size());
  const auto fulls = static_cast<std::uint32_t>(offer.ids.size());
  if (now < source.doubted_until) ask_from = std::max(ask_from, now + request_timeout());
  Batch batch{.short_ids = {std::move(offer.short_ids), shorts, shorts},
              .ids = {std::move(offer.ids), fulls, fulls},
              .residue = shorts > 0 ? offer.checksum : 0,
              .backlog = offer.kind >= wire::Offer::Kind::kPage,
              .ask_from = ask_from};
  if (source.bytes >= kMaxBytes) {
    source.missed = true;
    if (now - source.answered_at > kGiveUp && !declined_.resting(now, peer))
      context_.links.wasted(now, peer, footprint(batch));
    return;
  }
  bool throttled = false;
  const bool done = pursue(now, peer, batch, throttled);
  if (!batch.backlog && !source.allowance.spend(now, context_.pool, context_.settings, batch.held))
    context_.links.wasted(now, peer, batch.held * sizeof(ShortId));
  if (done) return;
  if (throttled) source.throttled_since = std::min(source.throttled_since, now);
  source.bytes += footprint(batch);
  source.pages += batch.backlog ? 1 : 0;
  source.batches.push_back(std::move(batch));
  if (!std::exchange(source.listed, true)) busy_.push_back(peer);
  sweep_at_ = std::min(sweep_at_, now + kSweepInterval);
}

void Fetcher::ask_again(Time now, PeerId peer, wire::Offer&& offer) {
  Source& source = sources_[peer];
  if (source.bytes < kMaxBytes) return offered(now, peer, std::move(offer), now);
  source.missed = true;
}

bool Fetcher::dealt_with(Time now, PeerId peer, Batch& batch, ShortId id) {
  std::optional<Fingerprint> full;
  if (const auto found = context_.pool.find(id)) {
    full = found->id;
    ++batch.held;
    if (!batch.backlog) feed_.holds(peer, found->position);
  } else if (!declined_.empty()) {
    full = declined_.covers(now, peer, id);
  }
  if (full) batch.residue ^= static_cast<std::uint32_t>(salted_hash(*full, context_.links[peer].their_salt));
  return full.has_value();
}

bool Fetcher::dealt_with(Time now, PeerId peer, Batch& batch, const TxId& id) {
  const auto found = context_.pool.find(id);
  if (!found) return declined_.covers(now, peer, id);
  ++batch.held;
  feed_.holds(peer, *found);
  return true;
}

template <typename Id>
void Fetcher::Wanted<Id>::cross_off(std::uint32_t index) {
  std::uint32_t place = index;
  if (index < unasked) std::swap(ids[index], ids[place = --unasked]);
  std::swap(ids[place], ids[--missing]);
}

template <typename Id>
void Fetcher::cross_off(Time now, PeerId peer, Batch& batch, Wanted<Id>& wanted) {
  for (std::uint32_t index = wanted.missing; index-- > 0;) {
    if (dealt_with(now, peer, batch, wanted.ids[index])) wanted.cross_off(index);
  }
}

void Fetcher::cross_off(Time now, PeerId peer) {
  Source& source = sources_[peer];
  if (source.throttled_since != kNever) return;  // too many to look through at every turn
  for (Batch& batch : source.batches) {
    cross_off(now, peer, batch, batch.short_ids);
    cross_off(now, peer, batch, batch.ids);
  }
}

template <typename Id>
bool Fetcher::ask(Time now, PeerId peer, Batch& batch, Wanted<Id>& wanted, std::vector<Id>& request) {
  Source& source = sources_[peer];
  std::uint32_t& outstanding = source.outstanding[batch.backlog ? 1 : 0];
  const std::uint32_t window = batch.backlog ? std::min(source.window, source.backlog_window) : source.window;
  for (std::uint32_t index = wanted.unasked; index-- > 0;) {
    const ShortId id = short_id(wanted.ids[index]);
    if (batch.backlog && !flights_.contains(id) && dealt_with(now, peer, batch, wanted.ids[index])) {
      wanted.cross_off(index);
      continue;
    }
    if (outstanding >= window) return false;
    if (hearsay_.vouch(peer, id)) continue;
    const auto [flight, added] = flights_.try_emplace(id, Flight{now, peer, batch.backlog});
    flight->second.witnesses.add(context_.links, peer);
    // A short id that this peer has named twice needs asking for only once.
    if (!added && (flight->second.peer != peer || !std::is_same_v<Id, ShortId>)) continue;
    if (added) {
      ++outstanding;
      if (request.empty()) request.reserve(index + 1);
      request.push_back(wanted.ids[index]);
    }
    batch.asked_at = now;
    std::swap(wanted.ids[index], wanted.ids[--wanted.unasked]);
  }
  return true;
}

bool Fetcher::ask(Time now, PeerId peer, Batch& batch) {
  if (paused_ || now < batch.ask_from || (!declined_.empty() && declined_.resting(now, peer))) return true;
  wire::Request request{.backlog = batch.backlog};
  const bool fitted = ask(now, peer, batch, batch.short_ids, request.short_ids) &&
                      ask(now, peer, batch, batch.ids, request.ids);
  if (!request.short_ids.empty() || !request.ids.empty()) context_.links.send(peer, std::move(request));
  return fitted;
}

bool Fetcher::pursue(Time now, PeerId peer, Batch& batch, bool& throttled) {
  Source& source = sources_[peer];
  // A page is long, and is pursued after every answer. So it is looked through only as far as it is asked
  // for.
  throttled = batch.backlog && !ask(now, peer, batch);
  if (throttled) return false;
  cross_off(now, peer, batch, batch.short_ids);
  cross_off(now, peer, batch, batch.ids);
  if (batch.short_ids.missing + batch.ids.missing == 0) {
    if (batch.residue == 0) return true;
    // We took it to hold an entry that it may well lack, and so have not offered it that one.
    if (!batch.backlog) feed_.clarify(now, peer, {batch.short_ids.ids});
    if (batch.backlog) source.allowance.grant(batch.short_ids.ids.size());
    context_.links.send(peer, wire::Clarify{batch.short_ids.ids});
    return true;
  }
  if (paused_ || (batch.short_ids.unasked + batch.ids.unasked == 0 && now - batch.asked_at > kGiveUp)) {
    source.missed = true;
    return true;
  }
  throttled = !batch.backlog && !ask(now, peer, batch);
  return false;
}

void Fetcher::pursue_all(Time now, PeerId peer) {
  Source& source = sources_[peer];
  std::array<bool, 2> throttled{};
  std::erase_if(source.batches, [&](Batch& batch) {
    bool& lane_throttled = throttled[batch.backlog ? 1 : 0];
    if (lane_throttled || !pursue(now, peer, batch, lane_throttled)) return false;
    source.bytes -= footprint(batch);
    source.pages -= batch.backlog ? 1 : 0;
    return true;
  });
  source.throttled_since = throttled[0] || throttled[1] ? std::min(source.throttled_since, now) : kNever;
}

Fetcher::Answer Fetcher::arrived(Time now, PeerId peer, ShortId id, bool pushed) {
  Source& source = sources_[peer];
  source.brought_at = now;
  const auto found = flights_.empty() ? flights_.end() : flights_.find(id);
  if (found == flights_.end() || found->second.peer != peer) {
    if (pushed || source.lapsed == 0) return {};
    --source.lapsed;
    source.answered_at = now;
    return {.asked = true};
  }
  const Flight flight = found->second;
  flights_.erase(found);

  --source.outstanding[flight.backlog ? 1 : 0];
  source.answered_at = now;
  if (!pushed) source.answered_through[flight.backlog ? 1 : 0] = flight.asked_at;
  if (now - flight.asked_at < request_timeout()) {
    source.window = std::min(source.window + 1, kMostWindow);
    source.doubted_until = kLongAgo;
  } else {
    source.window = std::max(source.window - 1, kLeastWindow);
  }
  if (flight.backlog) {
    const Duration queued = now - flight.asked_at - context_.links[peer].round_trip.value_or(Duration{});
    std::uint32_t& window = source.backlog_window;
    window = std::clamp(queued < kBacklogQueue ? window + 1 : window - 1, kLeastBacklogWindow, kMostWindow);
  }
  return {true, flight.backlog, flight.witnesses};
}

void Fetcher::refill(Time now, PeerId peer) {
  if (sources_[peer].throttled_since != kNever) pursue_all(now, peer);
}

bool Fetcher::poll_missed(PeerId peer) {
  Source& source = sources_[peer];
  return source.missed && !paused_ && source.throttled_since == kNever && std::exchange(source.missed, false);
}

bool Fetcher::behind(Time now) const {
  const Links& links = context_.links;
  return paused_ ||
         std::ranges::any_of(links.outbound().empty() ? links.inbound() : links.outbound(), [&](PeerId peer) {
           const Source& source = sources_[peer];
           return source.throttled_since <= now - kBehindAfter && now - source.answered_at < kBehindAfter;
         });
}

void Fetcher::time_out(Time now) {
  const Duration timeout = request_timeout();
  boost::unordered::erase_if(flights_, [&](const auto& entry) {
    const Flight& flight = entry.second;
    Source& source = sources_[flight.peer];
    // Requests are answered in order, so one that has been passed over is not on its way.
    const bool answering = now - source.answered_at < timeout &&
                           source.answered_through[flight.backlog ? 1 : 0] <= flight.asked_at;
    if (now - flight.asked_at < (answering ? kPatience : 1) * timeout) return false;
    --source.outstanding[flight.backlog ? 1 : 0];
    source.window = std::max(source.window - 1, kLeastWindow);
    source.doubted_until = now + kDoubt;
    source.lapsed_at = now;
    source.lapsed = std::min<std::uint32_t>(source.lapsed + 1, kMostLapsed);
    return true;
  });
}

void Fetcher::prefetch_offers() const {
  for (const PeerId peer : busy_) sources_.prefetch(peer);
  for (const PeerId peer : busy_) prefetch_all(sources_[peer].batches);
  for (const PeerId peer : busy_) {
    for (const Batch& batch : sources_[peer].batches | std::views::take(kUsualBatches))
      prefetch_all(batch.short_ids.ids);
  }
}

void Fetcher::tick(Time now) {
  if (now < sweep_at_) return;
  time_out(now);
  // The first chance at what has just timed out goes to outbound peers, since an attacker can open any number
  // of inbound links, and then to whoever has gone longest without letting a request lapse. Of those that
  // never have, one that has just brought a body is neither frozen nor a withholder.
  std::ranges::sort(busy_, {}, [&](PeerId peer) {
    const Source& source = sources_[peer];
    return std::tuple(context_.links[peer].direction == Direction::kInbound, source.lapsed_at,
                      now - source.brought_at, peer);
  });
  for (const PeerId peer : busy_) pursue_all(now, peer);
  std::erase_if(busy_,
                [&](PeerId peer) { return !(sources_[peer].listed = !sources_[peer].batches.empty()); });
  sweep_at_ = busy_.empty() && flights_.empty() ? kNever : now + kSweepInterval;
}

}  // namespace larkspur
