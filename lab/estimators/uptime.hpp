// What restarts give away. A node that is down sends no payment and relays none. And when a key's route
// changes just as some node goes down, that node was probably on it. Nor does a node send while
// all of its quiet links are closed.
#pragma once

#include "lab/estimators/surfacings.hpp"

namespace larkspur::lab {

// A payment is nearly always seen this soon after it has left its sender or a relay.
inline constexpr Duration kLongestUnseen = std::chrono::seconds(2);

// In all of this, `times` are when each of a key's payments was first seen, ascending.
class Uptime {
 public:
  Uptime(const Knowledge& knowledge, const Sightings& sightings);

  // How much likelier the times are if this node sent the payments than if one that stayed up did.
  double as_sender(NodeIndex node, std::span<const Duration> times) const;
  // The same for the payments that did and did not come to this surfacing, if the node is on the way to it.
  double as_relay(NodeIndex node, std::span<const Duration> times, const Surfacing& surfacing,
                  double chance_of_change) const;

 private:
  const Knowledge& knowledge_;
  std::vector<std::vector<Span>> silences_;  // by node: when it could not send
  std::vector<double> share_missed_;         // by node: of all payments, those seen in its silences
};

}  // namespace larkspur::lab
