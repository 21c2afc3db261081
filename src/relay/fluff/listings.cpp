#include "relay/fluff/listings.hpp"

#include "larkspur/protocol/codec.hpp"
#include "relay/links/lookups.hpp"

namespace larkspur {

void Listings::reset(PeerId peer) { peers_.reset(peer); }

void Listings::forget(Peer& state) {
  state.ids.reset();
  state.updated.reset();
  state.whole = false;
}

void Listings::forget() {
  for (const PeerId peer : context_.links.all()) forget(peers_[peer]);
}

void Listings::receive(PeerId peer, const wire::GetListing& question) {
  Peer& state = peers_[peer];
  if (question.from_start) state.cursor = 0;
  state.pages_to_give = question.pages;
  context_.links.wake(peer, Lane::kBacklog);
}

std::optional<wire::Message> Listings::poll_page(PeerId peer) {
  Peer& state = peers_[peer];
  if (state.pages_to_give == 0) return std::nullopt;
  constexpr Position kSpan = wire::Listing::kPageIds;
  const Position from = std::max(state.cursor, context_.pool.begin());
  state.cursor = std::min((from / kSpan + 1) * kSpan, context_.pool.end());
  wire::Listing page{.last = state.cursor == context_.pool.end()};
  scan(context_.pool, from, state.cursor, [&](Position, const PoolEntry& entry) {
    page.ids.push_back(long_id(entry.id, context_.links[peer].their_salt));
    return true;
  });
  context_.budgets.charge_reading(peer, Flow::kGiven, state.cursor - from);
  std::ranges::sort(page.ids);
  state.pages_to_give = page.last ? 0 : state.pages_to_give - 1;
  return page;
}

void Listings::update(Time now, PeerId peer, Duration stamp) {
  Peer& state = peers_[peer];
  if (state.pages_to_come > 0) return;
  constexpr std::size_t kPageBytes = wire::Listing::kPageIds * sizeof(wire::LongId);
  state.pages_to_come = std::min(state.window, context_.budgets.room_for_listing(peer) / kPageBytes);
  if (state.pages_to_come == 0) return;
  context_.links.send(peer, wire::GetListing{!state.ids, static_cast<std::uint8_t>(state.pages_to_come)});
  if (!state.ids) state.ids.emplace(0, SaltedHasher{context_.random.bits()});
  state.asked_at = now;
  state.stamp = stamp;
}

bool Listings::is_too_long(PeerId peer) const {
  const auto kept_for = [&](PeerId each) { return peers_[each].ids ? peers_[each].ids->size() : 0; };
  std::size_t kept = kept_for(peer);
  if (kept > tuning::kFewMissedIds && !context_.links[peer].outbound()) {
    for (const PeerId other : context_.links.inbound()) kept += other == peer ? 0 : kept_for(other);
  }
  return kept > tuning::kMostMissedIds;
}

void Listings::receive(Time now, PeerId peer, const wire::Listing& page) {
  Peer& state = peers_[peer];
  if (state.pages_to_come == 0) return context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
  state.pages_to_come = page.last ? 0 : state.pages_to_come - 1;
  context_.budgets.waive_listing(peer, page.ids.size() * sizeof(wire::LongId));
  if (!state.ids) return;
  Lookups lookups(context_, peer, Flow::kTaken);
  for (const wire::LongId id : page.ids) {
    if (!lookups.find(id)) state.ids->insert(wire::short_id(id));
  }
  state.too_long = is_too_long(peer);
  if (state.too_long) return forget(state);
  if (page.last) {
    state.whole = true;
    state.updated = state.stamp;
  } else if (state.pages_to_come == 0) {
    const bool prompt = now - state.asked_at < context_.links[peer].unloaded_trip + tuning::kLongestQueue;
    state.window =
        std::clamp<std::size_t>(prompt ? 2 * state.window : state.window / 2, 1, tuning::kMostListingPages);
    update(now, peer, state.stamp);
  }
}

}  // namespace larkspur
