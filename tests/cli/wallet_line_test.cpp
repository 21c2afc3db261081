#include "cli/wallet_line.hpp"

#include <gmock/gmock.h>

#include "chain/signing_key.hpp"
#include "tests/cli/wallet_lines.hpp"

namespace larkspur {
namespace {

RawTx payment_with(std::uint64_t nonce) {
  return SigningKey({}).sign({.network = Network::kTest, .amount = 25, .nonce = nonce, .expiry = 100});
}

TEST(WalletLines, ALineThatIsCutShortAnywhereCountsOrIsNamed) {
  const RawTx first = payment_with(11);
  for (const std::string& line :
       {signed_line(payment_with(12)), reported_line(first), refused_line(first), used_nonce_line(12, 100),
        order_line(payment_with(12), "Rent, May", "169/-"), final_line(first, {}),
        final_line(first, {"a.example:1", "b.example:2"}), note_line(WalletLine::Kind::kGivenUp, first),
        note_line(WalletLine::Kind::kReplaced, first)}) {
    for (std::size_t size = 1; size < line.size(); ++size) {
      const std::string cut = line.substr(0, size);
      const auto named = check_wallet_lines(signed_line(first) + cut + "\n" + signed_line(payment_with(13)));
      ASSERT_TRUE(named.has_value()) << cut;
      const bool counts = WalletLine::parse(cut).value_or(WalletLine()).kind != WalletLine::Kind::kNothing;
      EXPECT_EQ(*named, counts ? std::vector<std::size_t>() : std::vector<std::size_t>{2}) << cut;
    }
  }
}

TEST(WalletLines, NoChangeOfOneCharacterLosesAnUnfinishedPaymentInSilence) {
  const RawTx payment = payment_with(11);
  const std::string line = signed_line(payment);
  for (std::size_t at = 0; at < line.size(); ++at) {
    for (const char* other : {"", " ", "\n", "7", "x", "."}) {
      const std::string changed = std::string(line).replace(at, 1, other);
      const auto named = check_wallet_lines(changed);
      if (!named) continue;
      const auto found = read_unfinished(changed, Network::kTest);
      EXPECT_TRUE(!named->empty() || (found.size() == 1 && found[0].id() == payment.id())) << changed;
    }
  }
}

TEST(WalletLines, NoChangeOfOneCharacterLosesAnOrdersIdInSilence) {
  const std::string line = order_line(payment_with(11), "Rent, May", "-/-");
  ASSERT_NE(OrderBook::read(line, Network::kTest).find("Rent, May"), nullptr);
  for (std::size_t at = 0; at < line.size(); ++at) {
    for (const char* other : {"", " ", "\n", "7", "x", "."}) {
      const std::string changed = std::string(line).replace(at, 1, other);
      const auto named = check_wallet_lines(changed);
      if (!named || !named->empty()) continue;
      EXPECT_NE(OrderBook::read(changed, Network::kTest).find("Rent, May"), nullptr) << changed;
    }
  }
}

TEST(WalletLines, NoCutTurnsTheGatewaysReportIntoProof) {
  const RawTx payment = payment_with(11);
  const std::string line = final_line(payment, {"a.example:1", "b.example:2"});
  for (std::size_t size = 1; size <= line.size(); ++size) {
    const OrderBook book = OrderBook::read(signed_line(payment) + line.substr(0, size), Network::kTest);
    const Winner* winner = book.winner_of(11);
    ASSERT_EQ(winner != nullptr, size >= line.size() - 1) << size;
    EXPECT_TRUE(winner == nullptr || (winner->by == Winner::By::kReport && winner->reported_by.size() == 2));
  }
}

TEST(WalletLines, TheEndOfAPaymentThatIsGoneIsAnError) {
  EXPECT_THAT(check_wallet_lines("\n" + reported_line(payment_with(1))).error(),
              testing::StartsWith("line 2 names a payment"));
}

}  // namespace
}  // namespace larkspur
