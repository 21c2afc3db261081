// Which inbound peer, if any, a full public node drops for a newcomer.
//
// Each link that is dropped sends an honest node to a peer that may be a spy, so a newcomer that can go
// elsewhere is sent there. It gets the slot of
//   1. the peer that has been idle for longest, having said nothing that a node would say; or else
//   2. the last peer of the largest network group, if its own group would still be no larger; or else
//   3. if it is urgent, the last of the younger half. That needs a turn, which the caller rations, or a group
//   that has no slot yet and a better rank than that peer's. A peer that came on a turn first has time to
//   catch up.
// The oldest quarter is left out of 2, or strangers with a group each could unseat honest peers that share
// one.
//
// A *rank* is a secret hash of a network group. The last peer is the one with the worst rank, and then the
// youngest. Strangers can take every turn by dialling often, and can fake any sign of usefulness. But only
// more groups get them better ranks.
#pragma once

#include <span>

#include "relay/boundary/endpoint.hpp"

namespace larkspur {

struct Tenant {
  PeerId peer{};
  NetAddress group;
  Time since{};
  bool idle = true;        // it has sent only greetings and keep-alives
  std::uint64_t rank = 0;  // lower is better
  bool came_on_a_turn = false;
};

inline constexpr Duration kIdleAfter = std::chrono::seconds(3);
inline constexpr Duration kShortestTenancy = std::chrono::seconds(10);

struct Newcomer {
  NetAddress group;
  std::uint64_t rank = 0;
  bool urgent = false;
  bool has_turn = false;
};

std::optional<PeerId> choose_eviction(Time now, std::vector<Tenant> tenants, const Newcomer& newcomer);

}  // namespace larkspur
