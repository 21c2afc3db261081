// tx/lanes/scalars.hpp against plain big integers.
#include "tx/lanes/scalars.hpp"

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

namespace larkspur::lanes {
namespace {

using Whole = boost::multiprecision::int1024_t;

Whole whole(const Plain& words) {
  Whole sum;
  for (std::size_t i = 0; i < words.size(); ++i) sum += Whole(words[i]) << (64 * i);
  return sum;
}

// Returns the length of its longer part.
int check_fraction(const Whole& any) {
  const Whole order = whole(kGroupOrder);
  const Whole k = any % order;
  Plain words{};
  for (std::size_t i = 0; i < words.size(); ++i)
    words[i] = static_cast<std::uint64_t>(k >> (64 * i) & UINT64_MAX);
  const Fraction found = short_fraction(words);
  const Whole numerator = whole(found.numerator);
  const Whole denominator = whole(found.denominator);
  EXPECT_EQ((denominator * k + (found.is_negative ? numerator : -numerator)) % (8 * order), 0) << k;
  EXPECT_TRUE(denominator % 2 == 1 && denominator < order && numerator < order) << k;
  return std::max(bit_length(found.numerator), bit_length(found.denominator));
}

Whole draw(std::mt19937_64& random, std::uint64_t bits) {
  return whole({random(), random(), random(), random()}) >> (256 - bits);
}

TEST(ShortFraction, IsExactAndNearlyAlwaysHalfAsLong) {
  std::mt19937_64 random(kGroupOrder[0]);  // NOLINT(cert-msc*): a test must repeat
  int longer = 0;
  for (int tries = 0; tries < 20'000; ++tries) longer += check_fraction(draw(random, 256)) > 135 ? 1 : 0;
  EXPECT_LT(longer, 200);
}

// A number near 8L a/b has a vast quotient once Euclid's algorithm has passed that fraction.
TEST(ShortFraction, IsExactForNumbersThatCutEuclidsAlgorithmShort) {
  std::mt19937_64 random(kGroupOrder[0]);  // NOLINT(cert-msc*): a test must repeat
  const Whole order = whole(kGroupOrder);
  for (int bits = 0; bits < 253; ++bits) {
    for (const Whole& edge :
         {Whole(Whole(1) << bits), Whole((Whole(1) << bits) - 1), Whole(order - (Whole(1) << bits))})
      check_fraction(edge);
    for (int tries = 0; tries < 100; ++tries) {
      const Whole below = draw(random, 1 + (random() % 140)) + 9;
      check_fraction((8 * order * (draw(random, 256) % (below / 8)) / below) + draw(random, bits));
    }
  }
}

}  // namespace
}  // namespace larkspur::lanes
