#include <gmock/gmock.h>

#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

class Reorganisation : public ::testing::Test {
 protected:
  TestNode& funded(const Settings& settings = listening()) {
    TestNode& node = network.add(chained(settings));
    network.settle(node, funding(1, kRich));
    return node;
  }
  // With its node's ledger, it has spent every nonce below `next_nonce`.
  static Block spending(const std::vector<RawTx>& confirmed, std::uint64_t next_nonce) {
    return confirming(confirmed, funding(1, kRich - 1000 * next_nonce, next_nonce));
  }

  TestNetwork network;
};

TEST_F(Reorganisation, WhatOnlyTheDroppedBlocksSettledIsOpenAgainInItsOldPlace) {
  TestNode& node = funded();
  const std::vector<RawTx> early{spend(1, 0), spend(1, 0, 1)};
  const std::vector<RawTx> late{spend(1, 1), spend(1, 1, 1), spend(1, 2)};
  network.inject(node, {early[0], late[0], late[2], late[1], early[1]});
  network.run(kSettle);
  ASSERT_TRUE(node.has(early) && node.has(late));
  network.settle(node, spending({early[0]}, 1));
  network.settle(node, spending({late[0]}, 2));
  network.settle(node, spending({spend(1, 2, 7)}, 3));  // a rival that this node never saw
  ASSERT_EQ(node.pool.count(), 0U);

  network.drop_blocks(node, 2);
  EXPECT_EQ(fate(node, early[0]), Fate::kConfirmed);
  EXPECT_EQ(fate(node, early[1]), Fate::kReplaced);
  for (const RawTx& raw : late) EXPECT_EQ(fate(node, raw), Fate::kOpen);
  EXPECT_EQ(node.pool.end(), 5U);

  network.settle(node, spending({late[1]}, 2));
  EXPECT_EQ(fate(node, late[0]), Fate::kReplaced);
  EXPECT_EQ(fate(node, late[1]), Fate::kConfirmed);
  EXPECT_EQ(fate(node, late[2]), Fate::kOpen);
}

TEST_F(Reorganisation, ARivalIsOpenAgainEvenIfTheBlockListedNoAccounts) {
  TestNode& node = network.add(listening(), {spend(1, 0), spend(1, 0, 1)});
  network.settle(node, confirming({spend(1, 0)}));
  ASSERT_EQ(node.pool.count(), 0U);
  network.drop_blocks(node, 1);
  EXPECT_EQ(node.pool.count(), 2U);
}

TEST_F(Reorganisation, AReopenedPaymentCountsAgainstItsPayersBalance) {
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 1500));
  network.inject(node, {spend(1, 0)});
  network.run(kSettle);
  network.settle(node, confirming({spend(1, 0)}, funding(1, 5000, 1)));
  network.drop_blocks(node, 1);
  EXPECT_EQ(answer(network, node, spend(1, 1)), "unfunded");
}

TEST_F(Reorganisation, ANewPeerCatchesUpOnAReopenedEntryThatIsOlderThanEveryOpenOne) {
  TestNode& holder = funded();
  network.inject(holder, {spend(1, 0)});
  network.run(kSettle);
  network.settle(holder, spending({spend(1, 0)}, 1));
  network.inject(holder, {spend(1, 1)});
  network.run(kSettle);
  network.drop_blocks(holder, 1);
  TestNode& newcomer = funded(home());
  network.dial(newcomer, holder);
  EXPECT_TRUE(network.run_until([&] { return newcomer.has(spends(1, 0, 2)); }, kPromised));
}

// The parameter says whether the node that holds the payment hears of the reorganisation first.
class ReorganisationOrder : public Reorganisation, public ::testing::WithParamInterface<bool> {};

TEST_P(ReorganisationOrder, AReopenedPaymentReachesANodeThatDeclinedItAsSpentOrNeverHadIt) {
  const RawTx loser = spend(1, 0);
  const Block block = spending({spend(1, 0, 1)}, 1);
  TestNode& holder = funded();
  TestNode& decliner = funded();
  TestNode& beyond = funded(home());  // never hears of the dropped block
  network.settle(decliner, block);
  network.dial(holder, decliner);
  network.dial(beyond, decliner);
  network.run(kSettle);
  network.inject(holder, {loser});
  network.run(kSettle);
  ASSERT_EQ(decliner.relay->status(network.now(decliner)).declined, 1U);
  network.settle(holder, block);
  network.run(kSettle);

  network.drop_blocks(GetParam() ? holder : decliner, 1);
  network.run(kSettle);
  ASSERT_FALSE(decliner.has(loser));
  network.drop_blocks(GetParam() ? decliner : holder, 1);
  EXPECT_TRUE(network.run_until([&] { return beyond.has(loser); }, kPromised));
  EXPECT_EQ(fate(decliner, loser), Fate::kOpen);
  EXPECT_TRUE(network.nobody_was_dropped());
}
INSTANTIATE_TEST_SUITE_P(HolderFirst, ReorganisationOrder, ::testing::Bool());

TEST_F(Reorganisation, AnOwnPaymentWhoseNonceWasSpentGoesOutOnceTheBlockIsDroppedEvenAfterARestart) {
  TestNode& sender = funded(home());
  TestNode& peer = funded();
  const RawTx own = spend(1, 0);
  ASSERT_EQ(answer(network, sender, own), "after-sync");
  network.run(1s);
  network.settle(sender, spending({spend(1, 0, 1)}, 1));
  network.run(kSettle);
  network.restart(sender);
  network.dial(sender, peer);
  network.run(kSettle);
  ASSERT_FALSE(peer.has(own));

  network.drop_blocks(sender, 1);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own) && sender.outbox.empty(); }, kPromised));
}

TEST(ReorganisationAtHome, ANodeThatIsBehindInvitesNoListingOfItsPoolUntilItHasCaughtUp) {
  TestNetwork network;
  TestNode& hub = network.add(chained());
  TestNode& node = network.add(chained(home()), {spend(1, 0)});
  for (TestNode* each : {&hub, &node}) network.settle(*each, funding(1, kRich));
  network.settle(node, confirming({spend(1, 0)}, funding(1, kRich, 1)));
  TestLink& link = network.dial(node, hub);
  std::optional<wire::Message> first_tally;
  link.back.tamper = [&](wire::Message& message) {
    if (first_tally || !std::holds_alternative<wire::Tally>(message)) return true;
    first_tally = message;
    return false;
  };
  network.drop_blocks(node, 1);
  network.run(4s);
  EXPECT_TRUE(link.out.all<wire::ResyncHint>().empty());
  network.say(link, first_tally.value());
  network.run(kPromised);
  EXPECT_EQ(link.out.all<wire::ResyncHint>().size(), 1U);
  EXPECT_TRUE(hub.has(spend(1, 0)));
}

}  // namespace
}  // namespace larkspur::testing
