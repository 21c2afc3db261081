// Signatures at the edges of what libsodium accepts. Random damage finds none of them, since the equation
// must still hold for the other rules to matter.
#pragma once

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "larkspur/ed25519.hpp"

namespace larkspur::testing {

class OddSignatures {
 public:
  using Encoded = std::array<std::uint8_t, 32>;
  // Any bytes are one.
  struct Recipe {
    struct Point {
      std::uint8_t form;
      std::uint8_t torsion;
      Encoded logarithm;
    } key, commitment;
    std::uint8_t damage;
    std::uint8_t bit;
  };

  static bool libsodium_accepts(const ed25519::Signed& one) {
    return crypto_sign_verify_detached(one.signature.data(), one.message.data(), one.message.size(),
                                       one.key.data()) == 0;
  }

  static ed25519::Signed make(Recipe recipe, ByteView message) {
    Encoded key = point(recipe.key);
    Encoded commitment = point(recipe.commitment);
    Bytes hashed(commitment.begin(), commitment.end());
    std::ranges::copy(key, std::back_inserter(hashed));
    std::ranges::copy(message, std::back_inserter(hashed));
    Wide digest{};
    crypto_hash_sha512(digest.data(), hashed.data(), hashed.size());
    Encoded s{};
    crypto_core_ed25519_scalar_mul(s.data(), reduce(digest).data(), recipe.key.logarithm.data());
    // With a difference, the equation gives a point that shares only one coordinate with R.
    const auto combine =
        recipe.damage >= 192 ? crypto_core_ed25519_scalar_sub : crypto_core_ed25519_scalar_add;
    combine(s.data(), s.data(), recipe.commitment.logarithm.data());

    const std::array parts{&key, &commitment, &s};
    const std::size_t damage = recipe.damage % 8;
    if (damage < parts.size())
      (*parts[damage])[recipe.bit / 8] ^= static_cast<std::uint8_t>(1U << recipe.bit % 8);
    const Encoded order = encoded("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    for (int times = 0; damage == parts.size() && times <= recipe.bit % 15; ++times)
      sodium_add(s.data(), order.data(), s.size());
    return {key, std::bit_cast<Wide>(std::array{commitment, s}), message};
  }

 private:
  using Wide = std::array<std::uint8_t, 64>;

  static Encoded encoded(std::string_view hex) { return load<Encoded>(from_hex(hex).value(), 0); }
  static Encoded reduce(const Wide& number) {
    Encoded reduced{};
    crypto_core_ed25519_scalar_reduce(reduced.data(), number.data());
    return reduced;
  }

  // Leaves in the recipe the logarithm that the signer goes by.
  static Encoded point(Recipe::Point& recipe) {
    enum Form : std::uint8_t {
      kSmallOrder,
      kSmallOrderOtherSign,
      kNearP,
      kAnyBytes,
      kMixedOrder,
      kPlain = 8
    };
    const int form = recipe.form % 12;
    if (form == kAnyBytes) return std::exchange(recipe.logarithm, {});
    recipe.logarithm =
        form < kAnyBytes ? Encoded{} : reduce(std::bit_cast<Wide>(std::array{recipe.logarithm, Encoded{}}));
    Encoded point{};
    if (form == kNearP) {
      point.fill(0xff);
      point.front() = static_cast<std::uint8_t>(0xec + recipe.torsion / 2 % (recipe.torsion < 128 ? 3 : 20));
      point.back() = recipe.torsion % 2 == 0 ? 0x7f : 0xff;
      return point;
    }
    if (crypto_scalarmult_ed25519_base_noclamp(point.data(), recipe.logarithm.data()) != 0) point = {1};
    const Encoded of_order_8 = encoded("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
    for (int times = 0; form < kPlain && times < recipe.torsion % 8; ++times) {
      if (crypto_core_ed25519_add(point.data(), point.data(), of_order_8.data()) != 0) std::abort();
    }
    if (form == kSmallOrderOtherSign) point.back() ^= 0x80;
    return point;
  }
};

}  // namespace larkspur::testing
