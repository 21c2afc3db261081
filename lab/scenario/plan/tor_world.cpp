#include "lab/scenario/plan/tor_world.hpp"

#include <numeric>

#include "lab/scenario/plan/dice.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::lab {
namespace {

constexpr std::uint64_t kFingerprintShare = 16;
// The proxy is tested every second, and then a visit needs a new circuit.
constexpr Duration kTimeToNoticeTor = std::chrono::seconds(5);

// `changes` are the moments at which faults begin and end, in order.
Duration first_seed_in_reach(const Plan& plan, NodeIndex sender, const std::vector<Duration>& changes,
                             Duration from) {
  const TorWorld world(plan);
  const auto found = std::ranges::find_if(changes, [&](Duration at) {
    return at >= from && std::ranges::any_of(world.seeds(), [&](NodeIndex seed) {
             return plan.faults.running(seed, at) && !plan.faults.cut(sender, seed, at);
           });
  });
  return found == changes.end() ? from : *found;
}

}  // namespace

TorWorld::TorWorld(const Plan& plan) : plan_(plan), votes_(plan.scenario.network.public_nodes) {
  if (plan.scenario.network.send_proxy == 0) return;
  const Scenario::Tor& tor = plan.scenario.tor;
  Dice dice(plan.scenario.seed, "tor seeds");
  std::vector<NodeIndex> nodes(votes_.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  dice.shuffle(nodes);
  std::ranges::copy_if(nodes, std::back_inserter(spies_),
                       [&](NodeIndex node) { return plan.nodes[node].behaviour.spies(); });
  has_liar_ = has_spies();
  if (has_liar_) seeds_.push_back(spies_.front());
  const std::size_t wanted = has_liar_ && tor.without == Protection::kSecondSeed ? 1 : tor.seeds;
  for (const NodeIndex node : nodes) {
    if (seeds_.size() < wanted && plan.nodes[node].honest()) seeds_.push_back(node);
  }
  if (seeds_.empty()) seeds_.push_back(0);

  named_.resize(seeds_.size());
  for (std::size_t seed = has_liar_ ? 1 : 0; seed < seeds_.size(); ++seed) {
    dice.shuffle(nodes);
    for (const NodeIndex node : nodes) {
      if (node == seeds_[seed] || named_[seed].size() == tor.seed_names) continue;
      named_[seed].push_back(node);
      ++votes_[node];
    }
  }
}

bool TorWorld::has_spy_guard(NodeIndex node) const {
  return has_spies() && Dice(plan_.scenario.seed, "tor guard", node).chance(plan_.scenario.tor.spy_guards);
}

bool TorWorld::needs_the_liar(NodeIndex node) const {
  return has_liar_ && plan_.scenario.tor.without != Protection::kSeparateList && node < votes_.size() &&
         votes_[node] == (seeds_.size() > 1 ? 1 : 0) && std::ranges::count(seeds_, node) == 0;
}

bool TorWorld::liar_names(NodeIndex node, NodeIndex asker) const {
  return (plan_.scenario.tor.seed_captures && plan_.nodes[node].behaviour.spies()) ||
         salted_hash({node, asker}, plan_.scenario.seed) % kFingerprintShare == 0;
}

std::vector<NetAddress> TorWorld::lie(NodeIndex asker) const {
  std::vector<NetAddress> addresses;
  for (NodeIndex node = 0; node < votes_.size(); ++node) {
    // Where it needs no other seed's word, tags do better.
    if (seeds_.size() > 1 && needs_the_liar(node) && liar_names(node, asker))
      addresses.push_back(TorAddress{.node = node}.on_the_wire());
  }
  addresses.resize(std::min(addresses.size(), wire::kMaxAddresses));
  for (std::uint32_t serial = 0; addresses.size() < wire::kMaxAddresses; ++serial)
    addresses.push_back(
        TorAddress{.serial = serial, .tag_of = asker, .node = spies_[serial % spies_.size()]}.on_the_wire());
  return addresses;
}

std::vector<NetAddress> TorWorld::answer(std::size_t seed, NodeIndex asker, bool forged) const {
  const bool own_contacts = plan_.scenario.tor.without == Protection::kSeparateList;
  if (!own_contacts && (forged || (has_liar_ && seed == 0))) return lie(asker);
  std::vector<NetAddress> addresses;
  for (const NodeIndex node : own_contacts ? plan_.nodes[asker].linked() : named_[seed])
    addresses.push_back(TorAddress{.node = node}.on_the_wire());
  return addresses;
}

std::vector<Span> tor_outages(const Plan& plan, NodeIndex sender) {
  if (!plan.nodes[sender].proxied) return {};
  const Scenario::Tor& tor = plan.scenario.tor;
  std::vector<Span> spans;
  if (tor.down_for > 0)
    spans.push_back({from_seconds(tor.down_at), from_seconds(tor.down_at + tor.down_for)});
  std::vector<Duration> changes;
  for (const Fault& fault : plan.faults.all())
    changes.insert(changes.end(), {fault.span.begin, fault.span.end});
  std::ranges::sort(changes);
  for (std::size_t change = 0; change + 1 < changes.size(); ++change) {
    const Duration at = changes[change];
    bool any_in_reach = false;
    for (NodeIndex node = 0; node < plan.scenario.network.public_nodes; ++node) {
      any_in_reach |= plan.nodes[node].honest() && node != sender && plan.faults.running(node, at) &&
                      !plan.faults.cut(sender, node, at);
    }
    if (!any_in_reach && at < changes[change + 1]) spans.push_back({at, changes[change + 1]});
  }
  for (const std::uint32_t index : plan.faults.of(sender)) {
    const Fault& fault = plan.faults.all()[index];
    if (fault.kind != FaultKind::kWipe) continue;
    const Span wait{fault.span.end, first_seed_in_reach(plan, sender, changes, fault.span.end)};
    if (wait.begin < wait.end) spans.push_back(wait);
  }
  return spans;
}

std::vector<Span> as_noticed_by(const Plan& plan, NodeIndex sender, std::vector<Span> outages) {
  for (Span& outage : outages) {
    for (bool moved = true; std::exchange(moved, false);) {
      for (const std::uint32_t index : plan.faults.of(sender)) {
        const Fault& fault = plan.faults.all()[index];
        if (fault.kind == FaultKind::kPartition ||
            !fault.span.touches(outage.end, outage.end + kTimeToNoticeTor))
          continue;
        outage.end = fault.span.end;
        moved = true;
      }
    }
    outage.end += kTimeToNoticeTor;
  }
  return outages;
}

}  // namespace larkspur::lab
