// The least fee, and how full the pool may get before wallets are turned away.
//
// Both bind wallets only. What another node has acknowledged is relayed at the chain's least fee, for as long
// as there is any room at all, which is why wallets are stopped well short of that.
#pragma once

#include <algorithm>

#include "relay/boundary/settings.hpp"

namespace larkspur {

inline constexpr std::uint64_t kChainFeePerByte = 1;

inline bool pays(const RawTx& raw, std::uint64_t per_byte) {
  return load<std::uint64_t>(raw.bytes(), layout::kFee) >= per_byte * raw.size();
}

// The room that is kept for others: 128 MiB, or nearly half of a small pool. Not quite half, since nobody
// outside can tell to the millisecond when a pool crossed it.
inline std::size_t headroom(const Settings& settings) {
  return std::min(std::size_t{128} << 20, settings.pool_bytes * 15 / 32);
}

// For each byte. It is the ledger's own until the pool is just over half full, since nothing valid may be
// refused before that, and then doubles eight times on the way to where wallets are refused outright.
inline std::uint64_t least_fee(const Settings& settings, std::size_t pool_bytes) {
  constexpr std::size_t kDoublings = 8;
  const std::size_t from = settings.pool_bytes / 2 + settings.pool_bytes / 256;
  if (pool_bytes <= from) return settings.chain_ledger ? kChainFeePerByte : 0;
  const std::size_t span = std::max(settings.pool_bytes - headroom(settings), from + 1) - from;
  return kChainFeePerByte << std::min(1 + kDoublings * (pool_bytes - from) / span, kDoublings);
}

}  // namespace larkspur
