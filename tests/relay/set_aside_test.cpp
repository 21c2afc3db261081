// Payments that a block leaves unaffordable: journal/setting-aside.md.
#include <gtest/gtest-spi.h>

#include "chain/account_policy.hpp"
#include "relay/stem/own_payments.hpp"
#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

class SetAside : public ::testing::Test {
 protected:
  // The payer has five payments in the pool, and then a block leaves it enough for two.
  SetAside() {
    network.settle(node, funding(1, 5000));
    network.inject(node, spends(1, 0, 5));
    network.settle(node, funding(1, 2000));
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
};

TEST(OwnPaymentSetAside, IsWitnessedOnceItIsOpenAgainThoughNoPeerEverClosedIt) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  TestNode& peer = network.add(chained());
  network.dial(node, peer);
  for (TestNode* each : {&node, &peer}) network.settle(*each, funding(1, kRich));
  ASSERT_TRUE(network.submit(node, spend(1, 0)));
  network.run(kSettle);
  network.settle(node, funding(1, 0));
  network.restart(node);
  network.dial(node, peer).back.tamper = lose<wire::ResyncHint>;
  network.run(kSettle);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.relay->witnessed(spend(1, 0).id()); }, kPromised));
}

TEST(OwnPaymentSetAside, HasNoWitnessForThatIfItsPeersSwallowedIt) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.scripts(node, kOutbound, 3);
  network.settle(node, funding(1, 5000));
  network.run(kSettle);
  ASSERT_TRUE(network.submit(node, spend(1, 0)));
  network.run(kPromised + 2s);
  for (const std::uint64_t balance : {1, 5000}) {
    network.settle(node, funding(1, balance));
    network.run(2s);
    ASSERT_EQ(fate(node, spend(1, 0)), balance == 1 ? Fate::kDeferred : Fate::kOpen);
    EXPECT_FALSE(node.relay->witnessed(spend(1, 0).id()));
  }
}

TEST_F(SetAside, TakesNoRoomAndIsNotDeliveredAgainEvenAfterARestart) {
  for (int start = 0; start < 2; ++start) {
    network.inject(node, spends(1, 0, 5));
    EXPECT_EQ(fate(node, spend(1, 2)), Fate::kDeferred);
    EXPECT_EQ(node.pool.bytes(), 600);
    EXPECT_EQ(node.pool.end(), 5);
    for (Position position = 2; position < 5; ++position)
      node.pool.settle(position, Fate::kOpen);  // as a disk has it
    network.restart(node);
  }
}

TEST_F(SetAside, ComesBackInPlaceAndCoveredWithTheFundsForIt) {
  network.restart(node);
  network.settle(node, funding(1, 4000));
  EXPECT_TRUE(AccountPolicy::of(node.relay->policy()).covered(spend(1, 3).id()));
  EXPECT_EQ(node.pool.count(), 4);
  EXPECT_EQ(node.pool.end(), 5);
}

TEST_F(SetAside, ComesBackWhenALowerNonceExpires) {
  // It expires so soon that the lower one is no decoy.
  const RawTx higher = make({.nonce = 1, .expiry = kToday + 5, .payer = 2, .amount = 700, .fee = 300});
  network.settle(node, funding(2, 2000));
  network.inject(node, {make({.expiry = kToday + 1, .payer = 2, .amount = 700, .fee = 300}), higher});
  network.settle(node, funding(2, 1000));
  ASSERT_EQ(fate(node, higher), Fate::kDeferred);
  network.run(61s);
  EXPECT_EQ(fate(node, higher), Fate::kOpen);
}

TEST_F(SetAside, IsForgottenAMinuteAfterThePoolHasDroppedIt) {
  network.settle(node, funding(2, 200'000));
  network.inject(node, spends(2, 0, 200));
  network.settle(node, funding(2, 0));
  ASSERT_EQ(node.pool.end(), 205);
  for (Position position = 5; position < 205; ++position) node.pool.drop(position);
  network.run(61s);
  const std::size_t before = node.pool.entries_read;
  network.settle(node, funding(2, 1));
  EXPECT_LT(node.pool.entries_read - before, 100) << "a review looks at every spend that is remembered";
}

TEST_F(SetAside, ThatThePoolHasDroppedKeepsNoOwnPaymentInItsRangeFromLeaving) {
  network.settle(node, funding(2, 2000));
  const Position first = node.pool.end();
  network.inject(node, {spend(2, 0), spend(2, 2)});
  network.settle(node, funding(2, 0));
  for (const Position position : {first, first + 1}) node.pool.drop(position);
  node.outbox.emplace(spend(2, 1).id(), Transaction::checked_earlier(spend(2, 1)));
  network.restart(node);
  TestNode& peer = network.add(chained(listening()));
  network.dial(node, peer);
  network.run(5s);
  for (TestNode* each : {&node, &peer}) network.settle(*each, funding(2, 2000));
  EXPECT_TRUE(network.run_until([&] { return peer.has(spend(2, 1)); }, kPromised));
}

TEST_F(SetAside, ThatThePoolHasDroppedMakesNoFreeNonceAConflict) {
  network.settle(node, funding(2, 2000));
  const Position first = node.pool.end();
  network.inject(node, {spend(2, 0), spend(2, 2)});
  network.settle(node, funding(2, 0));
  for (const Position position : {first, first + 1}) node.pool.drop(position);
  network.settle(node, funding(2, 2000));
  EXPECT_EQ(answer(network, node, spend(2, 1)), "after-sync");
}

TEST(OwnPayments, APaymentThatAPeerHasDroppedSpreadsAgainWithItsPayersFunds) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  TestNode& peer = network.add(chained());
  const auto give = [&](std::uint64_t balance) {
    for (TestNode* each : {&node, &peer}) network.settle(*each, funding(1, balance));
  };
  network.dial(node, peer);
  give(1000);
  ASSERT_EQ(answer(network, node, spend(1, 0)), "after-sync");
  network.run(kSettle);
  give(0);
  ASSERT_EQ(fate(peer, spend(1, 0)), Fate::kDeferred);
  peer.pool.drop(0);
  give(1000);
  network.run(30s);
  ASSERT_EQ(fate(node, spend(1, 0)), Fate::kOpen);
  EXPECT_TRUE(peer.has(spend(1, 0)));
}

// A stem of an old payment names its sender.
TEST(OwnPayments, AnOwnPaymentInADroppedRangeIsNotStemmedAgainOnceEveryPeerHoldsIt) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(2, 2000));
  network.inject(node, {spend(2, 0), spend(2, 2)});
  network.settle(node, funding(2, 0));
  for (const Position position : {0, 1}) node.pool.drop(position);
  node.outbox.emplace(spend(2, 1).id(), Transaction::checked_earlier(spend(2, 1)));
  network.restart(node);
  int stems = 0;
  std::vector<TestNode*> peers;
  while (peers.size() < 3) {
    peers.push_back(&network.add(chained()));
    network.settle(*peers.back(), funding(2, 2000));
    network.dial(node, *peers.back()).out.tamper = [&](const wire::Message& message) {
      stems += std::holds_alternative<wire::Stem>(message) ? 1 : 0;
      return true;
    };
    if (peers.size() > 1) network.dial(*peers.back(), *peers.front());
  }
  network.run(5s);
  network.settle(node, funding(2, 2000));
  network.run(1min);
  for (const TestNode* peer : peers) ASSERT_TRUE(peer->has(spend(2, 1)));
  stems = 0;
  network.run(5min);
  EXPECT_EQ(stems, 0);
}

TEST(OwnPayments, AnOwnPaymentInADroppedRangeIsSentAgainToAnOnlyPeerThatHasLostItsDisk) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(2, 2000));
  network.inject(node, {spend(2, 0), spend(2, 2)});
  network.settle(node, funding(2, 0));
  for (const Position position : {0, 1}) node.pool.drop(position);
  node.outbox.emplace(spend(2, 1).id(), Transaction::checked_earlier(spend(2, 1)));
  network.restart(node);
  network.settle(node, funding(2, 2000));
  for (int life = 0; life < 2; ++life) {
    TestNode& peer = network.add(chained());
    peer.address = AddressKey{99};
    network.settle(peer, funding(2, 2000));
    TestLink& link = network.dial(node, peer);
    network.run(30s);
    EXPECT_TRUE(peer.has(spend(2, 1))) << life;
    network.hang_up(link);
    network.run(1s);
  }
}

TEST_F(SetAside, IsForgottenTwoMinutesAfterItHasExpired) {
  network.settle(node, funding(2, 1000));
  network.inject(node, {make({.expiry = kToday + 1, .payer = 2, .fee = 300})});
  network.settle(node, funding(2, 0));
  network.run(181s);
  std::size_t remembered = 0;  // the first poll names them all
  while (AccountPolicy::of(node.relay->policy()).poll_coverage_change()) ++remembered;
  EXPECT_EQ(remembered, 5);
}

TEST_F(SetAside, IsNeverWhatItsPayerCanAffordThoughItBeBeyondTheCap) {
  network.settle(node, funding(2, kRich));
  network.inject(node, spends(2, 10'000, 1747));
  network.inject(node, spends(2, 0, 1747));
  network.settle(node, funding(2, kRich));
  EXPECT_EQ(fate(node, spend(2, 11'746)), Fate::kOpen);
}

TEST_F(SetAside, IsSettledLikeAnyOtherEntry) {
  network.settle(node, confirming({spend(1, 3)}, funding(1, 0, 4)));
  EXPECT_EQ(fate(node, spend(1, 2)), Fate::kReplaced);
  EXPECT_EQ(fate(node, spend(1, 3)), Fate::kConfirmed);
  EXPECT_EQ(fate(node, spend(1, 4)), Fate::kDeferred);
}

TEST_F(SetAside, LeavesItsNonceFreeAndEvictsNoneOfItsRivalsWhenItCouldComeBack) {
  network.settle(node, funding(1, 500));
  const std::vector<RawTx> cheaper{make({.payer = 1, .fee = 300}), make({.payer = 1, .fee = 301})};
  EXPECT_EQ(answer(network, node, cheaper[0]), "after-sync");
  network.inject(node, cheaper);
  network.settle(node, funding(1, kRich));
  for (const RawTx& raw : cheaper) EXPECT_EQ(fate(node, raw), Fate::kOpen);
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kDeferred) << "it would be a third spend";
}

TEST_F(SetAside, WhatAPeerSentBeforeItHeardOfTheBlockIsNotHeldAgainstIt) {
  TestNode& lagging = network.add(chained());
  const TestLink& link = network.dial(node, lagging);
  network.run(kSettle);
  // Together these are more than a link may ever overdraw.
  for (std::uint64_t payer = 2; payer < 19; ++payer) {
    for (TestNode* each : {&node, &lagging}) network.settle(*each, funding(payer, kRich));
    network.settle(node, funding(payer, 0));
    network.inject(lagging, spends(payer, 0, 1700));
    network.run(1s);
  }
  EXPECT_TRUE(link.open);
  EXPECT_GT(link.back.bytes, tuning::kMostSavedUp + tuning::kMostOverdrawn);
}

TEST(MovedBalance, FillsNoPoolAndRaisesNoFee) {
  TestNetwork network;
  Settings settings = chained();
  settings.pool_bytes = 4 << 20;
  TestNode& node = network.add(settings);
  const std::uint64_t coins = settings.pool_bytes / 100;
  network.settle(node, funding(1, kRich));
  for (std::uint64_t payer = 2; payer < 30; ++payer) {
    network.settle(node, {.accounts = {{key(payer - 1), {payer == 2 ? kRich : 0}}, {key(payer), {coins}}}});
    std::vector<RawTx> worst;
    for (std::uint64_t nonce = 300; nonce-- > 0;) {
      for (const std::uint64_t memo : {0, 1})
        worst.push_back(make({.nonce = nonce, .memo = memo, .size = 1024, .payer = payer, .fee = 1024}));
    }
    network.inject(node, worst);
    EXPECT_GT(node.pool.bytes(), settings.pool_bytes / 10);
    EXPECT_EQ(AccountPolicy::of(node.relay->policy()).min_fee(), 1);
  }
  EXPECT_GT(node.pool.end() * 1024, 3 * settings.pool_bytes);
}

// A home node with no peers, so that nothing reaches its pool.
TEST(StrandedOwnPayments, AreKeptAndGoOnWithTheFundsAndMeanwhileKeepNoWalletOut) {
  TestNetwork network;
  Settings settings = chained(home());
  settings.pool_bytes = 1 << 20;
  TestNode& node = network.add(settings);
  for (std::uint64_t payer = 1; payer <= 10; ++payer) {
    network.settle(node, funding(payer, kRich));
    for (const RawTx& raw : spends(payer, 0, 1000))
      ASSERT_EQ(answer(network, node, raw), "after-sync") << payer;
    network.settle(node, funding(payer, 0));
    network.run(1s);
  }
  const auto peers = network.scripts(node, kOutbound, 3);
  network.run(kSettle);
  EXPECT_EQ(node.outbox.size(), 10'000);
  EXPECT_TRUE(stemmed_to(peers, spend(4, 0)).empty());
  network.settle(node, funding(4, 1000));
  network.run(tuning::kAfterShelf + tuning::kOriginEmbargo / 2);
  EXPECT_EQ(stemmed_to(peers, spend(4, 0)).size(), 1);
}

TEST(StrandedOwnPayments, BeyondTheShelfAreSetAsideInSilenceAndStillComeBack) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestNode& peer = network.add(chained());
  const TestLink& link = network.dial(node, peer);
  network.run(kSettle);
  for (std::uint64_t payer = 1; payer <= 20; ++payer) {
    network.settle(node, funding(payer, kRich));
    for (const RawTx& raw : spends(payer, 0, 1000)) ASSERT_EQ(answer(network, node, raw), "after-sync");
    network.settle(node, funding(payer, 0));
    network.run(1s);
  }
  network.run(kSettle);
  EXPECT_EQ(node.outbox.size(), tuning::kMostShelved);
  EXPECT_EQ(node.outbox.size() + node.pool.end(), 20'000);
  EXPECT_EQ(node.pool.bytes(), 0);
  EXPECT_FALSE(link.out.fluffed(spend(20, 0)));
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(20, kRich));
  EXPECT_TRUE(network.run_until([&] { return peer.has(spends(20, 0, 1000)); }, kPromised));
}

// It is in its sender's pool by then, and in no other.
TEST(KnownIssue, AnOwnPaymentThatWasSetAsideLeavesByAStem) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestNode& peer = network.add(chained());
  const TestLink& link = network.dial(node, peer);
  network.run(kSettle);
  for (std::uint64_t payer = 1; payer <= 18; ++payer) {
    network.settle(node, funding(payer, kRich));
    for (const RawTx& raw : spends(payer, 0, 1000)) ASSERT_EQ(answer(network, node, raw), "after-sync");
    network.settle(node, funding(payer, 0));
    network.run(1s);
  }
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(18, kRich));
  ASSERT_TRUE(network.run_until([&] { return peer.has(spend(18, 0)); }, kPromised));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(link.out.carried<wire::Stem>(spend(18, 0))), "carried");
}

TEST(OwnPayments, ASenderWhoseLedgerIsAheadOfItsHopsDoesNotLaunchItsPayment) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  for (std::size_t hop = 0; hop < tuning::kFirstHopsInUse; ++hop) network.dial(node, network.add(chained()));
  network.run(kSettle);
  network.settle(node, funding(1, kRich));
  ASSERT_EQ(answer(network, node, spend(1, 0)), "after-sync");
  network.run(3s);
  EXPECT_FALSE(node.has(spend(1, 0)));
}

TEST(StrandedOwnPayments, ThatABlockReplacedAreAllKeptAndWalletsAreRefusedInstead) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  std::size_t acknowledged = 0;
  std::uint64_t payer = 0;
  for (bool refused = false; !refused && ++payer < 100;) {
    network.settle(node, funding(payer, kRich));
    for (const RawTx& raw : spends(payer, 0, 1000)) {
      const std::string told = answer(network, node, raw);
      told == "after-sync" ? void(++acknowledged) : void(refused = told == "queue-full");
    }
    network.settle(node, funding(payer, kRich, 1000));
    network.run(1s);
  }
  EXPECT_EQ(acknowledged, tuning::kMostOwnPayments + tuning::kMostShelved);
  ASSERT_EQ(node.outbox.size(), acknowledged);

  node.relay->unsettle(network.now(node), node.ledger.drop(3));
  const auto peers = network.scripts(node, kOutbound, 3);
  EXPECT_TRUE(network.run_until([&] { return !stemmed_to(peers, spend(payer - 1, 0)).empty(); }, kPromised));
}

TEST(StrandedOwnPayments, OneWithARivalInThePoolCountsItsNonceOnce) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 2000));
  ASSERT_EQ(answer(network, node, spend(1, 0)), "after-sync");
  network.inject(node, {spend(1, 0, 1)});
  ASSERT_TRUE(node.has(spend(1, 0, 1)) && !node.has(spend(1, 0)));
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
  EXPECT_EQ(answer(network, node, spend(1, 2)), "unfunded");
}

}  // namespace
}  // namespace larkspur::testing
