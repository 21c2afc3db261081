#include "relay/fluff/tallies/tally.hpp"

#include <random>

#include "tests/relay/test_node.hpp"

namespace larkspur::testing {
namespace {

std::uint64_t xor_of(const std::vector<std::uint64_t>& values, std::uint64_t chosen) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < values.size(); ++index) sum ^= (chosen >> index & 1) * values[index];
  return sum;
}

std::vector<std::uint64_t> draw(std::mt19937_64& dice, std::size_t count, std::uint64_t mask = UINT64_MAX) {
  std::vector<std::uint64_t> values(count);
  for (std::uint64_t& value : values) value = dice() & mask;
  return values;
}

TEST(SolveXor, AgreesWithTryingEverySubset) {
  std::mt19937_64 dice(1);
  for (int round = 0; round < 3000; ++round) {
    // Few bits, so that zeros, repeats and dependent values are common.
    const std::uint64_t mask = ((std::uint64_t{2} << dice() % 12) - 1) << dice() % 52;
    const auto unknowns = draw(dice, dice() % 11, mask);
    const std::uint64_t target = dice() & mask;
    bool solvable = false;
    for (std::uint64_t subset = 0; subset < 1U << unknowns.size(); ++subset)
      solvable |= xor_of(unknowns, subset) == target;
    const auto solution = solve_xor(unknowns, target);
    ASSERT_EQ(solution.has_value(), solvable);
    if (solution) {
      ASSERT_EQ(xor_of(unknowns, *solution), target);
    }
  }
}

TEST(SolveXor, RecoversTheSubsetAtTheLargestSizeAndRefusesALargerOne) {
  std::mt19937_64 dice(2);
  for (int round = 0; round < 100; ++round) {
    const auto unknowns = draw(dice, tuning::kMostUnknowns);
    const std::uint64_t subset = dice() >> (64 - tuning::kMostUnknowns);
    ASSERT_EQ(solve_xor(unknowns, xor_of(unknowns, subset)), subset);
  }
  EXPECT_FALSE(solve_xor(draw(dice, tuning::kMostUnknowns + 1), 0));
}

TEST(SolveXor, ExplainsAForeignValueAsOftenAsTheBoundSays) {
  // The chance is 2^(unknowns - bits): here 1 in 64, which can be measured, and then 1 in 65,536.
  std::mt19937_64 dice(3);
  const auto false_accepts = [&](std::uint64_t mask) {
    int count = 0;
    for (int round = 0; round < 64'000; ++round)
      count += solve_xor(draw(dice, tuning::kMostUnknowns, mask), dice() & mask) ? 1 : 0;
    return count;
  };
  EXPECT_NEAR(false_accepts((std::uint64_t{64} << tuning::kMostUnknowns) - 1), 1000, 120);
  EXPECT_LE(false_accepts(UINT64_MAX), 6);
}

}  // namespace
}  // namespace larkspur::testing
