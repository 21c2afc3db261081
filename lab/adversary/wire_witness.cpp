#include "lab/adversary/wire_witness.hpp"

#include <fmt/format.h>

#include "lab/adversary/search/attack_program.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

// A relay passes on each link's copy of a stem, so that a replay tells a prober nothing. A traitor, or a
// searcher that sends stems, may send one on any number of links, and then no count of copies shows a fault.
bool stems_are_replayed(const Plan& plan) {
  for (const Scenario::Adversary& adversary : plan.scenario.adversaries) {
    if (adversary.behaviour.role == Role::kTraitor) return true;
    if (adversary.behaviour.role != Role::kSearcher) continue;
    for (const AttackRule& rule :
         AttackProgram::decode(from_hex(adversary.program).value_or(Bytes{})).rules) {
      if (std::ranges::count(rule.steps, kTypeOf<wire::Stem>, &AttackStep::type) > 0) return true;
    }
  }
  return false;
}

}  // namespace

void WireWitness::introduce(PeerId peer, NodeIndex node) {
  links_.reset(peer) = {node, plan_.nodes[node].honest(), std::vector<Shown>(plan_.submissions.size())};
}

void WireWitness::receive(Now now, PeerId peer, wire::Message&& message) {
  Seen& link = links_[peer];
  if (link.honest) {
    if (const auto* stem = std::get_if<wire::Stem>(&message)) {
      for (const RawTx& raw : stem->transactions) take_stem(link, raw);
    } else if (const auto* bodies = std::get_if<wire::Bodies>(&message)) {
      for (const RawTx& raw : bodies->transactions) take_body(link, raw);
    } else if (const auto* offer = std::get_if<wire::Offer>(&message)) {
      take_offer(link, *offer);
    } else if (const auto* inventory = std::get_if<wire::Inventory>(&message)) {
      for (const wire::LongId id : inventory->ids) show(link, wire::short_id(id));
    }
  }
  inner_.receive(now, peer, std::move(message));
}

std::optional<wire::Message> WireWitness::poll_transmit(Now now, PeerId peer) {
  auto message = inner_.poll_transmit(now, peer);
  if (const auto* request = message ? std::get_if<wire::Request>(&*message) : nullptr) {
    auto& requests = links_[peer].requests;
    for (const ShortId id : request->ids) requests[id] += sent_.shared(id) ? 2 : 1;
  }
  return message;
}

TxIndex WireWitness::examine(const Seen& link, const RawTx& raw) {
  ++testimony_.examined;
  // Only the lab's wallets make valid transactions, so the plan knows, and no signature need be checked.
  const TxIndex tx = sent_.find(raw.id());
  if (tx < plan_.submissions.size() && plan_.submissions[tx].valid()) return tx;
  if ((plan_.is_spam(tx) && is_paid_for(plan_, tx)) || plan_.is_unrelayed(tx)) return kUnknownTx;
  witness(Witnessed::What::kForwardedInvalid, link, tx, raw.id().hex());
  return kUnknownTx;
}

void WireWitness::take_stem(Seen& link, const RawTx& raw) {
  const TxIndex tx = examine(link, raw);
  if (tx == kUnknownTx) return;
  if (link.shown[tx].in_pool) {
    witness(Witnessed::What::kForwardedDuplicate, link, tx, "a stem of what it had already fluffed");
  } else if (++link.shown[tx].stems > kMostStems && !stems_are_replayed(plan_)) {
    witness(Witnessed::What::kForwardedDuplicate, link, tx, "the same stem over and over");
  }
}

void WireWitness::take_body(Seen& link, const RawTx& raw) {
  const TxIndex tx = examine(link, raw);
  if (tx == kUnknownTx) return;
  link.shown[tx].in_pool = true;
  if (const auto request = link.requests.find(raw.id().short_id()); request != link.requests.end()) {
    if (--request->second == 0) link.requests.erase(request);
  } else if (std::exchange(link.shown[tx].pushed, true)) {
    witness(Witnessed::What::kForwardedDuplicate, link, tx, "the same body again, unasked");
  }
}

// Among 150,000 transactions a few short ids collide, and such an id may stand for either.
TxIndex WireWitness::show(Seen& link, ShortId id) const {
  const TxIndex tx = sent_.first(id);
  if (tx >= link.shown.size()) return kUnknownTx;
  link.shown[tx].in_pool |= !sent_.shared(id);
  return tx;
}

void WireWitness::take_offer(Seen& link, const wire::Offer& offer) {
  for (const ShortId id : offer.ids) {
    const TxIndex tx = show(link, id);
    if (tx != kUnknownTx && ++link.shown[tx].offers > (sent_.shared(id) ? 2 : 1) * kMostOffers)
      witness(Witnessed::What::kForwardedDuplicate, link, tx, "the same offer over and over");
  }
}

void WireWitness::witness(Witnessed::What what, const Seen& link, TxIndex tx, std::string detail) {
  if (testimony_.wrongs.size() >= kMostWitnessed) return;
  testimony_.wrongs.push_back(
      {what, link.node, tx, clock_(), fmt::format("{}, on its link to node {}", detail, self_)});
}

}  // namespace larkspur::lab
