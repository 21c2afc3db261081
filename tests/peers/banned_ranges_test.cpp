#include "peers/banned_ranges.hpp"

#include <gtest/gtest.h>

#include "larkspur/protocol/random.hpp"

namespace larkspur {
namespace {

bool is_naively_within(const BannedRanges::Range& range, const NetAddress& address) {
  for (unsigned bit = 0; bit < range.bits; ++bit) {
    if (((range.address.ip[bit / 8] ^ address.ip[bit / 8]) & (0x80U >> (bit % 8))) != 0) return false;
  }
  return !address.is_v4() || range.bits >= 96;
}

TEST(BannedRanges, AgreeWithANaiveListHoweverTheyOverlap) {
  Random random(RandomSeed{1});
  const auto draw = [&] {
    NetAddress address = random.below(2) == 0 ? NetAddress::v4({}, 1) : NetAddress{.port = 1};
    for (std::size_t byte = address.is_v4() ? 12 : 0; byte < 16; ++byte)
      address.ip[byte] = std::array<std::uint8_t, 4>{0, 0x7f, 0x80, 0xfe}[random.below(4)];
    return address;
  };
  std::array<unsigned, 2> verdicts{};
  for (int list = 0; list < 500; ++list) {
    std::vector<BannedRanges::Range> ranges(random.below(20));
    for (auto& [address, bits] : ranges) {
      address = draw();
      bits = static_cast<unsigned>(address.is_v4() ? 96 + random.below(33) : random.below(129));
    }
    const BannedRanges banned(ranges);
    for (int probe = 0; probe < 100; ++probe) {
      const NetAddress address = draw();
      const bool listed =
          std::ranges::any_of(ranges, [&](const auto& range) { return is_naively_within(range, address); });
      ASSERT_EQ(banned.has(address), listed) << list << " " << probe;
      ++verdicts[listed ? 1 : 0];
    }
  }
  EXPECT_GT(std::ranges::min(verdicts), 5000);
}

TEST(BannedRanges, HoldAnIpv4AddressInItsOtherFormsAndNoAddressThatIsUnknown) {
  const BannedRanges banned({{NetAddress::v4({8, 8, 0, 0}, 0), 112}, {NetAddress::v4({}, 0), 104}});
  EXPECT_TRUE(banned.has({{0, 0x64, 0xff, 0x9b, 0, 0, 0, 0, 0, 0, 0, 0, 8, 8, 4, 4}, 1}));
  EXPECT_TRUE(banned.has({{0x20, 0x02, 8, 8, 4, 4}, 1}));
  EXPECT_FALSE(banned.has({{0x20, 0x02, 8, 9, 4, 4}, 1}));
  EXPECT_FALSE(banned.has(NetAddress::v4({}, 0)));
}

}  // namespace
}  // namespace larkspur
