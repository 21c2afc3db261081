// Products with the 52-bit multiplier of AVX-512 IFMA.
//
// It ignores what is above those bits, so a `Factor` is carried too. A product's limbs are below 267 * 2^52,
// or 2^60.1.
#pragma once

#define LANES_AVX512
#include "tx/lanes/limbs.hpp"

// NOLINTBEGIN(portability-simd-intrinsics)
namespace larkspur::lanes::avx512 {

// No limb of an `Element` is further above its width.
inline constexpr std::uint64_t kMostExcess = std::uint64_t{1} << 51;

// The compiler would turn a small factor into four shifts and additions.
LANES_INLINE Words times(Words a, std::uint64_t factor) {
  Words hidden = in_all(factor);
  asm("" : "+v"(hidden));
  return a * hidden;
}

// `sum` plus the low, or the high, 52 bits of a product. Only the low 52 bits of each factor count.
LANES_INLINE Words plus_low(Words sum, Words a, Words b) {
  return words(_mm512_madd52lo_epu64(native(sum), native(a), native(b)));
}
LANES_INLINE Words plus_high(Words sum, Words a, Words b) {
  return words(_mm512_madd52hi_epu64(native(sum), native(a), native(b)));
}

LANES_INLINE Element carry(const Loose& a) {
  Element result{};
  result.limb[0] = plus_low(a.limb[0] & all_ones(0), a.limb[4] >> width(4), in_all(kWrap));
  LANES_UNROLL for (std::size_t i = 1; i < kLimbs; ++i) {
    result.limb[i] = (a.limb[i] & all_ones(i)) + (a.limb[i - 1] >> width(i - 1));
  }
  return result;
}

LANES_INLINE Factor sum_of(const Element& a, const Element& b) { return carry(a + b); }
LANES_INLINE Factor difference_of(const Element& a, const Element& b) { return carry(a - b); }

// The columns of a long multiplication. The high half of a limbs' product counts 2^52, and so goes to the
// next column twice.
using Columns = std::array<Words, 2 * kLimbs>;

LANES_INLINE Loose wrap(const Columns& column) {
  Loose result{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    result.limb[i] = column[i] + times(column[i + kLimbs], kWrap);
  }
  return result;
}

LANES_INLINE void twice(Columns& columns) {
  LANES_UNROLL for (Words& column : columns) { column += column; }
}

LANES_INLINE Loose operator*(const Factor& a, const Element& b) {
  Columns column{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) {
      column[i + j + 1] = plus_high(column[i + j + 1], a.limb[i], b.limb[j]);
    }
  }
  twice(column);
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    LANES_UNROLL for (std::size_t j = 0; j < kLimbs; ++j) {
      column[i + j] = plus_low(column[i + j], a.limb[i], b.limb[j]);
    }
  }
  return wrap(column);
}

// A product of two different limbs occurs twice, and is worked out once.
LANES_INLINE Loose square(const Factor& a) {
  Columns column{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    LANES_UNROLL for (std::size_t j = 0; j < i; ++j) {
      column[i + j + 1] = plus_high(column[i + j + 1], a.limb[i], a.limb[j]);
    }
  }
  twice(column);
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    column[2 * i + 1] = plus_high(column[2 * i + 1], a.limb[i], a.limb[i]);
    LANES_UNROLL for (std::size_t j = 0; j < i; ++j) {
      column[i + j] = plus_low(column[i + j], a.limb[i], a.limb[j]);
    }
  }
  twice(column);
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    column[2 * i] = plus_low(column[2 * i], a.limb[i], a.limb[i]);
  }
  return wrap(column);
}

}  // namespace larkspur::lanes::avx512
// NOLINTEND(portability-simd-intrinsics)
