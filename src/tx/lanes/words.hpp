// Eight 64-bit words side by side, one in each *lane*. Everything in this folder does to each lane what
// ordinary code would do to one number, and no lane affects another.
//
// Only functions with these attributes may use AVX-512. A flag for the whole file would also compile the
// standard library's inline functions with it, and the linker might give those to every caller.
#pragma once

#include <immintrin.h>

#include <array>
#include <cstdint>

#define LANES_FUNCTION [[gnu::target("avx512f,avx512dq,avx512ifma")]] inline
#define LANES_INLINE [[gnu::always_inline]] LANES_FUNCTION
#define LANES_UNROLL _Pragma("GCC unroll 16")

// NOLINTBEGIN(portability-simd-intrinsics)
namespace larkspur::lanes {

inline constexpr std::size_t kLanes = 8;

using Words [[gnu::vector_size(64)]] = std::uint64_t;
using Mask = std::uint8_t;  // a bit for each lane

LANES_INLINE __m512i native(Words words) { return __builtin_bit_cast(__m512i, words); }
LANES_INLINE Words words(__m512i native) { return __builtin_bit_cast(Words, native); }
LANES_INLINE Words in_all(std::uint64_t word) { return Words{} + word; }

LANES_INLINE Mask equal(Words a, Words b) { return _mm512_cmpeq_epu64_mask(native(a), native(b)); }
LANES_INLINE Mask less(Words a, Words b) { return _mm512_cmplt_epu64_mask(native(a), native(b)); }
LANES_INLINE Words choose(Mask where, Words then, Words otherwise) {
  return words(_mm512_mask_blend_epi64(where, native(otherwise), native(then)));
}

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

// Word j of row i becomes word i of row j. A perfect shuffle of all 64 turns each one's six-bit place by a
// bit, so three of them exchange its halves.
using Square = std::array<Words, kLanes>;
LANES_INLINE void transpose(Square& rows) {
  LANES_UNROLL for (int turn = 0; turn < 3; ++turn) {
    const Square old = rows;
    LANES_UNROLL for (std::size_t i = 0; i < 4; ++i) {
      rows[2 * i] = __builtin_shufflevector(old[i], old[i + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      rows[2 * i + 1] = __builtin_shufflevector(old[i], old[i + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
  }
}

// A 256-bit number in each lane, the lowest word first.
using Number = std::array<Words, 4>;

}  // namespace larkspur::lanes
// NOLINTEND(portability-simd-intrinsics)
