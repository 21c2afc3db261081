#include "link/socks.hpp"

#include <gtest/gtest.h>

namespace larkspur {
namespace {

struct Talk {
  std::vector<Bytes> said;
  std::optional<CloseReason> error;
  std::size_t unread = 0;
};

Talk talk(const Address& target, const Bytes& answers) {
  SocksRequest request(target);
  Talk result;
  ByteView rest = answers;
  while (!request.granted() && !result.error) {
    if (!request.to_say().empty()) result.said.push_back(request.to_say());
    if (request.wanted() > rest.size()) throw std::logic_error("it wants more than the proxy says");
    const ByteView answer = rest.first(request.wanted());
    rest = rest.subspan(answer.size());
    if (const auto heard = request.hear(answer); !heard) result.error = heard.error();
  }
  result.unread = rest.size();
  return result;
}

const Bytes kOpenProxy{5, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0};

TEST(Socks, NamesTheTargetAsItWasGiven) {
  EXPECT_EQ(talk({"a.b", 7400}, kOpenProxy).said,
            (std::vector<Bytes>{{5, 2, 0, 2}, {5, 1, 0, 3, 3, 'a', '.', 'b', 0x1c, 0xe8}}));
  EXPECT_EQ(talk({"192.0.2.1", 1}, kOpenProxy).said.at(1), (Bytes{5, 1, 0, 1, 192, 0, 2, 1, 0, 1}));
  EXPECT_EQ(talk({"::1", 2}, kOpenProxy).said.at(1),
            (Bytes{5, 1, 0, 4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 2}));
}

TEST(Socks, NoTwoRequestsHaveTheSameCredentials) {
  const Bytes answers{5, 2, 1, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0};
  const Talk first = talk({"a.b", 1}, answers);
  EXPECT_FALSE(first.error);
  EXPECT_NE(first.said.at(1), talk({"a.b", 1}, answers).said.at(1));
}

TEST(Socks, RequestsThatAreMeantToShareACircuitHaveTheSameCredentials) {
  const auto login = [](const CircuitTag& circuit) {
    SocksRequest request({"a.b", 1}, circuit);
    EXPECT_TRUE(request.hear(Bytes{5, 2}));
    return request.to_say();
  };
  EXPECT_EQ(login({1}), login({1}));
  EXPECT_NE(login({1}), login({2}));
}

TEST(Socks, ReadsABoundAddressOfAnyLengthAndNothingOfThePeers) {
  for (const std::uint8_t length : {0, 127, 128, 255}) {
    Bytes answers{5, 0, 5, 0, 0, 3, length};
    answers.resize(answers.size() + length + 2 + 40);
    const Talk result = talk({"a.b", 1}, answers);
    EXPECT_FALSE(result.error);
    EXPECT_EQ(result.unread, 40);
  }
}

TEST(Socks, TellsAProxyThatWillNotFromOneThatCannot) {
  const std::vector<Bytes> refusals{
      {'H', 'T'}, {5, 0xff}, {5, 2, 1, 1}, {5, 0, 5, 7, 0, 1}, {5, 0, 5, 0, 0, 9}};
  for (const Bytes& answers : refusals)
    EXPECT_EQ(talk({"a.b", 1}, answers).error, CloseReason::kProxyRefused);
  EXPECT_EQ(talk({"a.b", 1}, {5, 0, 5, 4, 0, 1}).error, CloseReason::kUnreachable);
}

TEST(Socks, OnlyOneReplyToARequestIsHeldAgainstTheProxy) {
  using enum CloseReason;
  std::map<CloseReason, std::vector<int>> codes;
  for (std::uint8_t code = 1; code != 0; ++code)
    codes[talk({"a.b", 1}, {5, 0, 5, code, 0, 1}).error.value()].push_back(code);
  EXPECT_EQ(codes[kProxyGaveUp].front(), 1);
  codes.erase(kProxyGaveUp);
  EXPECT_EQ(codes, (decltype(codes){{kProxyRefused, {7}},
                                    {kProxyForbids, {2, 8}},
                                    {kUnreachable, {4, 5, 0xf2, 0xf3, 0xf7}},
                                    {kOnionAbsent, {0xf0, 0xf1}},
                                    {kOnionLocked, {0xf4, 0xf5}},
                                    {kOnionMisspelt, {0xf6}}}));
}

}  // namespace
}  // namespace larkspur
