// A peer that answers every catch-up with new transactions, to make a node believe that it has a backlog.
#include <gtest/gtest-spi.h>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

class FalseBacklog : public ::testing::Test {
 protected:
  FalseBacklog() { network.dial(shop, node); }

  // The liar supplies page after page of `each` transactions. Counts the times that
  // the node was not ready.
  int supply(TestLink& liar, std::size_t each) {
    liar.out.latency = 100ms;
    supply_for_ever(network, liar, each);
    network.say(liar, wire::ResyncHint{});
    int unready = 0;
    for (int round = 0; round < 100; ++round, network.run(100ms))
      unready += network.status(node).ready ? 0 : 1;
    return unready;
  }

  void add_honest_peers(int count) {
    for (; count > 0; --count) network.dial(node, network.add(listening()));
    network.run(kSettle);
  }

  std::size_t kept_from_peers() const {
    std::size_t count = 0;
    scan(node.pool, 0, node.pool.end(), [&](Position, const PoolEntry& entry) {
      count += entry.backlog ? 1 : 0;
      return true;
    });
    return count;
  }

  TestNetwork network;
  TestNode& node = network.add(listening());
  TestNode& shop = network.add(home());
};

TEST_F(FalseBacklog, WhatAStrangerSuppliesIsPassedOnAndTheNodeStaysReady) {
  add_honest_peers(1);
  EXPECT_EQ(supply(network.script(node, kInbound), 300), 0);
  EXPECT_GT(node.pool.count(), 2000);
  EXPECT_EQ(kept_from_peers(), 0);
  EXPECT_GT(shop.pool.count(), node.pool.count() - 600);
}

TEST_F(FalseBacklog, StrangersCannotKeepANodeWithoutOutboundPeersFromBeingReady) {
  network.run(kSettle);
  network.scripts(node, kInbound, 10);  // these never answer a catch-up
  EXPECT_EQ(supply(network.script(node, kInbound), 30), 0);
  EXPECT_EQ(kept_from_peers(), 0);
}

using KnownIssueOfABacklog = FalseBacklog;

TEST_F(KnownIssueOfABacklog, AStrangersEndlessSupplyLeavesANodeWithoutOutboundPeersReady) {
  for (int honest = 0; honest < 3; ++honest) network.dial(network.add(home()), node);
  network.scripts(node, kInbound, 10);  // these never answer a catch-up
  network.run(2 * kSettle);
  ASSERT_TRUE(network.status(node).ready);
  const int unready = supply(network.script(node, kInbound), 300);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unready, 0), "unready");
  EXPECT_TRUE(network.status(shop).ready);
}

TEST_F(FalseBacklog, NorCanStrangersThatAnswerAndThenFallSilentAltogether) {
  const auto strangers = network.scripts(node, kInbound, 10);
  for (TestLink* stranger : strangers) answer_from(network, *stranger);
  network.run(kSettle);
  for (TestLink* stranger : strangers) {
    stranger->hears = nullptr;
    stranger->keeps_alive = false;
  }
  EXPECT_FALSE(network.run_until([&] { return !network.status(node).ready; }, 2 * kPromised));
}

TEST_F(FalseBacklog, ANodeWithoutOutboundPeersIsNotReadyWhileMostSupplyARealOne) {
  for (std::uint64_t peer = 0; peer < 3; ++peer) {
    TestNode& holder = network.add(listening(), payments(peer * 5000, 5000));
    network.dial(holder, node).out.bytes_per_second = 100'000;
  }
  network.run(1s);
  EXPECT_TRUE(network.run_until([&] { return network.status(node).ready; }, 60s));
  EXPECT_GE(node.pool.count(), 10'000);
}

TEST_F(FalseBacklog, OneQuickStrangerDoesNotMakeANodeReadyJustAfterAFreeze) {
  const auto peers = network.scripts(node, kInbound, 4);
  for (TestLink* peer : peers) answer_from(network, *peer);
  network.run(kSettle);
  Relay& relay = *node.relay;
  Now now = network.now(node);
  ASSERT_TRUE(relay.ready(now));
  now.time += tuning::kFreeze + tuning::kReviewInterval + 1ms;
  for (const TestLink* peer : peers) relay.receive(now, peer->near_id, wire::KeepAlive{});
  relay.tick(now);
  relay.receive(now, peers[0]->near_id, wire::Tally{});
  EXPECT_FALSE(relay.ready(now)) << "the others may have much that it missed";
  for (const TestLink* peer : std::span(peers).subspan(1)) relay.receive(now, peer->near_id, wire::Tally{});
  EXPECT_TRUE(relay.ready(now));
}

TEST_F(FalseBacklog, ManySilentStrangersCannotKeepANodeWithoutOutboundPeersFromRelaying) {
  network.run(kSettle);
  network.scripts(node, kInbound, 10);  // these never answer a catch-up
  supply(network.script(node, kInbound), 30);
  EXPECT_EQ(kept_from_peers(), 0);
  const RawTx from_shop = payment(1'000'000), from_node = payment(1'000'001);
  network.submit(shop, from_shop);
  network.submit(node, from_node);
  EXPECT_TRUE(network.run_until([&] { return node.has(from_shop) && shop.has(from_node); }, kPromised));
}

TEST_F(FalseBacklog, OneOutboundPeerAmongEightCannotKeepTheNodeFromBeingReadyOrItsSupplyFromAShop) {
  add_honest_peers(7);
  TestLink& liar = network.script(node, kOutbound);
  EXPECT_EQ(supply(liar, 300), 0);
  EXPECT_GT(kept_from_peers(), 1000) << "it was taken for a backlog";
  network.hang_up(liar);
  EXPECT_TRUE(network.run_until([&] { return shop.pool.count() == node.pool.count(); }, kRepair));
}

TEST_F(FalseBacklog, ATrickleFromAnOutboundPeerIsNoBacklog) {
  add_honest_peers(1);
  EXPECT_EQ(supply(network.script(node, kOutbound), 1), 0);
  EXPECT_GT(node.pool.count(), 40);
  EXPECT_EQ(kept_from_peers(), 0);
}

}  // namespace
}  // namespace larkspur::testing
