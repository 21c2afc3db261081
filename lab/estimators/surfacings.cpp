#include "lab/estimators/surfacings.hpp"

#include <bit>
#include <map>

#include "lab/estimators/fluff_timing.hpp"

namespace larkspur::lab {
namespace {

using enum Manner::How;
using enum Manner::After;

constexpr double kLeastLauncherChance = 0.002;
// More would add little, and their product could overflow.
constexpr std::size_t kMostSurfacings = 40;

// Doubling classes, from 100 ms.
std::uint8_t class_of_silence(Duration silence) {
  constexpr Duration kShortest = std::chrono::milliseconds(100);
  return std::min<int>(7,
                       std::bit_width(static_cast<std::uint64_t>(std::max(silence, Duration{}) / kShortest)));
}

// Each payment's launchers again, knowing that it may have had the same one as another of the key's payments.
// How often a payment has a new one is estimated along the way.
std::vector<Candidates> pool_launchers(const Knowledge& knowledge, std::span<const Candidates> launchers,
                                       const KeyHistory& key) {
  constexpr int kPoolingRounds = 4;
  std::vector<Candidates> pooled;
  std::map<NodeIndex, double> launched;
  for (const std::uint32_t tx : key) {
    for (const auto& [node, chance] : pooled.emplace_back(launchers[tx])) launched[node] += chance;
  }
  ByKind<double> suspects;
  for (const NodeKind kind : kNodeKinds)
    suspects[kind] = static_cast<double>(knowledge.suspects_of(kind).size());
  const auto payments = static_cast<double>(key.size());
  double share_new = 0.5;
  for (int round = 0; round < kPoolingRounds && payments > 1; ++round) {
    const double odds_on_each_other = (1 - share_new) / share_new / (payments - 1);
    share_new = 1 / (payments + 2);
    for (std::size_t payment = 0; payment < key.size(); ++payment) {
      std::vector<double> weights;
      double total = 1;
      for (std::size_t entry = 0; const auto& [node, chance] : launchers[key[payment]]) {
        const double by_others = std::max(0.0, launched[node] -= pooled[payment][entry++].chance);
        weights.push_back(chance *
                          (1 + odds_on_each_other * by_others * suspects[knowledge.nodes[node].kind]));
        total += weights.back() - chance;
      }
      for (std::size_t entry = 0; auto& [node, chance] : pooled[payment])
        launched[node] += chance = static_cast<float>(weights[entry++] / total);
      share_new += 1 / total / (payments + 2);
    }
  }
  return pooled;
}

// Gathers one key's surfacings, a payment at a time.
class SurfacingFinder {
 public:
  explicit SurfacingFinder(const Knowledge& knowledge) : knowledge_(knowledge) {}

  void add(std::uint32_t payment, std::span<const Sighting> seen, const Candidates& launchers) {
    const auto first_fluff = std::ranges::find(seen, Phase::kFluff, &Sighting::phase);
    const Duration fluff_at =
        first_fluff == seen.end() ? seen.front().at + std::chrono::hours(1) : first_fluff->at;
    const NodeIndex launcher =
        launchers.empty() ? kNoNode : std::ranges::max(launchers, {}, &Candidate::chance).node;
    Manner::After after = kNothing;
    for (auto next = seen.begin(); next != seen.end(); ++next) {
      const bool suspect = !knowledge_.nodes[next->from].spy;
      if (next == first_fluff && launcher != kNoNode)
        note(launcher, payment, launch_places(seen, launchers, after, fluff_at));
      if (next->launch && suspect && next->from != launcher) {
        const Manner manner{kLaterLaunch, kind_of(next->from), after, false,
                            class_of_silence(next->at - fluff_at)};
        note(next->from, payment, {{next->from, 1, manner}});
      }
      if (next->phase != Phase::kStem) continue;
      if (suspect) {
        const Manner manner{
            way_of_stem(*next), kind_of(next->from), after, false, class_of_silence(fluff_at - next->at),
            next->hops};
        note(next->from, payment, {{next->from, 1, manner}});
      }
      after = knowledge_.nodes[next->spy].swallows && after != kPassedOn ? kSwallowed : kPassedOn;
    }
  }

  std::vector<Surfacing> finish(std::size_t payments) {
    std::vector<Surfacing> surfacings;
    for (auto& [where, surfacing] : found_) {
      for (Surfacing::Place& place : surfacing.places)
        place.manner.rare = 3 * surfacing.payments.size() < payments;
      surfacings.push_back(std::move(surfacing));
    }
    std::ranges::stable_sort(surfacings, std::greater(),
                             [](const Surfacing& each) { return each.payments.size(); });
    surfacings.resize(std::min(surfacings.size(), kMostSurfacings));
    return surfacings;
  }

 private:
  NodeKind kind_of(NodeIndex node) const { return knowledge_.nodes[node].kind; }

  Manner::How way_of_stem(const Sighting& seen) const {
    if (came_by_quiet_link(knowledge_, seen)) return kQuietStem;
    return knowledge_.link(seen.from, seen.spy).outbound ? kStemOutward : kStemInward;
  }

  std::vector<Surfacing::Place> launch_places(std::span<const Sighting> seen, const Candidates& launchers,
                                              Manner::After after, Duration fluff_at) const {
    std::vector<Surfacing::Place> places;
    for (const Candidate& launcher : launchers) {
      if (launcher.chance < kLeastLauncherChance) continue;
      const bool saw_launch = std::ranges::any_of(
          seen, [&](const Sighting& sighting) { return sighting.launch && sighting.from == launcher.node; });
      const std::uint8_t detail = after != kNothing ? class_of_silence(fluff_at - seen.front().at)
                                  : saw_launch      ? 0
                                                    : 1 + dials_a_spy(knowledge_, launcher.node);
      places.push_back(
          {launcher.node, launcher.chance, {kFirstLaunch, kind_of(launcher.node), after, false, detail}});
    }
    return places;
  }

  // The first payment to surface at a place describes it.
  void note(NodeIndex where, std::uint32_t payment, std::vector<Surfacing::Place> places) {
    if (places.empty()) return;
    Surfacing& surfacing = found_[where];
    if (surfacing.payments.empty()) surfacing.places = std::move(places);
    if (surfacing.payments.empty() || surfacing.payments.back() != payment)
      surfacing.payments.push_back(payment);
  }

  const Knowledge& knowledge_;
  std::map<NodeIndex, Surfacing> found_;
};

}  // namespace

std::vector<Surfacing> find_surfacings(const Knowledge& knowledge, const Sightings& sightings,
                                       std::span<const Candidates> launchers, const KeyHistory& key) {
  const std::vector<Candidates> pooled = pool_launchers(knowledge, launchers, key);
  SurfacingFinder finder(knowledge);
  for (std::uint32_t payment = 0; payment < key.size(); ++payment)
    finder.add(payment, sightings[key[payment]].sightings, pooled[payment]);
  return finder.finish(key.size());
}

}  // namespace larkspur::lab
