// Which inbound peer, if any, a full public node drops for a newcomer.
//
// Each dropped link sends an honest node to a peer that may be a spy. So a newcomer that can go elsewhere is
// sent there, unless one of these rules finds it a slot:
//
//   1. Evict the peer that has been idle for longest. An idle peer has said nothing that a working node
//   would.
//   2. Evict the last peer of the largest network group, if the newcomer's group would still be no larger.
//      The oldest quarter is exempt, or strangers with a group each could evict honest peers that share one.
//   3. If the newcomer is urgent, evict the last of the younger half. This needs a *token*, which the caller
//      rations. A newcomer needs none if its group has no slot and has a better rank than that peer's. A peer
//      that used a token is exempt for `kEvictionGrace`, so that it can catch up.
//
// A *rank* is a secret hash of a network group. The *last* peer is the one with the worst rank, and among
// those the youngest. Strangers can take every token by dialling often, and can fake any sign of activity.
// But only more groups get them better ranks.
//
// Before the third rule, a peer that returns to a kept place evicts the youngest peer, if that is younger
// than itself. It needs no urgency and no token. So a restart leaves a peer as safe as it was.
#pragma once

#include <span>

#include "larkspur/protocol/endpoint.hpp"

namespace larkspur {

struct InboundPeer {
  PeerId peer{};
  NetAddress group;
  Time since{};  // as old as its place, if it has returned to one
  Time linked_at{};
  bool idle = true;        // it has sent only greetings and keep-alives
  std::uint64_t rank = 0;  // lower is better
  bool used_a_token = false;
};

inline constexpr Duration kIdleAfter = std::chrono::seconds(3);
inline constexpr Duration kEvictionGrace = std::chrono::seconds(10);

struct Newcomer {
  NetAddress group;
  std::uint64_t rank = 0;
  bool urgent = false;
  bool has_token = false;
};

std::optional<PeerId> choose_eviction(Time now, std::vector<InboundPeer> peers, const Newcomer& newcomer);
// For a peer whose place is as old as if it had been here from `since` on.
std::optional<PeerId> choose_eviction_for_return(Time now, std::span<const InboundPeer> peers, Time since);

}  // namespace larkspur
