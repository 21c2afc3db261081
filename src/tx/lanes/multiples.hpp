// The sum sB + kA, for the base point B and any point A, in one run of doublings.
//
// The scalars are written in signed digits: k in 4 bits, from -8 to 7, and s in 8 bits. So tables need only
// the positive multiples, and every lane adds at the same steps.
#pragma once

#include "tx/lanes/curve.hpp"

namespace larkspur::lanes {

// A scalar below 2^253, in digits of `kBits`.
template <unsigned kBits>
class Digits {
 public:
  static constexpr std::uint64_t kLargest = 1U << (kBits - 1);
  static constexpr unsigned kCount = 256 / kBits;
  struct Digit {
    Words size;
    Mask negative;
  };

  // Adds `kLargest` in every place, with carries. `at` takes it off again, without.
  LANES_FUNCTION explicit Digits(const Number& scalar) {
    Words carried{};
    for (std::size_t i = 0; i < scalar.size(); ++i) {
      raised_[i] = scalar[i] + UINT64_MAX / kDigitMask * kLargest + carried;
      carried = choose(less(raised_[i], scalar[i]), in_all(1), Words{});
    }
  }

  LANES_INLINE Digit at(unsigned place) const {
    const Words raised = raised_[place * kBits / 64] >> (place * kBits % 64) & kDigitMask;
    const Mask negative = less(raised, in_all(kLargest));
    return {choose(negative, kLargest - raised, raised - kLargest), negative};
  }

 private:
  static constexpr std::uint64_t kDigitMask = (1U << kBits) - 1;
  Number raised_{};
};
using PointDigits = Digits<4>;
using BaseDigits = Digits<8>;

// 0A to 8A, for each lane's own A.
class PointTable {
 public:
  LANES_FUNCTION PointTable(const Curve& curve, Point point)
      : multiples_{curve.addend(neutral()), curve.addend(point)} {
    for (std::size_t times = 2; times < multiples_.size(); ++times) {
      add(point, multiples_[1], 0, Z::kAny, Next::kAddition);
      multiples_[times] = curve.addend(point);
    }
  }

  LANES_INLINE Addend operator[](Words times) const {
    Addend found = multiples_[0];
    LANES_UNROLL for (std::size_t each = 1; each <= PointDigits::kLargest; ++each) {
      const Mask here = equal(times, in_all(each));
      const Addend& one = multiples_[each];
      found = {choose(here, one.sum, found.sum), choose(here, one.difference, found.difference),
               choose(here, one.t2d, found.t2d), choose(here, one.z2, found.z2)};
    }
    return found;
  }

 private:
  std::array<Addend, PointDigits::kLargest + 1> multiples_;
};

// 0B to 128B, with z = 1. All lanes share it, so a multiple's 15 limbs lie side by side in two rows.
class BaseTable {
 public:
  LANES_FUNCTION explicit BaseTable(const Curve& curve) {
    const Addend base = curve.addend(curve.base());
    Point point = neutral();
    for (auto& rows : multiples_) {
      const Element scale = inverse(point.z);
      const Addend plain =
          curve.addend({product(point.x, scale), product(point.y, scale), small(1), product(point.t, scale)});
      std::size_t place = 0;
      for (const Element* part : {&plain.sum, &plain.difference, &plain.t2d}) {
        for (std::size_t i = 0; i < kLimbs; ++i, ++place)
          rows[place / kLanes][place % kLanes] = part->limb[i][0];
      }
      add(point, base, 0, Z::kAny, Next::kAddition);
    }
  }

  LANES_INLINE Addend operator[](Words times) const {
    Square a{};
    Square b{};
    LANES_UNROLL for (std::size_t lane = 0; lane < kLanes; ++lane) {
      a[lane] = multiples_[times[lane]][0];
      b[lane] = multiples_[times[lane]][1];
    }
    transpose(a);
    transpose(b);
    return {{{{a[0], a[1], a[2], a[3], a[4]}}},
            {{{a[5], a[6], a[7], b[0], b[1]}}},
            {{{b[2], b[3], b[4], b[5], b[6]}}},
            {}};
  }

 private:
  std::array<std::array<Words, 2>, BaseDigits::kLargest + 1> multiples_{};
};

// The result has no t.
LANES_FUNCTION Point sum_of_multiples(const BaseDigits& s, const BaseTable& b, const PointDigits& k,
                                      const PointTable& a) {
  Point sum = neutral();
  for (unsigned place = PointDigits::kCount - 1;; --place) {
    const bool with_base = place % 2 == 0;
    const auto of_a = k.at(place);
    add(sum, a[of_a.size], of_a.negative, Z::kAny, with_base ? Next::kAddition : Next::kDoubling);
    if (with_base) {
      const auto of_b = s.at(place / 2);
      add(sum, b[of_b.size], of_b.negative, Z::kOne, Next::kDoubling);
    }
    if (place == 0) return sum;
    for (int left = 3; left >= 0; --left) double_up(sum, left == 0 ? Next::kAddition : Next::kDoubling);
  }
}

}  // namespace larkspur::lanes
