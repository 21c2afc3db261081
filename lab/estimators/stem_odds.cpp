#include "lab/estimators/stem_odds.hpp"

#include <algorithm>

#include "lab/estimators/stem_rehearsal.hpp"

namespace larkspur::lab {
namespace {

using Routes = StemDesign::Routes;

constexpr std::size_t kLongestStem = 40;
constexpr std::size_t kBins = 160;
constexpr double kInfinite = std::numeric_limits<double>::infinity();
// The weight given to whatever the attacker's sketch of the protocol leaves out.
constexpr double kSurprise = 1e-3;

// Bins are 40 ms wide at first, and 5% of their start later on.
double bin_start(std::size_t bin) { return 0.8 * std::expm1(static_cast<double>(bin) / 20); }

std::size_t rehearsals(const Knowledge& knowledge) {
  return std::min<std::size_t>(40'000, 20 * knowledge.suspects.size());
}

}  // namespace

Wait::Wait(const std::vector<double>& seconds) : density_(kBins), outlasts_(kBins) {
  std::vector<double> shares(kBins);
  for (const double sample : seconds) {
    if (sample != kInfinite) shares[bin(sample)] += 1 / static_cast<double>(seconds.size());
  }
  double left = 1;
  for (std::size_t index = 0; index < kBins; left -= shares[index++]) {
    density_[index] = (shares[index] + kSurprise / kBins) / (bin_start(index + 1) - bin_start(index));
    outlasts_[index] = left - shares[index] / 2 + kSurprise;
  }
}

std::size_t Wait::bin(double seconds) const {
  return static_cast<std::size_t>(std::min<double>(20 * std::log1p(std::max(0.0, seconds) / 0.8), kBins - 1));
}

StemOdds::StemOdds(const Knowledge& knowledge, const std::vector<double>& lags)
    : knowledge_(knowledge), inflow_(knowledge.nodes.size()) {
  Random random = rehearsal_random('s', 0);
  find_inflows();
  find_launch_chances(random);
  find_waits(lags, random);
}

double StemOdds::own(const KnownNode& node, bool outward) const {
  return outward && stem_design(knowledge_.settings).routes != Routes::kNone
             ? 1.0 / std::max(1U, node.outbound)
             : 0;
}

double StemOdds::relayed(const KnownNode& node, bool came_by_outbound, bool outward) const {
  const std::span<const KnownLink> choices = onward_links(knowledge_.settings, node, came_by_outbound);
  if (choices.empty() || choices[0].outbound != outward) return 0;
  const std::size_t count = std::max<std::size_t>(1, choices.size() - (came_by_outbound == outward));
  const double ends = end_chance(knowledge_.settings, node.kind == NodeKind::kPublic, came_by_outbound);
  return (1 - ends) * (1 - knowledge_.black_holes) / static_cast<double>(count);
}

void StemOdds::find_inflows() {
  for (std::size_t hop = 0; hop < kLongestStem; ++hop) {
    std::vector<std::array<double, 2>> next(inflow_.size());
    for (const NodeIndex index : knowledge_.suspects) {
      const KnownNode& node = knowledge_.nodes[index];
      for (const bool outward : {false, true}) {
        const double flow = own(node, outward) + inflow_[index][0] * relayed(node, false, outward) +
                            inflow_[index][1] * relayed(node, true, outward);
        // A stem never turns back, so what leaves by a link owes nothing to what came in by it.
        const double onward_share =
            relayed(node, outward, outward) > 0 ? 1.0 / static_cast<double>(node.side(outward).size()) : 0;
        const double turned_back = inflow_[index][outward] * relayed(node, outward, outward) * onward_share;
        for (const KnownLink& link : node.side(outward)) next[link.peer][!outward] += flow - turned_back;
      }
    }
    inflow_ = std::move(next);
  }
}

void StemOdds::find_launch_chances(Random& random) {
  const Settings& settings = knowledge_.settings;
  const unsigned attempts = stem_design(settings).routes == Routes::kNone ? 0 : 1 + settings.restems;
  ByKind<double> sent{{1, 1}}, arrivals{{1, 1}};
  for (std::size_t left = rehearsals(knowledge_); left > 0; --left) {
    const NodeIndex origin = knowledge_.suspects[random.below(knowledge_.suspects.size())];
    bool settled = false;
    for (unsigned attempt = 0; attempt < attempts && !settled; ++attempt) {
      const RehearsedStem stem = rehearse_stem(knowledge_, origin, random);
      for (const NodeKind kind : kNodeKinds) arrivals[kind] += stem.arrivals[kind];
      const bool in_time = stem.launched < to_seconds(random.draw(settings.origin_embargo));
      if (in_time && !stem.seen) relay_launches[stem.launcher] += 1;
      settled = in_time || stem.seen;
    }
    sent[knowledge_.nodes[origin].kind] += 1;
    origin_launches[knowledge_.nodes[origin].kind] += settled ? 0 : 1;
  }
  for (const NodeKind kind : kNodeKinds) {
    launches[kind] = (origin_launches[kind] + relay_launches[kind]) *
                     static_cast<double>(knowledge_.suspects.size()) /
                     static_cast<double>(rehearsals(knowledge_));
    // A node that takes an echo for the real fluff is the first that the spies hear it from.
    const double unforeseen = kSurprise + knowledge_.echoers / 2;
    origin_launches[kind] = origin_launches[kind] / sent[kind] + unforeseen;
    relay_launches[kind] = relay_launches[kind] / arrivals[kind] + unforeseen;
  }
}

void StemOdds::find_waits(const std::vector<double>& lags, Random& random) {
  const Settings& settings = knowledge_.settings;
  const auto sampled = [&](auto draw) {
    std::vector<double> samples(rehearsals(knowledge_));
    for (double& sample : samples) {
      sample = draw();
      sample += lags[random.below(lags.size())];
    }
    return Wait(samples);
  };
  const auto any_stem = [&] {
    return rehearse_stem(knowledge_, knowledge_.suspects[random.below(knowledge_.suspects.size())], random)
        .launched;
  };
  relay_timer[NodeKind::kPublic] = sampled([&] { return to_seconds(random.draw(settings.relay_embargo)); });
  relay_timer[NodeKind::kHome] = sampled([&] { return to_seconds(random.draw(settings.home_embargo)); });
  downstream = sampled(any_stem);
  origin_timer = sampled([&] {
    double at = to_seconds(random.draw(settings.origin_embargo));
    double launched = kInfinite;
    for (unsigned attempt = 0; attempt < settings.restems; ++attempt) {
      launched = std::min(launched, at + any_stem());
      at += to_seconds(random.draw(settings.origin_embargo));
    }
    return std::min(launched, at);
  });
}

}  // namespace larkspur::lab
