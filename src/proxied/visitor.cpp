#include "proxied/visitor.hpp"

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

Visitor::Visitor(Time now, std::size_t seeds, bool local_addresses, std::size_t most_open, ByteView saved,
                 const RandomSeed& seed)
    : random_(seed), recipients_(now, seeds, local_addresses, saved, random_), most_open_(most_open) {
  if (seeds == 0) health_.reached(false);  // there is nobody to visit
}

bool Visitor::congested(Time now) const {
  return queue_.clogged(now) || handovers_.backed_up(now) ||
         (open_.size() >= most_open_ && routes_.next_due(true) < now - tuning::kSlowLink);
}

void Visitor::begin(Time now, Errand errand, ProxyVisit visit, bool new_circuit) {
  visit.id = VisitId{next_id_++};
  const auto wanted =
      static_cast<std::uint16_t>(std::holds_alternative<Ask>(errand) ? wire::kMaxAddresses : 0);
  visit.messages.emplace_back(wire::Introduce{.purpose = wire::Introduce::Purpose::kVisit, .wanted = wanted});
  if (std::holds_alternative<KeyRoutes::Delivery>(errand)) stalls_.set(now + kStalledAfter, visit.id);
  const auto* delivery = std::get_if<KeyRoutes::Delivery>(&errand);
  queue_.began(now, visit.id, new_circuit, delivery == nullptr || (delivery->spare && new_circuit));
  std::vector<TxId> carried;
  if (delivery != nullptr) {
    for (const KeyRoutes::Parcel& parcel : delivery->parcels) carried.push_back(parcel.raw.id());
  }
  open_.emplace(visit.id, Open{std::move(errand), visit.to, now, std::move(carried)});
  begun_.push(std::move(visit));
  health_.visit_began(now);
}

bool Visitor::begin_next(Time now) {
  if (health_.poll_probe(now, static_cast<unsigned>(open_.size()))) {
    if (const auto to = recipients_.next_to_probe())
      begin(now, Probe{}, {.to = *to, .circuit = routes_.new_circuit()});
    return true;
  }
  if (health_.down() || now < queue_.free_at()) return false;
  if (const auto seed = recipients_.poll_seed(now)) {
    const auto ask = std::make_shared<SeedAsk>(*seed, routes_.new_circuit());
    begin(now, ask, {.to = *seed, .circuit = ask->circuit});
    return true;
  }
  if (const auto ask = has_room_to_ask() ? further_asks_.poll(now) : std::nullopt) {
    begin(now, *ask, {.to = (*ask)->seed, .circuit = (*ask)->circuit}, false);
    return true;
  }
  if (now < handovers_.free_at()) return false;
  auto delivery = routes_.poll(now, now >= queue_.spare_at());
  if (!delivery) return false;
  handovers_.began(now, delivery->parcels.size());
  wire::Stem stem{.hops = 0};
  std::ranges::transform(delivery->parcels, std::back_inserter(stem.transactions), &KeyRoutes::Parcel::raw);
  ProxyVisit visit{.to = delivery->to, .circuit = delivery->circuit, .messages = {std::move(stem)}};
  const bool new_circuit = delivery->new_circuit;
  begin(now, std::move(*delivery), std::move(visit), new_circuit);
  return true;
}

void Visitor::tick(Time now) {
  health_.tick(now);
  queue_.running(now);
  if (health_.down()) routes_.clear();
  // In a clogged proxy a visit is only waiting its turn.
  clogged_ = queue_.clogged(now) || handovers_.backed_up(now);
  while (const auto id = clogged_ ? std::nullopt : stalls_.poll(now)) {
    if (const auto visit = open_.find(*id); visit != open_.end())
      routes_.stalled(now, std::get<KeyRoutes::Delivery>(visit->second.errand));
    stalled_.push(*id);
  }
  while (!stalled_.empty() && !queue_.may_be_queued(stalled_.front())) {
    if (const auto visit = open_.find(*stalled_.pop()); visit != open_.end())
      routes_.hangs_alone(now, std::get<KeyRoutes::Delivery>(visit->second.errand));
  }
  while (open_.size() < most_open_ && begin_next(now)) {
  }
}

Time Visitor::deadline() const {
  const Time timers = std::min(health_.deadline(), clogged_ ? kNever : stalls_.deadline());
  if (open_.size() >= most_open_) return timers;
  const Time ask = has_room_to_ask() ? further_asks_.deadline() : kNever;
  const Time routes = std::min(routes_.next_due(false), std::max(routes_.next_due(true), queue_.spare_at()));
  const Time due = health_.down()
                       ? kNever
                       : std::min({recipients_.deadline(), ask, std::max(routes, handovers_.free_at())});
  return std::min({timers, health_.next_probe(), std::max(due, queue_.free_at())});
}

void Visitor::ask_ended(Time now, const Ask& ask, const VisitResult& result) {
  for (unsigned more = ask->ended(result); more > 0; --more) further_asks_.set(now, ask);
  if (!ask->over()) return;
  auto addresses = ask->answer();
  addresses ? recipients_.answered(now, ask->seed, std::move(*addresses))
            : recipients_.failed(now, ask->seed);
}

void Visitor::ended(Time now, VisitId id, const VisitResult& result) {
  const auto visit = open_.extract(id);
  if (visit.empty()) return;
  if (const auto* ask = std::get_if<Ask>(&visit.mapped().errand)) ask_ended(now, *ask, result);
  const auto* delivery = std::get_if<KeyRoutes::Delivery>(&visit.mapped().errand);
  queue_.ended(now, id, result.has_value());
  routes_.heard_from(now, visit.mapped().to, result.has_value());
  if (result) {
    ++answered_;
    health_.visit_answered();
    handovers_.answered(now, visit.mapped().began, visit.mapped().carried);
    if (delivery != nullptr) routes_.delivered(now, *delivery);
  } else {
    ++failed_;
    if (result.error() == VisitFailure::kNoProxy) health_.reached(false);
    if (delivery != nullptr) routes_.failed(now, *delivery);
  }
}

}  // namespace larkspur
