// What a surfacing says of the way from the sender to it, counted in the rehearsal.
//
// A route's shape is the directions of its hops. For example, "a launch by a home node" may mostly follow one
// hop outward and one inward, and now and then no hop at all. Nothing here knows a rule of any protocol.
#pragma once

#include <map>

#include "lab/estimators/lessons.hpp"
#include "lab/estimators/surfacings.hpp"

namespace larkspur::lab {

// A hop goes to an outbound peer, or to an inbound peer of either kind.
enum class Step : std::uint8_t { kOutward, kInwardToPublic, kInwardToHome };
inline constexpr std::size_t kSteps = 3;
inline Step step_to(NodeKind kind, bool outward) {
  return outward ? Step::kOutward : kind == NodeKind::kPublic ? Step::kInwardToPublic : Step::kInwardToHome;
}

// The shapes, numbered. An own payment's first hop is outward, and up to two more are followed. Beyond that,
// nearly every node could be the sender.
namespace shape {
// The route is longer, or passed a spy, or the surfacing is a mistake.
inline constexpr std::size_t kUnknown = 0;
inline constexpr std::size_t kAtSender = 1;
inline constexpr std::size_t kAtFirstHop = 2;
constexpr std::size_t beyond_first_hop(Step second) { return 3 + static_cast<std::size_t>(second); }
constexpr std::size_t beyond_first_hop(Step second, Step third) {
  return 3 + kSteps + kSteps * static_cast<std::size_t>(second) + static_cast<std::size_t>(third);
}
inline constexpr std::size_t kCount = 3 + kSteps + kSteps * kSteps;
}  // namespace shape

class RouteOdds {
 public:
  using ByShape = std::array<double, shape::kCount>;

  // Learns from one key of the rehearsal.
  void count(const Lessons& lessons, const KeyHistory& key, std::span<const Surfacing> surfacings);

  // The share of keys that belong to this kind of node.
  double share_of(NodeKind sender) const;
  // The chance of each shape, if the sender is of this kind. All are scaled by how much likelier such a
  // surfacing is for that kind of sender than for any. No shape is held to be impossible.
  ByShape odds(NodeKind sender, Manner manner) const;
  // The chance that a key's next payment does not surface where its last one did.
  double chance_of_change() const { return changes_ / chances_to_change_; }
  // Of the surfacings of senders that have quiet links, the share that left by a peer all the same.
  double chance_of_peer() const { return by_peers_ / of_quiet_senders_; }

 private:
  ByKind<double> keys_;
  // For each manner, and again without its details, for the rare ones to fall back on.
  std::array<std::map<Manner, ByKind<ByShape>>, 3> counts_;
  double changes_ = 1, chances_to_change_ = 2;
  double by_peers_ = 1, of_quiet_senders_ = 20;
};

}  // namespace larkspur::lab
