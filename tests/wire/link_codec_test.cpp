#include "larkspur/protocol/link_codec.hpp"

#include <gmock/gmock.h>

#include <random>

#include "tests/relay/naive_pool.hpp"

namespace larkspur::wire {
namespace {

using testing::make;
using enum Field::Kind;

Bytes plain(const Message& message) {
  Bytes bytes;
  encode(message, bytes);
  return bytes;
}

// Two ends that have exchanged their hellos.
struct GreetedLink {
  explicit GreetedLink(const Chain& near_chain = larkspur_chain(), const Chain* far_chain = nullptr)
      : near(near_chain), far(far_chain != nullptr ? *far_chain : near_chain) {
    Bytes hello;
    far.encode(Hello{}, hello);
    EXPECT_TRUE(near.decode(hello));
  }

  // The bytes that it crossed as.
  Bytes carry(const Message& message) {
    Bytes bytes;
    near.encode(message, bytes);
    const auto arrived = far.decode(bytes);
    EXPECT_TRUE(arrived && plain(*arrived) == plain(message));
    return bytes;
  }

  LinkCodec near;
  LinkCodec far;
};

// Its transactions are any bytes of one size.
struct FixedChain final : Chain {
  explicit FixedChain(const Layout& layout, std::size_t size)
      : Chain({.min_size = size, .max_size = size, .layout = layout}) {}
  std::optional<Header> read(ByteView bytes) const override {
    return Header{.id = TxId::of(bytes), .size = static_cast<std::uint32_t>(bytes.size())};
  }
  bool verify(const RawTx& /*transaction*/) const override { return true; }
};

std::string without_spaces(std::string text) { return std::erase(text, ' '), text; }

TEST(CompactBodies, HaveTheBytesThatTheProtocolGives) {
  const RawTx first =
      make({.nonce = 0, .expiry = 0x01c9c380, .size = 163, .payer = 7, .amount = 300, .fee = 127});
  const RawTx second =
      make({.nonce = 1ULL << 49, .expiry = 0x01c9c37f, .size = 163, .payer = 7, .amount = 1});
  const auto signature = [](const RawTx& raw) { return to_hex(raw.bytes().last(64)); };
  const auto slot = [](const PublicKey& key) {
    return to_hex(std::bit_cast<std::array<std::uint8_t, 2>>(key_slot(key)));
  };
  EXPECT_EQ(key_slot(PublicKey{7}), 1927);
  EXPECT_EQ(to_hex(GreetedLink().carry(Bodies{{first, second}, Bodies::Ends::kFreshRequest})),
            without_spaces("0f 01  b8 016c61726b" + to_hex(PublicKey{7}) + to_hex(PublicKey{}) +
                           "ac02 7f 00 80c3c901 00" + signature(first) + "df" + slot({7}) + slot({}) +
                           "01 00 0000000000000200 01 00" + signature(second)));
}

TEST(CompactBodies, CarryAWatermarkAsPlainOnesDo) {
  GreetedLink link;
  EXPECT_THAT(to_hex(link.carry(Bodies{{make({})}, {}, 0x0302})), ::testing::StartsWith("0f800203"));
  for (const char* hex : {"0f80", "0f8001", "0f800000", "0f860100"})
    EXPECT_FALSE(link.far.decode(from_hex(hex).value())) << hex;
}

TEST(CompactBodies, Save25BytesOfATypicalPaymentAnd30MoreForEachKeyThatRepeats) {
  GreetedLink link;
  const auto size_of = [&](std::uint64_t payer, std::uint8_t payee) {
    const RawTx model = make({.nonce = 5, .payer = payer, .amount = 30'000, .fee = 450});
    Bytes bytes(model.bytes().begin(), model.bytes().end());
    bytes[layout::kPayee] = payee;
    return link.carry(Bodies{{larkspur_tx(bytes)}}).size() - 2;
  };
  size_of(1, 1);
  EXPECT_EQ(size_of(2, 2), 275);
  EXPECT_EQ(size_of(1, 3), 245);
  EXPECT_EQ(size_of(4, 1), 245);
  EXPECT_EQ(size_of(2, 2), 215);
}

TEST(CompactBodies, AreSentOnlyIfBothEndsHaveALayout) {
  const FixedChain with({{{kSteady, 8}}}, 8);
  const FixedChain without({}, 8);
  const Bodies bodies{{RawTx(with, Bytes(8))}};
  EXPECT_EQ(GreetedLink(with, &with).carry(bodies).size(), 3);
  EXPECT_EQ(GreetedLink(with, &without).carry(bodies), plain(bodies));
  EXPECT_EQ(GreetedLink(without, &with).carry(bodies), plain(bodies));

  Bytes before_hello;
  LinkCodec(with).encode(bodies, before_hello);
  EXPECT_EQ(before_hello, plain(bodies));
}

TEST(CompactBodies, AStemIsSentInFullAndIsNotRemembered) {
  const RawTx stem = make({.nonce = 1, .expiry = 99, .payer = 7});
  const Bodies same_payer{{make({.nonce = 2, .payer = 7})}};
  GreetedLink link;
  EXPECT_EQ(link.carry(Stem{{stem}}), plain(Stem{{stem}}));
  EXPECT_EQ(link.carry(same_payer), GreetedLink().carry(same_payer));
  EXPECT_EQ(link.carry(Stem{{stem}}), plain(Stem{{stem}}));
}

TEST(CompactBodies, AnyBytesComeBackUnderAnyLayoutAndGrowByTwoAtMost) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    Layout layout{.big_endian = random() % 2 == 0};
    for (auto left = 1 + random() % Layout::kMostFields; left > 0; --left) {
      const auto kind = static_cast<Field::Kind>(random() % 4);
      layout.fields.push_back({kind, static_cast<std::uint8_t>((kind == kKey ? 3 : 1) + random() % 8)});
    }
    const FixedChain chain(layout, layout.size() + random() % 3);
    GreetedLink link(chain);
    Bytes bytes(chain.traits().max_size);
    for (int sent = 0; sent < 50; ++sent) {
      Bodies bodies;
      for (auto left = random() % 4; left > 0; --left) {
        for (auto changes = random() % bytes.size(); changes > 0; changes /= 2)
          bytes[random() % bytes.size()] =
              std::array<std::uint8_t, 6>{0, 0, 1, 0x7f, 0x80, 0xff}[random() % 6];
        bodies.transactions.emplace_back(chain, bytes);
      }
      ASSERT_LE(link.carry(bodies).size(), plain(bodies).size() + 2 * bodies.transactions.size());
    }
  }
}

TEST(CompactBodies, KeysThatTakeEachOthersSlotsStillComeBack) {
  GreetedLink link;
  std::mt19937_64 random(1);
  for (std::size_t sent = 0; sent < 10 * kKeySlots; ++sent)
    link.carry(Bodies{{make({.payer = random() % (2 * kKeySlots)})}});
}

// How many of 400 messages went with their keys in full.
std::size_t rested(GreetedLink& link, std::uint64_t keys, std::size_t bodies_in_each) {
  std::mt19937_64 random(1);
  std::size_t count = 0;
  for (int sent = 0; sent < 400; ++sent) {
    Bodies bodies;
    while (bodies.transactions.size() < bodies_in_each) {
      const RawTx model = make({.payer = random() % keys});
      Bytes bytes(model.bytes().begin(), model.bytes().end());
      std::ranges::copy(std::bit_cast<std::array<std::uint8_t, 8>>(random()), &bytes[layout::kPayee]);
      bodies.transactions.push_back(larkspur_tx(bytes));
    }
    count += link.carry(bodies).front() == kKeysInFullType ? 1 : 0;
  }
  return count;
}

TEST(CompactBodies, ABusyLinkRestsItsTablesOnlyWhileTheySaveLittle) {
  GreetedLink link;
  EXPECT_EQ(rested(link, 1000, 50), 0);
  EXPECT_EQ(rested(link, 1'000'000, LinkCodec::kManyBodies - 1), 0);
  EXPECT_EQ(rested(link, 1'000'000, 50), 400);
  for (int twice = 0; twice < 2; ++twice) rested(link, 1000, 200);
  EXPECT_EQ(rested(link, 1000, 50), 0);
}

TEST(CompactBodies, AnOlderPeerIsAlwaysSentTheFormThatItKnows) {
  GreetedLink link;
  link.near.decode(plain(Hello{.features = kCompactBodies}));
  EXPECT_EQ(rested(link, 1'000'000, 50), 0);
}

TEST(CompactBodies, WhateverAnHonestSenderWouldNotMakeIsRefused) {
  const FixedChain chain({{{kKey, 4}, {kSmall, 4}}}, 9);
  const auto accepted = [&](const std::string& hex) {
    return LinkCodec(chain).decode(from_hex(without_spaces(hex)).value()).has_value();
  };
  const std::string slot = to_hex(std::bit_cast<std::array<std::uint8_t, 2>>(key_slot(Bytes(4, 0xaa))));
  const std::string first = "0f 00  02 aaaaaaaa 05 ee";
  EXPECT_TRUE(accepted(first + "03" + slot + "05 ee"));
  EXPECT_FALSE(accepted("0f 00  03" + slot + "05 ee"));        // a key that it was never sent
  EXPECT_FALSE(accepted(first + "03 ffff 05 ee"));             // no such slot
  EXPECT_FALSE(accepted(first + "02 aaaaaaaa 05 ee"));         // a known key in full
  EXPECT_FALSE(accepted("0f 00  02 aaaaaaaa 8500 ee"));        // a padded number
  EXPECT_FALSE(accepted("0f 00  02 aaaaaaaa 8580808010 ee"));  // one too large for its field
  EXPECT_FALSE(accepted("0f 00  00 aaaaaaaa 05000000 ee"));    // a small one in full
  EXPECT_FALSE(accepted("0f 00  06 aaaaaaaa 05 ee"));          // a bit for no field
  EXPECT_FALSE(accepted("0f 06  02 aaaaaaaa 05 ee"));          // no such ending
  EXPECT_TRUE(accepted("42 00  02 aaaaaaaa 05 ee  02 aaaaaaaa 05 ee"));
  EXPECT_FALSE(accepted("42 00  02 aaaaaaaa 05 ee  03" + slot + "05 ee"));  // a slot, where keys are in full
  for (const char* cut :
       {"0f", "0f 00 02", "0f 00 02 aaaaaaaa", "0f 00 02 aaaaaaaa 85", "0f 00 02 aaaaaaaa 05"})
    EXPECT_FALSE(accepted(cut)) << cut;
}

TEST(CompactBodies, OneMessageCarriesNoMoreTransactionsThanAPlainOne) {
  const FixedChain chain({{{kSteady, 200}}}, 200);
  for (const std::size_t count : {kMaxBodies, kMaxBodies + 1}) {
    Bytes bytes{kCompactBodiesType, 0};
    bytes.resize(2 + count, 1);
    EXPECT_EQ(LinkCodec(chain).decode(bytes).has_value(), count == kMaxBodies);
  }
}

TEST(CompactBodies, AChainWhoseLayoutBreaksALimitCannotBeMade) {
  EXPECT_NO_THROW(FixedChain({{{kKey, 3}, {kClose, 8}}}, 11));
  EXPECT_THROW(FixedChain({{{kKey, 3}, {kClose, 8}}}, 10), std::invalid_argument);
  for (const Layout& layout :
       {Layout{{{kKey, 2}}}, Layout{{{kSmall, 9}}}, Layout{{{kSteady, 0}}},
        Layout{{{kSteady, 255}, {kSteady, 2}}}, Layout{std::vector(17, Field{kSteady, 1})}})
    EXPECT_THROW(FixedChain(layout, 1000), std::invalid_argument);
}

}  // namespace
}  // namespace larkspur::wire
