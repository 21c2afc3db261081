#include "lab/sim/host/adversary_hooks.hpp"

namespace larkspur::lab {

Hooks AdversaryHooks::make() {
  const NodeIndex node = stage_.node_of(index_);
  const auto& behaviour = stage_.plan.nodes[node].behaviour;
  Hooks hooks;
  if (behaviour.spies()) {
    hooks.heard = [node, this](Now, PeerId peer, const wire::Message& message) {
      stage_.spies.heard(clock_.time(), node, far_node(peer), message);
    };
    hooks.sent = [node, this](Now, PeerId peer, const wire::Message& message) {
      stage_.spies.sent(node, far_node(peer), message);
    };
  }
  hooks.is_accomplice = [this](PeerId peer) { return stage_.plan.nodes[far_node(peer)].behaviour.spies(); };
  hooks.wants_echo = [this](Now, PeerId peer, const RawTx& raw) { ask_for_echo(peer, raw); };
  if (behaviour.role == Role::kSpammer) hooks.spam = spam_supply();
  return hooks;
}

void AdversaryHooks::ask_for_echo(PeerId peer, const RawTx& raw) {
  const NodeIndex sender = far_node(peer);
  std::vector<NodeIndex> accomplices = stage_.hostile_neighbours[sender];
  if (std::ranges::count(accomplices, index_) == 0) accomplices.push_back(index_);
  for (const NodeIndex accomplice : accomplices) {
    line_.tell(clock_.time(), accomplice,
               {.size = sender, .kind = Packet::Kind::kEcho, .message = wire::Bodies{{raw}}});
  }
}

void AdversaryHooks::echo(const Packet& request, HostilePeer& adversary, const Discovery* discovery) {
  for (std::size_t index = 0; index < line_.socket_count(); ++index) {
    const auto id = static_cast<PeerId>(index);
    if (line_[id].state != Socket::State::kOpen || line_[id].far_host != request.size) continue;
    if (discovery != nullptr && !discovery->is_relaying(id)) continue;
    adversary.echo(id, std::get<wire::Bodies>(request.message).transactions.front());
  }
}

SpamPump::Supply AdversaryHooks::spam_supply() {
  const auto next = [this]() -> std::optional<RawTx> {
    if (spam_made_ == spam_.size() || stage_.plan.submission(spam_[spam_made_]).at > clock_.time())
      return std::nullopt;
    return stage_.catalogue.raw(spam_[spam_made_++]);
  };
  const auto sent = [this](const RawTx& raw) {
    stage_.record.answer(stage_.catalogue.find(raw.id())).sent = clock_.time();
  };
  return {next, sent};
}

}  // namespace larkspur::lab
