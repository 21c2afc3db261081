// Estimators that try to undo a send proxy. Each blames one of the proxy's users for each key.
//
//   visit-logs      compares a key's recipients with the nodes that each user dials on its direct links
//   lying-seed      compares them with what the lying seed told each user
//   delayed-return  compares which payments were sent again with when each user's pool had them
//   first-delay     does so only for the payments that may widen a key, up to the one that does
//   both-ends       names a user whose guard is a spy's, if spies saw the far end of one of its circuits
//   all-clues       adds up the four that suit the shipped design
//
// They are told more than spies could find out: who uses the proxy, who asked the lying seed, when each
// payment was submitted and each visit began, and when each payment entered each pool.
#pragma once

#include <functional>

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"
#include "lab/scenario/plan/tor_world.hpp"

namespace larkspur::lab {

// A payment that a spy saw in a visit, as its recipient or as its exit.
struct SeenVisit {
  TxIndex tx = 0;
  Duration began{};
  NodeIndex to = 0;
  NodeIndex tag_of = kNoNode;    // if the address was a tag
  NodeIndex by_guard = kNoNode;  // the sender, if its guard is a spy's too
};

struct ProxyClues {
  struct Payment {
    TxIndex tx = 0;
    Duration submitted{};
  };
  using Arrival = std::function<void(TxIndex, Duration)>;

  const TorWorld& world;
  std::vector<SeenVisit> visits;
  Duration patience{};  // how long a sender waits before it sends a payment again
  // Calls its argument for each payment that entered this node's pool. It is called from many threads.
  std::function<void(NodeIndex, const Arrival&)> arrivals;
  std::vector<NodeIndex> users;
  std::vector<std::span<const NodeIndex>> contacts;  // of each of those
  std::vector<Payment> payments;                     // one for each of the sightings
};

GuessesByEstimator run_proxy_estimators(const ProxyClues& clues, const Sightings& sightings);

}  // namespace larkspur::lab
