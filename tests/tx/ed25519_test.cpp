// larkspur/ed25519.hpp against libsodium. Without AVX-512 IFMA this tests only the way to libsodium.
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

TEST(Ed25519, AcceptsExactlyWhatLibsodiumDoesInBatchesOfEverySize) {
  EXPECT_GT(compare_with_libsodium(1000), 500U);
}

TEST(Ed25519, GivesTheSameVerdictsWithoutLanes) {
  ed25519::allow_lanes(false);
  EXPECT_EQ(ed25519::lanes(), 1U);
  EXPECT_GT(compare_with_libsodium(40), 10U);
  ed25519::allow_lanes(true);
}

}  // namespace
}  // namespace larkspur::testing
