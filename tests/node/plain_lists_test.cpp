// The quick reader of a step's lists, held to the JSON parser.
#include "node/api/plain_lists.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "chain/larkspur_chain.hpp"
#include "chain/larkspur_node.hpp"
#include "node/api/step_json.hpp"
#include "tests/node/step_contents.hpp"

namespace larkspur {
namespace {

constexpr std::array<std::string_view, 3> kAccountMembers{"key", "balance", "next_nonce"};

// With spaces and an order of members that `random` draws. No signature is checked here.
std::string step_text(std::size_t payments, std::mt19937_64& random) {
  const auto gap = [&] { return std::array{"", "", " ", "\r\n\t"}[random() % 4]; };
  std::array<std::string, 2> lists;
  std::string accounts;
  for (std::size_t number = 0; number < payments; ++number) {
    const auto payer = TxId::of(std::bit_cast<std::array<std::uint8_t, 8>>(random())).bytes;
    Bytes bytes(layout::kMinSize + (random() % 200));
    bytes[0] = layout::kCurrentVersion;
    std::ranges::copy(larkspur_chain().traits().network, &bytes[layout::kNetwork]);
    std::ranges::copy(payer, &bytes[layout::kPayer]);
    bytes[layout::kAmount] = 1;
    bytes[layout::kMemoLength] = static_cast<std::uint8_t>(bytes.size() - layout::kMinSize);
    std::string& list = lists[number % 5 == 1 ? 1 : 0];
    list += fmt::format(R"({}{}"{}"{})", list.empty() ? "" : ",", gap(), to_hex(bytes), gap());
    std::array members{fmt::format(R"("key"{}:{}"{}")", gap(), gap(), to_hex(payer)),
                       fmt::format(R"("balance":{}{})", gap(), random() >> (random() % 64)),
                       fmt::format(R"({}"next_nonce":{}{})", gap(), 1 + (random() % 20), gap())};
    std::ranges::shuffle(members, random);
    accounts += fmt::format("{}{}{{{}}}{}", number == 0 ? "" : ",", gap(), fmt::join(members, ","), gap());
  }
  return fmt::format(
      R"({{"version":"failed","keep":{{"height":0,"hash":"{0:064}"}},"blocks":[{{"failed" : [{2}],"height":1,)"
      R"("hash":"{0:064}","time":1,"transactions":[{1}]}}],"accounts":[{3}],"final":0,"newest":true,"makers":null}})",
      0, lists[0], lists[1], accounts);
}

// Returns whether the text is a step.
bool expect_read_as_json_is(std::string_view text) {
  const StepJson json(larkspur_node(), larkspur_chain(), /*checks_accounts=*/true);
  const auto quick = json.step(text);
  const auto parsed = json.step(text, StepJson::Lists(json));
  EXPECT_EQ(quick.has_value(), parsed.has_value()) << text.substr(0, 3000);
  if (quick && parsed) {
    EXPECT_TRUE(contents_of(quick->step) == contents_of(parsed->step)) << text.substr(0, 3000);
  }
  return parsed.has_value();
}

TEST(PlainLists, ReadStepsOfAnySizeWithAnySpacesAndOrderOfMembers) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): the same at each run
  for (const std::size_t payments : {0, 1, 2, 100, 12'000}) {
    const std::string text = step_text(payments, random);
    const auto lifted = PlainLists::lift(text, larkspur_chain(), kAccountMembers);
    ASSERT_TRUE(lifted);
    EXPECT_LT(lifted->rest.size(), 400);
    EXPECT_EQ(std::get<std::vector<AccountUpdate>>(lifted->lists.at(2)).size(), payments);
    EXPECT_TRUE(expect_read_as_json_is(text));
  }
}

TEST(PlainLists, NoChangeOfOneCharacterIsReadOtherwiseThanByTheParser) {
  std::mt19937_64 random(2);  // NOLINT(cert-*): the same at each run
  const std::string text = step_text(3, random);
  std::size_t steps = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (at > 3 && text.find_first_not_of("0123456789abcdef", at - 3) > at + 3) continue;
    for (const char* change :
         {"", ",", "\"", "\\", "0", "-", ".", "e", "F", " ", "\f", "[", "]", "{", "}", ":"}) {
      for (const std::size_t replaced : {0, 1})
        steps += expect_read_as_json_is(std::string(text).replace(at, replaced, change)) ? 1 : 0;
    }
  }
  EXPECT_GT(steps, 100);
}

TEST(PlainLists, ACommaThatIsMissingOrDoubledWhereTheTextIsSharedOutIsNoticed) {
  std::mt19937_64 random(3);  // NOLINT(cert-*): the same at each run
  const std::string text = step_text(6000, random);
  for (const auto& [list, closing] : {std::pair(R"("transactions":[)", ""), {R"("accounts":[)", "}"}}) {
    const std::size_t comma =
        text.find(',', text.find(closing, text.find('[', text.find(list)) + 1 + (512 << 10)));
    for (const char* change : {"", ",,"})
      EXPECT_FALSE(expect_read_as_json_is(std::string(text).replace(comma, 1, change)));
  }
}

TEST(PlainLists, AnAccountWithANumberBeyond64BitsOrARepeatedMemberIsDeclined) {
  const auto read = [](std::string_view rest) {
    return read_plain_account(fmt::format(R"({{"key":"{:064}",{}}})", 7, rest), kAccountMembers);
  };
  EXPECT_EQ(read(R"("next_nonce":0,"balance":18446744073709551615)").value().account,
            (PolicyData{UINT64_MAX, 0}));
  EXPECT_FALSE(read(R"("next_nonce":0,"balance":18446744073709551616)"));
  EXPECT_FALSE(read(R"("balance":0,"balance":1)"));
  EXPECT_FALSE(read(R"("balance":0,"next_nonce":1} {)"));
}

}  // namespace
}  // namespace larkspur
