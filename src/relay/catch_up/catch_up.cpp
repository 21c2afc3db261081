#include "relay/catch_up/catch_up.hpp"

namespace larkspur {

void CatchUp::connected(Time now, PeerId peer) { peers_.reset(peer).wanted_since = now; }

void CatchUp::want(Time now, PeerId peer) {
  peers_[peer].wanted_since = std::min(peers_[peer].wanted_since, now);
}

void CatchUp::start_over(Time now) {
  started_over_at_ = now;
  for (const PeerId peer : context_.links.all()) {
    peers_[peer].finished_once = false;
    want(now, peer);
  }
}

void CatchUp::summary(Time now, PeerId peer, const wire::Summary& theirs, ExpiryRange acceptable) {
  Peer& state = peers_[peer];
  if (state.stage != Stage::kAwaitingSummary) return;
  context_.links.measured(peer, now - state.started_at);
  for (const wire::Summary::Row& row : theirs.rows) {
    if (row.expiry > acceptable.latest) state.too_far_ahead = std::min(state.too_far_ahead, row.expiry);
  }
  // What our clock puts just out of range may still be a rival to a shop's payment.
  if (context_.settings.chain_ledger)
    acceptable = {acceptable.earliest - kMinutesRivalsLinger, acceptable.latest + kMinutesRivalsLinger};
  state.digests = summary_.blank_digests(theirs, acceptable);
  state.folded = summary_.first_position(state.digests);
  if (state.budgeted) budget_.charge(now, context_.pool.end() - state.folded);
  state.stage = state.digests.rows.empty() ? Stage::kFinishing : Stage::kFolding;
  if (fold(peer)) context_.links.wake(peer, Lane::kBacklog);
  advance(peer);
}

bool CatchUp::fold(PeerId peer) {
  Peer& state = peers_[peer];
  if (state.stage != Stage::kFolding) return false;
  const Position to = std::min(context_.pool.end(), state.folded + context_.settings.scanned_at_once);
  state.folded = summary_.fold_into(state.digests, context_.links[peer].our_salt, state.folded, to);
  if (state.folded < context_.pool.end()) return true;
  state.stage = Stage::kAwaitingPage;
  context_.links.send(peer, std::exchange(state.digests, {}));
  return false;
}

void CatchUp::page(Time now, PeerId peer, wire::Offer&& offer) {
  Peer& state = peers_[peer];
  if (state.stage != Stage::kAwaitingPage) return;
  state.stage = offer.kind == wire::Offer::Kind::kLastPage ? Stage::kFinishing : Stage::kBetweenPages;
  // What was merely in flight when the digests were taken gets the time to arrive by itself.
  fetcher_.offered(now, peer, std::move(offer), state.started_at + context_.settings.grace);
  advance(peer);
}

bool CatchUp::is_backlog(Time now, PeerId peer) const {
  const bool outbound = context_.links[peer].direction == Direction::kOutbound;
  return gaining(now) ||
         (outbound && !TokenBucket(trickle_).take(now, tuning::kTrickleInterval, tuning::kTrickleAtOnce));
}

void CatchUp::gained(Time now, PeerId peer) {
  backlog_grew_ |= gaining(now);
  const bool outbound = context_.links[peer].direction == Direction::kOutbound;
  if (!outbound || trickle_.take(now, tuning::kTrickleInterval, tuning::kTrickleAtOnce)) return;
  gained_at_ = peers_[peer].gained_at = now;
  backlog_grew_ = true;
}

void CatchUp::advance(PeerId peer) {
  Peer& state = peers_[peer];
  if (state.stage == Stage::kBetweenPages && fetcher_.open_pages(peer) <= 1) {
    state.stage = Stage::kAwaitingPage;
    context_.links.send(peer, wire::NextPage{});
  } else if (state.stage == Stage::kFinishing && fetcher_.open_pages(peer) == 0) {
    state.stage = Stage::kIdle;
    state.finished_once = state.started_at >= started_over_at_;
  }
}

void CatchUp::start_waiting(Time now) {
  const Links& links = context_.links;
  auto in_use = static_cast<std::size_t>(
      std::ranges::count_if(links.outbound(), [&](PeerId id) { return running(id); }));
  for (const auto* peers : {&links.outbound(), &links.inbound()}) {
    for (const PeerId peer : *peers) {
      Peer& state = peers_[peer];
      if (state.wanted_since == kNever || running(peer) || now - state.started_at < tuning::kBetweenCatchUps)
        continue;
      const bool outbound = peers == &links.outbound();
      const bool has_turn = outbound ? in_use < tuning::kCatchUpsAtOnce : in_use == 0 && !gaining(now);
      if (!has_turn && now - state.wanted_since < tuning::kLongestWaitForTurn) continue;
      const bool budgeted = !outbound && (state.started_at != kLongAgo || !budget_.welcomes_newcomer(now));
      if (budgeted && !budget_.allows(now)) continue;
      if (outbound) ++in_use;
      state = {Stage::kAwaitingSummary, state.finished_once, kNever, now, budgeted, state.gained_at};
      context_.links.send(peer, wire::GetSummary{});
    }
  }
}

void CatchUp::review(Time now, Minute latest_expiry) {
  const bool hint = std::exchange(backlog_grew_, false);
  bool wanted = false;
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    if (hint) resync_hints_.owe(peer);
    advance(peer);
    // An offer that we gave up on was never verified, so we may also have wrongly taken the peer to hold an
    // entry.
    const bool missed = fetcher_.poll_missed(peer);
    if (missed) resync_hints_.owe(peer);
    if (missed || state.too_far_ahead <= latest_expiry) want(now, peer);
    wanted |= state.wanted_since != kNever;
  }
  if (wanted && !fetcher_.paused()) start_waiting(now);
}

bool CatchUp::gaining(Time now) const { return now - gained_at_ < tuning::kBacklogOverAfter; }

bool CatchUp::caught_up(Time now) const {
  const auto finished = [&](PeerId peer) { return peers_[peer].finished_once; };
  const auto supplying = [&](PeerId peer) {
    return now - peers_[peer].gained_at < tuning::kBacklogOverAfter;
  };
  const std::vector<PeerId>& peers = context_.links.outbound();
  if (peers.empty()) return std::ranges::any_of(context_.links.inbound(), finished);
  // A few peers can neither hurry nor hold up the answer.
  return 2 * std::ranges::count_if(peers, finished) >= std::ssize(peers) &&
         4 * std::ranges::count_if(peers, supplying) <= std::ssize(peers);
}

}  // namespace larkspur
