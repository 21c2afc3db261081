// A peer that answers every catch-up with new transactions, to make a node believe that it has a backlog.
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

class FalseBacklog : public ::testing::Test {
 protected:
  FalseBacklog() { network.dial(shop, node); }

  // Supplies a page of `first` transactions and then one of `each` every 100 ms. Counts the times that the
  // node was not ready, from the third second on.
  int supply(TestLink& liar, std::size_t first, std::size_t each) {
    int unready = 0;
    std::size_t read = 0;
    for (int round = 0; round < 100; ++round, network.run(100ms)) {
      for (; read < liar.out.log.size(); ++read) {
        const wire::Message message = liar.out.log[read].message;
        if (std::holds_alternative<wire::GetSummary>(message))
          network.say(liar, wire::Summary{{{kToday + 30, 1, 1}}});
        if (std::holds_alternative<wire::Digests>(message) || std::holds_alternative<wire::NextPage>(message))
          page(liar, supplied.empty() ? first : each);
        if (const auto* request = std::get_if<wire::Request>(&message)) {
          for (const TxId& id : request->ids) network.say(liar, wire::Bodies{{supplied.at(id)}});
        }
      }
      unready += round >= 30 && !node.relay->status(network.now(node)).ready ? 1 : 0;
    }
    return unready;
  }

  void page(TestLink& liar, std::size_t count) {
    const std::vector<RawTx> made = payments(supplied.size(), count);
    for (const RawTx& raw : made) supplied.emplace(raw.id(), raw);
    wire::Offer offer = offer_of(made);
    offer.kind = wire::Offer::Kind::kPage;
    network.say(liar, offer);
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
  std::map<TxId, RawTx> supplied;
};

TEST_F(FalseBacklog, WhatAStrangerSuppliesIsPassedOnAndTheNodeStaysReady) {
  add_honest_peers(1);
  EXPECT_EQ(supply(network.script(node, kInbound), 300, 30), 0);
  EXPECT_GT(node.pool.count(), 2000);
  EXPECT_EQ(kept_from_peers(), 0);
  EXPECT_GT(shop.pool.count(), node.pool.count() - 100);
}

TEST_F(FalseBacklog, StrangersCannotKeepANodeWithoutOutboundPeersFromBeingReady) {
  network.run(kSettle);
  network.scripts(node, kInbound, 10);  // these never answer a catch-up
  EXPECT_EQ(supply(network.script(node, kInbound), 300, 30), 0);
  EXPECT_EQ(kept_from_peers(), 0);
}

TEST_F(FalseBacklog, OneOutboundPeerAmongEightCannotKeepTheNodeFromBeingReady) {
  add_honest_peers(7);
  EXPECT_EQ(supply(network.script(node, kOutbound), 300, 30), 0);
  EXPECT_GT(kept_from_peers(), 1000) << "it was taken for a backlog";
}

TEST_F(FalseBacklog, ATrickleFromAnOutboundPeerDoesNotProlongABacklog) {
  add_honest_peers(1);
  EXPECT_EQ(supply(network.script(node, kOutbound), 300, 1), 0);
  EXPECT_GT(node.pool.count(), 350);
  EXPECT_LT(kept_from_peers(), 60);
}

}  // namespace
}  // namespace larkspur::testing
