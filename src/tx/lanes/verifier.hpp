// Checks up to eight Ed25519 signatures at once, and accepts exactly what libsodium does.
//
// A signature (R, S) of a message M is good under the key A if:
//
//   1. S is below the group's order L;
//   2. A and R are each the one encoding of a point on the curve, whose order is more than 8;
//   3. R = SB - kA, where k is SHA-512(R, A, M) modulo L. Nothing is multiplied by the cofactor.
//
// libsodium encodes the right side of 3, and compares bytes. Decoding R comes to the same, since 2 admits
// just those bytes that an encoding can give.
//
// Each signature has its own equation, and takes the same steps whatever it is. Nothing is remembered of a
// key, so the time does not show whether the node has met it before.
#pragma once

#include <sodium.h>

#include <ranges>

#include "larkspur/ed25519.hpp"
#include "tx/lanes/multiples.hpp"
#include "tx/lanes/sha512.hpp"

namespace larkspur::lanes {

using Plain = std::array<std::uint64_t, 4>;  // one lane of a `Number`

inline constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
inline constexpr Plain kGroupOrder{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 0x1000000000000000};
inline constexpr Plain kMinusOne{UINT64_MAX - kWrap, UINT64_MAX, UINT64_MAX, ~kSignBit};
// The y of the points of order 1, 2, 4, 8 and 8.
inline constexpr std::array<Plain, 5> kSmallOrders{
    {{1},
     kMinusOne,
     {0},
     {0xb027b2c28f95e826, 0xf098eff289f4c345, 0x3933c6d305acdfd5, 0x05fc536d880238b1},
     {0x4fd84d3d706a17c7, 0x0f67100d760b3cba, 0xc6cc392cfa53202a, 0x7a03ac9277fdc74e}}};

inline bool is_below(const Plain& a, const Plain& b) {
  return std::ranges::lexicographical_compare(a | std::views::reverse, b | std::views::reverse);
}

// All of rule 2 that needs no arithmetic. An x of zero has two encodings, but also a small order.
inline bool may_be_a_large_point(Plain y) {
  y.back() &= ~kSignBit;
  return is_below(y, kMinusOne) && std::ranges::count(kSmallOrders, y) == 0;
}

class Verifier {
 public:
  // Nothing else in this folder may be called otherwise.
  static bool runs_here() {
    return __builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512dq");
  }

  LANES_FUNCTION Verifier() : base_table_(curve_) {}

  // The lanes of the good ones.
  LANES_FUNCTION Mask verify(std::span<const ed25519::Signed> all) const {
    Number a{};
    Number r{};
    Number s{};
    std::array<Hashed, kLanes> hashed{};
    Mask well_formed = 0;
    for (std::size_t lane = 0; lane < all.size(); ++lane) {
      const auto key = load<Plain>(all[lane].key, 0);
      const auto [commitment, scalar] = load<std::array<Plain, 2>>(all[lane].signature, 0);
      if (!is_below(scalar, kGroupOrder) || !may_be_a_large_point(key) || !may_be_a_large_point(commitment))
        continue;
      well_formed |= static_cast<Mask>(1U << lane);
      put(a, lane, key);
      put(r, lane, commitment);
      put(s, lane, scalar);
      hashed[lane] = {std::bit_cast<Digest>(std::array{commitment, key}), all[lane].message};
    }
    return well_formed & holds(a, r, s, challenges(hashed));
  }

 private:
  LANES_INLINE static void put(Number& number, std::size_t lane, const Plain& value) {
    for (std::size_t i = 0; i < value.size(); ++i) number[i][lane] = value[i];
  }

  LANES_FUNCTION static Number challenges(const std::array<Hashed, kLanes>& hashed) {
    const auto digests = sha512(hashed);
    Number k{};
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      std::array<std::uint8_t, sizeof(Plain)> reduced{};
      crypto_core_ed25519_scalar_reduce(reduced.data(), digests[lane].data());
      put(k, lane, std::bit_cast<Plain>(reduced));
    }
    return k;
  }

  LANES_FUNCTION Mask holds(const Number& a, const Number& r, const Number& s, const Number& k) const {
    const auto [minus_a, wanted] = curve_.decode(
        {element_of(a), element_of(r)}, {less(a[3], in_all(kSignBit)), less(in_all(~kSignBit), r[3])});
    const Point found =
        sum_of_multiples(BaseDigits(s), base_table_, PointDigits(k), PointTable(curve_, minus_a.point));
    return minus_a.on_curve & wanted.on_curve & is_zero(found.x - product(wanted.point.x, found.z)) &
           is_zero(found.y - product(wanted.point.y, found.z));
  }

  Curve curve_;
  BaseTable base_table_;
};

}  // namespace larkspur::lanes
