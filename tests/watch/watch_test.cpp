#include "watch/watch.hpp"

#include "tests/watch/far_maker.hpp"

namespace larkspur::testing {
namespace {

// A shop's node with three public peers, which is ready and has one payment that is covered and pledged.
class Watching : public ::testing::Test {
 protected:
  Watching() {
    for (TestNode* node : {hubs[0], hubs[1], hubs[2], &shop}) network.settle(*node, funding(1, kRich));
    maker.tell({hubs[0], hubs[1], hubs[2], &shop});
    block();
    for (TestNode* hub : hubs) links.push_back(&network.dial(shop, *hub));
    network.submit(shop, sale);
    run(kSettle);
    watch.ledger_behind();
  }

  void run(Duration time) {
    network.run_until([&] { return watch.update(now()), false; }, time);
  }
  Now now() const { return network.now(shop); }
  void block() { watch.block_taken(now(), network.time()); }
  Duration covered_for() { return watch.covered_for(now(), sale.id()); }

  TestNetwork network;
  std::array<TestNode*, 3> hubs{&network.add(chained()), &network.add(chained()), &network.add(chained())};
  TestNode& shop = network.add(chained(home({.pool_bytes = 30'000})));
  std::vector<TestLink*> links;
  FarMaker maker{network, *hubs[0], shop};
  Watch watch{*shop.relay, shop.settings};
  RawTx sale = spend(1, 0);
};

TEST_F(Watching, APaymentThatPeersGetLateDoesNotCountBeforeItIsPledgedNorBesideItsRival) {
  const RawTx rival = make({.payer = 2, .amount = 4700, .fee = 300});
  const RawTx late_sale = spend(2, 0, 1);
  for (TestLink* link : links) network.hang_up(*link);
  for (TestNode* hub : hubs) {
    network.settle(*hub, funding(2, 5000));
    network.inject(*hub, {rival});
    network.settle(*hub, funding(2, 1000));
    ASSERT_EQ(fate(*hub, rival), Fate::kDeferred);
  }
  for (const std::uint64_t balance : {5000, 1000}) network.settle(shop, funding(2, balance));
  run(kSettle);
  bool held_up = true;
  for (TestNode* hub : hubs) {
    network.dial(shop, *hub).out.tamper = [&](wire::Message& message) {
      if (auto* bodies = std::get_if<wire::Bodies>(&message); bodies != nullptr && held_up)
        bodies->transactions.clear();
      return !held_up || !std::holds_alternative<wire::Stem>(message);
    };
  }
  run(kSettle);
  block();
  ASSERT_TRUE(maker.pay_at_the_shop(late_sale));
  run(30s);
  ASSERT_TRUE(watch.watching(now()));
  EXPECT_GE(covered_for(), 10s);
  EXPECT_EQ(watch.covered_for(now(), late_sale.id()), 0s);

  held_up = false;
  for (TestNode* hub : hubs) network.inject(*hub, {late_sale});
  // The pledge may reach the shop before the rival does. A yes in between must be true.
  EXPECT_FALSE(network.run_until([&] { return maker.is_unpaid(watch, late_sale); }, 20s));
  EXPECT_TRUE(shop.has(rival));
  EXPECT_EQ(watch.covered_for(now(), late_sale.id()), 0s);
}

TEST_F(Watching, ShowsNoCoverThatBeganWithHalfABlockAndKeepsWhatWasThereBefore) {
  block();
  const RawTx later = spend(1, 2);
  network.submit(shop, later);
  run(kSettle);
  watch.block_begun(network.time());
  network.submit(shop, spend(1, 1));
  run(2s);
  ASSERT_TRUE(shop.relay->policy().covered(later.id()));
  EXPECT_FALSE(watch.covered_since(later.id()));
  EXPECT_EQ(watch.covered_for(now(), later.id()), 0s);
  EXPECT_EQ(covered_for(), kSettle + 2s);
  watch.block_ended();
  EXPECT_TRUE(watch.covered_since(later.id()));
}

TEST_F(Watching, CountsFromTheLaterOfTheFirstBlockAndThePledge) {
  ASSERT_TRUE(shop.relay->ready(now()) && shop.relay->policy().covered(sale.id()));
  EXPECT_FALSE(watch.watching(now()));
  block();
  run(3s);
  block();
  run(4s);
  EXPECT_EQ(covered_for(), 7s);
  network.submit(shop, spend(1, 1));
  ASSERT_TRUE(network.run_until([&] { return shop.has(spend(1, 1)); }, kPromised));
  ASSERT_TRUE(network.run_until([&] { return shop.relay->pledged_since(spend(1, 1).id()) != kNever; }, 3s));
  run(3s);
  EXPECT_EQ(watch.covered_for(now(), spend(1, 1).id()), 3s);
}

TEST_F(Watching, CountsNothingWhereTheChainNamesNoMakers) {
  shop.ledger.head.makers.reset();
  block();
  network.submit(shop, spend(1, 1));
  run(2 * kSettle);
  EXPECT_TRUE(watch.covered_since(spend(1, 1).id()));
  EXPECT_EQ(watch.covered_for(now(), spend(1, 1).id()), 0s);
}

TEST_F(Watching, GoesOnThroughABlockThatNamesThePayerAndStartsAgainAfterABreakInTheCover) {
  block();
  run(5s);
  network.settle(shop, funding(1, kRich - 1));
  EXPECT_EQ(covered_for(), 5s);
  network.settle(shop, funding(1, 999));
  network.settle(shop, funding(1, 1000));
  run(1s);
  EXPECT_EQ(covered_for(), 1s);
}

TEST_F(Watching, EndsAtTheBlockTimeoutEvenIfNobodyLookedUntilTheNextBlock) {
  block();
  run(59s);
  EXPECT_EQ(covered_for(), 59s);
  network.run(2s);
  block();
  EXPECT_TRUE(watch.watching(now()));
  EXPECT_EQ(covered_for(), 0s);
}

TEST_F(Watching, EndsWhileTheChainHasNewerBlocksOrOneWaitsForTheDisk) {
  block();
  watch.ledger_behind();
  EXPECT_FALSE(watch.watching(now()));
  block();
  watch.block_waiting_since(network.time());
  run(4s);
  EXPECT_TRUE(watch.watching(now()));
  run(1s);
  EXPECT_FALSE(watch.watching(now()));
}

TEST_F(Watching, OutlastsOneSilentPeerOfThreeAndEndsWithinThreeSecondsOfTheSecond) {
  block();
  links[0]->back.frozen = true;
  run(1s);
  links[1]->back.frozen = true;
  EXPECT_TRUE(watch.watching(now()));
  run(3s);
  EXPECT_FALSE(watch.watching(now()));
}

TEST_F(Watching, NeedsABlockThatCameAfterTheNodeWasReadyAgain) {
  block();
  for (TestLink* link : links) network.hang_up(*link);
  const Time came_at = network.time();
  run(1s);
  for (TestNode* hub : hubs) network.dial(shop, *hub);
  run(kSettle);
  ASSERT_TRUE(shop.relay->ready(now()));
  watch.block_taken(now(), came_at);
  EXPECT_FALSE(watch.watching(now()));
  block();
  EXPECT_TRUE(watch.watching(now()));
}

TEST_F(Watching, IsOverAtTheFirstQuestionAfterAFreeze) {
  block();
  EXPECT_FALSE(watch.watching({network.time() + 3s, now().minute}));
}

TEST_F(Watching, EndsWhenThePoolHasNoRoomForARival) {
  block();
  for (const RawTx& raw : spends(1, 1, 100)) network.submit(*hubs[0], raw);
  network.dial(*hubs[0], *hubs[1]);
  run(kSettle);
  block();
  EXPECT_TRUE(shop.relay->policy().covered(sale.id()));
  EXPECT_FALSE(watch.watching(now()));
}

}  // namespace
}  // namespace larkspur::testing
