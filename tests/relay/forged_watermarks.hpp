// Sources that lie in their watermarks.
#pragma once

#include "tests/relay/star.hpp"

namespace larkspur::testing {

inline wire::Watermark* watermark_in(wire::Message& message) {
  if (auto* bodies = std::get_if<wire::Bodies>(&message)) return &bodies->watermark;
  if (auto* offer = std::get_if<wire::Offer>(&message)) return &offer->watermark;
  return nullptr;
}

inline std::vector<TestLink*> sources_of(const Star& star) {
  std::vector<TestLink*> sources = star.feeds;
  std::erase_if(sources, [](const TestLink* feed) { return subscription_on(*feed) == wire::Subscribe{}; });
  return sources;
}

// From now on each of its watermarks is `step` further from the truth than the last. It keeps talking, but
// neither pushes nor offers what has the id `withheld`.
inline void forge(TestLink& feed, int step, ShortId withheld = {}) {
  feed.back.tamper = [step, withheld, error = 0](wire::Message& message) mutable {
    if (auto* watermark = watermark_in(message); watermark != nullptr && *watermark != 0)
      *watermark = static_cast<wire::Watermark>(*watermark + (error += step));
    if (auto* offer = std::get_if<wire::Offer>(&message)) std::erase(offer->ids, withheld);
    if (auto* bodies = std::get_if<wire::Bodies>(&message))
      std::erase_if(bodies->transactions, [&](const RawTx& raw) { return raw.id().short_id() == withheld; });
    return true;
  };
}

}  // namespace larkspur::testing
