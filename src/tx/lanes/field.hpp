// Arithmetic modulo p = 2^255 - 19.
//
// A number is five limbs, of which limb i counts 2^(51 i). The multiplier ignores what is above 52 bits, so
// the types say whether the carries have been passed on:
//
//   - an `Element` has limbs below 2^52, and only those can be multiplied;
//   - a `Loose` one has any limbs. A product's are below 267 * 2^52, or 2^60.1.
//
// A difference adds 2^11 p, whose limbs are nearly 2^62. So between two carries one may add ten products,
// and once subtract a sum of three.
#pragma once

#include "tx/lanes/words.hpp"

namespace larkspur::lanes {

inline constexpr std::size_t kLimbs = 5;
inline constexpr unsigned kLimbBits = 51;
inline constexpr std::uint64_t kLimbMask = (std::uint64_t{1} << kLimbBits) - 1;
inline constexpr std::uint64_t kWrap = 19;  // 2^255 modulo p

struct Loose {
  std::array<Words, kLimbs> limb;
};
struct Element : Loose {};

LANES_INLINE Element small(std::uint64_t value) { return {{{in_all(value)}}}; }

// Of the low 255 bits.
LANES_INLINE Element element_of(const Number& n) {
  return {{{n[0] & kLimbMask, (n[0] >> 51 | n[1] << 13) & kLimbMask, (n[1] >> 38 | n[2] << 26) & kLimbMask,
            (n[2] >> 25 | n[3] << 39) & kLimbMask, n[3] >> 12 & kLimbMask}}};
}

LANES_INLINE Element carry(const Loose& a) {
  Element result{};
  result.limb[0] = plus_low(a.limb[0] & kLimbMask, a.limb[4] >> kLimbBits, in_all(kWrap));
  LANES_UNROLL for (std::size_t i = 1; i < kLimbs; ++i) {
    result.limb[i] = (a.limb[i] & kLimbMask) + (a.limb[i - 1] >> kLimbBits);
  }
  return result;
}

LANES_INLINE Loose operator+(const Loose& a, const Loose& b) {
  Loose sum{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) { sum.limb[i] = a.limb[i] + b.limb[i]; }
  return sum;
}

LANES_INLINE Loose operator-(const Loose& a, const Loose& b) {
  Loose difference{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    const std::uint64_t of_p = i == 0 ? kLimbMask + 1 - kWrap : kLimbMask;
    difference.limb[i] = a.limb[i] + (of_p << 11) - b.limb[i];
  }
  return difference;
}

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

LANES_INLINE Loose operator*(const Element& a, const Element& b) {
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
LANES_INLINE Loose square(const Element& a) {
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

LANES_INLINE Element choose(Mask where, const Element& then, const Element& otherwise) {
  Element result{};
  LANES_UNROLL for (std::size_t i = 0; i < kLimbs; ++i) {
    result.limb[i] = choose(where, then.limb[i], otherwise.limb[i]);
  }
  return result;
}

// For where a call costs nothing that matters.
[[gnu::noinline]] LANES_FUNCTION Element product(const Element& a, const Element& b) { return carry(a * b); }
LANES_FUNCTION Element negative(const Element& a) { return carry(Loose{} - a); }

// The one form that is below p, with limbs below 2^51.
LANES_FUNCTION Element canonical(const Loose& value) {
  Element a = carry(value);  // now below 2 p
  Words reaches_p = in_all(kWrap);
  for (const Words& limb : a.limb) reaches_p = (limb + reaches_p) >> kLimbBits;
  Words carried = reaches_p * kWrap;
  for (Words& limb : a.limb) {
    limb += carried;
    carried = limb >> kLimbBits;
    limb &= kLimbMask;
  }
  return a;
}

LANES_FUNCTION Mask is_zero(const Loose& value) {
  const Element a = canonical(value);
  return equal(a.limb[0] | a.limb[1] | a.limb[2] | a.limb[3] | a.limb[4], Words{});
}

LANES_FUNCTION Mask is_odd(const Element& a) { return equal(canonical(a).limb[0] & 1, in_all(1)); }

// Each squaring waits for the last, so two numbers take little longer than one.
using Pair = std::array<Element, 2>;

// a^(2^squarings) * b
[[gnu::noinline]] LANES_FUNCTION Pair shift_and_multiply(const Pair& a, int squarings, const Pair& b) {
  Element first = a[0];
  Element second = a[1];
  for (int done = 0; done < squarings; ++done) {
    first = carry(square(first));
    second = carry(square(second));
  }
  return {product(first, b[0]), product(second, b[1])};
}

// a^((p - 5) / 8). That exponent is 250 ones, and then 01. `ones5` has an exponent of five ones.
LANES_FUNCTION Pair power_for_roots(const Pair& a) {
  const Pair ones2 = shift_and_multiply(a, 1, a);
  const Pair ones5 = shift_and_multiply(shift_and_multiply(ones2, 2, ones2), 1, a);
  const Pair ones10 = shift_and_multiply(ones5, 5, ones5);
  const Pair ones25 = shift_and_multiply(shift_and_multiply(ones10, 10, ones10), 5, ones5);
  const Pair ones50 = shift_and_multiply(ones25, 25, ones25);
  const Pair ones125 = shift_and_multiply(shift_and_multiply(ones50, 50, ones50), 25, ones25);
  return shift_and_multiply(shift_and_multiply(ones125, 125, ones125), 2, a);
}

// a^(p - 2), which is 8 (p - 5) / 8 + 3.
LANES_FUNCTION Element inverse(const Element& a) {
  return shift_and_multiply(power_for_roots({a}), 3, {product(a, product(a, a))})[0];
}

}  // namespace larkspur::lanes
