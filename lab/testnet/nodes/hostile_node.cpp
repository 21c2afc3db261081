#include "lab/testnet/nodes/hostile_node.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "lab/adversary/listening_peer.hpp"
#include "lab/adversary/poisoner.hpp"
#include "lab/testnet/machine/child_process.hpp"
#include "lab/testnet/nodes/censor_sockets.hpp"
#include "store/store.hpp"

#include "link/entropy.hpp"

namespace larkspur::lab {
namespace {

template <typename Value>
Value value_of(tl::expected<Value, std::string> outcome, NodeIndex node) {
  if (!outcome) throw std::runtime_error(fmt::format("adversary {} can't start: {}", node, outcome.error()));
  return std::move(*outcome);
}

}  // namespace

// From one start to the next kill. The supernode has no store and no relay, and the censor has only the last
// two.
struct HostileNode::Life {
  std::unique_ptr<Store> store;
  std::optional<Relay> relay;
  std::unique_ptr<Endpoint> adversary;
  std::optional<WireWitness> witness;
  std::optional<Discovery> discovery;
  std::optional<Poisoner> poisoner;
  std::map<PeerId, NodeIndex> peers;
  std::optional<PeerLinks> links;
  HeardIds censor_heard;
  std::deque<CensorSockets> censor_sockets;
};

HostileNode::HostileNode(Gang& gang, NodeIndex node, std::filesystem::path folder)
    : gang_(gang), node_(node), folder_(std::move(folder)) {
  gang.members.push_back(this);
}

HostileNode::~HostileNode() { pause(); }

void HostileNode::run() {
  if (running_) return;
  if (!life_) start_life();
  running_ = true;
  loop_.restart();
  thread_ = std::jthread([this] {
    give_way_to_the_lab(gang_.plan.nodes[node_].kind);
    const auto keep_running = asio::make_work_guard(loop_);
    loop_.run();
  });
}

void HostileNode::pause() {
  running_ = false;
  loop_.stop();
  thread_ = {};
}

void HostileNode::kill(FaultKind kind) {
  pause();
  gang_.links.set_port(node_, std::nullopt);
  life_.reset();
  if (kind == FaultKind::kWipe) std::filesystem::remove_all(folder_);
}

void HostileNode::start_life() {
  const Plan& plan = gang_.plan;
  const NodePlan& own = plan.nodes[node_];
  life_ = std::make_unique<Life>();
  if (node_ == plan.censor) return start_censor();
  life_->adversary = make_adversary();
  life_->witness.emplace(
      plan, [this] { return gang_.stopwatch.now(); }, gang_.sent, node_, *life_->adversary, testimony_);

  LinkOptions options{.chain = &larkspur_chain(Network::kTest),
                      .outbound = own.links,
                      .max_inbound = plan.scenario.network.max_inbound};
  for (const NodeIndex peer : own.connect) options.connect.push_back(gang_.links.route(node_, peer));
  if (node_ == plan.supernode) {
    options.max_inbound = options.max_handshakes = 2 * plan.nodes.size();
  } else if (plan.supernode) {
    options.dial_as_inbound = {gang_.links.route(node_, *plan.supernode)};
  }
  options.opened = [this](const LinkStatus& link) {
    life_->peers[*link.peer] = gang_.links.host_at(link.address);
    life_->witness->introduce(*link.peer, life_->peers[*link.peer]);
  };
  Endpoint& endpoint = plan.discovers() && node_ != plan.supernode ? discover(options) : *life_->witness;
  life_->links.emplace(loop_, endpoint, std::move(options));
  if (own.kind == NodeKind::kPublic) {
    gang_.links.set_port(node_, value_of(life_->links->listen({"127.0.0.1", 0}), node_).port);
  }
}

void HostileNode::start_censor() {
  for (NodeIndex target = 0; target < gang_.plan.scenario.network.public_nodes; ++target) {
    const auto report = [this, target](Now, PeerId, const wire::Message& message) {
      gang_.spies.heard(gang_.stopwatch.now(), node_, target, message);
    };
    auto caller = make_caller(monotonic_time(), gang_.plan, target, life_->censor_heard, {.heard = report},
                              fresh_seed());
    life_->censor_sockets.emplace_back(loop_, gang_.links.route(node_, target), life_->censor_heard,
                                       std::move(caller));
  }
}

Endpoint& HostileNode::discover(LinkOptions& options) {
  const Plan& plan = gang_.plan;
  const NodePlan& own = plan.nodes[node_];
  const auto address_of = [&](NodeIndex node) {
    return net_address(*gang_.links.public_address(node).literal());
  };
  options.connect.clear();
  for (const auto* seeds : {&plan.seeds, &plan.later_seeds}) {
    for (const NodeIndex seed : *seeds) options.seeds.push_back(gang_.links.public_address(seed));
  }
  if (own.behaviour.poisons) options.max_inbound = 2 * plan.nodes.size();
  options.discovery = &life_->discovery.emplace(
      monotonic_time(), *life_->witness,
      Discovery::Options{.seeds = options.seeds.size(),
                         .outbound = std::max(own.links, plan.scenario.network.outbound),
                         .max_inbound = options.max_inbound,
                         .listens = own.kind == NodeKind::kPublic},
      std::nullopt, fresh_seed());
  if (own.kind == NodeKind::kPublic) options.discovery->advertise(address_of(node_));
  options.dial_from = LinkEmulator::source(node_);
  options.max_inbound = Discovery::most_connections(options.max_inbound);
  options.after_input = [this](Now) {
    const std::lock_guard lock(outbound_mutex_);
    outbound_.clear();
    for (const NetAddress& peer : life_->discovery->outbound())
      outbound_.push_back(gang_.links.host_at(Address::of(peer)));
  };
  if (!own.behaviour.poisons) return *life_->discovery;

  std::vector<NetAddress> accomplices;
  for (NodeIndex node = 0; node < plan.scenario.network.public_nodes; ++node) {
    if (plan.nodes[node].behaviour.poisons) accomplices.push_back(address_of(node));
  }
  const auto make_false = [this](std::uint64_t bits) {
    return net_address(*gang_.links.false_address(bits).literal());
  };
  return life_->poisoner.emplace(*life_->discovery, std::move(accomplices), make_false, fresh_seed());
}

std::vector<NodeIndex> HostileNode::outbound() const {
  const std::lock_guard lock(outbound_mutex_);
  return outbound_;
}

std::unique_ptr<Endpoint> HostileNode::make_adversary() {
  const NodePlan& own = gang_.plan.nodes[node_];
  if (node_ == gang_.plan.supernode) return std::make_unique<ListeningPeer>(hooks(), own.behaviour.greedy);
  const auto poll_store = [this] {
    if (const auto synced = life_->store->poll().pool_synced) life_->relay->pool_synced(*synced);
  };
  life_->store =
      value_of(Store::open(larkspur_chain(Network::kTest),
                           {.folder = folder_, .wake = [=, this] { asio::post(loop_, poll_store); }}),
               node_);
  Settings settings = gang_.plan.settings;
  settings.listens = own.kind == NodeKind::kPublic;
  life_->relay.emplace(read_clocks(), settings, life_->store->pool(), larkspur_chain(Network::kTest),
                       fresh_seed(), Recovered{}, ledger_);
  return std::make_unique<HostilePeer>(monotonic_time(), own.behaviour,
                                       HostilePeer::Inside{*life_->relay, life_->store->pool(), settings},
                                       hooks(), fresh_seed());
}

Hooks HostileNode::hooks() {
  Hooks hooks;
  if (gang_.plan.nodes[node_].behaviour.spies()) {
    hooks.heard = [this](Now, PeerId peer, const wire::Message& message) {
      gang_.spies.heard(gang_.stopwatch.now(), node_, life_->peers.at(peer), message);
      if (gang_.on_overheard)
        gang_.on_overheard(gang_.stopwatch.now(), node_, life_->peers.at(peer), message);
    };
    hooks.sent = [this](Now, PeerId peer, const wire::Message& message) {
      gang_.spies.sent(node_, life_->peers.at(peer), message);
    };
  }
  hooks.is_accomplice = [this](PeerId peer) {
    return gang_.plan.nodes[life_->peers.at(peer)].behaviour.spies();
  };
  hooks.wants_echo = [this](Now, PeerId peer, const RawTx& raw) {
    for (HostileNode* accomplice : gang_.members) accomplice->echo(life_->peers.at(peer), raw);
  };
  hooks.spam = gang_.spam.supply(node_, gang_.stopwatch, gang_.sent);
  return hooks;
}

void HostileNode::hear(const MadeBlock& block) {
  if (gang_.plan.nodes[node_].behaviour.is_extra()) return;
  asio::post(loop_, [=, this] {
    blocks_.add(block);
    ledger_.take_next_block(read_clocks(), *life_->relay, true);
    life_->links->wake();
  });
}

void HostileNode::echo(NodeIndex victim, const RawTx& raw) {
  if (!running_ || gang_.plan.nodes[node_].behaviour.is_extra()) return;
  asio::post(loop_, [=, this] {
    for (const auto& [peer, node] : life_->peers) {
      if (node != victim || !life_->links->status(peer)) continue;
      if (life_->discovery && !life_->discovery->is_relaying(peer)) continue;
      static_cast<HostilePeer&>(*life_->adversary).echo(peer, raw);
      life_->links->wake();
    }
  });
}

}  // namespace larkspur::lab
