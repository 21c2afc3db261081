#include "chain/heard_spends.hpp"

#include <gtest/gtest.h>

#include <random>

namespace larkspur {
namespace {

Header heard_spend(std::uint64_t serial, std::uint64_t nonce, Minute expiry) {
  Header header{.conflict_key = nonce, .expiry = expiry};
  std::memcpy(header.id.bytes.data(), &serial, sizeof serial);
  return header;
}

// With few spends it must match a plain list. With many it may doubt more, and never less.
class HeardSpendsModel : public ::testing::TestWithParam<std::size_t> {};

TEST_P(HeardSpendsModel, DoubtsEveryNonceThatAPlainListDoes) {
  std::mt19937_64 random(GetParam());
  HeardSpends heard(random());
  std::vector<Header> plain;
  std::uint64_t serial = 0;
  for (Minute minute = 100; minute < 130; ++minute) {
    for (std::size_t count = 0; minute < 120 && count < GetParam(); ++count)
      heard.add(plain.emplace_back(heard_spend(++serial, random() % 100'000, minute + random() % 5)));
    if (!plain.empty()) {
      heard.remove(plain.back());
      plain.pop_back();
    }
    heard.expire(minute);
    std::erase_if(plain, [&](const Header& spend) { return spend.expiry + 2 <= minute; });
    const std::uint64_t next_nonce = random() % 100'000;
    std::uint64_t expected = UINT64_MAX;
    for (const Header& spend : plain) {
      if (spend.conflict_key >= next_nonce) expected = std::min(expected, spend.conflict_key);
    }
    EXPECT_LE(heard.first_in_doubt({}, next_nonce), expected);
    EXPECT_TRUE(GetParam() > 100 || heard.first_in_doubt({}, next_nonce) == expected);
  }
  EXPECT_EQ(heard.first_in_doubt({}, 0), UINT64_MAX);
}

INSTANTIATE_TEST_SUITE_P(SpendsAMinute, HeardSpendsModel, ::testing::Values(3, 50, 3000));

}  // namespace
}  // namespace larkspur
