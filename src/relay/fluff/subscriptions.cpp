#include "relay/fluff/subscriptions.hpp"

namespace larkspur {

// A public node hears first from its nearer public peers, and fetching takes a round trip and a half.
// Only outbound peers count. Otherwise a stranger could swing the figure by opening and closing links, and
// our home peers would keep moving their slices.
std::uint8_t Subscriptions::own_lag() const {
  const Links& links = context_.links;
  std::vector<Duration> trips;
  for (const PeerId peer : links.outbound()) {
    if (links[peer].round_trip) trips.push_back(*links[peer].round_trip);
  }
  if (trips.empty()) return 0;
  std::ranges::sort(trips);
  // Coarse, so that it seldom changes and says little about the node.
  const auto centiseconds = trips[trips.size() / 4] * 3 / 2 / 40ms * 4;
  return static_cast<std::uint8_t>(std::min<Duration::rep>(centiseconds, UINT8_MAX));
}

void Subscriptions::heard_lag(PeerId peer, std::uint8_t centiseconds) {
  peers_[peer].lag = centiseconds * 10ms;
  stale_ |= by_slices();
}

// A false claim can win a peer only the ordinary share that it would have had.
std::vector<PeerId> Subscriptions::choose_pushers() const {
  const Links& links = context_.links;
  std::vector<PeerId> pushers = links.outbound();
  std::erase_if(pushers, [&](PeerId peer) { return peers_[peer].demoted; });
  if (pushers.size() <= tuning::kLeastPushers) return pushers;
  const auto lateness = [&](PeerId peer) {
    return links[peer].round_trip.value_or(Duration{}) / 2 + peers_[peer].lag;
  };
  std::ranges::stable_sort(pushers, {}, lateness);
  const Duration limit = lateness(pushers[(pushers.size() - 1) / 2]) + context_.settings.remote_margin;
  while (pushers.size() > tuning::kLeastPushers && lateness(pushers.back()) > limit) pushers.pop_back();
  return pushers;
}

void Subscriptions::share_slices(const std::vector<PeerId>& pushers) {
  // Moves as few slices as it can, since each move leaves a gap to repair.
  const auto load = [&](PeerId peer) { return std::ranges::count(pushers_, peer); };
  for (auto& pusher : pushers_) {
    if (pusher && std::ranges::find(pushers, *pusher) == pushers.end()) pusher.reset();
  }
  if (pushers.empty()) return;
  for (std::size_t slice = 0; slice < pushers_.size(); ++slice) {
    if (!pushers_[slice]) pushers_[slice] = std::ranges::min(pushers, {}, load);
  }
  for (;;) {
    const auto [idlest, busiest] = std::ranges::minmax(pushers, {}, load);
    if (load(busiest) - load(idlest) <= 1) return;
    *std::ranges::find(pushers_, busiest) = idlest;
  }
}

wire::Subscribe Subscriptions::for_feeder(PeerId peer, bool any_pushers) const {
  wire::Subscribe subscription{.tallies = true};
  for (unsigned slice = 0; slice < wire::kSliceCount; ++slice) {
    if (pushers_[slice] == peer) subscription.push |= wire::Slices{1} << slice;
  }
  if (!any_pushers) subscription.offer = wire::kAllSlices;
  return subscription;
}

void Subscriptions::update(Time now, PeerId peer, const wire::Subscribe& subscription) {
  Peer& state = peers_[peer];
  if (std::exchange(state.subscribed, true) && state.sent == subscription) return;
  state.pushed_before = pushed_by(now, peer);
  state.changed_at = now;
  state.sent = subscription;
  context_.links.send(peer, subscription);
}

void Subscriptions::revise(Time now) {
  const Links& links = context_.links;
  if (by_slices()) {
    const std::vector<PeerId> pushers = choose_pushers();
    share_slices(pushers);
    for (const PeerId peer : links.outbound()) update(now, peer, for_feeder(peer, !pushers.empty()));
    return;
  }
  const auto publics = std::ranges::count_if(links.all(), [&](PeerId peer) { return links[peer].listens; });
  const bool everyone =
      !context_.settings.variant.slices || static_cast<std::size_t>(publics) < tuning::kEnoughPublicPeers;
  const std::uint8_t lag = own_lag();
  for (const PeerId peer : links.all()) {
    if (!links[peer].greeted && !links[peer].listens) continue;
    update(now, peer,
           {.offer = everyone || links[peer].listens ? wire::kAllSlices : 0,
            .lag_centiseconds = links[peer].listens ? std::uint8_t{0} : lag});
  }
}

wire::Slices Subscriptions::pushed_by(Time now, PeerId peer) const {
  const Peer& state = peers_[peer];
  return state.sent.push | (now - state.changed_at < tuning::kDeadAfter ? state.pushed_before : 0);
}

void Subscriptions::delivered(PeerId peer, ShortId id) {
  if ((peers_[peer].sent.push & wire::slice_of(id)) != 0) {
    ++peers_[peer].delivered;
    return;
  }
  const unsigned slice = wire::slice_index(id);
  if (!pushers_[slice]) return;
  Peer& pusher = peers_[*pushers_[slice]];
  ++pusher.missed;
  if (!pusher.filled_in_by) pusher.filled_in_by = peer;
  pusher.corroborated |= pusher.filled_in_by != peer;
}

void Subscriptions::review(Time now, bool caught_up) {
  bool changed = std::exchange(stale_, false);
  for (const PeerId peer : context_.links.outbound()) {
    if (!by_slices()) break;
    Peer& state = peers_[peer];
    if (!caught_up && now - state.connected_at < tuning::kPromisedCatchUp) state.missed = 0;
    const bool confirmed = state.corroborated || context_.links.outbound().size() <= 2;
    const bool failing =
        std::exchange(state.spams, false) || (confirmed && state.missed >= tuning::kLeastMisses &&
                                              state.missed > tuning::kMissShare * state.delivered);
    if (state.demoted ? now >= state.demoted_until : failing) {
      state.demoted = !state.demoted;
      if (state.demoted)
        state.demoted_until =
            now + tuning::kDistrust * (1 << std::min(state.demotions++, tuning::kMostDemotionDoublings));
      state.missed = state.delivered = 0;
      changed = true;
    }
    state.missed = state.missed < 0.01F ? 0 : state.missed * tuning::kFading;
    if (state.missed == 0) {
      state.filled_in_by.reset();
      state.corroborated = false;
    }
    state.delivered = state.delivered < 0.01F ? 0 : state.delivered * tuning::kFading;
  }
  if (changed) revise(now);
}

}  // namespace larkspur
