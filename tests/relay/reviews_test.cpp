// A block, a rollback or a new minute may leave the policy more work than one call should do.
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kPayers = 100;

Settings in_steps(Settings settings = chained()) {
  settings.reviewed_at_once = 20;
  return settings;
}

Block funding_all(std::uint64_t balance, std::uint64_t next_nonce = 0) {
  Block block;
  for (std::uint64_t payer = 1; payer <= kPayers; ++payer)
    block.accounts.push_back({key(payer), {balance, next_nonce}});
  return block;
}

std::vector<RawTx> of_all(std::uint64_t nonce, std::uint64_t variant = 0) {
  std::vector<RawTx> made;
  for (std::uint64_t payer = 1; payer <= kPayers; ++payer) made.push_back(spend(payer, nonce, variant));
  return made;
}

class Reviews : public ::testing::Test {
 protected:
  // Returns the most entries that one step has read.
  std::size_t finish(TestNode& busy) {
    std::size_t most = 0;
    while (busy.relay->reviewing()) {
      EXPECT_LE(busy.relay->deadline(), network.now(busy).time + 1ms);
      busy.pool.entries_read = 0;
      busy.relay->tick(network.now(busy));
      most = std::max<std::size_t>(most, busy.pool.entries_read);
    }
    return most;
  }
  void fund_and_fill(const std::vector<RawTx>& payments) {
    network.settle(node, funding_all(kRich));
    network.inject(node, payments);
  }

  TestNetwork network;
  TestNode& node = network.add(in_steps());
};

TEST_F(Reviews, OfALargeBlockComeAFewAtATime) {
  fund_and_fill(of_all(0));
  network.settle(node, funding_all(1));
  EXPECT_GT(node.pool.count(), kPayers - 10);
  EXPECT_LT(finish(node), 50U);
  EXPECT_EQ(node.pool.count(), 0U);
}

TEST_F(Reviews, ASpentNonceThatComesBetweenTwoPiecesOfItsBlockIsRefused) {
  fund_and_fill(of_all(5));
  const Block block = funding_all(kRich, /*next_nonce=*/2);
  node.ledger.take(block);
  node.relay->settle(network.now(node), {.accounts = {block.accounts.front()}, .partial = true});
  network.inject(node, {spend(kPayers, 0)});
  node.relay->settle(network.now(node), {.accounts = {block.accounts.begin() + 1, block.accounts.end()}});
  finish(node);
  EXPECT_FALSE(node.has(spend(kPayers, 0)));
  EXPECT_EQ(node.pool.count(), kPayers);
}

TEST_F(Reviews, AFirstBlockOnAnOpenLedgerReadsThePoolALittleAtATime) {
  TestNode& open = network.add(in_steps(listening()));
  network.inject(open, of_all(0));
  open.pool.entries_read = 0;
  network.settle(open, funding_all(kRich, 1));
  EXPECT_LT(std::max<std::size_t>(open.pool.entries_read, finish(open)), 50U);
  EXPECT_EQ(fate(open, spend(kPayers, 0)), Fate::kReplaced);
  EXPECT_EQ(open.pool.count(), 0U);
}

TEST_F(Reviews, APayerThatWaitsCannotSpendANonceThatTheBlockHasSpent) {
  fund_and_fill(of_all(1));
  network.settle(node, funding_all(kRich, 1));
  network.inject(node, {spend(kPayers, 0)});
  ASSERT_TRUE(node.relay->reviewing());
  EXPECT_FALSE(node.has(spend(kPayers, 0)));
}

TEST_F(Reviews, APayerThatWaitsIsReviewedBeforeItsNewSpendCounts) {
  fund_and_fill(of_all(0));
  network.settle(node, funding_all(1000));
  network.inject(node, {spend(kPayers, 1)});
  ASSERT_TRUE(node.relay->reviewing());
  EXPECT_FALSE(node.relay->policy().covered(spend(kPayers, 1).id()));
}

TEST_F(Reviews, AWalletThatWaitsIsNotRefusedForTheBalanceThatItHadBeforeABlock) {
  network.settle(node, funding_all(1000));
  network.inject(node, of_all(0));
  network.settle(node, funding_all(2000));
  ASSERT_TRUE(node.relay->reviewing());
  EXPECT_TRUE(node.relay->submit(network.now(node), spend(kPayers, 1)));
  const auto beyond = node.relay->submit(network.now(node), spend(kPayers, 2));
  EXPECT_TRUE(!beyond && code(beyond.error()) == "unfunded");
}

TEST_F(Reviews, AWalletIsNotRefusedForSpendsThatAStartHasJustExpired) {
  constexpr std::uint64_t kMany = 20'000;  // so that the pass over them takes many steps
  Block block;
  std::vector<RawTx> brief;
  for (std::uint64_t payer = 1; payer <= kMany; ++payer) {
    block.accounts.push_back({key(payer), {1000, 0}});
    brief.push_back(make({.expiry = kToday + 1, .payer = payer, .fee = 300}));
  }
  network.settle(node, block);
  network.inject(node, brief);
  node.clock_error = 2;
  network.restart(node);
  ASSERT_TRUE(node.relay->policy().has_work());
  for (std::uint64_t payer = 1; payer <= 20; ++payer) EXPECT_TRUE(network.submit(node, spend(payer, 1)));
}

// The node doubts the leap for two minutes, since expiry can't be undone.
TEST(Expiry, JustAfterALeapOfTheClockAnExpiredPaymentDoesNotBlockItsSuccessor) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  network.inject(node, {make({.expiry = kToday + 6, .payer = 1, .fee = 300})});
  ASSERT_EQ(node.pool.end(), 1);
  node.clock_error = 20;
  network.run(10s);
  const RawTx successor = make({.expiry = kToday + 40, .payer = 1, .fee = 300});
  EXPECT_EQ(answer(network, node, successor), "queue-full") << "only one clock says that it has expired";
  network.settle(node, network.dated({}, 20min));
  EXPECT_EQ(answer(network, node, successor), "after-sync");
}

TEST_F(Reviews, ABatchOfRefusalsReadsAWaitingPayersSpendsOnceAndABlockStillChangesTheAnswer) {
  constexpr std::uint64_t kSpends = 1000;
  network.settle(node, funding_all(kSpends * 1000));
  network.inject(node, of_all(0));
  network.inject(node, spends(kPayers, 1, kSpends - 1));
  network.settle(node, funding_all(kSpends * 1000 + 1));
  ASSERT_TRUE(node.relay->reviewing());
  node.pool.entries_read = 0;
  for (const RawTx& raw : spends(kPayers, kSpends, 100))
    EXPECT_FALSE(node.relay->submit(network.now(node), raw));
  EXPECT_LT(node.pool.entries_read, 5 * kSpends);
  network.settle(node, funding(kPayers, kRich));
  ASSERT_TRUE(node.relay->reviewing());
  EXPECT_TRUE(node.relay->submit(network.now(node), spend(kPayers, kSpends)));
}

TEST_F(Reviews, AWalletThatWaitsIsNotRefusedForTheBalanceOfADroppedBlock) {
  fund_and_fill(of_all(0));
  network.settle(node, funding_all(1000));
  finish(node);
  network.drop_blocks(node, 1);
  ASSERT_TRUE(node.relay->reviewing());
  for (const RawTx& raw : of_all(1)) EXPECT_TRUE(node.relay->submit(network.now(node), raw));
}

TEST_F(Reviews, CoverThatTheClockHasEndedIsNotShownWhileItsPayerWaits) {
  std::vector<RawTx> late;
  for (std::uint64_t payer = 1; payer <= kPayers; ++payer)
    late.push_back(make({.expiry = kToday + 3, .payer = payer, .amount = 700, .fee = 300}));
  fund_and_fill(late);
  network.inject(node, of_all(1));
  Policy& policy = node.relay->policy();
  ASSERT_TRUE(policy.covered(spend(1, 1).id()));
  policy.set_time({network.time(), kToday + 1});
  ASSERT_TRUE(policy.has_work());
  for (const RawTx& raw : of_all(1)) EXPECT_FALSE(policy.covered(raw.id()));
}

TEST_F(Reviews, WhatWasDeclinedIsFetchedOnceTheyAreDone) {
  TestNode& peer = network.add(chained());
  network.settle(peer, funding_all(kRich));
  network.settle(node, funding_all(1000));
  network.dial(node, peer);
  network.run(kSettle);
  for (const std::uint64_t nonce : {0, 1}) {
    network.inject(peer, of_all(nonce));
    network.run(kSettle);
  }
  network.inject(peer, {spend(kPayers, 9)});
  network.run(kSettle);
  ASSERT_FALSE(node.has(spend(kPayers, 9)));
  network.settle(node, funding_all(kRich));
  network.run(500ms);
  EXPECT_TRUE(node.has(spend(kPayers, 9)));
}

// Hands a rollback over as the node's ledger does, with no time for the policy to catch up in between.
void drop_in_pieces(TestNode& node, Now now) {
  const Rollback whole = node.ledger.drop(1);
  for (const AccountUpdate& update : whole.accounts)
    node.relay->unsettle(now, {.height = whole.height, .accounts = {update}, .partial = true});
  for (const TxId& id : whole.unconfirmed)
    node.relay->unsettle(now, {.height = whole.height, .unconfirmed = {id}, .partial = true});
  node.relay->unsettle(now, {.height = whole.height});
}

TEST_F(Reviews, InStepsEndWithTheSameFatesAndCoverAsInOneGo) {
  std::mt19937_64 random(1);
  TestNode& reference = network.add(chained());
  std::vector<RawTx> all;
  for (std::uint64_t nonce = 0; nonce < 4; ++nonce) {
    std::ranges::copy(of_all(nonce), std::back_inserter(all));
    std::ranges::sample(of_all(nonce, 1), std::back_inserter(all), kPayers / 4, random);
  }
  fund_and_fill(all);
  network.settle(reference, funding_all(kRich));
  network.inject(reference, all);
  for (int round = 0; round < 20; ++round) {
    Block block;
    for (std::uint64_t payer = 1; payer <= kPayers; ++payer) {
      const std::uint64_t nonce = Account::of(node.ledger.account(key(payer))).next_nonce;
      const bool spends = random() % 2 == 0;
      if (spends) block.confirmed.push_back(spend(payer, nonce, random() % 3).id());
      block.accounts.push_back({key(payer), {random() % 5000, nonce + (spends ? 1 : 0)}});
    }
    if (node.ledger.height() > 1 + random() % 3) {
      drop_in_pieces(node, network.now(node));
      network.drop_blocks(reference, 1);
    } else {
      for (TestNode* each : {&node, &reference}) network.settle(*each, block);
    }
    ASSERT_FALSE(reference.relay->reviewing());
    finish(node);
    for (const RawTx& raw : all) {
      ASSERT_EQ(fate(node, raw), fate(reference, raw)) << round;
      ASSERT_EQ(node.relay->policy().covered(raw.id()), reference.relay->policy().covered(raw.id())) << round;
    }
  }
}

}  // namespace
}  // namespace larkspur::testing
