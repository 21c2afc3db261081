// A host that finds its own peers, and the addresses of the simulated internet.
#include "lab/sim/host/host.hpp"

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

}  // namespace

void Host::start_discovery(const RandomSeed& seed, const RandomSeed& poison_seed) {
  const Plan& plan = stage_.plan;
  const bool poisons = plan_.behaviour.poisons;
  max_inbound_ = poisons ? kUnlimitedInbound : plan.scenario.network.max_inbound;
  candidates_ = clock_ < Duration{} ? plan.seeds : plan.later_seeds;
  const Discovery::Options options{.seeds = candidates_.size(),
                                   .outbound = std::max(plan_.links, plan.scenario.network.outbound),
                                   .max_inbound = max_inbound_,
                                   .listens = plan_.kind == NodeKind::kPublic};
  max_inbound_ += 2 * Discovery::kLobbySize;
  discovery_ = std::make_unique<Discovery>(now().time, *endpoint_, options, saved_book_, seed);
  if (options.listens) discovery_->advertise({.port = kPort});
  endpoint_ = discovery_.get();
  if (!poisons) return;

  std::vector<NetAddress> accomplices;
  for (NodeIndex node = 0; node < plan.scenario.network.public_nodes; ++node) {
    if (plan.nodes[node].behaviour.poisons) accomplices.push_back(address_of(plan, node, clock_));
  }
  poisoner_ = std::make_unique<Poisoner>(
      *endpoint_, std::move(accomplices), [](std::uint64_t bits) { return address_at(bits, kNoNode, 0); },
      poison_seed);
  endpoint_ = poisoner_.get();
}

void Host::stop_discovery() {
  if (discovery_) saved_book_ = discovery_->save();
  poisoner_.reset();
  discovery_.reset();
}

void Host::dial_discovered() {
  while (const auto dial = discovery_->poll_dial(now().time)) {
    const NodeIndex node =
        dial->seed ? candidates_[*dial->seed] : std::bit_cast<Place>(dial->address.ip).node;
    const bool exists =
        node != kNoNode && (dial->seed || dial->address == address_of(stage_.plan, node, clock_));
    if (exists && node == index_) {
      discovery_->dial_failed(now().time, dial->ticket, DialFailure::kLasting);
    } else {
      await_dial(exists ? line_.dial(clock_, node) : line_.dial_nowhere(),
                 static_cast<std::size_t>(dial->ticket));
    }
  }
}

void Host::describe_for_discovery(PeerId id, LinkInfo& link) {
  const Socket& socket = line_[id];
  link.invited = !socket.metered;
  if (link.invited) return;
  link.remote = address_of(stage_.plan, stage_.node_of(socket.far_host), clock_);
  if (socket.candidate == Socket::kNoCandidate) return;
  link.ticket = static_cast<DialTicket>(socket.candidate);
  link.address = AddressKey{load<std::uint64_t>(link.remote.ip, offsetof(Place, node))};
}

std::vector<NodeIndex> Host::outbound() const {
  std::vector<NodeIndex> peers;
  if (!discovery_) return peers;
  for (const NetAddress& address : discovery_->outbound())
    peers.push_back(std::bit_cast<Place>(address.ip).node);
  return peers;
}

}  // namespace larkspur::lab
