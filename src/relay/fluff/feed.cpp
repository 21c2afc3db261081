#include "relay/fluff/feed.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {
namespace {

// The first two timer groups; outbound peers with timers of their own follow.
constexpr std::size_t kOffered = 0;
constexpr std::size_t kPushed = 1;

wire::Slices wanted(const wire::Subscribe& subscription) { return subscription.push | subscription.offer; }

}  // namespace

void Feed::connected(Time now, PeerId peer) {
  if (groups_.empty()) groups_ = {{context_.settings.inbound_delay}, {context_.settings.push_delay}};
  Reader& reader = readers_.reset(peer);
  reader.cursor = reader.limit = context_.pool.end();
  reader.known.forget_before(reader.cursor);
  reader.level_at = now;
}

void Feed::disconnected(PeerId peer) {
  unseat(peer);
  readers_.reset(peer);
}

void Feed::seat(PeerId peer) {
  const Settings& settings = context_.settings;
  if (readers_[peer].subscription.offer == 0) {
    groups_[kPushed].peers.push_back(peer);
  } else if (!settings.variant.outbound_delay || context_.links[peer].direction == Direction::kInbound) {
    groups_[kOffered].peers.push_back(peer);
  } else {
    groups_.push_back({.delay = *settings.variant.outbound_delay, .peers = {peer}});
  }
}

void Feed::unseat(PeerId peer) {
  for (TimerGroup& group : groups_) std::erase(group.peers, peer);
  const auto unused = std::remove_if(groups_.begin() + kPushed + 1, groups_.end(),
                                     [](const TimerGroup& group) { return group.peers.empty(); });
  groups_.erase(unused, groups_.end());
}

void Feed::subscribe(Time now, PeerId peer, const wire::Subscribe& subscription) {
  Reader& reader = readers_[peer];
  // The first subscription reaches back to the start of the link, where catch-up leaves off.
  if (std::exchange(reader.has_subscribed, true) && wanted(reader.subscription) == 0) {
    reader.cursor = reader.limit = context_.pool.end();
    reader.known.forget_before(reader.cursor);
  }
  reader.subscription = subscription;
  // A home node's upload is not for strangers to spend unasked.
  if (!context_.settings.listens) reader.subscription.offer |= std::exchange(reader.subscription.push, 0);
  unseat(peer);
  if (wanted(subscription) != 0) seat(peer);
  start_timers(now);
}

void Feed::request(Time now, PeerId peer, const wire::Request& request) {
  Reader& reader = readers_[peer];
  Fifo<Position>& asked = request.backlog ? reader.asked_backlog : reader.asked;
  if (asked.size() >= tuning::kMostQueuedRequests) return;
  std::vector<Position> found;
  wire::NotFound lacked;
  for (const ShortId id : request.short_ids) {
    const auto match = context_.pool.find(id);
    match ? found.push_back(match->position) : lacked.short_ids.push_back(id);
  }
  for (const TxId& id : request.ids) {
    const auto position = context_.pool.find(id);
    position ? found.push_back(*position) : lacked.ids.push_back(id);
  }
  if (!lacked.short_ids.empty() || !lacked.ids.empty()) context_.links.send(peer, std::move(lacked));
  found.resize(std::min(found.size(), tuning::kMostQueuedRequests - asked.size()));
  if (!reader.allowance.spend(now, context_.pool, context_.settings, found.size()))
    return context_.links.wasted(now, peer, found.size() * sizeof(ShortId));
  for (const Position position : found) asked.push(position);
  context_.links.wake(peer, request.backlog ? Lane::kBacklog : Lane::kFresh);
}

void Feed::send_full_ids(Time now, PeerId peer, const wire::GetFullIds& question) {
  EntryAllowance& allowance = readers_[peer].allowance;
  wire::Offer offer;
  for (const ShortId id : question.short_ids) {
    const std::vector<Position> matches = context_.pool.find_all(id);
    // A short id that was ground to match many entries is not answered with all of them. The oldest are
    // named, since the oldest alone is never offered by its full id.
    const std::size_t count = std::min(matches.size(), wire::kMaxPrefixMatches);
    if (!allowance.spend(now, context_.pool, context_.settings, std::max<std::size_t>(count, 1))) break;
    for (const Position position : std::span(matches).first(count)) {
      if (const auto body = context_.pool.body(position)) offer.ids.push_back(body->id());
      if (offer.ids.size() == wire::kMaxFullIds) context_.links.send(peer, std::exchange(offer, {}));
    }
  }
  if (!offer.ids.empty()) context_.links.send(peer, std::move(offer));
}

void Feed::launch(Time now, Position position, Upload upload) {
  std::vector<PeerId> peers = context_.links.outbound();
  const PoolEntry entry = entry_at(context_.pool, position);
  // A busy sender's stems all end at one node. Past a home upload's means, one peer has to do; should that
  // one fail us, the others' tallies will show it.
  const bool affordable =
      upload == Upload::kFree && launches_.take(now, tuning::kLaunchInterval, tuning::kWalletBurst);
  const std::size_t told = affordable ? peers.size() : std::min<std::size_t>(peers.size(), 1);
  for (std::size_t index = 0; index < told; ++index) {
    std::swap(peers[index], peers[index + context_.random.below(peers.size() - index)]);
    const PeerId peer = peers[index];
    Reader& reader = readers_[peer];
    if (index < context_.settings.launch_pushes && reader.asked.size() < tuning::kMostQueuedRequests) {
      reader.asked.push(position);
      reader.known.insert(position);
    } else if (wanted(reader.subscription) == 0 && !reader.draft.full()) {
      reader.draft.add(context_, peer, position, entry);
    }
    context_.links.wake(peer, Lane::kFresh);
  }
}

void Feed::start_timers(Time now) {
  running_ = true;
  for (TimerGroup& group : groups_) {
    if (group.armed || group.peers.empty()) continue;
    // After a long rest the phase is as good as random, and a few draws from before now restore that.
    const Delay& delay = group.delay;
    group.next = std::max(group.next, now - 4 * (delay.least + delay.spread + delay.exponential_mean));
    while (group.next < now) group.next += std::max(context_.random.draw(delay), Duration{1ms});
    group.armed = true;
    deadline_ = std::min(deadline_, group.next);
  }
}

void Feed::tick(Time now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  const Position end = context_.pool.end();
  for (TimerGroup& group : groups_) {
    if (!group.armed) continue;
    if (group.next > now) {
      deadline_ = std::min(deadline_, group.next);
      continue;
    }
    group.armed = running_ = false;
    group.next += std::max(context_.random.draw(group.delay), Duration{1ms});
    for (const PeerId peer : group.peers) {
      readers_.prefetch(peer);
      context_.links.prefetch(peer);
    }
    for (const PeerId peer : group.peers) {
      Reader& reader = readers_[peer];
      if (reader.cursor == reader.limit) reader.level_at = now;
      reader.limit = end;
      if (reader.cursor < end || !reader.draft.empty()) context_.links.wake(peer, Lane::kFresh);
    }
  }
}

std::optional<wire::Message> Feed::answer(Fifo<Position>& asked) {
  wire::Bodies bodies;
  for (std::size_t bytes = 0; bytes < tuning::kBodyBatchBytes && !asked.empty();) {
    if (auto body = context_.pool.body(*asked.pop())) {
      bytes += body->size();
      bodies.transactions.push_back(std::move(*body));
    }
  }
  if (bodies.transactions.empty()) return std::nullopt;
  return bodies;
}

wire::Bodies Feed::run_cursor(Time now, PeerId peer, Reader& reader) {
  const wire::Slices slices = wanted(reader.subscription);
  // A peer this far behind has probably been served by others, so it is offered what it would be pushed.
  const wire::Slices pushed = now - reader.level_at < tuning::kSlowLink ? reader.subscription.push : 0;
  wire::Bodies bodies;
  std::size_t bytes = 0;
  reader.cursor =
      scan(context_.pool, reader.cursor, reader.limit, [&](Position position, const PoolEntry& entry) {
        const wire::Slices slice = wire::slice_of(entry.id.short_id());
        if ((slice & slices) == 0 || entry.backlog || reader.known.contains(position)) return true;
        if ((slice & pushed) == 0) {
          reader.draft.add(context_, peer, position, entry);
          return !reader.draft.full();
        }
        if (auto body = context_.pool.body(position)) {
          if (bytes == 0) bodies.transactions.reserve(16);
          bytes += body->size();
          bodies.transactions.push_back(std::move(*body));
        }
        return bytes < tuning::kBodyBatchBytes;
      });
  reader.known.forget_before(reader.cursor);
  hide_order(bodies.transactions);
  return bodies;
}

std::optional<wire::Message> Feed::poll_fresh(Time now, PeerId peer) {
  Reader& reader = readers_[peer];
  if (!reader.asked.empty()) {
    if (auto bodies = answer(reader.asked)) return bodies;
  }
  if (reader.cursor < reader.limit && !reader.draft.full()) {
    wire::Bodies bodies = run_cursor(now, peer, reader);
    if (!bodies.transactions.empty()) return bodies;
  }
  if (reader.draft.empty()) return std::nullopt;
  return reader.draft.take(wire::Offer::Kind::kFresh);
}

std::optional<wire::Message> Feed::poll_backlog(PeerId peer) { return answer(readers_[peer].asked_backlog); }

}  // namespace larkspur
