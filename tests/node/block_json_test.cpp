#include "node/api/block_json.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include "chain/larkspur_chain.hpp"
#include "chain/larkspur_node.hpp"

namespace larkspur {
namespace {

using testing::HasSubstr;

const std::string kKey(64, 'a');

std::string with_balance(std::string_view balance) {
  return fmt::format(R"({{"height":1,"accounts":[{{"key":"{}","balance":{},"next_nonce":3}}]}})", kKey,
                     balance);
}

std::string problem(std::string_view text) {
  const auto posted = parse_block(larkspur_node(), text);
  return posted ? "it parsed" : posted.error().response().body;
}

TEST(BlockJson, ABalanceKeepsAllItsBitsAndIsNeverRounded) {
  const AccountUpdate update =
      parse_block(larkspur_node(), with_balance("18446744073709551615")).value().block.accounts.at(0);
  EXPECT_EQ(to_hex(update.key), kKey);
  EXPECT_EQ(Account::of(update.account).balance, UINT64_MAX);
  EXPECT_EQ(Account::of(update.account).next_nonce, 3U);
  for (const char* balance : {"18446744073709551616", "-1", "1.0", "1e3", "\"1\"", "null"}) {
    EXPECT_THAT(problem(with_balance(balance)), HasSubstr("accounts[0]")) << balance;
  }
}

TEST(BlockJson, AMissingListIsEmpty) {
  const auto posted =
      parse_block(larkspur_node(), fmt::format(R"({{"height":7,"confirmed":["{}"]}})", kKey)).value();
  EXPECT_EQ(posted.block.height, 7U);
  EXPECT_EQ(posted.block.confirmed.at(0).hex(), kKey);
  EXPECT_TRUE(posted.block.accounts.empty());
  EXPECT_EQ(posted.block.since, std::nullopt);
}

TEST(BlockJson, AnUnknownMemberIsRefusedByNameAtAnyDepth) {
  EXPECT_THAT(problem(R"({"height":1,"catchingUp":true})"), HasSubstr("`catchingUp`"));
  EXPECT_THAT(problem(R"({"Height":1})"), HasSubstr("`Height`"));
  EXPECT_THAT(problem(with_balance(R"(5,"nonce":4)")), HasSubstr("`accounts[0].nonce`"));
}

TEST(BlockJson, AProgramThatKeepsNoAccountsRefusesThem) {
  EXPECT_EQ(parse_block(NodeProgram{}, with_balance("5")).error().field, "accounts");
  EXPECT_TRUE(parse_block(NodeProgram{}, R"({"height":1,"accounts":[]})"));
}

TEST(BlockJson, ATimeIsInWholeSeconds) {
  EXPECT_EQ(parse_block(larkspur_node(), R"({"height":1,"time":1800000000})").value().block.time,
            std::chrono::sys_seconds{std::chrono::seconds{1'800'000'000}});
  EXPECT_EQ(parse_block(larkspur_node(), R"({"height":1,"time":null})").value().block.time, std::nullopt);
  for (const char* time : {"1800000000000", "-1", "1.5", "\"1\""})
    EXPECT_THAT(problem(fmt::format(R"({{"height":1,"time":{}}})", time)), HasSubstr("`time`")) << time;
}

TEST(BlockJson, OnlyASnapshotHasSinceAndThatIsAtMostItsHeight) {
  EXPECT_EQ(parse_block(larkspur_node(), R"({"height":9,"snapshot":true,"since":9})").value().block.since,
            9U);
  EXPECT_THAT(problem(R"({"height":9,"snapshot":true,"since":10})"), HasSubstr("`since`"));
  EXPECT_THAT(problem(R"({"height":9,"since":8})"), HasSubstr("`since`"));
  EXPECT_THAT(problem(R"({"height":9,"snapshot":true})"), HasSubstr("`since`"));
}

TEST(BlockJson, OnlyASnapshotHasMoreParts) {
  const char* const part = R"({"height":9,"snapshot":true,"since":0,"more":true})";
  EXPECT_TRUE(parse_block(larkspur_node(), part).value().block.partial);
  EXPECT_THAT(problem(R"({"height":9,"more":true})"), HasSubstr("`more`"));
}

TEST(BlockJson, AHeightHasAtMost62Bits) {
  EXPECT_EQ(problem(R"({"height":4611686018427387903})"), "it parsed");
  for (const char* height : {"4611686018427387904", "9223372036854775808", "18446744073709551615"})
    EXPECT_THAT(problem(fmt::format(R"({{"height":{}}})", height)), HasSubstr("`height`")) << height;
}

TEST(BlockJson, AHashAndAParentAreEachOptional) {
  const Block block =
      parse_block(larkspur_node(), fmt::format(R"({{"height":1,"hash":"{}","parent":null}})", kKey))
          .value()
          .block;
  EXPECT_EQ(to_hex(block.hash.value()), kKey);
  EXPECT_EQ(block.parent, std::nullopt);
  EXPECT_THAT(problem(R"({"height":1,"parent":"ab"})"), HasSubstr("`parent`"));
}

TEST(BlockJson, ARefusalNamesWhatIsWrong) {
  EXPECT_THAT(problem("[]"), HasSubstr("JSON object"));
  EXPECT_THAT(problem(std::string(100'000, '[')), HasSubstr("JSON object"));
  EXPECT_THAT(problem(R"({"height":0})"), HasSubstr("`height`"));
  EXPECT_THAT(problem(R"({"height":1,"snapshot":1})"), HasSubstr("`snapshot`"));
  EXPECT_THAT(problem(R"({"height":1,"confirmed":{}})"), HasSubstr("`confirmed` must be a list"));
  EXPECT_THAT(problem(R"({"height":1,"confirmed":["ab"]})"), HasSubstr("confirmed[0]"));
}

}  // namespace
}  // namespace larkspur
