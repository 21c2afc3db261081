// Checks Ed25519 signatures, for a chain's `verify` and `verify_many`.
//
// The verdict is always that of libsodium's `crypto_sign_verify_detached`. In the time that libsodium needs
// for one signature, AVX-512 IFMA checks about eight, and AVX2 three. Elsewhere, as on ARM, libsodium does
// the work. All of this may be called from any thread.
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

// The slowest first.
enum class Method : std::uint8_t { kLibsodium, kAvx2, kAvx512 };

// Whether this processor has the instructions.
bool runs_here(Method method);
// For the whole process: use the fastest method, up to this one, that runs here and passes its self-test. At
// first all are allowed.
void allow_up_to(Method method);
inline void allow_lanes(bool allowed) { allow_up_to(allowed ? Method::kAvx512 : Method::kLibsodium); }
// How many that method checks at once: 1, 4 or `kMostLanes`.
std::size_t lanes();

}  // namespace larkspur::ed25519
