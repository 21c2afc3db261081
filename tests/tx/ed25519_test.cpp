// larkspur/ed25519.hpp against libsodium. Each method is tested if the processor has it.
#include <gtest/gtest.h>

#include <random>

#include "tests/tx/odd_signatures.hpp"

namespace larkspur::testing {
namespace {

// Returns how many were good.
std::size_t compare_with_libsodium(std::size_t batches) {
  std::mt19937 random(batches);
  const auto byte = [&] { return static_cast<std::uint8_t>(random()); };
  Bytes text(1100);
  std::ranges::generate(text, byte);
  std::size_t accepted = 0;
  for (std::size_t batch = 0; batch < batches; ++batch) {
    std::array<bool, 20> good{};
    std::vector<ed25519::Signed> all(batch % good.size());
    for (ed25519::Signed& one : all) {
      std::array<std::uint8_t, sizeof(OddSignatures::Recipe)> recipe{};
      std::ranges::generate(recipe, byte);
      one = OddSignatures::make(std::bit_cast<OddSignatures::Recipe>(recipe),
                                ByteView(text).last(random() % text.size()));
    }
    ed25519::verify(all, good);
    for (std::size_t index = 0; index < all.size(); ++index) {
      EXPECT_EQ(good[index], OddSignatures::libsodium_accepts(all[index]))
          << to_hex(all[index].key) << ' ' << to_hex(all[index].signature);
      accepted += good[index] ? 1 : 0;
    }
  }
  return accepted;
}

using ed25519::Method;

struct Ed25519 : ::testing::TestWithParam<Method> {
  void SetUp() override {
    if (!ed25519::runs_here(GetParam())) GTEST_SKIP() << "this processor lacks the instructions";
    ed25519::allow_up_to(GetParam());
  }
  void TearDown() override { ed25519::allow_lanes(true); }
};

TEST_P(Ed25519, PassesItsSelfTestAndIsUsed) {
  EXPECT_EQ(ed25519::lanes(), (std::array{1U, 4U, 8U}.at(static_cast<std::size_t>(GetParam()))));
}

TEST_P(Ed25519, AcceptsExactlyWhatLibsodiumDoesInBatchesOfEverySize) {
  const bool has_lanes = GetParam() != Method::kLibsodium;
  EXPECT_GT(compare_with_libsodium(has_lanes ? 1000 : 40), has_lanes ? 500U : 10U);
}

std::string name_of(const ::testing::TestParamInfo<Method>& each) {
  return std::array{"Libsodium", "Avx2", "Avx512"}.at(each.index);
}
INSTANTIATE_TEST_SUITE_P(Each, Ed25519, ::testing::Values(Method::kLibsodium, Method::kAvx2, Method::kAvx512),
                         name_of);

}  // namespace
}  // namespace larkspur::testing
