#include "tx/decimal.hpp"

#include <gtest/gtest.h>

#include <cstdint>

namespace larkspur {
namespace {

TEST(Decimal, IsAllOfItsTextAndWithinItsLimits) {
  EXPECT_EQ(parse_decimal<std::uint16_t>("065535"), 65'535);
  for (const char* text : {"", "65536", "-1", "+1", " 1", "1 ", "1.0", "0x1"})
    EXPECT_EQ(parse_decimal<std::uint16_t>(text), std::nullopt) << text;
  EXPECT_EQ(parse_decimal("0.5", 0.5, 1.0), 0.5);
  EXPECT_EQ(parse_decimal("1", 0.5, 1.0), 1.0);
  for (const char* text : {"0.4", "1.1", "nan", "inf"})
    EXPECT_EQ(parse_decimal(text, 0.5, 1.0), std::nullopt) << text;
}

}  // namespace
}  // namespace larkspur
