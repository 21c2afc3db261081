#include <gtest/gtest.h>
#include <sodium.h>

#include <random>

#include "larkspur/tx_id.hpp"

namespace larkspur {
namespace {

std::optional<Bytes> read_by_libsodium(std::string_view hex) {
  Bytes bytes(hex.size() / 2);
  const int failed =
      sodium_hex2bin(bytes.data(), bytes.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr);
  return failed == 0 ? std::optional(bytes) : std::nullopt;
}

TEST(Hex, IsWrittenAsLibsodiumWritesItAtEveryLength) {
  std::mt19937_64 random(1);
  for (Bytes bytes{0}; bytes.size() < 300; bytes.push_back(static_cast<std::uint8_t>(random()))) {
    std::string expected(2 * bytes.size(), '\0');
    sodium_bin2hex(expected.data(), expected.size() + 1, bytes.data(), bytes.size());
    ASSERT_EQ(to_hex(bytes), expected);
    ASSERT_EQ(from_hex(expected), bytes);
  }
}

TEST(Hex, IsReadAsLibsodiumReadsItWithAnyByteInAnyPlace) {
  for (std::size_t size = 2; size <= 70; ++size) {
    for (std::size_t place = 0; place < size; ++place) {
      std::string hex(size, 'c');
      for (int byte = 0; byte < 256; ++byte) {
        hex[place] = static_cast<char>(byte);
        ASSERT_EQ(from_hex(hex), read_by_libsodium(hex)) << hex;
      }
    }
  }
}

}  // namespace
}  // namespace larkspur
