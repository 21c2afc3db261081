// The transactions that a message carries, and what they take in memory.
#pragma once

#include "larkspur/protocol/messages.hpp"

namespace larkspur {

// Besides its bytes.
inline constexpr std::size_t kMemoryPerTransaction = 256;

inline std::span<RawTx> transactions_in(wire::Message& message) {
  if (auto* stem = std::get_if<wire::Stem>(&message)) return stem->transactions;
  if (auto* bodies = std::get_if<wire::Bodies>(&message)) return bodies->transactions;
  return {};
}

}  // namespace larkspur
