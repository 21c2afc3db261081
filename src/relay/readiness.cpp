#include "relay/readiness.hpp"

#include <bit>

namespace larkspur {

Minute Readiness::closed_minutes(Now now) const {
  const Minute minute = std::max(now.minute, admission_.minute());
  const Minute through = std::max(context_.pool.expired_through(), context_.pool.lost_through());
  // One minute is no more than a clock that was put back a second, and shuts out no new payment.
  return through > minute + 1 ? through - minute : 0;
}

bool Readiness::ready(Now now) {
  // Peers that have yet to answer count as silent ones do.
  const bool awaits_peers =
      !context_.links.has_met_expected_peers() && now.time - started_at_ < tuning::kPromisedSpread;
  if (!can_take(now) || awaits_peers || fluff_.refetches()) return false;
  return (!context_.links.most_sources_silent(now.time) &&
          fluff_.checker().level(now.time, tuning::kPromisedSpread)) ||
         level_with_a_stranger(now.time);
}

// A node with nobody to dial has only strangers, and any number of them may say nothing. So one peer is
// enough for it, once the others have had time to show a backlog and none has.
bool Readiness::level_with_a_stranger(Time now) {
  return context_.links.long_without_outbound(now) && !fluff_.fetches_backlog(now) &&
         std::ranges::any_of(context_.links.sources(), [&](PeerId peer) {
           const Time heard_from = std::max(context_.links[peer].opened_at, fluff_.checker().evidence_from());
           return now - heard_from >= tuning::kKeepingUp &&
                  !context_.links.fallen_silent(now, context_.links[peer]) &&
                  fluff_.checker().level_with(now, peer, tuning::kPromisedSpread);
         });
}

RelayStatus Readiness::status(Now now) {
  RelayStatus status{
      .ready = ready(now),
      .behind = !context_.links.sources().empty() && !fluff_.checker().complete(now.time, tuning::kKeepingUp),
      .behind_by = now.time - std::max(fluff_.checker().level_at(), started_at_),
      .unheard_for = now.time - std::max(fluff_.heard_through(now.time), started_at_),
      .declined = admission_.rejects().count()};
  for (const PeerId peer : context_.links.all()) {
    const Link& link = context_.links[peer];
    const auto slices = static_cast<unsigned>(std::popcount(fluff_.subscriptions().to(peer).push));
    status.peers.push_back({peer, link.direction, link.listens, slices, fluff_.checker().catching_up(peer),
                            link.features, context_.budgets.on_loan(peer)});
  }
  return status;
}

bool Readiness::keeps_up(Now now) {
  return ready(now) && !context_.links.most_sources_silent(now.time) &&
         context_.links.has_met_expected_peers() && !fluff_.line_too_thin() &&
         fluff_.checker().complete(now.time, tuning::kKeepingUp);
}

}  // namespace larkspur
