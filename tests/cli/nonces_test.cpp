#include "cli/nonces.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

const std::string kThreeUsed = used_nonce_line(0, 100) + used_nonce_line(1, 90) + used_nonce_line(2, 100);

TEST(Nonces, TheNextIsTheLowestThatNeitherTheChainNorTheWalletHasUsed) {
  EXPECT_EQ(choose_nonce("", {}), 0U);
  EXPECT_EQ(choose_nonce(kThreeUsed, {.next_nonce = 1}), 3U);
  EXPECT_EQ(choose_nonce(kThreeUsed, {.next_nonce = 9}), 9U);
}

TEST(Nonces, OneThatWasRefusedOrHasExpiredUnspentIsUsedAgainOnce) {
  EXPECT_EQ(choose_nonce(kThreeUsed + free_nonce_line(1), {}), 1U);
  EXPECT_EQ(choose_nonce(kThreeUsed, {.dead_through = 89}), 3U);
  EXPECT_EQ(choose_nonce(kThreeUsed, {.dead_through = 90}), 1U);
  EXPECT_EQ(choose_nonce(kThreeUsed, {.next_nonce = 2, .dead_through = 90}), 3U);
  EXPECT_EQ(choose_nonce(kThreeUsed + used_nonce_line(1, 120), {.dead_through = 90}), 3U);
}

TEST(Nonces, ALineThatIsCutShortAnywhereFreesNothing) {
  for (const std::string& line : {free_nonce_line(12), used_nonce_line(1, 1200)}) {
    for (std::size_t size = 1; size < line.size() - 1; ++size) {
      EXPECT_GE(choose_nonce(kThreeUsed + line.substr(0, size), {.dead_through = 50}), 3U) << size;
    }
  }
}

}  // namespace
}  // namespace larkspur
