// Numbers modulo p = 2^255 - 19, cut into *limbs* that the multiplier can take: five of 51 bits with AVX-512,
// and ten of 26 and 25 bits in turn with AVX2.
//
// The types say whether the carries have been passed on:
//
//   - an `Element` has had that done, so its limbs are little over their widths;
//   - a `Factor` is one of those, or the sum or the difference of two. Only those can be multiplied;
//   - a `Loose` one has any limbs.
//
// A loose difference adds a multiple of p whose limbs are nearly 2^62, or 2^61. So between two carries one
// may add ten products of `Element`s, and once subtract four. A `Factor` counts as three `Element`s there, or
// as two if it is a sum.
#pragma once

#include "tx/lanes/words.hpp"

namespace larkspur::lanes::LANES_KIND {

inline constexpr std::size_t kLimbs = kLanes == 8 ? 5 : 10;
inline constexpr std::uint64_t kWrap = 19;  // 2^255 modulo p

constexpr std::size_t first_bit(std::size_t limb) { return ((255 * limb) + kLimbs - 1) / kLimbs; }
constexpr std::size_t width(std::size_t limb) { return first_bit(limb + 1) - first_bit(limb); }
constexpr std::uint64_t all_ones(std::size_t limb) { return (std::uint64_t{1} << width(limb)) - 1; }

struct Loose {
  std::array<Words, kLimbs> limb;
};
struct Factor : Loose {};
struct Element : Factor {};

// For `=`, the compiler would store ten limbs, and then copy them with a slow instruction.
template <typename Kind>
LANES_INLINE void assign(Kind& to, const std::type_identity_t<Kind>& from) {
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) { to.limb[i] = from.limb[i]; }
}

LANES_INLINE Element small(std::uint64_t value) { return {{{{in_all(value)}}}}; }

// Of the low 255 bits.
LANES_INLINE Element element_of(const Number& n) {
  Element result{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    const std::size_t word = first_bit(i) / 64;
    const std::size_t shift = first_bit(i) % 64;
    Words bits = n[word] >> shift;
    if (shift + width(i) > 64) bits |= n[word + 1] << (64 - shift);
    result.limb[i] = bits & all_ones(i);
  }
  return result;
}

LANES_INLINE Loose operator+(const Loose& a, const Loose& b) {
  Loose sum;
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) { sum.limb[i] = a.limb[i] + b.limb[i]; }
  return sum;
}

// a - b + 2^shift p
LANES_INLINE Loose raised_difference(const Loose& a, const Loose& b, std::size_t shift) {
  Loose difference;
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    const std::uint64_t of_p = all_ones(i) - (i == 0 ? kWrap - 1 : 0);
    difference.limb[i] = a.limb[i] + (of_p << shift) - b.limb[i];
  }
  return difference;
}

LANES_INLINE Loose operator-(const Loose& a, const Loose& b) {
  return raised_difference(a, b, 62 - width(0));
}

}  // namespace larkspur::lanes::LANES_KIND
