#include "lab/estimators/matching.hpp"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>

namespace larkspur::lab {
namespace {

constexpr int kRounds = 8;
constexpr double kLeastSlack = 0.02;

bool wanted(const Knowledge& knowledge, const Candidate& origin, std::optional<NodeKind> only) {
  return !only || knowledge.nodes[origin.node].kind == *only;
}

}  // namespace

Beliefs weigh_claims(const Knowledge& knowledge, const Beliefs& priors) {
  std::vector<std::vector<float>>
      claims;  // each key's odds on each of its nodes, apart from that node's rivals
  std::vector<double> elsewhere;
  double listed = 0;
  for (const Candidates& key : priors) {
    claims.emplace_back(key.size());
    elsewhere.push_back(1);
    for (const Candidate& origin : key) elsewhere.back() -= origin.chance;
    listed += 1 - elsewhere.back();
  }
  // The weight of a node's having none of the keys that list it.
  const double slack = std::max(kLeastSlack, 1 - listed / static_cast<double>(knowledge.suspects.size()));

  Beliefs beliefs = priors;
  std::vector<double> claimed(knowledge.nodes.size(), 1 - slack);
  for (int round = 0; round < kRounds; ++round) {
    tbb::parallel_for(std::size_t{0}, priors.size(), [&](std::size_t key) {
      const auto free = [&](std::size_t entry) {
        return 1 / (slack + std::max(0.0, claimed[priors[key][entry].node] - claims[key][entry]));
      };
      double total = std::max(elsewhere[key], 1e-4);
      for (std::size_t entry = 0; entry < priors[key].size(); ++entry)
        total += priors[key][entry].chance * free(entry);
      for (std::size_t entry = 0; entry < priors[key].size(); ++entry) {
        const double weight = priors[key][entry].chance * free(entry);
        beliefs[key][entry].chance = static_cast<float>(weight / total);
        claims[key][entry] = static_cast<float>(priors[key][entry].chance / (total - weight));
      }
    });
    std::ranges::fill(claimed, 0);
    for (std::size_t key = 0; key < priors.size(); ++key) {
      for (std::size_t entry = 0; entry < priors[key].size(); ++entry)
        claimed[priors[key][entry].node] += claims[key][entry];
    }
  }
  return beliefs;
}

std::vector<Guess> blame_likeliest(const Knowledge& knowledge, const Beliefs& beliefs,
                                   std::optional<NodeKind> only) {
  std::vector<Guess> guesses;
  for (const Candidates& origins : beliefs) {
    Guess& best = guesses.emplace_back(Guess{knowledge.suspects.front()});
    for (const Candidate& origin : origins) {
      if (wanted(knowledge, origin, only) && origin.chance > best.confidence)
        best = {origin.node, origin.chance};
    }
  }
  return guesses;
}

std::vector<Guess> blame_once_each(const Knowledge& knowledge, const Beliefs& beliefs,
                                   std::optional<NodeKind> only) {
  std::vector<std::tuple<float, std::uint32_t, NodeIndex>> pairs;
  for (std::uint32_t key = 0; key < beliefs.size(); ++key) {
    for (const Candidate& origin : beliefs[key]) {
      if (wanted(knowledge, origin, only) && origin.chance > 1e-3)
        pairs.emplace_back(origin.chance, key, origin.node);
    }
  }
  std::ranges::sort(pairs, std::greater());

  const auto scapegoat = static_cast<NodeIndex>(
      std::ranges::max_element(knowledge.nodes, {}, &KnownNode::spy) - knowledge.nodes.begin());
  std::vector<Guess> guesses(beliefs.size(), Guess{scapegoat});
  std::vector<bool> taken(knowledge.nodes.size());
  for (const auto& [chance, key, node] : pairs) {
    if (guesses[key].confidence > 0 || taken[node]) continue;
    guesses[key] = {node, chance};
    taken[node] = true;
  }
  return guesses;
}

}  // namespace larkspur::lab
