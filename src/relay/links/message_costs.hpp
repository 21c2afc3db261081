// What a message costs its link's budget, apart from the transactions in it.
#pragma once

#include "larkspur/protocol/codec.hpp"
#include "relay/links/budgets.hpp"

namespace larkspur {

// Transactions are charged for one by one, where they are dealt with.
inline std::size_t overhead_of(const wire::Message& message) {
  if (const auto* bodies = std::get_if<wire::Bodies>(&message))
    return wire::kFrameOverhead + 2 + (bodies->watermark != 0 ? sizeof(wire::Watermark) : 0);
  return wire::kFrameOverhead +
         (std::holds_alternative<wire::Stem>(message) ? 2 : wire::encoded_size(message));
}

// At a public node a frame is as free as the transactions in it. A stranger can make an honest relay send
// each stem or launch in a frame of its own.
inline std::size_t cost_to_take(const wire::Message& message, const Settings& settings) {
  const auto* stem = std::get_if<wire::Stem>(&message);
  const auto* bodies = std::get_if<wire::Bodies>(&message);
  const bool carries = (stem != nullptr && !stem->transactions.empty()) ||
                       (bodies != nullptr && !bodies->transactions.empty());
  return carries && settings.listens ? 0 : overhead_of(message);
}

}  // namespace larkspur
