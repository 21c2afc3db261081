// What a check works out for one signature at a time, in ordinary words.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <ranges>
#include <utility>

namespace larkspur::lanes {

using Plain = std::array<std::uint64_t, 4>;  // the lowest word first

inline constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
// L, the order of the base point. The whole curve has 8L points.
inline constexpr Plain kGroupOrder{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 0x1000000000000000};
inline constexpr Plain kMinusOne{UINT64_MAX - 19, UINT64_MAX, UINT64_MAX, ~kSignBit};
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

// Whether y is below p, and not that of a small order. An x of zero has two encodings, but also a small
// order.
inline bool may_be_a_large_point(Plain y) {
  y.back() &= ~kSignBit;
  return is_below(y, kMinusOne) && std::ranges::count(kSmallOrders, y) == 0;
}

// xa + yb modulo 2^256, for factors below 2^33 in size.
inline Plain combination(std::int64_t x, const Plain& a, std::int64_t y, const Plain& b) {
  Plain result{};
  __int128_t sum = 0;
  for (std::size_t i = 0; i < result.size(); ++i, sum >>= 64) {
    sum += (__int128_t{x} * a[i]) + (__int128_t{y} * b[i]);
    result[i] = static_cast<std::uint64_t>(sum);
  }
  return result;
}

inline int bit_length(const Plain& a) {
  int top = 3;
  while (top > 0 && a[top] == 0) --top;
  return (64 * top) + static_cast<int>(std::bit_width(a[top]));
}

// The 64 bits from `first` on, which is at most 192.
inline std::uint64_t bits_from(const Plain& a, int first) {
  const int word = first / 64;
  return first % 64 == 0 ? a[word] : a[word] >> first % 64 | a[word + 1] << (64 - first % 64);
}

// A number modulo 8L. The denominator is odd and below L, so it has an inverse. The numerator is below L too.
struct Fraction {
  Plain numerator{};
  Plain denominator{};
  bool is_negative = false;
};

// Writes k, which is below L, as a fraction of two numbers that nearly always have about 128 bits.
//
// Euclid's algorithm on 8L and k gives falling remainders r, each with a rising t such that r = tk modulo 8L.
// It stops halfway. Of two t in a row, one is odd. As Lehmer did, it finds some 30 bits' worth of steps from
// the top words alone. Those may not be quite Euclid's, and if it finds none it stops early. Either only
// makes the fraction longer.
inline Fraction short_fraction(const Plain& k) {
  constexpr int kHalf = 128;
  // While the top words' remainder has this size, what lies below them can't make the true one negative.
  constexpr std::uint64_t kLeastRemainder = std::uint64_t{1} << 32;
  std::array<Plain, 2> r{combination(8, kGroupOrder, 0, {}), k};
  std::array<Plain, 2> t{Plain{0}, Plain{1}};  // in two's complement
  for (bool has_moved = true; has_moved && bit_length(r[1]) > kHalf;) {
    const int shift = std::max(bit_length(r[0]), bit_length(r[1])) - 64;
    const std::uint64_t least = std::max(kLeastRemainder, std::uint64_t{1} << std::max(kHalf - shift, 0));
    std::uint64_t a = bits_from(r[0], shift);
    std::uint64_t b = bits_from(r[1], shift);
    std::array<std::int64_t, 2> of_a{1, 0};
    std::array<std::int64_t, 2> of_b{0, 1};
    for (has_moved = false; b >= least && a % b >= kLeastRemainder; has_moved = true) {
      const auto quotient = static_cast<std::int64_t>(a / b);
      a = std::exchange(b, a % b);
      of_a = std::exchange(of_b, {of_a[0] - (quotient * of_b[0]), of_a[1] - (quotient * of_b[1])});
    }
    for (auto* pair : {&r, &t}) {
      const auto& [first, second] = *pair;
      *pair = {combination(of_a[0], first, of_a[1], second), combination(of_b[0], first, of_b[1], second)};
    }
  }
  const std::size_t odd = t[1][0] % 2;
  const bool is_negative = t[odd].back() >= kSignBit;
  return {r[odd], combination(is_negative ? -1 : 1, t[odd], 0, {}), is_negative};
}

// A scalar below 2^253, in digits from -`kLargest` to `kLargest` - 1.
template <unsigned kBits>
class Digits {
 public:
  static constexpr int kLargest = 1 << (kBits - 1);

  // Adds `kLargest` in every place, with carries. `at` takes it off again, without.
  explicit Digits(const Plain& scalar = {}) : raised_(combination(1, scalar, 1, kRaise)) {}

  int at(unsigned place) const {
    return static_cast<int>(raised_[place * kBits / 64] >> (place * kBits % 64) & kDigitMask) - kLargest;
  }
  // All from this place on are 0.
  unsigned count() const {
    Plain changed{};
    std::ranges::transform(raised_, kRaise, changed.begin(), std::bit_xor());
    return (bit_length(changed) + kBits - 1) / kBits;
  }

 private:
  static constexpr std::uint64_t kDigitMask = (1U << kBits) - 1;
  static constexpr std::uint64_t kInEachPlace = UINT64_MAX / kDigitMask * kLargest;
  static constexpr Plain kRaise{kInEachPlace, kInEachPlace, kInEachPlace, kInEachPlace};
  Plain raised_;
};

}  // namespace larkspur::lanes
