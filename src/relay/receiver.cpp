#include "relay/receiver.hpp"

#include "relay/links/message_costs.hpp"

namespace larkspur {
namespace {

// A peer that sends one of these unasked is dropped, at once or when its budget runs out.
bool answers_a_question(const wire::Message& message) {
  const auto* inventory = std::get_if<wire::Inventory>(&message);
  return std::holds_alternative<wire::Tally>(message) ||
         (inventory != nullptr && inventory->kind != wire::Inventory::Kind::kUnasked);
}

}  // namespace

void Receiver::receive(Now now, PeerId peer, const wire::Message& message) {
  lag_.took(wire::encoded_size(message));
  if (!context_.links[peer].counts && std::holds_alternative<wire::Hello>(message)) {
    context_.links.count(peer);
    link_changes_.introduce(now, peer);
  }
  if (context_.links[peer].quiet) return take_quietly(now, peer, message);
  if (pledges_.receive(now.time, peer, message)) return context_.links.heard(now.time, peer);
  Link& link = context_.links[peer];
  answers_a_question(message) ? context_.budgets.charge(peer, Flow::kTaken, overhead_of(message))
                              : context_.budgets.charge_waste(peer, cost_to_take(message, context_.settings));
  const bool unknown = std::holds_alternative<wire::Unknown>(message);
  // Or a peer could keep a link for ever without saying hello.
  if (link.greeted || !unknown) context_.links.heard(now.time, peer);
  if (own_news_.take_hops_word(peer, message)) return;
  const auto* hello = std::get_if<wire::Hello>(&message);
  if (!unknown && link.greeted == (hello != nullptr)) {
    context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
  } else if (hello != nullptr) {
    link.greeted = true;
    link.listens |= hello->listens;
    link.their_salt = hello->salt;
    context_.links.agree_on(peer, hello->features);
    fluff_.greeted(now.time, peer);
    pledges_.greeted(peer);
    lag_.greeted(now.time, peer);
  } else if (const auto* pulse = std::get_if<wire::Pulse>(&message)) {
    lag_.receive(now.time, peer, *pulse);
  } else if (const auto* status = std::get_if<wire::Status>(&message)) {
    link.status = *status;
  } else if (const auto* ledger = std::get_if<wire::LedgerStatus>(&message)) {
    link.lacks_ledger = ledger->lacking;
  } else if (const auto* stem = std::get_if<wire::Stem>(&message)) {
    stem_intake_.take_stem(now, peer, *stem);
  } else if (link.counts) {
    const Position end = context_.pool.end();
    if (end == 0 && readiness_.ready(now)) wallets_.found_idle();
    if (const auto* bodies = std::get_if<wire::Bodies>(&message)) stem_intake_.decline_held(peer, *bodies);
    fluff_.receive(now, peer, message);
    own_news_.look_for_own(now.time, peer, message, context_.pool.end() > end);
  }
  lag_.pooled(now.time, fluff_.fresh_deliveries());
}

// A hop answers the hello, which gives the dialler its round trip. Whatever else comes is ignored, since an
// older hop takes the link for an ordinary one.
void Receiver::take_quietly(Now now, PeerId peer, const wire::Message& message) {
  Link& link = context_.links[peer];
  const auto* stem = link.outbound() || !link.greeted ? nullptr : std::get_if<wire::Stem>(&message);
  const bool greets = std::holds_alternative<wire::Hello>(message) && !std::exchange(link.greeted, true);
  context_.budgets.charge_waste(peer, stem != nullptr ? cost_to_take(message, context_.settings)
                                                      : wire::kFrameOverhead + wire::encoded_size(message));
  if (link.greeted) context_.links.heard(now.time, peer);
  if (link.outbound()) {
    if (!link.round_trip && std::holds_alternative<wire::KeepAlive>(message))
      link.round_trip = link.latest_round_trip = now.time - link.opened_at;
  } else if (greets) {
    context_.links.send(peer, wire::KeepAlive{});
  }
  if (greets) context_.links.agree_on(peer, std::get<wire::Hello>(message).features & wire::kOfQuietLinks);
  if (const auto* word = std::get_if<wire::StemsTaken>(&message); word != nullptr && link.outbound())
    talk_.take(peer, *word);
  if (own_news_.take_hops_word(peer, message) || stem == nullptr) return;
  stem_intake_.take_stem(now, peer, *stem);
  talk_.stem_crossed(now.time, peer);
}

}  // namespace larkspur
