// The arithmetic of tx/lanes against plain big integers, with limbs that no signature is likely to bring.
// It is compiled for each kind of lanes, as a suite named `LANES_SUITE`.
#pragma once

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "tx/lanes/verifier.hpp"

namespace larkspur::lanes::LANES_KIND {

using Big = boost::multiprecision::uint1024_t;

inline Big prime() { return (Big(1) << 255) - 19; }

LANES_FUNCTION Big value(const Loose& number, std::size_t lane) {
  Big sum;
  for (std::size_t i = 0; i < kLimbs; ++i) sum += Big(std::uint64_t{number.limb[i][lane]}) << first_bit(i);
  return sum;
}

// Lane 0 has every limb at its bound, and lane 1 is within 20 of p. The others mix edges with random limbs.
LANES_FUNCTION Element edgy(std::mt19937_64& random) {
  Element element{};
  for (std::size_t i = 0; i < kLimbs; ++i) {
    const std::uint64_t bound = all_ones(i) + kMostExcess;
    for (std::size_t lane = 2; lane < kLanes; ++lane) {
      const std::array<std::uint64_t, 6> edges{0, 1, all_ones(i), all_ones(i) + 1, bound, random() % bound};
      element.limb[i][lane] = edges[random() % edges.size()];
    }
    element.limb[i][0] = bound;
    element.limb[i][1] = all_ones(i);
  }
  element.limb[0][1] -= random() % 39;
  return element;
}

LANES_FUNCTION void expect_equal(const Loose& found, std::size_t lane, const Big& expected) {
  EXPECT_EQ(value(canonical(found), lane), expected % prime());
  const Element carried = carry(found);
  for (std::size_t i = 0; i < kLimbs; ++i)
    EXPECT_LE(std::uint64_t{carried.limb[i][lane]}, all_ones(i) + kMostExcess);
}

LANES_FUNCTION void check_field(std::mt19937_64& random) {
  const Element a = edgy(random);
  const Element b = edgy(random);
  const Element none = small(0);
  const Loose ab = a * b;
  const Loose thrice = ab + ab + ab;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const Big x = value(a, lane);
    const Big y = value(b, lane);
    const Big minus_x = (prime() - 1) * x;
    expect_equal(a, lane, x);
    expect_equal(ab, lane, x * y);
    expect_equal(square(a), lane, x * x);
    expect_equal(thrice + thrice + thrice + ab - Loose{}, lane, 10 * x * y);
    expect_equal(Loose{} - (ab + ab + ab + ab), lane, 4 * minus_x * y);
    expect_equal(Loose{} - (difference_of(a, none) * b), lane, minus_x * y);
    expect_equal(Loose{} - square(sum_of(a, b)), lane, (prime() - 1) * (x + y) * (x + y));
    expect_equal(square(difference_of(a, none)), lane, x * x);
    expect_equal(difference_of(none, a) * b, lane, minus_x * y);
    EXPECT_EQ(value(inverse(a), lane) * x % prime(), x % prime() != 0 ? 1 : 0);
  }
}

LANES_FUNCTION Plain encoded(const Point& point, std::size_t lane) {
  const Point plain = with_z_of_one(point);
  const Big number = value(canonical(plain.y), lane) | Big(is_odd(plain.x) >> lane & 1) << 255;
  Plain words{};
  for (std::size_t i = 0; i < words.size(); ++i)
    words[i] = static_cast<std::uint64_t>(number >> (64 * i) & UINT64_MAX);
  return words;
}

// Only somebody who tries billions of messages finds a fraction that is much longer than 128 bits.
LANES_FUNCTION void check_sums(std::mt19937_64& random) {
  using Scalar = std::array<std::uint8_t, sizeof(Plain)>;
  const Curve curve;
  const BaseTables base(curve);
  const PointMultiples multiples(curve, curve.base());
  const auto draw = [&](int bits, Scalar& total) {
    Plain scalar{};
    for (int bit = 0; bit < bits; ++bit) scalar[bit / 64] |= (bit + 1 == bits ? 1 : random() % 2) << bit % 64;
    crypto_core_ed25519_scalar_add(total.data(), total.data(), std::bit_cast<Scalar>(scalar).data());
    return scalar;
  };
  for (int bits = 0; bits <= 253; ++bits) {
    std::array<Scalar, kLanes> totals{};
    BaseMultiples::Scalars s;
    std::array<PointMultiples::Scalars, 2> others;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      s[lane] = Digits<8>(draw(253, totals[lane]));
      others[random() % 2][lane] = Digits<4>(draw(lane == bits % kLanes ? bits : bits / 2, totals[lane]));
    }
    const Point sum = base.sum(s, others[0], multiples, others[1], multiples);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      Scalar expected{};
      ASSERT_EQ(crypto_scalarmult_ed25519_base_noclamp(expected.data(), totals[lane].data()), 0);
      EXPECT_EQ(encoded(sum, lane), std::bit_cast<Plain>(expected)) << bits;
    }
  }
}

struct LANES_SUITE : ::testing::Test {
  void SetUp() override {
    if (!ed25519::runs_here(kLanes == 8 ? ed25519::Method::kAvx512 : ed25519::Method::kAvx2))
      GTEST_SKIP() << "this processor lacks the instructions";
  }
};

TEST_F(LANES_SUITE, AddUpMultiplesOfEveryLength) {
  std::mt19937_64 random(kLanes);
  check_sums(random);
}

TEST_F(LANES_SUITE, ReckonExactlyWithLimbsAtTheirBounds) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    check_field(random);
  }
}

TEST_F(LANES_SUITE, HashMessagesOfEveryLengthSideBySide) {
  Bytes text(700);
  randombytes_buf_deterministic(text.data(), text.size(), Digest{}.data());
  for (std::size_t size = 0; size < 300; ++size) {
    std::array<Hashed, kLanes> messages{};
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      messages[lane] = {load<Digest>(text, 0),
                        ByteView(text).subspan(sizeof(Digest), (size + 77 * lane) % 600)};
    const auto digests = sha512(messages);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      Digest expected{};
      crypto_hash_sha512(expected.data(), text.data(), messages[lane].size());
      EXPECT_EQ(digests[lane], expected) << messages[lane].size();
    }
  }
}

}  // namespace larkspur::lanes::LANES_KIND
