#include "lab/estimators/probes.hpp"

#include <iterator>

namespace larkspur::lab {
namespace {

// The far end of a link hears of a crash within this long.
constexpr Duration kNoticedWithin = std::chrono::milliseconds(300);
// A shorter link was a visit, or was refused. It held no slot.
constexpr Duration kShortestLink = std::chrono::seconds(1);

bool holds_a_slot(const Span& open, Duration at) {
  return open.contains(at) && open.end >= open.begin + kShortestLink;
}

// By public node: the slots that no known link explains.
using Unexplained = std::vector<std::optional<int>>;

Unexplained unexplained_in(const Knowledge& knowledge, const Probes::Round& round) {
  Unexplained slots(round.slots_taken.begin(), round.slots_taken.end());
  for (const KnownNode& node : knowledge.nodes) {
    for (const auto& [link, open] : node.dialled) {
      if (link.peer >= slots.size() || !holds_a_slot(open, round.at)) continue;
      if (std::optional<int>& taken = slots[link.peer]) --*taken;
    }
  }
  return slots;
}

// The relays, in order, at which such a slot came free in each of the node's outages.
std::vector<NodeIndex> freed_by(const KnownNode& node, const Probes& probes,
                                std::span<const Unexplained> slots) {
  const auto round_from = [&](Duration at) {
    return static_cast<std::size_t>(std::ranges::lower_bound(probes.rounds, at, {}, &Probes::Round::at) -
                                    probes.rounds.begin());
  };
  std::vector<NodeIndex> candidates;
  for (const Span& outage : node.down) {
    const std::size_t first = round_from(outage.begin), after = round_from(outage.begin + kNoticedWithin);
    if (first == 0 || after == slots.size()) continue;
    std::vector<NodeIndex> freed, both;
    for (NodeIndex relay = 0; relay < slots[after].size(); ++relay) {
      if (slots[after][relay] && slots[after][relay] < slots[first - 1][relay]) freed.push_back(relay);
    }
    // If none is left, the node was only frozen or has new hops.
    std::ranges::set_intersection(candidates, freed, std::back_inserter(both));
    if (!freed.empty()) candidates = both.empty() ? freed : both;
  }
  return candidates;
}

bool gives_a_link_away(const Knowledge& knowledge, Probes::Withdrawal withdrawal, Duration at) {
  const Duration since = at - Probes::kEvery - kNoticedWithin;
  const auto just_began = [&](const Span& outage) { return since <= outage.begin && outage.begin <= at; };
  const auto explains = [&](const PassingLink& known) {
    return known.link.peer == withdrawal.address && known.open.touches(since, at);
  };
  return std::ranges::any_of(knowledge.nodes[withdrawal.address].down, just_began) &&
         std::ranges::none_of(knowledge.nodes[withdrawal.by].dialled, explains);
}

}  // namespace

std::vector<std::vector<NodeIndex>> find_hidden_hops(const Knowledge& knowledge, const Probes& probes) {
  std::vector<std::vector<NodeIndex>> hops(knowledge.nodes.size());
  const auto note = [&](NodeIndex node, NodeIndex hop) {
    if (hops[node].size() < knowledge.nodes[node].hidden_hops && !knowledge.nodes[hop].spy &&
        std::ranges::count(hops[node], hop) == 0)
      hops[node].push_back(hop);
  };
  std::vector<Unexplained> slots;
  slots.reserve(probes.rounds.size());
  for (const Probes::Round& round : probes.rounds) slots.push_back(unexplained_in(knowledge, round));
  for (const NodeIndex node : knowledge.suspects) {
    const std::vector<NodeIndex> candidates = freed_by(knowledge.nodes[node], probes, slots);
    if (candidates.size() > knowledge.nodes[node].hidden_hops) continue;
    for (const NodeIndex hop : candidates) note(node, hop);
  }
  for (const Probes::Round& round : probes.rounds) {
    for (const Probes::Withdrawal withdrawal : round.withdrawn) {
      if (gives_a_link_away(knowledge, withdrawal, round.at)) note(withdrawal.by, withdrawal.address);
    }
  }
  return hops;
}

}  // namespace larkspur::lab
