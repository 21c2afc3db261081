#include "larkspur/protocol/codec.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>
#include "chain/larkspur_chain.hpp"

namespace larkspur::wire {
namespace {

Bytes encoded(const Message& message) {
  Bytes bytes;
  encode(message, bytes);
  return bytes;
}

// The codec reads nothing of a transaction but its memo's length.
RawTx body(std::uint16_t memo_size) {
  Bytes bytes(layout::kMinSize + memo_size, 0xab);
  std::memcpy(&bytes[layout::kMemoLength], &memo_size, sizeof memo_size);
  return larkspur_tx(std::move(bytes));
}

struct Example {
  Message message;
  std::string hex;
};

// Written out by hand: a round trip alone would pass with a field left out on both sides.
std::vector<Example> examples() {
  const auto sheet = std::make_shared<Sheet::Contents>();
  sheet->outright = {{1, 2}};
  sheet->followers = {{{3, 4}, 5, Sheet::kFirstFollower + 6}};
  sheet->signature = {7};
  const ShortId one{0x04030201};
  const std::string two_bodies = to_hex(body(0).bytes()) + to_hex(body(861).bytes());
  const auto joined = [](std::string spaced) { return std::erase(spaced, ' '), spaced; };
  return {
      {Hello{true, 0x0807060504030201, 9}, joined("00 01 0102030405060708 09000000")},
      {KeepAlive{}, "01"},
      {Status{true, 9}, joined("02 01 09")},
      {Stem{{body(0), body(861)}, 7}, "0307" + two_bodies},
      {Subscribe{1, 2}, joined("04 0100000000000000 0200000000000000")},
      {Offer{{one}}, joined("05 01 01020304")},
      {Offer{}, joined("05 00")},
      {Request{true, {one, one}}, joined("06 01 02 01020304 01020304")},
      {Bodies{{body(0), body(861)}, Bodies::Ends::kBacklogRequest}, "0702" + two_bodies},
      {GetTally{}, joined("08 00")},
      {GetTally{true, {{2, 3}}}, joined("08 01 01 02000000 0300000000000000")},
      {Tally{{{5, 1}}, {7}}, joined("09 01 05000000 0100 01 0700000000000000")},
      {Tally{}, joined("09 00 00")},
      {Itemize{{1, 0x0302}}, joined("0a 02 0100 0203")},
      {Inventory{Inventory::Kind::kUnasked, {LongId{0x0807060504030201}}},
       joined("0b 02 01 0102030405060708")},
      {ResyncHint{}, "0c"},
      {Introduce{Introduce::Purpose::kLink, 512, {.port = 7400}},
       joined("0d 01 0002 00000000000000000000000000000000 e81c")},
      {Addresses{Addresses::Kind::kNews, {NetAddress::v4({192, 0, 2, 1}, 7400)}},
       joined("0e 02 01 00000000000000000000ffffc0000201 e81c")},
      {Pulse{258, 3, 4, 5, {ShortId{6}}}, joined("1b 02010000 03000000 04 05 01 06000000")},
      {LeftOff{{ShortId{6}}}, joined("1c 01 06000000")},
      {Declined{Declined::Why::kUnable, {one}}, joined("17 02 01 01020304")},
      {StemsTaken{258}, joined("40 02010000")},
      {Height{258}, joined("18 0201000000000000")},
      {Behind{true}, joined("3c 01")},
      {Alias{258}, joined("3e 0201000000000000")},
      {LedgerStatus{true}, joined("12 01")},
      {GetGateway{}, "28"},
      {WantSheets{259, WantSheets::Pace::kPushed}, joined("2c 03010000 02")},
      {SheetOffer{3, {{1, 258, 9}}}, joined("2d 03000000 01 01 0201000000000000 09")},
      {GetSheet{{3, 1, 258}}, joined("2e 03000000 01 0201000000000000")},
      {Sheet{{3, 1, 258}, sheet},
       joined("2f 03000000 01 0201000000000000 01 0100000000000000 0200000000000000 "
              "01 0300000000000000 0400000000000000 05 0680 07" +
              std::string(126, '0'))},
      {GatewayPort{7402}, joined("29 ea1c")},
  };
}

TEST(Codec, EveryKindOfMessageHasTheBytesOfItsExampleAndComesBackTheSame) {
  std::set<std::size_t> kinds;
  for (const auto& [message, hex] : examples()) {
    kinds.insert(message.index());
    EXPECT_EQ(to_hex(encoded(message)), hex);
    EXPECT_EQ(encoded_size(message), hex.size() / 2);
    EXPECT_EQ(to_hex(encoded(decode(larkspur_chain(), encoded(message)).value())), hex);
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<Message> - 1);  // all but `Unknown`
}

TEST(Codec, EveryOtherTypeDecodesAsUnknownWhateverItsLength) {
  std::set<Type> known;
  for (const Example& example : examples()) known.insert(type_of(example.message));
  for (unsigned type = 0; type <= UINT8_MAX; ++type) {
    for (const std::size_t size : {std::size_t{1}, std::size_t{200}, kMaxMessageSize}) {
      const Bytes bytes(size, static_cast<Type>(type));
      const auto message = decode(larkspur_chain(), bytes);
      ASSERT_EQ(message && std::holds_alternative<Unknown>(*message), !known.contains(bytes[0])) << type;
      ASSERT_TRUE(!message || encoded(*message) == bytes) << type;
    }
  }
}

TEST(Codec, EncodingAppends) {
  Bytes bytes{0xff};
  encode(KeepAlive{}, bytes);
  EXPECT_EQ(to_hex(bytes), "ff01");
}

TEST(Codec, AMessageCutShortOrPaddedIsRefused) {
  for (const auto& [message, hex] : examples()) {
    Bytes bytes = encoded(message);
    const bool has_bodies =
        std::visit([](const auto& said) { return requires { said.transactions; }; }, message);
    const std::size_t head = 2;  // the type, and one byte of fields
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      const bool between_bodies = has_bodies && (size == head || size == head + layout::kMinSize);
      EXPECT_EQ(decode(larkspur_chain(), Bytes(bytes.data(), bytes.data() + size)).has_value(),
                between_bodies)
          << hex << " at " << size;
    }
    bytes.push_back(0);
    EXPECT_FALSE(decode(larkspur_chain(), bytes).has_value()) << hex;
  }
}

TEST(Codec, AWatermarkFollowsAnOffersIdsOrTheByteOfEndsAndIsNeverZero) {
  const std::string one = to_hex(body(0).bytes());
  for (const auto& [message, hex] :
       {Example{Offer{{ShortId{1}}, 0x0302}, "0501010000000203"}, Example{Offer{{}, 1}, "05000100"},
        Example{Bodies{{body(0)}, Bodies::Ends::kFreshRequest, 0x0302}, "07810203" + one}}) {
    EXPECT_EQ(to_hex(encoded(message)), hex);
    EXPECT_EQ(encoded_size(message), hex.size() / 2);
    EXPECT_EQ(to_hex(encoded(decode(larkspur_chain(), encoded(message)).value())), hex);
  }
  for (const char* hex : {"05000000", "0500010000", "0780", "078001", "07800000", "07860100", "07400100"})
    EXPECT_FALSE(decode(larkspur_chain(), from_hex(hex).value()).has_value()) << hex;
}

// Older nodes would take one for misbehaviour.
TEST(Codec, AStatusHasNoThirdByte) { EXPECT_FALSE(decode(larkspur_chain(), Bytes{2, 0, 9, 1}).has_value()); }

TEST(Codec, ListsAreTakenUpToTheirLimitAndNoFurther) {
  const auto expect_limit = [](std::size_t most, const auto& with) {
    for (const std::size_t count : {std::size_t{127}, std::size_t{128}, most, most + 1}) {
      const Message message = with(count);
      EXPECT_EQ(decode(larkspur_chain(), encoded(message)).has_value(), count <= most)
          << message.index() << " with " << count;
      EXPECT_EQ(encoded_size(message), encoded(message).size());
    }
  };
  using std::vector;
  expect_limit(kMaxIds, [](std::size_t count) { return Offer{vector<ShortId>(count)}; });
  expect_limit(kMaxIds, [](std::size_t count) { return Request{.ids = vector<ShortId>(count)}; });
  expect_limit(kMaxIds, [](std::size_t count) { return Request{.only = vector<LongId>(count)}; });
  expect_limit(kMaxIds, [](std::size_t count) { return Inventory{.ids = vector<LongId>(count)}; });
  expect_limit(kMaxMinutes, [](std::size_t count) { return Tally{.rows = vector<Tally::Row>(count)}; });
  expect_limit(kMaxBuckets, [](std::size_t count) { return Tally{.buckets = vector<std::uint64_t>(count)}; });
  expect_limit(kMaxBuckets, [](std::size_t count) { return Itemize{vector<std::uint16_t>(count)}; });
  expect_limit(kMaxAddresses,
               [](std::size_t count) { return Addresses{.addresses = vector<NetAddress>(count)}; });
  expect_limit(kMaxMessageSize / layout::kMinSize,
               [](std::size_t count) { return Bodies{vector(count, body(0))}; });
}

TEST(Codec, OddFlagsPaddedLengthsAndOversizedBodiesAreRefused) {
  for (const char* hex :
       {"0002000000000000000000000000", "020200", "0308", "060200", "0706", "0802", "0b0300", "058000"}) {
    EXPECT_FALSE(decode(larkspur_chain(), from_hex(hex).value()).has_value()) << hex;
  }
  EXPECT_FALSE(decode(larkspur_chain(), encoded(Stem{{body(862)}})).has_value());
}

TEST(Codec, WhateverDecodesFromMangledOrRandomBytesEncodesBackToThem) {
  std::mt19937_64 random(1);
  const std::vector<Example> seeds = examples();
  int accepted = 0;
  int refused = 0;
  for (int round = 0; round < 100'000; ++round) {
    Bytes bytes = encoded(seeds[random() % seeds.size()].message);
    if (random() % 2 == 0) bytes.resize(1 + random() % 40);
    for (auto changes = random() % 4 == 0 ? bytes.size() : 1; changes > 0; --changes) {
      bytes[random() % bytes.size()] = static_cast<std::uint8_t>(random() % (random() % 2 == 0 ? 16 : 256));
    }
    const auto message = decode(larkspur_chain(), bytes);
    ++(message ? accepted : refused);
    ASSERT_TRUE(!message || encoded(*message) == bytes) << to_hex(bytes);
  }
  EXPECT_GT(accepted, 10'000);
  EXPECT_GT(refused, 10'000);
}

}  // namespace
}  // namespace larkspur::wire
