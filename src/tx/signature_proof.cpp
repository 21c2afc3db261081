#include "larkspur/signature_proof.hpp"

#include <sodium.h>

#include <algorithm>

namespace larkspur {
namespace {

using Point = std::array<std::uint8_t, crypto_core_ed25519_BYTES>;
using Scalar = std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES>;

// These keep the proof's two hashes apart from each other, and from whatever else Ed25519 is used for.
constexpr std::string_view kStatementLabel = "Larkspur signature proof 1";
constexpr std::string_view kMaskLabel = "Larkspur signature proof 1, mask";

Bytes labelled(std::string_view label, const Scalar& scalar) {
  Bytes bytes(label.begin(), label.end());
  bytes.insert(bytes.end(), scalar.begin(), scalar.end());
  return bytes;
}

// As Ed25519 hashes: SHA-512, modulo the order of the base point.
Scalar hash_to_scalar(std::initializer_list<ByteView> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  std::array<std::uint8_t, crypto_hash_sha512_BYTES> hash{};
  crypto_hash_sha512_final(&state, hash.data());
  Scalar scalar{};
  crypto_core_ed25519_scalar_reduce(scalar.data(), hash.data());
  return scalar;
}

Scalar product(const Scalar& one, const Scalar& other) {
  Scalar result{};
  crypto_core_ed25519_scalar_mul(result.data(), one.data(), other.data());
  return result;
}

// Zero is refused, and leaves a point that no check accepts. Nobody can find a signature that leads to it.
Point times_base(const Scalar& scalar) {
  Point point{};
  if (crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) != 0) point = {};
  return point;
}

// By adding, which libsodium does for any point of the curve. False if it is none.
bool multiply_by_eight(Point& point) {
  for (int doubling = 0; doubling < 3; ++doubling) {
    const Point half = point;
    if (crypto_core_ed25519_add(point.data(), half.data(), half.data()) != 0) return false;
  }
  return true;
}

}  // namespace

SignatureProof prove_signature(const Ed25519Key& key, ByteView message, const Ed25519Signature& signature) {
  const auto r = load<Point>(signature, 0);
  const Scalar secret = product(load<Scalar>(signature, r.size()), {8});
  const Scalar h = hash_to_scalar({r, key, message});

  // libsodium signs only with a secret that it has derived from a seed, so these are the steps of RFC 8032.
  const Scalar mask = hash_to_scalar({labelled(kMaskLabel, secret), h});
  const Point commitment = times_base(mask);
  const Scalar challenge = hash_to_scalar({commitment, times_base(secret), labelled(kStatementLabel, h)});
  Scalar response{};
  crypto_core_ed25519_scalar_add(response.data(), mask.data(), product(challenge, secret).data());

  SignatureProof proof{};
  auto* next = proof.begin();
  for (const auto& part : {r, commitment, response}) next = std::ranges::copy(part, next).out;
  return proof;
}

bool proves_signature(const Ed25519Key& key, ByteView message, const SignatureProof& proof) {
  auto r = load<Point>(proof, 0);
  const Scalar h = hash_to_scalar({r, key, message});
  const Bytes statement = labelled(kStatementLabel, h);
  Point a = key;
  Point ha{};
  Point s{};
  // The multiplication fails for a key of small order, for which anybody could sign.
  return multiply_by_eight(r) && multiply_by_eight(a) &&
         crypto_scalarmult_ed25519_noclamp(ha.data(), h.data(), a.data()) == 0 &&
         crypto_core_ed25519_add(s.data(), r.data(), ha.data()) == 0 &&
         crypto_sign_verify_detached(&proof[r.size()], statement.data(), statement.size(), s.data()) == 0;
}

}  // namespace larkspur
