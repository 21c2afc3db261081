// Bytes, and the 32-byte hash that names a transaction.
#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace larkspur {

static_assert(std::endian::native == std::endian::little,
              "integers are copied to and from bytes as they are");

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

std::string to_hex(ByteView bytes);
std::optional<Bytes> from_hex(std::string_view hex);

// The little-endian integer at `offset`, which the caller has checked to lie inside `bytes`.
template <typename Integer>
Integer load(ByteView bytes, std::size_t offset) {
  Integer value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

// The first four bytes of an id. They collide, by chance and by grinding, so they never prove anything.
enum class ShortId : std::uint32_t {};

// The first sixteen bytes of an id: what is kept in memory, and what checksums are taken over.
struct Fingerprint {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  ShortId short_id() const { return ShortId{static_cast<std::uint32_t>(low)}; }
  auto operator<=>(const Fingerprint&) const = default;
};

struct TxId {
  std::array<std::uint8_t, 32> bytes{};

  // The BLAKE2b-256 of these bytes. A chain may use any other cryptographic hash.
  static TxId of(ByteView transaction);
  static std::optional<TxId> parse(std::string_view hex);

  std::string hex() const { return to_hex(bytes); }
  Fingerprint fingerprint() const { return {load<std::uint64_t>(bytes, 0), load<std::uint64_t>(bytes, 8)}; }
  ShortId short_id() const { return fingerprint().short_id(); }
  auto operator<=>(const TxId&) const = default;
};

}  // namespace larkspur
