#include "relay/catch_up/catch_up.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kPeersAtOnce = 4;
constexpr std::size_t kLargeBacklog = 256;
constexpr Duration kRestBetween = 2s;  // with one peer
constexpr Duration kQuiet = 500ms;
constexpr Duration kTimeToGetGoing = 1500ms;
// However busy others keep us, no peer waits longer for its turn.
constexpr Duration kLongestWait = 4s;
constexpr Duration kAnswerWithin = 10s;

}  // namespace

void CatchUp::connected(Time now, PeerId peer) { peers_.reset(peer).wanted_since = now; }

void CatchUp::want(Time now, PeerId peer) {
  peers_[peer].wanted_since = std::min(peers_[peer].wanted_since, now);
}

void CatchUp::summary(Time now, PeerId peer, const wire::Summary& theirs, ExpiryRange acceptable) {
  Peer& state = peers_[peer];
  if (state.stage != Stage::kAwaitingSummary) return;
  context_.links.measured(peer, now - state.asked_at);
  wire::Digests digests = summary_.digests(theirs, acceptable, context_.links[peer].our_salt);
  if (state.budgeted) budget_.charge(now, context_.pool.end() - summary_.first_position(digests));
  state.stage = digests.rows.empty() ? Stage::kFinishing : Stage::kAwaitingPage;
  state.asked_at = now;
  if (!digests.rows.empty()) context_.links.send(peer, std::move(digests));
  advance(now, peer);
}

void CatchUp::page(Time now, PeerId peer, wire::Offer&& offer) {
  Peer& state = peers_[peer];
  if (state.stage != Stage::kAwaitingPage) return;
  state.stage = offer.kind == wire::Offer::Kind::kLastPage ? Stage::kFinishing : Stage::kBetweenPages;
  // What was merely in flight when the digests were taken gets the time to arrive by itself.
  fetcher_.offered(now, peer, std::move(offer), state.started_at + context_.settings.grace);
  advance(now, peer);
}

bool CatchUp::gained(Time now, PeerId peer) {
  // What a home node has and our outbound peers don't is news to everybody, however much of it there is.
  const Links& links = context_.links;
  if (!links[peer].listens && !links.outbound().empty() && !gaining(now)) return false;
  if (now - gained_at_ > kTimeToGetGoing) gained_ = 0;
  gained_at_ = now;
  if (++gained_ <= kLargeBacklog) return false;
  backlog_grew_ = true;
  return true;
}

void CatchUp::advance(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  if (state.stage == Stage::kBetweenPages && fetcher_.open_pages(peer) <= 1) {
    state.stage = Stage::kAwaitingPage;
    state.asked_at = now;
    context_.links.send(peer, wire::NextPage{});
  } else if (state.stage == Stage::kFinishing && fetcher_.open_pages(peer) == 0) {
    state.stage = Stage::kIdle;
    state.finished_once = true;
  }
}

void CatchUp::start_waiting(Time now) {
  const Links& links = context_.links;
  auto in_use = static_cast<std::size_t>(
      std::ranges::count_if(links.outbound(), [&](PeerId id) { return running(id); }));
  for (const auto* peers : {&links.outbound(), &links.inbound()}) {
    for (const PeerId peer : *peers) {
      Peer& state = peers_[peer];
      if (state.wanted_since == kNever || running(peer) || now - state.started_at < kRestBetween) continue;
      const bool outbound = peers == &links.outbound();
      const bool has_turn = outbound ? in_use < kPeersAtOnce : in_use == 0 && now - gained_at_ > kQuiet;
      const bool stalled = now - active_at_ > kTimeToGetGoing && now - gained_at_ > kQuiet;
      if (!has_turn && !stalled && now - state.wanted_since < kLongestWait) continue;
      const bool budgeted = !outbound && (state.started_at != kLongAgo || !budget_.welcomes_newcomer(now));
      if (budgeted && !budget_.allows(now)) continue;
      if (outbound && in_use++ == 0) active_at_ = now;
      state = {Stage::kAwaitingSummary, state.finished_once, kNever, now, now, budgeted};
      context_.links.send(peer, wire::Survey{});
    }
  }
}

void CatchUp::review(Time now) {
  const bool nudge = std::exchange(backlog_grew_, false);
  bool wanted = false;
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    if (nudge) nudges_.owe(peer);
    advance(now, peer);
    const bool awaiting = state.stage == Stage::kAwaitingSummary || state.stage == Stage::kAwaitingPage;
    const bool unanswered = awaiting && now - state.asked_at > kAnswerWithin;
    if (unanswered) state.stage = Stage::kIdle;
    if (unanswered || fetcher_.poll_missed(peer)) want(now, peer);
    wanted |= state.wanted_since != kNever;
  }
  if (wanted && !fetcher_.paused()) start_waiting(now);
}

bool CatchUp::gaining(Time now) const { return gained_ > kLargeBacklog && now - gained_at_ < kQuiet; }

bool CatchUp::caught_up(Time now) const {
  if (gaining(now)) return false;
  // Half is enough, so that a few peers can neither hurry nor hold up the answer.
  const Links& links = context_.links;
  const std::vector<PeerId>& peers = links.outbound().empty() ? links.inbound() : links.outbound();
  const auto finished = std::ranges::count_if(peers, [&](PeerId peer) { return peers_[peer].finished_once; });
  return finished > 0 && 2 * static_cast<std::size_t>(finished) >= peers.size();
}

}  // namespace larkspur
