// The one kind of Stellar `TransactionEnvelope` that this example relays: version 1, with time bounds, any
// memo, one payment of lumens, and one signature. Stellar-transaction.x in Stellar's XDR defines the layout.
#pragma once

#include <larkspur/transaction.hpp>

namespace stellar {

using PublicKey = std::array<std::uint8_t, 32>;  // Ed25519

struct Envelope {
  // The smallest has no memo. The largest has a 32-byte memo, and an 8-byte id beside each of its two keys.
  static constexpr std::size_t kMinSize = 216;
  static constexpr std::size_t kMaxSize = kMinSize + 32 + 2 * 8;

  PublicKey source{};
  std::uint32_t fee = 0;  // in stroops, of which a lumen has ten million
  std::int64_t sequence = 0;
  std::uint64_t min_time = 0;  // in Unix seconds
  std::uint64_t max_time = 0;
  PublicKey destination{};
  std::int64_t amount = 0;             // in stroops
  std::array<std::uint8_t, 4> hint{};  // the end of the signer's key
  std::array<std::uint8_t, 64> signature{};

  std::size_t hashed_size = 0;  // Stellar's hash covers the bytes before the list of signatures
  std::size_t size = 0;
};

// Parses the envelope that `bytes` begin with. Returns nothing if it is damaged or of any other kind.
std::optional<Envelope> parse_envelope(larkspur::ByteView bytes);

}  // namespace stellar
