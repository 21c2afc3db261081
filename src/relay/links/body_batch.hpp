// What stems and fluff have in common: how transactions are batched into a message.
#pragma once

#include <algorithm>

#include "larkspur/transaction.hpp"

namespace larkspur {

// Puts a batch in an order that says nothing about when its transactions arrived.
inline void hide_order(std::vector<RawTx>& batch) {
  std::ranges::sort(batch, {}, [](const RawTx& raw) { return raw.id().fingerprint().low; });
}

}  // namespace larkspur
