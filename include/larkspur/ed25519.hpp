// Checks Ed25519 signatures, for a chain's `verify` and `verify_many`.
//
// The verdict is always that of libsodium's `crypto_sign_verify_detached`. On a processor with AVX-512 IFMA,
// eight signatures together take less time than libsodium needs for one. Elsewhere libsodium does the work.
// All of this may be called from any thread.
#pragma once

#include "larkspur/tx_id.hpp"

namespace larkspur::ed25519 {

inline constexpr std::size_t kMostLanes = 8;

struct Signed {
  std::array<std::uint8_t, 32> key{};
  std::array<std::uint8_t, 64> signature{};
  ByteView message;
};

// Sets one of `good` for each.
void verify(std::span<const Signed> all, std::span<bool> good);

// How many are checked at once: `kMostLanes`, or 1 if the processor has no lanes, they failed their
// self-test, or they are not allowed.
std::size_t lanes();
// For the whole process. They are allowed at first.
void allow_lanes(bool allowed);

}  // namespace larkspur::ed25519
