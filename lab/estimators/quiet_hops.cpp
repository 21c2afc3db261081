#include "lab/estimators/quiet_hops.hpp"

#include <limits>
#include <utility>

namespace larkspur::lab {
namespace {

// A link is back within this long of its hop, and a lost hop is replaced within that long, if at all.
constexpr Duration kRedialWithin = std::chrono::seconds(10), kReplacedWithin = std::chrono::minutes(15);
// The odds on another hop, beside 1 for the one in use: for no reason that spies saw, for a second attempt,
// and because it has just come back.
constexpr double kOnAWhim = 0.01, kOnRetry = 3, kOnReturn = 1;
// While the hop in use is away, one that the key has used before is this much likelier than a new one.
constexpr double kOnKnownStandIn = 10;
// The chance that a key changed its hop, and yet never took its sender's link to a spy.
constexpr double kSpyPassedOver = 0.05;
// The chance that a link which was dialled in mid-run replaced a hop that the key had used.
constexpr double kReplacesUsedHop = 0.5;

bool was_down(const KnownNode& node, Duration first, Duration last) {
  return std::ranges::any_of(node.down, [&](const Span& outage) { return outage.touches(first, last); });
}

std::vector<NodeIndex> newly_down(const Knowledge& knowledge, Duration at) {
  const auto holds = [&](const Span& outage) {
    return outage.contains(at) && outage.begin >= at - kReplacedWithin;
  };
  std::vector<NodeIndex> relays;
  for (const NodeIndex relay : knowledge.suspects_of(NodeKind::kPublic)) {
    if (std::ranges::any_of(knowledge.nodes[relay].down, holds)) relays.push_back(relay);
  }
  return relays;
}

}  // namespace

QuietHops::QuietHops(const Knowledge& knowledge, Duration start) : knowledge_(knowledge) {
  for (const NodeIndex node : knowledge.suspects) {
    const KnownNode& known = knowledge.nodes[node];
    if (known.hidden_hops == 0) continue;
    Hidden& hidden = hidden_[known.kind].emplace_back(Hidden{node});
    Duration dialled = kForever;
    for (const auto& [link, open] : known.quiet) {
      if (knowledge.nodes[link.peer].spy) dialled = std::min(dialled, open.begin);
    }
    if (dialled == kForever) continue;
    hidden.waiting_spy = dialled <= start;
    if (!hidden.waiting_spy) hidden.lost = newly_down(knowledge, dialled);
  }
}

QuietHops::State QuietHops::state(NodeIndex sender, NodeIndex hop, Duration since, Duration now) const {
  const KnownNode& known = knowledge_.nodes[sender];
  if (known.hidden_hops > 0) {
    if (was_down(knowledge_.nodes[hop], now, now)) return State::kClosed;
    return was_down(knowledge_.nodes[hop], since - kRedialWithin, now) ? State::kJustBack : State::kOpen;
  }
  for (const auto& [link, open] : known.quiet) {
    if (link.peer == hop && open.contains(now)) return open.begin > since ? State::kJustBack : State::kOpen;
  }
  return State::kClosed;
}

std::vector<QuietHops::Choice> QuietHops::choices(const Trial& trial, Duration since, const StemEnd& clue,
                                                  bool repeated) const {
  const KnownNode& sender = knowledge_.nodes[trial.sender];
  const auto state_of = [&](NodeIndex hop) {
    return state(trial.sender, hop, since - kUsualLag, clue.at - kUsualLag);
  };
  const auto used = std::span(trial.first_hops).first(trial.first_hops_known);
  const State in_use = used.empty() ? State::kClosed : state_of(used[trial.in_use].quiet);
  // A hidden link may be closed still, though its hop is back.
  const bool may_stay = in_use == State::kOpen || (in_use == State::kJustBack && sender.hidden_hops == 0);
  const auto on_change = [&](State to) {
    if (to == State::kClosed) return 0.0;
    return !may_stay ? 1 : clue.again ? kOnRetry : to == State::kJustBack ? kOnReturn : kOnAWhim;
  };

  std::vector<Choice> choices;
  for (int which = 0; which < trial.first_hops_known; ++which) {
    const NodeIndex hop = used[which].quiet;
    const double odds = which == trial.in_use
                            ? static_cast<double>(in_use != State::kClosed)
                            : on_change(state_of(hop)) * (in_use == State::kClosed ? kOnKnownStandIn : 1);
    if (odds > 0) choices.push_back({which, hop, odds});
  }
  if (used.size() < trial.first_hops.size() && !(repeated && may_stay)) {
    const std::vector<NodeIndex> known = sender.known_hops();
    const std::span<const NodeIndex> hops =
        sender.hidden_hops > 0 ? knowledge_.suspects_of(NodeKind::kPublic) : std::span(known);
    const double of_each = sender.hidden_hops > 0 ? 1 / static_cast<double>(hops.size()) : 1;
    for (const NodeIndex hop : hops) {
      if (std::ranges::count(used, hop, &Trial::FirstHop::quiet) > 0) continue;
      if (const double odds = on_change(state_of(hop)); odds > 0)
        choices.push_back({trial.first_hops_known, hop, odds * of_each});
    }
  }
  double total = 0;
  for (const Choice& choice : choices) total += choice.chance;
  for (Choice& choice : choices) choice.chance /= total;
  return choices;
}

std::vector<double> QuietHops::pool(std::span<const double> priors) const {
  std::vector<double> pooled(priors.begin(), priors.end());
  for (const std::vector<Hidden>& senders : hidden_.values) {
    for (std::size_t place = 1; place < senders.size(); ++place)
      pooled[senders.front().node] += std::exchange(pooled[senders[place].node], 0);
  }
  return pooled;
}

void QuietHops::share_out(std::span<const Trial> trials, std::span<const double> priors,
                          std::span<double> shares) const {
  const auto relays = static_cast<double>(knowledge_.suspects_of(NodeKind::kPublic).size());
  for (const std::vector<Hidden>& senders : hidden_.values) {
    if (senders.empty()) continue;
    constexpr double kNearlyNothing = std::numeric_limits<double>::min();
    double weight = kNearlyNothing, changed = 0;
    std::vector<double> used(knowledge_.nodes.size());
    for (const Trial& trial : trials) {
      if (trial.sender != senders.front().node) continue;
      weight += trial.weight;
      changed += trial.first_hops_known > 1 ? trial.weight : 0;
      for (int which = 0; which < trial.first_hops_known; ++which)
        used[trial.first_hops[which].quiet] += trial.weight;
    }
    const double share = shares[senders.front().node];
    double total = kNearlyNothing;
    for (const auto& [node, waiting_spy, lost] : senders) {
      double fit = waiting_spy ? 1 - (1 - kSpyPassedOver) * changed / weight : 1;
      if (!lost.empty()) {
        double used_lost = 0;
        for (const NodeIndex hop : lost) used_lost += used[hop] / weight;
        fit = 1 + kReplacesUsedHop * (used_lost * relays / static_cast<double>(lost.size()) - 1);
      }
      total += shares[node] = priors[node] * fit;
    }
    for (const Hidden& sender : senders) shares[sender.node] = shares[sender.node] / total * share;
  }
}

}  // namespace larkspur::lab
