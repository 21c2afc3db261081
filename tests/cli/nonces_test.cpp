#include "cli/nonces.hpp"

#include <gtest/gtest.h>

#include "chain/signing_key.hpp"
#include "tests/cli/wallet_lines.hpp"

namespace larkspur {
namespace {

std::string free_nonce_line(std::uint64_t nonce) { return "free-nonce " + std::to_string(nonce) + " .\n"; }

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

TEST(Nonces, ThoseThatThePoolHoldsAreSkippedAndAStaleLedgerOnlyExtendsTheHighest) {
  EXPECT_EQ(choose_nonce(kThreeUsed, {.pending_nonce = 5}), 5U);
  EXPECT_EQ(choose_nonce(used_nonce_line(7, 100), {.next_nonce = 2}), 2U);
  EXPECT_EQ(choose_nonce(used_nonce_line(7, 100), {.next_nonce = 2, .is_stale = true}), 8U);
}

TEST(Nonces, ALineThatIsCutShortAnywhereFreesNothing) {
  for (const std::string& line : {free_nonce_line(12), used_nonce_line(1, 1200)}) {
    for (std::size_t size = 1; size < line.size() - 1; ++size) {
      EXPECT_GE(choose_nonce(kThreeUsed + line.substr(0, size), {.dead_through = 50}), 3U) << size;
    }
  }
}

RawTx signed_with(std::uint64_t nonce, Network network = Network::kTest) {
  return SigningKey({}).sign({.network = network, .nonce = nonce, .expiry = 100});
}

TEST(Nonces, ALineThatIsCutShortAnywhereLeavesNoGap) {
  for (const std::string& line : {used_nonce_line(3, 100), signed_line(signed_with(3)), free_nonce_line(1)}) {
    for (std::size_t size = 1; size < line.size() - 1; ++size) {
      // A whole payment is kept, and is sent before any later one.
      const bool whole = line == signed_line(signed_with(3)) && size >= line.rfind(' ');
      const std::string lines = kThreeUsed + line.substr(0, size);
      EXPECT_EQ(read_unfinished(lines, Network::kTest).size(), whole ? 1U : 0U) << size;
      EXPECT_EQ(choose_nonce(lines, {.dead_through = 50}), whole ? 4U : 3U) << size;
    }
  }
}

TEST(Nonces, APaymentIsKeptAndIsUnfinishedUntilItIsReportedOrRefused) {
  const RawTx payment = signed_with(0);
  const std::string lines = signed_line(payment);
  const NonceUse use = read_nonce_uses(lines, Network::kTest).at(0);
  EXPECT_TRUE(use.payment && use.payment->id() == payment.id());
  EXPECT_EQ(read_unfinished(lines, Network::kTest).size(), 1U);
  EXPECT_TRUE(OrderBook::read(lines + reported_line(payment), Network::kTest).orders.at(0).finished);
  EXPECT_TRUE(read_nonce_uses(lines + refused_line(payment), Network::kTest).empty());
}

RawTx attempt_at(std::uint64_t amount, std::uint64_t nonce, Minute expiry) {
  return SigningKey({}).sign({.network = Network::kTest, .amount = amount, .nonce = nonce, .expiry = expiry});
}

std::vector<Minute> unfinished_expiries(const std::string& lines) {
  std::vector<Minute> expiries;
  for (const RawTx& payment : read_unfinished(lines, Network::kTest))
    expiries.push_back(payment.header().expiry);
  return expiries;
}

TEST(Nonces, APaymentStaysUnfinishedWhateverBecomesOfAnotherWithItsNonce) {
  const RawTx other = attempt_at(40, 0, 200);
  const std::string lines = signed_line(attempt_at(25, 0, 100)) + signed_line(other);
  EXPECT_EQ(unfinished_expiries(lines), (std::vector<Minute>{100, 200}));
  for (const std::string& end : {reported_line(other), refused_line(other), used_nonce_line(0, 200)})
    EXPECT_EQ(unfinished_expiries(lines + end), std::vector<Minute>{100}) << end;
}

TEST(Nonces, AReportEndsEveryAttemptAtItsOrder) {
  const RawTx first = attempt_at(25, 1, 100);
  const RawTx second = attempt_at(25, 0, 200);
  for (const RawTx& reported : {first, second}) {
    const std::string lines = signed_line(first) + signed_line(second) + reported_line(reported);
    EXPECT_TRUE(unfinished_expiries(lines).empty());
    for (const auto& [nonce, use] : read_nonce_uses(lines, Network::kTest))
      EXPECT_EQ(use.order, first.id().hex()) << nonce;
  }
}

TEST(Nonces, AReportThatIsCutShortNeverEndsAnotherOrder) {
  const RawTx first = attempt_at(25, 0, 100);
  for (Minute expiry = 200; expiry < 300; ++expiry) {  // some ids begin as the first one's does
    const RawTx other = attempt_at(40, 0, expiry);
    const std::string line = reported_line(other);
    for (std::size_t size = 1; size < 16; ++size)
      EXPECT_EQ(unfinished_expiries(signed_line(first) + signed_line(other) + line.substr(0, size)).at(0),
                100U);
  }
}

TEST(Nonces, EachNetworkHasItsOwn) {
  const RawTx other = signed_with(0, Network::kLark);
  EXPECT_EQ(choose_nonce(signed_line(other), {.network = Network::kTest}), 0U);
  const std::string both = signed_line(signed_with(0)) + signed_line(other) + refused_line(other);
  EXPECT_EQ(choose_nonce(both, {.network = Network::kTest}), 1U);
  EXPECT_EQ(choose_nonce(both, {.network = Network::kLark}), 0U);
}

TEST(Nonces, AConflictOnOneNetworkLeavesThePaymentOfAnother) {
  const std::string lines =
      signed_line(signed_with(0, Network::kLark)) + signed_line(signed_with(0)) + used_nonce_line(0, 100);
  EXPECT_TRUE(read_nonce_uses(lines, Network::kLark).at(0).payment);
  EXPECT_FALSE(read_nonce_uses(lines, Network::kTest).at(0).payment);
}

}  // namespace
}  // namespace larkspur
