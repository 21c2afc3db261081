// How long the holder of a stem waits for its fluff. Each rung outlasts the one below it, so the node nearest
// to a black hole acts first, and the sender last.
//
//   1. The last relay waits a round trip to the launcher, whose launch comes straight back.
//   2. Each holder before it waits one step more.
//   3. The sender also allows for the fluff's way back to it.
//
// Round trips are measured, but no slow or lying hop can stretch one by much. A timer that fires needlessly
// shows spies a node nearer to the sender. That tells them little across a quiet link, so elsewhere a holder
// waits longer. So it does if that way has worked before, which the callers add as patience.
#pragma once

#include "relay/stem/stem_routes.hpp"

namespace larkspur {

inline Duration relay_wait(const Context& context, PeerId from, StemHop next) {
  const Links& links = context.links;
  const Duration step = tuning::kEmbargoPerHop + (tuning::kRoundTripsToReturn - 1) * links.extra_distance();
  const Duration longest =
      std::max(tuning::kLongestRelayTrip, links.usual_round_trip() * 9 / 8) + links.queueing();
  return context.settings.relay_embargo + std::min(longest, links.round_trip_to(next.peer) * 9 / 8) +
         links.upload_queue() + next.hops * step + (links[from].quiet ? Duration{} : tuning::kKnownLinkSlack);
}

// Only on such a network are the last few hundredths of a second worth any privacy.
inline bool is_quick(const Context& context) { return context.links.extra_distance() == Duration{}; }

inline Duration sender_wait(const Context& context, StemHop first, bool quiet) {
  const Links& links = context.links;
  const Duration crossings =
      (links.round_trip_to(first.peer) + links.usual_round_trip() + links.queueing()) / 2;
  // A remote sender's hop and peers are mostly near each other, so the fluff between them is short.
  const Duration most = is_quick(context) ? tuning::kMostForRemote : tuning::kUsualDistance;
  const Duration remote =
      std::clamp(links.usual_round_trip() - tuning::kRemoteFrom, Duration{}, quiet ? most : Duration{});
  const int steps = quiet ? std::max(first.hops - 1, 0) : first.hops;
  return context.settings.origin_embargo + crossings - remote + steps * tuning::kEmbargoPerHop +
         tuning::kRoundTripsToReturn * links.extra_distance();
}

// What queues and distance add to the time in which a payment comes back.
inline Duration slowness(const Context& context) {
  return context.links.queueing() + tuning::kRoundTripsToReturn * context.links.extra_distance();
}

// How much of `kRespite` the network can spare. Peers may understate their distance, so ours counts too.
inline Duration respite(const Context& context) {
  const Duration far = context.links.usual_round_trip() - 2 * tuning::kUsualDistance;
  const Duration slow = std::max(slowness(context), tuning::kRoundTripsToReturn * far);
  return std::max(tuning::kRespite - 3 * slow, Duration{});
}

// How much sooner a sender's waits end for a payment that was swallowed. A far-flung network needs longer to
// spread it, above all if nodes fail meanwhile.
inline Duration haste(const Context& context) {
  return std::min(tuning::kRoundTripsToReturn * context.links.extra_distance(), tuning::kSlowLink);
}

}  // namespace larkspur
