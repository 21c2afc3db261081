// What cheats, forgers and a lagging chain must not be able to do: journal/attack.md.
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// Two public nodes, which hear of blocks together unless a test says otherwise.
class Cheats : public ::testing::Test {
 protected:
  Cheats() { network.run(kSettle); }
  void settle_both(const Block& block) {
    for (TestNode* each : {&peer, &node}) network.settle(*each, block);
  }
  bool comes_to_hold(const RawTx& raw) {
    return network.run_until([&] { return node.has(raw); }, kPromised);
  }

  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained());
  TestLink& link = network.dial(node, peer);
};

Block funding_each(std::uint64_t payers, std::uint64_t balance) {
  Block block;
  for (std::uint64_t payer = 1; payer <= payers; ++payer) block.accounts.push_back({key(payer), {balance}});
  return block;
}

RawTx large(std::uint64_t payer, std::uint64_t nonce, std::uint64_t variant = 0,
            Minute expiry = kToday + 60) {
  return make({.nonce = nonce, .expiry = expiry, .memo = variant, .size = 1024, .payer = payer, .fee = 1024});
}

TEST_F(Cheats, ThePeerThatBroughtMuchBeforeALateBlockIsNotBlamedWhenItIsAskedAgain) {
  const Block block = funding_each(50, kRich);
  network.settle(peer, block);
  for (std::uint64_t payer = 1; payer <= 50; ++payer) {
    network.inject(peer, spends(payer, 0, 400));
    network.run(1s);
  }
  network.run(5s);
  network.settle(node, block);
  network.run(kPromised);
  EXPECT_TRUE(network.nobody_was_dropped());
  EXPECT_EQ(node.pool.count(), 20'000);
}

TEST_F(Cheats, WhatALaggingNodeKeptOutOfACatchUpIsHandedOnOnceItsPayerCanPay) {
  network.hang_up(link);
  network.settle(peer, funding(1, 5000));
  network.inject(peer, spends(1, 0, 5));
  network.settle(peer, funding(1, 2000));
  network.settle(node, funding(1, 5000));
  network.run(kSettle);
  network.dial(node, peer);
  network.run(kSettle);
  ASSERT_FALSE(node.has(spend(1, 4)));
  network.settle(peer, funding(1, 5000));
  EXPECT_TRUE(comes_to_hold(spend(1, 4)));
}

TEST(LaggingPeer, MayOfferOnceEachEntryThatWeHaveSettledAlready) {
  TestNetwork network;
  const std::vector<RawTx> all = payments(0, 110'000);
  TestNode& node = network.add(chained(), all);
  network.settle(node, confirming(all));
  TestLink& lagging = network.script(node, kOutbound);
  for (auto from = all.begin(); from != all.end(); from += 1000)
    network.say(lagging, offer_of({from, from + 1000}));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Cheats, AForgeryInAPayersNameCannotHoldItsPaymentBackUntilAnotherBlock) {
  // Only an outbound peer's are remembered beside an honest one's. It comes back if a spot check finds it
  // out.
  for (std::uint64_t nonce = 0, tries = 0; nonce < 4; ++tries) {
    ASSERT_LT(tries, 20);
    TestLink& forger = network.script(node, kOutbound);
    network.say(forger, wire::Bodies{{make({.nonce = nonce, .signed_well = false, .payer = 1, .fee = 999})}});
    nonce += forger.open ? 1 : 0;
  }
  network.settle(peer, funding(1, 1000));
  network.inject(peer, {spend(1, 4)});
  network.run(1s);
  network.settle(node, funding(1, 1000));
  EXPECT_TRUE(comes_to_hold(spend(1, 4)));
}

TEST_F(Cheats, APaymentThatIsDeclinedASecondTimeIsNotLostWithThePeerThatBroughtIt) {
  TestLink& hostile = network.script(node, kInbound);
  network.say(hostile, wire::Bodies{{spend(1, 0)}});
  network.settle(peer, funding(1, 1000));
  network.settle(peer, funding(1, 2000));
  network.inject(peer, {spend(1, 0)});
  network.run(1s);
  network.settle(node, funding(1, 1000));
  network.say(hostile, wire::Bodies{spends(1, 1, 4)});
  network.say(hostile, wire::Bodies{{spend(1, 0)}});
  network.run(5s);
  network.hang_up(hostile);
  network.settle(node, funding(1, 2000));
  EXPECT_TRUE(comes_to_hold(spend(1, 0)));
}

TEST_F(Cheats, StemsOfPoorPayersGetNoHonestNodeDroppedForPassingThemOn) {
  settle_both(funding_each(20, 1025));
  TestLink& cheat = network.script(node, kInbound);
  for (std::uint64_t payer = 1; payer <= 20; ++payer) {
    for (std::uint64_t nonce = 0; nonce < 1500; ++nonce)
      network.say(cheat, wire::Stem{{large(payer, nonce)}, 1});
    network.run(200ms);
  }
  EXPECT_TRUE(link.open);
  EXPECT_LT(link.out.bytes, 20 * 8 * 1024);
}

TEST_F(Cheats, DoubleSpendsOfWhichOneHalfExpiresDoNotPileUp) {
  settle_both(funding(1, 1025));
  network.inject(node, {large(1, 0)});
  for (std::uint64_t nonce = 1; nonce <= 7; ++nonce) {
    network.inject(node, {large(1, nonce), large(1, nonce, 1, network.now(node).minute + 1)});
    network.run(61s);
  }
  EXPECT_EQ(node.pool.count(), 1);
}

TEST_F(Cheats, AForgedRivalCannotPartTheHalvesOfADoubleSpend) {
  settle_both(funding(1, 1000));
  const RawTx forged = make({.signed_well = false, .payer = 1, .fee = 300});
  for (const RawTx& raw : {spend(1, 0), forged, spend(1, 0, 1)}) network.inject(node, {raw});
  EXPECT_TRUE(node.has({spend(1, 0), spend(1, 0, 1)}));
}

TEST_F(Cheats, DecoysThatExpireCannotHideTheSpendThatWasThird) {
  settle_both(funding(1, kRich));
  const RawTx hidden = large(1, 0);
  network.inject(node, {large(1, 0, 1, kToday + 1), large(1, 0, 2, kToday + 1)});
  network.inject(peer, {hidden});
  network.run(60s);
  network.inject(node, {spend(1, 0)});
  EXPECT_TRUE(comes_to_hold(hidden));
}

TEST_F(Cheats, TwoDeclinedSpendsWithOneShortIdAreNotReconciledAfterEveryBlock) {
  std::map<ShortId, std::uint64_t> nonces;
  std::uint64_t nonce = 5;
  while (nonces.emplace(spend(1, nonce).id().short_id(), nonce).second) ++nonce;
  settle_both(funding(1, 2000));
  network.inject(node, spends(1, 0, 5));
  network.inject(peer, {spend(1, nonce), spend(1, nonces.at(spend(1, nonce).id().short_id()))});
  network.run(kSettle);
  const auto questions = [&] {
    return std::tuple(std::ranges::count_if(link.out.all<wire::GetTally>(), &wire::GetTally::whole),
                      link.out.all<wire::Itemize>().size(), link.out.all<wire::Request>().size());
  };
  const auto before = questions();
  for (int block = 0; block < 5; ++block) {
    settle_both(funding(2, kRich));
    network.run(5s);
  }
  EXPECT_EQ(questions(), before);
}

TEST_F(Cheats, ASpammerCannotMakeUsForgetWhatWeDeclinedOfAnHonestPeer) {
  std::uint64_t nonce = 0;
  for (TestLink* spammer : network.scripts(node, kInbound, 6)) {
    for (int sent = 0; sent < 23'000; ++sent) network.say(*spammer, wire::Bodies{{payment(nonce++)}});
  }
  settle_both(funding(1, kRich));
  network.inject(node, spends(1, 0, 1747));
  network.inject(peer, spends(1, 2000, 1747));
  network.run(kSettle);
  const std::size_t requests = link.out.all<wire::Request>().size();
  for (int block = 0; block < 3; ++block) {
    settle_both(funding(2, kRich));
    network.run(5s);
  }
  EXPECT_EQ(link.out.all<wire::Request>().size(), requests);
}

TEST(OwnPayment, ThatABlockSettlesBeforeItIsBackIsNotChargedToItsPayerTwice) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  network.scripts(node, kOutbound, 3);
  network.settle(node, funding(1, 2000));
  ASSERT_EQ(answer(network, node, spend(1, 0)), "after-sync");
  network.run(1500ms);
  network.settle(node, confirming({spend(1, 0)}, funding(1, 1000, 1)));
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
}

}  // namespace
}  // namespace larkspur::testing
