// What a public node does with the stems that visitors bring.
#include <gtest/gtest.h>

#include "tests/relay/confirmed.hpp"

namespace larkspur::testing {
namespace {

class Visited : public ::testing::Test {
 protected:
  Visited() {
    for (TestLink* peer : peers) answer_from(network, *peer);
    network.settle(node, funding(1, kRich));
    network.run(kSettle);
  }

  bool visit(const std::vector<RawTx>& transactions) {
    return node.relay->receive_visit(network.now(node), wire::Stem{transactions, wire::kMaxStemHops});
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
  std::vector<TestLink*> peers = network.scripts(node, Direction::kOutbound, 8);
};

TEST_F(Visited, ANodeLaunchesAVisitorsPaymentAtOnceHoweverManyHopsItAsksFor) {
  EXPECT_TRUE(visit({spend(1, 0)}));
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kOpen);
  network.run(1s);
  for (const TestLink* peer : peers) EXPECT_TRUE(peer->out.fluffed(spend(1, 0)));
}

TEST_F(Visited, WhatThePoolHoldsOrWouldNotTakeCostsNoCheckAndDoesNotEndTheVisit) {
  visit({spend(1, 0)});
  const auto checked = node.signatures.checks;
  const RawTx expired = make({.nonce = 1, .expiry = kToday - 1, .payer = 1, .amount = 700, .fee = 300});
  EXPECT_TRUE(visit({spend(1, 0), spend(2, 0), expired}));
  EXPECT_EQ(node.signatures.checks, checked);
  EXPECT_EQ(node.pool.end(), 1);
}

TEST_F(Visited, APaymentInItsLastSecondsCostsNoCheckHoweverOftenItIsBrought) {
  network.run(55s - network.time().time_since_epoch() % 1min);
  const auto checked = node.signatures.checks;
  const RawTx last = make({.expiry = network.now(node).minute + 1, .payer = 1, .amount = 700, .fee = 300});
  EXPECT_TRUE(visit({last, last}));
  EXPECT_EQ(node.signatures.checks, checked);
}

TEST_F(Visited, AForgeryEndsTheVisitAndCostsNoPeerItsLink) {
  EXPECT_FALSE(visit({make({.signed_well = false, .payer = 1, .amount = 700, .fee = 300}), spend(1, 1)}));
  network.run(1s);
  EXPECT_EQ(node.pool.end(), 0);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Visited, APaymentThatABlockHasOvertakenJoinsTheLogSettled) {
  confirm(network, {&node}, {spend(1, 0)});
  EXPECT_TRUE(visit({spend(1, 0)}));
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kConfirmed);
}

}  // namespace
}  // namespace larkspur::testing
