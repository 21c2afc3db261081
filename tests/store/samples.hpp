// Transactions for the store, which checks no signatures, and a way to wait for its threads.
#pragma once

#include <map>
#include <thread>

#include "chain/larkspur_chain.hpp"

namespace larkspur::store {

struct Sample {
  std::uint64_t serial = 0;  // makes the id differ
  Minute expiry = 100;
  std::uint64_t nonce = serial;
  std::uint8_t payer = 0;
  std::uint8_t payee = 0;
  std::uint16_t memo_size = 137;
  std::uint64_t fee = 0;
  bool is_noted = true;  // in `bodies_made`
};

// Each that `make` has made, so that a test can name a block's payments by their ids.
inline std::map<TxId, RawTx>& bodies_made() {
  static std::map<TxId, RawTx> all;
  return all;
}

inline Transaction make(const Sample& sample) {
  Bytes bytes(layout::kMinSize + sample.memo_size);
  bytes[layout::kPayer] = sample.payer;
  bytes[layout::kPayee] = sample.payee;
  std::memcpy(&bytes[layout::kAmount], &sample.serial, sizeof sample.serial);
  std::memcpy(&bytes[layout::kFee], &sample.fee, sizeof sample.fee);
  std::memcpy(&bytes[layout::kNonce], &sample.nonce, sizeof sample.nonce);
  std::memcpy(&bytes[layout::kExpiry], &sample.expiry, sizeof sample.expiry);
  std::memcpy(&bytes[layout::kMemoLength], &sample.memo_size, sizeof sample.memo_size);
  const RawTx raw = larkspur_tx(std::move(bytes));
  if (sample.is_noted) bodies_made().try_emplace(raw.id(), raw);
  return Transaction::checked_earlier(raw);
}

// The limit only ends a hang. Under the sanitizers, a busy machine needs most of a minute for the largest
// flood.
template <typename Condition>
bool eventually(const Condition& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(5);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

}  // namespace larkspur::store
