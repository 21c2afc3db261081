#include "lab/estimators/random_walks.hpp"

#include <cmath>
#include <numeric>

namespace larkspur::lab {
namespace {

// The weight of a route that is no such walk, so that no one payment can rule a node out.
constexpr double kStrayWalks = 0.05;

// The stem with which a suspect first showed the payment, unless the fluff came first.
const Sighting* first_stem_seen(const Knowledge& knowledge, const SeenTransaction& seen) {
  const Sighting& first = seen.sightings.front();
  return first.phase == Phase::kStem && !knowledge.nodes[first.from].spy ? &first : nullptr;
}

}  // namespace

RandomWalks::RandomWalks(const Lessons& lessons, double chance_of_change)
    : chance_of_change_(chance_of_change) {
  const std::vector<KnownNode>& nodes = lessons.knowledge.nodes;
  ByKind<std::array<double, kLongestWalk>> reached, ended;
  ByKind<double> launches{{0.5, 0.5}};
  for (const Route& route : lessons.routes) {
    const NodeKind sender = nodes[route.source].kind;
    NodeIndex holder = route.source;
    auto next = route.stem.begin();
    for (std::size_t hops = 0; hops < kLongestWalk && !nodes[holder].spy; ++hops) {
      ++reached[sender][hops];
      next = std::ranges::find(next, route.stem.end(), holder, &Route::Hop::from);
      if (next == route.stem.end()) {
        ++ended[sender][hops];
        ++launches[nodes[holder].kind];
        break;
      }
      holder = next++->to;
    }
  }
  for (const NodeKind kind : kNodeKinds) {
    share_of_launches_[kind] = launches[kind] / (launches[NodeKind::kPublic] + launches[NodeKind::kHome]);
    for (std::size_t hops = 0; hops < kLongestWalk; ++hops)
      launch_chance_[kind][hops] = (ended[kind][hops] + 0.2) / (reached[kind][hops] + 1);
  }
}

// A launcher's chance includes how often such a node launches anything, so that is divided out.
RandomWalks::Endings RandomWalks::launch_endings(const Knowledge& knowledge,
                                                 const Candidates& launchers) const {
  double unlisted = 1;
  for (const Candidate& launcher : launchers) unlisted -= launcher.chance;
  Endings endings{std::vector(knowledge.nodes.size(), std::max(0.0, unlisted)),
                  std::vector(knowledge.nodes.size(), 0.0)};
  for (const auto& [node, chance] : launchers) {
    const NodeKind kind = knowledge.nodes[node].kind;
    endings.in_launch[node] =
        chance * static_cast<double>(knowledge.suspects_of(kind).size()) / share_of_launches_[kind];
  }
  return endings;
}

std::vector<double> RandomWalks::walk_back(const Knowledge& knowledge, const Endings& endings) const {
  std::vector<double> fits(knowledge.nodes.size());
  for (const NodeKind sender : kNodeKinds) {
    std::vector<double> here(fits.size()), onward(fits.size());  // a spy's stays 0, since walks end before it
    for (std::size_t hops = kLongestWalk; hops-- > 0; std::swap(here, onward)) {
      const double launch = launch_chance_[sender][hops];
      const auto relays = static_cast<double>(knowledge.suspects_of(NodeKind::kPublic).size());
      const double by_any_relay = hops == 0 ? std::reduce(onward.begin(), onward.end()) / relays : 0;
      for (const NodeIndex node : knowledge.suspects_of(hops == 0 ? sender : NodeKind::kPublic)) {
        const KnownNode& known = knowledge.nodes[node];
        double passed_on = endings.at_spy[node];
        std::size_t ways = known.outbound;
        if (hops == 0 && known.has_quiet_links()) {
          const std::vector<NodeIndex> first_hops = known.known_hops();
          for (const NodeIndex hop : first_hops) passed_on += onward[hop];
          if (known.hidden_hops > 0) passed_on += known.hidden_hops * by_any_relay;
          ways = first_hops.size() + known.hidden_hops;
        } else {
          for (const KnownLink& link : known.side(true)) passed_on += onward[link.peer];
        }
        (hops == 0 ? fits : here)[node] = launch * endings.in_launch[node] +
                                          (1 - launch) * passed_on / std::max(1.0, static_cast<double>(ways));
      }
    }
  }
  return fits;
}

std::vector<double> RandomWalks::likelihoods(const Knowledge& knowledge, const Sightings& sightings,
                                             std::span<const Candidates> launchers,
                                             const KeyHistory& key) const {
  const std::size_t nodes = knowledge.nodes.size();
  std::vector<double> likelihoods(nodes);
  for (const NodeIndex node : knowledge.suspects) likelihoods[node] = 1;
  const Sighting* last_stem = nullptr;
  Candidates last_launchers;
  for (const std::uint32_t tx : key) {
    const Sighting* stem = first_stem_seen(knowledge, sightings[tx]);
    Endings endings = stem != nullptr ? Endings{std::vector(nodes, 0.0), std::vector(nodes, 0.0)}
                                      : launch_endings(knowledge, launchers[tx]);
    if (stem != nullptr) endings.at_spy[stem->from] = 1;
    const std::vector<double> fits = walk_back(knowledge, endings);

    double anyone = std::numeric_limits<double>::min();
    for (const NodeIndex node : knowledge.suspects)
      anyone += kStrayWalks * fits[node] / static_cast<double>(knowledge.suspects.size());
    // The last payment's route may have lasted, whoever the sender is.
    const double odds_on_lasting = (1 - chance_of_change_) / chance_of_change_;
    if (last_stem != nullptr) anyone += odds_on_lasting * endings.at_spy[last_stem->from];
    for (const auto& [node, chance] : last_launchers)
      anyone += odds_on_lasting * chance * endings.in_launch[node];
    last_stem = stem;
    last_launchers = stem != nullptr ? Candidates{} : launchers[tx];

    for (const NodeIndex node : knowledge.suspects) likelihoods[node] *= anyone + fits[node];
    const double best = std::ranges::max(likelihoods);
    for (double& likelihood : likelihoods) likelihood /= best;
  }
  return likelihoods;
}

}  // namespace larkspur::lab
