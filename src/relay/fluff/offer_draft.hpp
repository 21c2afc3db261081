// An offer being put together from pool entries.
//
// An entry whose short id we know to be ambiguous is named in full, which deals with nearly every chance
// collision before it costs a round trip. The checksum catches the rest.
#pragma once

#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

class OfferDraft {
 public:
  void add(const Context& context, PeerId peer, Position position, const PoolEntry& entry) {
    if (context.settings.variant.short_ids && !entry.ambiguous) {
      if (offer_.short_ids.empty()) offer_.short_ids.reserve(kUsualSize);
      offer_.short_ids.push_back(entry.id.short_id());
      offer_.checksum ^= static_cast<std::uint32_t>(salted_hash(entry.id, context.links[peer].our_salt));
    } else if (const auto body = context.pool.body(position)) {
      offer_.ids.push_back(body->id());
    }
  }

  bool empty() const { return offer_.short_ids.empty() && offer_.ids.empty(); }
  bool full() const {
    return offer_.short_ids.size() >= wire::kMaxShortIds || offer_.ids.size() >= wire::kMaxFullIds;
  }

  // Sorted, so that an offer says nothing about the order of arrival. Leaves the draft empty.
  wire::Offer take(wire::Offer::Kind kind) {
    offer_.kind = kind;
    std::ranges::sort(offer_.short_ids);
    std::ranges::sort(offer_.ids, {}, [](const TxId& id) { return id.fingerprint().low; });
    return std::exchange(offer_, {});
  }

 private:
  static constexpr std::size_t kUsualSize = 32;

  wire::Offer offer_;
};

}  // namespace larkspur
