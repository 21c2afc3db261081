#include "lab/adversary/sieve.hpp"

namespace larkspur::lab {

void Sieve::sending(const wire::Message& message) {
  if (const auto* subscription = std::get_if<wire::Subscribe>(&message)) {
    subscription_ = *subscription;
  } else if (const auto* request = std::get_if<wire::Request>(&message)) {
    requested_.insert(request->ids.begin(), request->ids.end());
  }
}

bool Sieve::sift(wire::Offer& offer) const {
  const wire::Slices invited = subscription_.push | subscription_.offer;
  std::erase_if(offer.ids, [&](ShortId id) { return (wire::slice_of(id) & invited) == 0; });
  return !offer.ids.empty() || offer.watermark != 0;
}

wire::Offer Sieve::sift(wire::Bodies& bodies, const Pool& pool, bool takes_launches) {
  wire::Offer offer;
  std::erase_if(bodies.transactions, [&](const RawTx& raw) {
    const ShortId id = raw.id().short_id();
    if (requested_.extract(id) || (wire::slice_of(id) & subscription_.push) != 0) return false;
    if ((wire::slice_of(id) & subscription_.offer) != 0) offer.ids.push_back(id);
    return !takes_launches || pool.find(raw.id());
  });
  return offer;
}

}  // namespace larkspur::lab
