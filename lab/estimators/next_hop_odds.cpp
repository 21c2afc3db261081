#include "lab/estimators/next_hop_odds.hpp"

#include <cmath>
#include <set>

namespace larkspur::lab {
namespace {

// Peers that are further than this many others count together.
constexpr std::size_t kFurthest = 7;
// Some count must be off by this many standard deviations.
constexpr double kBeyondDoubt = 6;

std::size_t nearer_peers(const KnownNode& relay, const KnownLink& peer) {
  const auto is_nearer = [&](const KnownLink& other) { return other.latency < peer.latency; };
  return std::min<std::size_t>(kFurthest, std::ranges::count_if(relay.side(true), is_nearer));
}

}  // namespace

NextHopOdds::NextHopOdds(const Lessons& lessons, const Knowledge& knowledge) {
  // A key's route lasts, so each of its links is one example.
  std::set<std::tuple<std::uint32_t, NodeIndex, NodeIndex>> counted;
  std::array<double, kFurthest + 1> taken{}, by_chance{};
  for (std::size_t tx = 0; tx < lessons.sightings.size(); ++tx) {
    for (const auto& [from, to] : lessons.routes[tx].stem) {
      const KnownNode& relay = lessons.knowledge.nodes[from];
      const std::span<const KnownLink> peers = relay.side(true);
      const auto link = std::ranges::find(peers, to, &KnownLink::peer);
      if (from == lessons.routes[tx].source || relay.spy || link == peers.end()) continue;
      if (!counted.emplace(lessons.sightings[tx].payer, from, to).second) continue;
      ++taken[nearer_peers(relay, *link)];
      for (const KnownLink& peer : peers) by_chance[nearer_peers(relay, peer)] += 1.0 / relay.outbound;
    }
  }
  const auto is_chance = [](double count, double expected) {
    return std::abs(count - expected) <= kBeyondDoubt * std::sqrt(expected + 1);
  };
  if (std::ranges::equal(taken, by_chance, is_chance)) return;
  by_relay_.resize(knowledge.nodes.size());
  for (const NodeIndex node : knowledge.suspects_of(NodeKind::kPublic)) {
    for (const KnownLink& peer : knowledge.nodes[node].side(true)) {
      const std::size_t rank = nearer_peers(knowledge.nodes[node], peer);
      by_relay_[node].push_back({peer.peer, static_cast<float>((taken[rank] + 1) / (by_chance[rank] + 1))});
    }
  }
}

}  // namespace larkspur::lab
