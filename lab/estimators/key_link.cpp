#include "lab/estimators/key_link.hpp"

#include <algorithm>
#include <map>

namespace larkspur::lab {
namespace {

// The least weight of "the walk missed the origin", so that no one payment can rule a node out.
constexpr double kLeastDoubt = 0.05;
// Even a lasting first hop is sometimes passed over, but a spy that is one sees nearly every payment first.
constexpr double kBypassedSpy = 0.02;

using Suspect = std::pair<NodeIndex, NodeIndex>;  // a node, and its first hop or kNoNode

}  // namespace

Origins link_key(const Knowledge& knowledge, std::span<const Origins* const> payments) {
  if (payments.size() == 1) return *payments[0];
  const StemDesign& design = stem_design(knowledge.settings);
  const bool lasting = design.lasting_first_hop && design.routes != StemDesign::Routes::kNone;
  const double hops = lasting ? std::max(1U, knowledge.nodes[knowledge.suspects.front()].outbound) : 1;
  const double suspects = static_cast<double>(knowledge.suspects.size()) * hops;

  std::map<std::pair<NodeIndex, NodeIndex>, double> surfacings;
  for (const Origins* payment : payments) ++surfacings[payment->surfaced];

  // The logarithm of each suspect's likelihood, over that of a suspect which no payment points to.
  std::map<Suspect, double> scores;
  for (const Origins* payment : payments) {
    const double alike = surfacings[payment->surfaced];
    const double weight = (1 + std::log(alike) / 4) / alike;
    const double unlisted = std::max(payment->elsewhere, kLeastDoubt) / suspects;
    for (const Origin& origin : lasting ? payment->likeliest : by_node(payment->likeliest)) {
      scores[{origin.node, origin.first_hop}] += weight * std::log1p(origin.chance / unlisted);
    }
  }
  double highest = 0;
  for (auto& [suspect, score] : scores) {
    if (suspect.second != kNoNode && knowledge.nodes[suspect.second].spy) {
      score += std::log(kBypassedSpy) * (static_cast<double>(payments.size()) - surfacings[suspect]);
    }
    highest = std::max(highest, score);
  }

  std::vector<Origin> origins;
  double total = std::max(0.0, suspects - static_cast<double>(scores.size())) * std::exp(-highest);
  for (const auto& [suspect, score] : scores) {
    origins.push_back({suspect.first, suspect.second, static_cast<float>(std::exp(score - highest))});
    total += origins.back().chance;
  }
  return condense(knowledge, std::move(origins), total);
}

}  // namespace larkspur::lab
