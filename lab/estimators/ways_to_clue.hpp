// The links at the moment of one clue, and how likely a stem is to end at that clue from each node. That is
// by the relay's rules, for ranks of which nothing is known. It tells `RouteTrials` which ways are worth
// trying.
#pragma once

#include <bit>

#include "lab/estimators/stem_ends.hpp"

namespace larkspur::lab {

// Some of a node's peers, by their places in its list.
using PeerSet = std::uint64_t;
constexpr PeerSet only_place(int place) { return PeerSet{1} << place; }
void for_each_place(PeerSet set, auto visit) {
  for (; set != 0; set &= set - 1) visit(std::countr_zero(set));
}

// A stem left its sender about this long before it was seen.
inline constexpr Duration kUsualLag = std::chrono::milliseconds(100);

// The chance that a next hop is a black hole, so that its relay launches.
inline constexpr double kBlackHoleNext = 0.02;

class WaysToClue {
 public:
  // `peers` has each node's list. Relays chose their lasting sets at `start`.
  WaysToClue(const Knowledge& knowledge, std::span<const std::vector<NodeIndex>> peers, int most_usual_hops,
             Duration start, const StemEnd& clue);

  PeerSet open(NodeIndex node) const { return open_[node]; }
  // The peers that a relay ranks, and those of them that it must go round.
  PeerSet lasting(NodeIndex node) const { return lasting_[node]; }
  PeerSet absent(NodeIndex node) const { return lasting_[node] & ~open_[node]; }
  bool launched_by(NodeIndex node) const { return clue_.spy == kNoNode && node == clue_.from; }
  // Whether a stem that crosses this link is a clue there.
  bool is_seen(NodeIndex from, NodeIndex to) const {
    return knowledge_.nodes[to].spy || (from == clue_.from && to == clue_.spy);
  }
  // The hops that follow a relay's stand-in, for a stem that came with so many.
  static int after_detour(int hops);

  // The most hops that may follow a first hop.
  int longest() const { return static_cast<int>(reach_.size()) - 1; }
  // The chance that a stem which this honest node holds, with so many hops to follow, ends at the clue.
  double reach(NodeIndex node, int hops) const { return reach_[hops][node]; }
  // The same for a stem that the node gives to this peer.
  double reach_by(NodeIndex node, int place, int hops) const {
    return reach_through(node, peers_[node][place], hops);
  }
  double reach_through(NodeIndex node, NodeIndex peer, int hops) const {
    if (!is_seen(node, peer)) return reach(peer, hops);
    return node == clue_.from && peer == clue_.spy && hops == clue_.hops ? 1 : 0;
  }

 private:
  double reach_from(NodeIndex node, int hops) const;

  const Knowledge& knowledge_;
  std::span<const std::vector<NodeIndex>> peers_;
  StemEnd clue_;
  std::vector<PeerSet> open_, lasting_;     // by node
  std::vector<std::vector<double>> reach_;  // by the hops to follow, and by node
};

}  // namespace larkspur::lab
