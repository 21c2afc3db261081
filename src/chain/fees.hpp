// The least fee that a wallet must pay, which rises as the pool fills.
//
// It binds wallets only. What another node has acknowledged is relayed at the chain's least fee, for as long
// as there is any room at all, which is why wallets are stopped well short of that.
#pragma once

#include <algorithm>

#include "chain/spends_by_nonce.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

inline bool pays(const Terms& terms, std::uint64_t per_byte) { return terms.fee >= per_byte * terms.size; }

// For each byte. It is the ledger's own until the pool is just over half full, since nothing valid may be
// refused before that, and then doubles eight times on the way to where wallets are refused outright.
inline std::uint64_t least_fee(const Settings& settings, std::size_t pool_bytes) {
  constexpr std::size_t kDoublings = 8;
  const std::size_t from = settings.pool_bytes / 2 + settings.pool_bytes / 256;
  if (pool_bytes <= from) return settings.chain_ledger ? kChainFeePerByte : 0;
  const std::size_t span = std::max(settings.pool_bytes - settings.headroom(), from + 1) - from;
  return kChainFeePerByte << std::min(1 + kDoublings * (pool_bytes - from) / span, kDoublings);
}

}  // namespace larkspur
