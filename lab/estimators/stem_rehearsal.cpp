#include "lab/estimators/stem_rehearsal.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kMostHops = 40;

}  // namespace

Random rehearsal_random(std::uint8_t purpose, std::uint64_t index) {
  RandomSeed seed{purpose};
  std::memcpy(&seed[8], &index, sizeof index);
  return Random(seed);
}

std::span<const KnownLink> onward_links(const Settings& settings, const KnownNode& node,
                                        bool came_by_outbound) {
  const bool weaves_in = stem_design(settings).routes == StemDesign::Routes::kWoven && !came_by_outbound &&
                         node.kind == NodeKind::kPublic && node.side(false).size() > 1;
  return node.side(!weaves_in);
}

RehearsedStem rehearse_stem(const Knowledge& knowledge, NodeIndex origin, Random& random) {
  const Settings& settings = knowledge.settings;
  RehearsedStem stem;
  std::span<const KnownLink> choices = knowledge.nodes[origin].side(true);
  double at = 0;
  for (std::size_t hop = 0; hop < kMostHops && !choices.empty(); ++hop) {
    const KnownLink& link = choices[random.below(choices.size())];
    const KnownNode& node = knowledge.nodes[link.peer];
    if ((at += link.latency) > stem.launched) break;
    stem.seen |= node.spy;
    if (!stem.seen) stem.arrivals[node.kind] += 1;
    if (node.spy ? node.swallows : random.share() < knowledge.black_holes) break;

    const bool ends = random.share() < end_chance(settings, node.kind == NodeKind::kPublic, !link.outbound);
    const Delay& embargo = node.kind == NodeKind::kPublic ? settings.relay_embargo : settings.home_embargo;
    const double fires = ends ? at : at + to_seconds(random.draw(embargo));
    if (fires < stem.launched) std::tie(stem.launched, stem.launcher) = std::pair(fires, node.kind);
    if (ends) break;
    choices = onward_links(settings, node, !link.outbound);
  }
  return stem;
}

}  // namespace larkspur::lab
