// What stems and fluff have in common: how transactions are batched into a message.
#pragma once

#include <algorithm>

#include "larkspur/transaction.hpp"

namespace larkspur {

// Bodies go out in messages of about this size, so that no link holds the upload for long.
inline constexpr std::size_t kBodyBatchBytes = 16 << 10;

// Puts a batch in an order that says nothing about when its transactions arrived.
inline void hide_order(std::vector<RawTx>& batch) {
  std::ranges::sort(batch, {}, [](const RawTx& raw) { return raw.id().fingerprint().low; });
}

}  // namespace larkspur
