#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

class Replacement : public ::testing::Test {
 protected:
  Replacement() { network.settle(node, funding(1, 10'000)); }

  static RawTx paying(std::uint64_t fee, std::uint64_t nonce = 0, std::uint64_t amount = 1) {
    return make({.nonce = nonce, .payer = 1, .amount = amount, .fee = fee});
  }
  std::string replace(const RawTx& raw) {
    const auto result = node.relay->submit(network.now(node), raw, Intent::kReplace);
    network.run(20ms);
    return std::string(result ? "taken" : code(result.error()));
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
};

TEST_F(Replacement, ANonceGetsOneAtTwiceTheFeeWhereverThePaymentIsAndAcrossRestarts) {
  network.inject(node, {paying(300, 0)});
  ASSERT_TRUE(network.submit(node, paying(300, 1)));
  EXPECT_EQ(answer(network, node, paying(600, 0)), "conflict");
  for (const std::uint64_t nonce : {0U, 1U}) {
    EXPECT_EQ(replace(paying(599, nonce)), "fee-too-low");
    for (int start = 0; start < 2; ++start, network.restart(node)) {
      EXPECT_EQ(replace(paying(600, nonce)), "taken");
      EXPECT_EQ(replace(paying(2000, nonce)), "conflict");
      EXPECT_EQ(replace(paying(300, nonce)), "taken");
    }
  }
}

TEST_F(Replacement, APayerAtItsCapCanFillItsFirstGapAndBumpButAddsNothingOnTop) {
  for (const bool in_pool : {false, true}) {
    const Settings capped = chained(listening({.sender_cap = 5 * paying(300).size()}));
    TestNode& payers = network.add(capped);
    TestNode& peer = network.add(capped);
    for (TestNode* each : {&payers, &peer}) network.settle(*each, funding(1, 10'000));
    if (in_pool) network.dial(payers, peer);
    for (const std::uint64_t nonce : {2, 3, 4, 5, 6}) ASSERT_TRUE(network.submit(payers, paying(300, nonce)));
    network.run(kPromised);
    for (const std::uint64_t nonce : {1, 7})
      EXPECT_EQ(answer(network, payers, paying(300, nonce)), "queue-full");
    for (const std::uint64_t nonce : {0, 1}) EXPECT_TRUE(network.submit(payers, paying(300, nonce)));
    EXPECT_TRUE(payers.relay->submit(network.now(payers), paying(600, 0), Intent::kReplace));
    EXPECT_EQ(answer(network, payers, paying(300, 7)), "queue-full");
    if (!in_pool) network.dial(payers, peer);
    network.run(kPromised);
    EXPECT_TRUE(peer.has(std::vector{paying(300, 0), paying(600, 0), paying(300, 1)}));
  }
}

TEST_F(Replacement, AnOwnPaymentThatAPeerShowsOnceItIsUnaffordableIsStillOneSpend) {
  const RawTx first = paying(300, 0, 5000);
  ASSERT_TRUE(network.submit(node, first));
  network.settle(node, funding(1, 1000));
  network.inject(node, {first});
  EXPECT_EQ(replace(paying(599)), "fee-too-low");
  EXPECT_EQ(replace(paying(600)), "taken");
  EXPECT_EQ(replace(paying(900)), "conflict");
}

TEST_F(Replacement, ItMaySpendTheMoneyOfThePaymentThatItReplacesButNotOfAnother) {
  network.inject(node, {paying(300, 0, 5700)});
  ASSERT_TRUE(network.submit(node, paying(300, 1, 2700)));
  EXPECT_EQ(replace(paying(1301, 1, 2700)), "unfunded");
  EXPECT_EQ(replace(paying(600, 1, 2700)), "taken");
  EXPECT_NE(replace(paying(1001, 0, 5700)), "taken");
  EXPECT_EQ(replace(paying(1000, 0, 5700)), "taken");
}

TEST_F(Replacement, OneThatABlockHasLeftUnaffordableStillCounts) {
  network.inject(node, {paying(300)});
  ASSERT_EQ(replace(paying(9000)), "taken");
  network.settle(node, funding(1, 2000));
  network.run(2s);
  EXPECT_EQ(replace(paying(600)), "conflict");
}

TEST_F(Replacement, ARivalThatThePoolTurnedAwayCounts) {
  network.inject(node, {paying(300, 1), paying(300, 1, 20'000)});
  EXPECT_EQ(replace(paying(600, 1)), "conflict");
}

TEST_F(Replacement, NoneIsTakenOfAConfirmedPayment) {
  network.inject(node, {paying(300)});
  network.settle(node, confirming({paying(300)}, funding(1, 9000, 1)));
  EXPECT_EQ(replace(paying(600)), "conflict");
}

TEST_F(Replacement, ItLeavesAsAStemByTheFirstHopOfThePaymentThatItReplaces) {
  const std::vector<TestLink*> hops = network.scripts(node, Direction::kOutbound, 6);
  network.run(kSettle);
  ASSERT_TRUE(network.submit(node, paying(300)));
  network.run(200ms);
  const std::vector<TestLink*> first = stemmed_to(hops, paying(300));
  ASSERT_EQ(first.size(), 1);
  for (TestLink* hop : hops) network.say(*hop, wire::Bodies{{paying(300)}});
  network.run(1s);
  ASSERT_EQ(replace(paying(600)), "taken");
  network.run(200ms);
  EXPECT_EQ(stemmed_to(hops, paying(600)), first);
  EXPECT_FALSE(node.has(paying(600)));
}

}  // namespace
}  // namespace larkspur::testing
