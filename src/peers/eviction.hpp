// Which inbound peer, if any, a full public node drops for a newcomer.
//
// Each link that is dropped sends an honest node to a peer that may be a spy, so a newcomer that can go
// elsewhere is sent there. It gets the slot of
//   1. the peer that has been idle for longest, having said nothing that a node would say; or else
//   2. the least useful peer of the largest network group, if its own group would still be no larger; or else
//   3. if it is urgent, the least useful of the younger half. One that was urgent itself first has time to
//   catch up.
// The oldest quarter is left out of 2, or strangers with a group each could unseat honest peers that share
// one. The least useful peer is the one that last brought a transaction longest ago, and then the youngest.
#pragma once

#include <span>

#include "relay/boundary/endpoint.hpp"

namespace larkspur {

struct Tenant {
  PeerId peer{};
  NetAddress group;
  Time since{};
  bool idle = true;  // it has sent only greetings and keep-alives
  Time useful_at = kLongAgo;
  bool urgent = false;  // when it came
};

inline constexpr Duration kIdleAfter = std::chrono::seconds(3);
inline constexpr Duration kShortestTenancy = std::chrono::seconds(10);

std::optional<PeerId> choose_eviction(Time now, std::vector<Tenant> tenants, const NetAddress& newcomer_group,
                                      bool urgent);

}  // namespace larkspur
