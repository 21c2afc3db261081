// The relay on a chain that has nothing of Larkspur's: another layout, expiry in seconds, the default policy,
// and an id that leaves the signature out.
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// Sender (1), conflict key (1), variant (1), Unix expiry (8), signature length (1), signature. A signature is
// good if it ends in zero.
struct ToyChain : Chain {
  static constexpr std::size_t kSigned = 11;
  ToyChain() : Chain({.network = {'t', 'o', 'y', '!'}, .min_size = kSigned + 2, .max_size = 64}) {}

  std::optional<Header> read(ByteView bytes) const override {
    return Header{.id = TxId::of(bytes.first(kSigned)),
                  .sender = {bytes[0]},
                  .conflict_key = bytes[1],
                  .expiry = minute_of(load<std::uint64_t>(bytes, 3)),
                  .size = static_cast<std::uint32_t>(kSigned + 1 + bytes[kSigned])};
  }
  bool verify(const RawTx& transaction) const override { return transaction.bytes().back() == 0; }
};

// Defers everything until the first block.
struct WaryChain final : ToyChain {
  struct Wary final : Policy {
    using Policy::Policy;
    Verdict judge(const Header& header) const override {
      return ledger().height() == 0 ? Verdict::kDefer : Policy::judge(header);
    }
  };
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override {
    return std::make_unique<Wary>(context);
  }
};

const ToyChain kToy;
const WaryChain kWary;

RawTx toy(std::uint8_t key, std::uint8_t variant = 0, const Bytes& signature = {0},
          std::uint64_t expiry = std::uint64_t{kToday + 30} * 60) {
  Bytes bytes(ToyChain::kSigned);
  bytes[1] = key;
  bytes[2] = variant;
  std::memcpy(&bytes[3], &expiry, sizeof expiry);
  bytes.push_back(static_cast<std::uint8_t>(signature.size()));
  std::ranges::copy(signature, std::back_inserter(bytes));
  return {kToy, std::move(bytes)};
}

RawTx forged(std::uint8_t key, std::uint8_t variant = 0) { return toy(key, variant, {7, 7, 7}); }

TEST(OtherChain, AWalletsTransactionsOfDifferentSizesReachEveryNode) {
  TestNetwork network(0, &kToy);
  TestNode& sender = network.add(home());
  TestNode& middle = network.add(listening());
  TestNode& far = network.add(home());
  network.dial(sender, middle);
  network.dial(far, middle);
  network.run(kSettle);
  const std::vector<RawTx> all{toy(0), toy(1, 0, Bytes(40)), toy(2)};
  for (const RawTx& raw : all) EXPECT_EQ(answer(network, sender, raw), "after-sync");
  network.run(kPromised);
  EXPECT_TRUE(sender.has(all) && middle.has(all) && far.has(all));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(OtherChain, ASizeThatTheChainMisreadsIsRefusedByTheCodec) {
  for (const std::uint8_t claimed : {0, 2, 200}) {
    Bytes bytes;
    wire::encode(wire::Bodies{{toy(0)}}, bytes);
    ASSERT_TRUE(wire::decode(kToy, bytes));
    bytes[2 + ToyChain::kSigned] = claimed;
    EXPECT_FALSE(wire::decode(kToy, bytes)) << int{claimed};
  }
}

TEST(OtherChain, AnExpiryInSecondsIsRoundedDownAndNeverWraps) {
  EXPECT_EQ(minute_of(119), 1);
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(home());
  const std::uint64_t soonest = std::uint64_t{kToday + 5} * 60;
  EXPECT_EQ(answer(network, node, toy(0, 0, {0}, soonest - 1)), "bad-expiry");
  EXPECT_EQ(answer(network, node, toy(0, 0, {0}, soonest + (std::uint64_t{60} << 32))), "bad-expiry");
  EXPECT_EQ(answer(network, node, toy(0, 0, {0}, soonest)), "after-sync");
}

TEST(OtherChain, TheDefaultPolicyTakesTwoRivalsAndFollowsBlocksAndRollbacks) {
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(listening());
  network.inject(node, {toy(0, 0), toy(0, 1), toy(0, 2), toy(1), toy(2)});
  EXPECT_FALSE(node.has(toy(0, 2)));
  EXPECT_EQ(answer(network, node, toy(2, 1)), "conflict");

  network.settle(node, confirming({toy(0, 1), toy(1), toy(3)}));
  EXPECT_EQ(fate(node, toy(0, 0)), Fate::kReplaced);
  EXPECT_EQ(fate(node, toy(0, 1)), Fate::kConfirmed);
  network.inject(node, {toy(1, 1), toy(3)});
  EXPECT_FALSE(node.has(toy(1, 1))) << "its rival is confirmed";
  EXPECT_EQ(fate(node, toy(3)), Fate::kConfirmed) << "its block came first";
  EXPECT_EQ(node.pool.count(), 1);

  network.drop_blocks(node, 1);
  EXPECT_EQ(node.pool.count(), 5);
}

TEST(OtherChain, ARestartSettlesWhatThePoolHadLeftOpen) {
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(listening(), {toy(0, 0), toy(0, 1)});
  node.ledger.take(confirming({toy(0, 1)}));
  network.restart(node);
  EXPECT_EQ(fate(node, toy(0, 0)), Fate::kReplaced);
  EXPECT_EQ(fate(node, toy(0, 1)), Fate::kConfirmed);
}

TEST(ForgedId, DoesNotKeepTheRealTransactionFromBeingFetched) {
  ASSERT_EQ(forged(0).id(), toy(0).id());
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(listening());
  TestLink& forger = network.script(node, kOutbound);
  TestLink& honest = network.script(node, kOutbound);
  network.run(1s);
  network.say(forger, offer_of({toy(0)}));
  network.say(honest, offer_of({toy(0)}));
  ASSERT_TRUE(network.run_until([&] { return forger.out.carried<wire::Request>(toy(0)).has_value(); }, 1s));
  network.run(50ms);
  ASSERT_FALSE(honest.out.carried<wire::Request>(toy(0)));
  network.say(forger, wire::Bodies{{forged(0)}});
  network.run(tuning::kTimerStep * 2);
  EXPECT_EQ(forger.dropped, Drop::Why::kMisbehaved);
  EXPECT_TRUE(honest.out.carried<wire::Request>(toy(0)));
}

TEST(ForgedId, IsNeverRememberedAsDeferred) {
  TestNetwork network(0, &kWary);
  TestNode& node = network.add(listening());
  for (std::uint8_t key = 0; key < 20; ++key) {
    TestLink& forger = network.script(node, kOutbound);
    network.say(forger, wire::Bodies{{forged(key)}});
    EXPECT_EQ(forger.dropped, Drop::Why::kMisbehaved);
    EXPECT_EQ(node.relay->status(network.now(node)).declined, 0);
  }
  TestLink& honest = network.script(node, kOutbound);
  network.say(honest, wire::Bodies{{toy(0)}});
  EXPECT_EQ(node.relay->status(network.now(node)).declined, 1);
  network.settle(node, {});
  network.run(50ms);
  EXPECT_TRUE(honest.out.carried<wire::Request>(toy(0))) << "the real one is asked for again";
}

TEST(ForgedId, DoesNotStopTheRealStemOrStandInForAConfirmedTransaction) {
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(listening());
  network.settle(node, confirming({toy(1)}));
  network.say(network.script(node, kInbound), wire::Stem{{forged(0)}});
  network.say(network.script(node, kInbound), wire::Bodies{{forged(1)}});
  EXPECT_EQ(node.pool.end(), 0);
  network.say(network.script(node, kInbound), wire::Stem{{toy(0)}});
  network.run(kPromised);
  EXPECT_TRUE(node.has(toy(0)));
}

// A node that skipped the signature of a stem that it holds would keep the forger's link only then.
TEST(ForgedId, DoesNotRevealThatTheNodeHoldsTheRealStem) {
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(listening());
  TestLink& next_hop = network.script(node, kOutbound);
  network.run(kSettle);
  ASSERT_EQ(answer(network, node, toy(0)), "after-sync");
  for (std::uint8_t key = 1; key < 10; ++key)
    network.say(network.script(node, kInbound), wire::Stem{{toy(key)}, 1});
  network.run(50ms);

  for (std::uint8_t key = 0; key < 10; ++key) {  // its own stem, and those that it relays
    ASSERT_TRUE(next_hop.out.carried<wire::Stem>(toy(key)) && !node.has(toy(key)));
    for (const wire::Message& probe :
         {wire::Message(wire::Stem{{forged(key)}, 1}), wire::Message(wire::Bodies{{forged(key)}})}) {
      TestLink& forger = network.script(node, kInbound);
      network.say(forger, probe);
      EXPECT_EQ(forger.dropped, Drop::Why::kMisbehaved);
    }
  }
}

TEST(ForgedId, IsNotAcknowledgedToAWalletEvenIfTheRealOneWas) {
  TestNetwork network(0, &kToy);
  TestNode& node = network.add(home(), {toy(0)});
  EXPECT_EQ(answer(network, node, toy(1)), "after-sync");
  network.run(10ms);
  for (const std::uint8_t key : {0, 1}) {
    EXPECT_EQ(answer(network, node, toy(key)), "durable");
    EXPECT_EQ(answer(network, node, forged(key)), "bad-signature");
  }
}

}  // namespace
}  // namespace larkspur::testing
