#include "larkspur/tx_id.hpp"

#include <sodium.h>

#include <algorithm>

namespace larkspur {
namespace {

// Selects libsodium's fastest implementations before anything is hashed or verified.
[[maybe_unused]] const int kSodiumReady = sodium_init();

}  // namespace

std::string to_hex(ByteView bytes) {
  std::string hex(bytes.size() * 2 + 1, '\0');
  sodium_bin2hex(hex.data(), hex.size(), bytes.data(), bytes.size());
  hex.pop_back();
  return hex;
}

std::optional<Bytes> from_hex(std::string_view hex) {
  Bytes bytes(hex.size() / 2);
  if (hex.empty()) return bytes;
  if (hex.size() % 2 != 0 ||
      sodium_hex2bin(bytes.data(), bytes.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return bytes;
}

TxId TxId::of(ByteView transaction) {
  TxId id;
  crypto_generichash(id.bytes.data(), id.bytes.size(), transaction.data(), transaction.size(), nullptr, 0);
  return id;
}

std::optional<TxId> TxId::parse(std::string_view hex) {
  TxId id;
  const auto bytes = from_hex(hex);
  if (!bytes || bytes->size() != id.bytes.size()) return std::nullopt;
  std::ranges::copy(*bytes, id.bytes.begin());
  return id;
}

}  // namespace larkspur
