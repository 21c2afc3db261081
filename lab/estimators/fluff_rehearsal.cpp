#include "lab/estimators/fluff_rehearsal.hpp"

#include <boost/unordered/unordered_flat_set.hpp>
#include <queue>

#include "relay/admission/quarantine.hpp"

namespace larkspur::lab {
namespace {

// Far more than happen, since the weights need examples to learn from (journal/attack.md).
constexpr double kEchoesRehearsed = 0.3;

// The time from a random moment to the next firing of a timer that runs on by itself.
Duration wait_for(const Delay& delay, Random& random) {
  Duration next = -4 * (delay.least + delay.spread + delay.exponential_mean);
  while (next < Duration::zero()) next += std::max<Duration>(random.draw(delay), 1ms);
  return next;
}

struct Arrival {
  Duration at{};
  NodeIndex node = 0;
  NodeIndex from = 0;
  bool pushed = false;
  bool operator<(const Arrival& other) const {
    return std::tie(other.at, other.node, other.from) < std::tie(at, node, from);
  }
};

// Returns how long the node waits before it announces. Witnesses seldom end that before the spies have heard
// enough, and are left out.
Duration be_wary(const Knowledge& knowledge, const Arrival& arrival, Random& random,
                 std::priority_queue<Arrival>& next) {
  const Settings& settings = knowledge.settings;
  const KnownNode& node = knowledge.nodes[arrival.node];
  if (node.kind != NodeKind::kPublic || node.outbound < tuning::kLeastOutboundToWait ||
      settings.quarantine_share == 0 || random.share() >= settings.quarantine_share) {
    return {};
  }
  const KnownLink& link = node.side(true)[random.below(node.outbound)];
  const Duration handed = arrival.pushed ? Duration{} : settings.quarantine_wait / 3;
  next.push({arrival.at + handed + from_seconds(link.latency), link.peer, arrival.node, true});
  return settings.quarantine_wait;
}

void pass_on(const Knowledge& knowledge, const Arrival& arrival, Random& random,
             std::priority_queue<Arrival>& next) {
  const Settings& settings = knowledge.settings;
  const KnownNode& node = knowledge.nodes[arrival.node];
  const bool launches = arrival.from == arrival.node;
  const bool slices = settings.variant.slices;
  const Duration shared = wait_for(settings.inbound_delay, random);
  const Duration pushed = wait_for(settings.push_delay, random);

  // A node that takes an echo for the real fluff passes it on as it would any other, without a launch's
  // pushes.
  const bool echoed = launches && knowledge.echoers > 0 && random.share() < kEchoesRehearsed;
  const Duration ready =
      arrival.at + (launches && !echoed ? Duration{} : be_wary(knowledge, arrival, random, next));
  std::size_t pushes_left = launches && !echoed ? settings.launch_pushes : 0;
  std::size_t outbound_left = node.outbound;
  for (const KnownLink& link : node.links) {
    const KnownNode& peer = knowledge.nodes[link.peer];
    const Duration latency = from_seconds(link.latency);
    const auto send = [&](Duration after, bool at_once = false) {
      next.push({ready + after, link.peer, arrival.node, at_once});
    };
    const auto& own_timer = settings.variant.outbound_delay;
    const Duration offered = link.outbound && own_timer ? wait_for(*own_timer, random) : shared;
    if (link.outbound && random.below(outbound_left--) < pushes_left) {
      --pushes_left;
      send(latency, true);
    } else if (link.peer == arrival.from) {
      continue;
    } else if (peer.spy) {
      send(offered + latency);
    } else if (slices && peer.kind == NodeKind::kHome) {
      if (random.below(peer.outbound) == 0) send(pushed + latency);
    } else if (!slices || node.kind == NodeKind::kPublic || launches) {
      send(offered + 3 * latency);  // the offer, the request and the body
    }
  }
}

}  // namespace

std::vector<Sighting> rehearse_fluff(const Knowledge& knowledge, NodeIndex launcher, Random& random) {
  std::vector<Sighting> sightings;
  boost::unordered_flat_set<NodeIndex> reached;
  std::priority_queue<Arrival> next;
  next.push({Duration::zero(), launcher, launcher, true});
  while (!next.empty() && sightings.size() < kFluffSightingsKept) {
    const Arrival arrival = next.top();
    next.pop();
    const KnownNode& node = knowledge.nodes[arrival.node];
    if (node.spy && !knowledge.nodes[arrival.from].spy)
      sightings.push_back({arrival.at, arrival.node, arrival.from});
    if (!node.supernode && reached.insert(arrival.node).second) pass_on(knowledge, arrival, random, next);
  }
  return sightings;
}

}  // namespace larkspur::lab
