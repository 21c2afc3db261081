// The bound that chain/pending_spends.hpp states, for tests to hold pools to.
#pragma once

#include "chain/fees.hpp"
#include "chain/larkspur_chain.hpp"
#include "chain/pending_spends.hpp"

namespace larkspur {

// The most bytes that the rule lets in for a payer with this balance.
inline std::size_t most_pending_bytes(std::uint64_t balance, std::size_t cap) {
  const std::size_t paid_for = std::min<std::uint64_t>(cap, balance / kChainFeePerByte);
  const std::size_t within_reach =
      paid_for / layout::kMinSize * PendingSpends::kMostSpends * layout::kMaxSize;
  return within_reach + std::min(cap, PendingSpends::kMostSpends * paid_for);
}

}  // namespace larkspur
