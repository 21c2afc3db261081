// Two spends of a nonce both show, though the pools are full.
#include <gtest/gtest-spi.h>

#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

constexpr std::size_t kHeld = 100;

Settings with_small_pool() {
  Settings settings;
  settings.pool_bytes = (kHeld - 1) * 300 + larkspur_chain().traits().max_size;
  return settings;
}

struct FullLine : ::testing::Test, LineOfNodes {
  FullLine() : LineOfNodes(0, with_small_pool()) {
    for (const std::uint64_t payer : {1, 2, 3}) settle_all(funding(payer, kRich));
  }

  // The two sides fill up with payments of their own, and the cut lies before the fourth node.
  void fill_apart(const std::vector<RawTx>& left, const std::vector<RawTx>& right) {
    network.hang_up(*links[2]);
    pay_both_ends(left, right);
    network.run(kSettle);
    network.inject(*line.front(), spends(2, 0, kHeld - left.size()));
    network.inject(*line.back(), spends(3, 0, kHeld - right.size()));
    network.run(kSettle);
    for (const TestNode* node : all) ASSERT_EQ(node->pool.count(), kHeld);
    heal();
  }
  std::size_t bodies_across() const {
    std::size_t count = 0;
    for (const Pipe* pipe : {&links[2]->out, &links[2]->back}) {
      for (const wire::Bodies& bodies : pipe->all<wire::Bodies>()) count += bodies.transactions.size();
    }
    return count;
  }
};

TEST_F(FullLine, EachPoolTakesTheRivalOfItsEntryAndNothingElse) {
  fill_apart({spend(1, 0, 1)}, {spend(1, 0, 2)});
  EXPECT_TRUE(rivals_are_found_out(20s));
  for (const TestNode* node : all) {
    EXPECT_TRUE(node->has(rivals));
    EXPECT_EQ(node->pool.count(), kHeld + 1);
  }
}

TEST_F(FullLine, WhatIsSiftedComesOnceAndAgainWhenABlockMakesRoom) {
  fill_apart({spend(1, 0, 1)}, {spend(1, 0, 2)});
  network.run(3min);
  EXPECT_LE(bodies_across(), 2 * kHeld);
  settle_all(confirming(spends(2, 0, kHeld - 1), funding(2, kRich, kHeld - 1)));
  network.run(kSettle);
  EXPECT_EQ(shops.front()->pool.count(), kHeld);
}

TEST_F(FullLine, RivalsTakeBoundedRoomAndTheRestStillEndTheirCover) {
  std::vector<RawTx> left;
  std::vector<RawTx> right;
  for (std::uint64_t payer = 100; payer < 100 + kHeld; ++payer) {
    settle_all(funding(payer, kRich));
    left.push_back(spend(payer, 0, 1));
    right.push_back(spend(payer, 0, 2));
  }
  fill_apart(left, right);
  network.run(30s);
  const Settings settings = with_small_pool();
  for (const TestNode* node : all) {
    EXPECT_GT(node->pool.bytes(), settings.pool_bytes);
    EXPECT_LE(node->pool.bytes(), settings.pool_bytes + settings.headroom());
  }
  for (const RawTx& raw : left) EXPECT_FALSE(covered(*line[2], raw));
}

TEST_F(FullLine, ASmallPoolInABusyNetworkKeepsItsPeersAndFindsALateRival) {
  for (TestNode* node : line) {
    node->settings.pool_bytes = tuning::kPoolBytes;
    network.restart(*node);
  }
  heal();
  network.dial(*shops.front(), *line.front());
  network.dial(*shops.front(), *line[1]);
  network.inject(*line[2], {spend(1, 0, 1)});
  network.run(kSettle);
  for (std::uint64_t payer = 100; payer < 160; ++payer, network.run(1s)) {
    settle_all(funding(payer, kRich));
    network.inject(*line[2], spends(payer, 0, 100));
  }
  network.inject(*line[2], {spend(1, 0, 2)});
  network.run(kPromised);
  EXPECT_TRUE(shops.front()->has(spend(1, 0, 2)));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(KnownIssue, RivalsWithOnlyFullPoolsBetweenThemDoNotBothStayCovered) {
  LineOfNodes line;
  for (const std::uint64_t payer : {1, 2}) line.settle_all(funding(payer, kRich));
  for (TestNode* node : std::span(line.line).subspan(1, 3)) {
    node->settings.pool_bytes = 6000;
    line.network.restart(*node);
    line.network.inject(*node, spends(2, 0, 30));
  }
  line.heal();
  line.network.run(kSettle);
  line.pay_both_ends({spend(1, 0, 1)}, {spend(1, 0, 2)});
  line.network.run(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(line.no_rival_is_covered()), "no_rival_is_covered");
  line.settle_all(confirming(spends(2, 0, 30), funding(2, kRich, 30)));
  EXPECT_TRUE(line.rivals_are_found_out());
}

}  // namespace
}  // namespace larkspur::testing
