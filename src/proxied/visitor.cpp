#include "proxied/visitor.hpp"

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

Visitor::Visitor(Time now, std::size_t seeds, bool local_addresses, ByteView saved, const RandomSeed& seed)
    : random_(seed), recipients_(now, seeds, local_addresses, saved, random_) {
  if (seeds == 0) health_.reached(false);  // there is nobody to visit
}

bool Visitor::congested(Time now) const {
  return open_.size() >= kMostOpen && routes_.next_due() < now - tuning::kSlowLink;
}

void Visitor::begin(Time now, Errand errand, ProxyVisit visit) {
  visit.id = VisitId{next_id_++};
  const auto wanted =
      static_cast<std::uint16_t>(std::holds_alternative<SeedIndex>(errand) ? wire::kMaxAddresses : 0);
  visit.messages.emplace_back(wire::Introduce{.purpose = wire::Introduce::Purpose::kVisit, .wanted = wanted});
  open_.emplace(visit.id, std::move(errand));
  begun_.push(std::move(visit));
  health_.visit_began(now);
}

void Visitor::tick(Time now) {
  health_.tick(now);
  if (health_.down()) routes_.clear();
  while (open_.size() < kMostOpen) {
    if (const auto seed = health_.down() ? std::nullopt : recipients_.poll_seed(now)) {
      begin(now, *seed, {.to = *seed, .circuit = routes_.new_circuit()});
    } else if (auto delivery = routes_.poll(now)) {
      wire::Stem stem{.hops = 0};
      std::ranges::transform(delivery->parcels, std::back_inserter(stem.transactions),
                             &KeyRoutes::Parcel::raw);
      ProxyVisit visit{.to = delivery->to, .circuit = delivery->circuit, .messages = {std::move(stem)}};
      begin(now, std::move(*delivery), std::move(visit));
    } else if (health_.poll_probe(now)) {
      if (const auto to = recipients_.any())
        begin(now, Probe{}, {.to = *to, .circuit = routes_.new_circuit()});
    } else {
      break;
    }
  }
}

Time Visitor::deadline() const {
  if (open_.size() >= kMostOpen) return health_.deadline();
  return std::min({health_.deadline(), health_.down() ? kNever : recipients_.deadline(), routes_.next_due(),
                   health_.next_probe()});
}

void Visitor::ended(Time now, VisitId id, const VisitResult& result) {
  const auto visit = open_.extract(id);
  if (visit.empty()) return;
  const auto* seed = std::get_if<SeedIndex>(&visit.mapped());
  const auto* delivery = std::get_if<KeyRoutes::Delivery>(&visit.mapped());
  if (result) {
    ++answered_;
    health_.visit_answered();
    if (seed != nullptr) recipients_.answered(now, *seed, result->addresses);
    if (delivery != nullptr) routes_.delivered(*delivery);
  } else {
    ++failed_;
    if (result.error() == VisitFailure::kNoProxy) health_.reached(false);
    if (seed != nullptr) recipients_.failed(now, *seed);
    if (delivery != nullptr) routes_.failed(now, *delivery);
  }
}

}  // namespace larkspur
