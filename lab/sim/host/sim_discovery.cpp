#include "lab/sim/host/sim_discovery.hpp"

namespace larkspur::lab {
namespace {

constexpr std::uint16_t kPort = 7400;
constexpr std::size_t kUnlimitedInbound = 60'000;

// Laid out as an IPv6 address. Nearly every machine is in a network group of its own, the adversary's too.
struct Place {
  std::uint8_t global = 0x2a;
  std::array<std::uint8_t, 7> network{};
  NodeIndex node = kNoNode;
  std::uint32_t moves = 0;
};

NetAddress address_at(std::uint64_t network, NodeIndex node, std::uint32_t moves) {
  Place place{.node = node, .moves = moves};
  std::memcpy(place.network.data(), &network, place.network.size());
  return {std::bit_cast<decltype(NetAddress::ip)>(place), kPort};
}

NetAddress address_of(const Plan& plan, NodeIndex node, Duration at) {
  const auto has_wiped = [&](std::uint32_t index) {
    const Fault& fault = plan.faults.all()[index];
    return fault.kind == FaultKind::kWipe && fault.span.begin <= at;
  };
  auto moves = static_cast<std::uint32_t>(std::ranges::count_if(plan.faults.of(node), has_wiped));
  if (moves > 0 && !plan.moves_when_wiped(node)) moves = 0;
  return address_at(node + std::uint64_t{moves} * plan.nodes.size(), node, moves);
}

std::size_t inbound_slots(const Plan& plan, NodeIndex node) {
  return plan.nodes[node].behaviour.poisons ? kUnlimitedInbound : plan.scenario.network.max_inbound;
}

}  // namespace

SimDiscovery::SimDiscovery(const Stage& stage, NodeIndex node, const HostClock& clock, Endpoint& relay,
                           const std::optional<Saved>& saved, const RandomSeed& seed,
                           const RandomSeed& poison_seed)
    : stage_(stage),
      clock_(clock),
      node_(node),
      seeds_(clock.time() < Duration{} ? stage.plan.seeds : stage.plan.later_seeds),
      discovery_(clock.now().time, relay,
                 {.seeds = seeds_.size(),
                  .outbound = std::max(stage.plan.nodes[node].links, stage.plan.scenario.network.outbound),
                  .max_inbound = inbound_slots(stage.plan, node),
                  .listens = stage.plan.nodes[node].kind == NodeKind::kPublic,
                  .hops = stage.plan.nodes[node].honest()
                              ? Discovery::hops_among(stage.plan.scenario.network.outbound)
                              : 0},
                 saved ? std::optional(saved->book) : std::nullopt, seed,
                 saved ? std::optional(saved->hops) : std::nullopt) {
  const Plan& plan = stage.plan;
  if (plan.nodes[node].kind == NodeKind::kPublic) discovery_.advertise({.port = kPort});
  if (!plan.nodes[node].behaviour.poisons) return;

  std::vector<NetAddress> accomplices;
  for (NodeIndex other = 0; other < plan.scenario.network.public_nodes; ++other) {
    if (plan.nodes[other].behaviour.poisons) accomplices.push_back(address_of(plan, other, clock.time()));
  }
  poisoner_ = std::make_unique<Poisoner>(
      discovery_, std::move(accomplices), [](std::uint64_t bits) { return address_at(bits, kNoNode, 0); },
      poison_seed, plan.nodes[node].behaviour.insists);
}

std::size_t SimDiscovery::max_connections() const {
  return Discovery::most_connections(inbound_slots(stage_.plan, node_));
}

std::optional<SimDiscovery::Target> SimDiscovery::poll_dial() {
  const Time now = clock_.now().time;
  while (const auto dial = discovery_.poll_dial(now)) {
    const NodeIndex node = dial->seed ? seeds_[*dial->seed] : std::bit_cast<Place>(dial->address.ip).node;
    const bool exists =
        node != kNoNode && (dial->seed || dial->address == address_of(stage_.plan, node, clock_.time()));
    if (!exists) return Target{dial->ticket, std::nullopt};
    if (node != node_) return Target{dial->ticket, node};
    discovery_.dial_failed(now, dial->ticket, DialFailure::kLasting);
  }
  return std::nullopt;
}

void SimDiscovery::describe(const Socket& socket, LinkInfo& link) const {
  link.invited = !socket.metered;
  if (link.invited) return;
  link.remote = address_of(stage_.plan, stage_.node_of(socket.far_host), clock_.time());
  if (socket.candidate == Socket::kNoCandidate) return;
  link.ticket = static_cast<DialTicket>(socket.candidate);
  link.quiet = QuietHops::owns(*link.ticket);
  link.reserve = discovery_.dials_reserve(*link.ticket);
  link.address = AddressKey{load<std::uint64_t>(link.remote.ip, offsetof(Place, node))};
}

std::vector<NodeIndex> SimDiscovery::outbound() const {
  std::vector<NodeIndex> peers;
  for (const NetAddress& address : discovery_.outbound())
    peers.push_back(std::bit_cast<Place>(address.ip).node);
  return peers;
}

std::vector<NodeIndex> SimDiscovery::given_out() const {
  Random shuffle{RandomSeed{}};
  std::vector<NodeIndex> nodes;
  for (const NetAddress& address : discovery_.book().sample(SIZE_MAX, address_at(0, kNoNode, 0), shuffle))
    nodes.push_back(std::bit_cast<Place>(address.ip).node);
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace larkspur::lab
