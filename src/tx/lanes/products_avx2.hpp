// Products with the 32-bit multiplier of AVX2.
//
// A `Factor` is not carried. Its limbs are at most three times an `Element`'s, so 19 times one fits the
// multiplier. The product of two `Element`s has limbs below 2^59 and 2^58.3 in turn.
#pragma once

#include "tx/lanes/limbs.hpp"

// NOLINTBEGIN(portability-simd-intrinsics)
namespace larkspur::lanes::avx2 {

// No limb of an `Element` is further above its width.
inline constexpr std::uint64_t kMostExcess = std::uint64_t{1} << 18;

// Of the low 32 bits of each.
LANES_INLINE Words times(Words a, Words b) { return words(_mm256_mul_epu32(native(a), native(b))); }

// The compiler would work out all products first, and run out of registers.
LANES_INLINE void add_product(Words& sum, Words a, Words b) {
  sum += times(a, b);
  asm("" : "+x"(sum));
}

// Two chains of carries run side by side.
LANES_INLINE Element carry(const Loose& a) {
  Element result;
  assign<Loose>(result, a);
  LANES_UNROLL for (const std::size_t i : {0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0}) {
    const Words over = result.limb[i] >> width(i);
    result.limb[i] &= all_ones(i);
    result.limb[(i + 1) % kLimbs] += i + 1 == kLimbs ? over + (over << 1) + (over << 4) : over;
  }
  return result;
}

LANES_INLINE Factor sum_of(const Element& a, const Element& b) {
  Factor sum;
  assign<Loose>(sum, a + b);
  return sum;
}
LANES_INLINE Factor difference_of(const Element& a, const Element& b) {
  Factor difference;
  assign<Loose>(difference, raised_difference(a, b, 1));
  return difference;
}

// Two odd limbs each begin half a bit late, so their product counts twice.
[[gnu::noinline]] LANES_FUNCTION Loose operator*(const Factor& a, const Element& b) {
  Loose wrapped;
  Loose result;
  LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) { wrapped.limb[j] = times(b.limb[j], in_all(kWrap)); }
  LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) { result.limb[j] = times(a.limb[0], b.limb[j]); }
  LANES_UNROLL for (std::size_t i = 1; i < kLimbs; ++i) {
    const Words once = a.limb[i];
    const Words twice = once + once;
    LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) {
      add_product(result.limb[(i + j) % kLimbs], i * j % 2 == 1 ? twice : once,
                  i + j < kLimbs ? b.limb[j] : wrapped.limb[j]);
    }
  }
  return result;
}

// A product of two different limbs occurs twice, and is worked out once.
[[gnu::noinline]] LANES_FUNCTION Loose square(const Factor& a) {
  Loose result{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) {
      if (j < i) continue;
      add_product(result.limb[(i + j) % kLimbs], a.limb[i] << ((i != j ? 1 : 0) + (i * j % 2)),
                  i + j < kLimbs ? a.limb[j] : times(a.limb[j], in_all(kWrap)));
    }
  }
  return result;
}

}  // namespace larkspur::lanes::avx2
// NOLINTEND(portability-simd-intrinsics)
