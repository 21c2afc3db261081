// The payments that a gateway takes from wallets with no node: relay/guests/guest_payments.hpp.
#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

// It has two quiet hops of its own. They and its peers swallow stems.
struct WatchedGateway : Watched {
  static Settings hosting(Settings settings) {
    settings.takes_guests = true;
    return settings;
  }
  explicit WatchedGateway(const Settings& settings = listening()) : Watched(hosting(settings)) {
    node.relay->expect_hops(2);
    for (const std::uint64_t address : {101, 102}) {
      hops.push_back(&network.script(node, Direction::kOutbound, address, true, wire::kQuiet));
      network.say(*hops.back(), wire::KeepAlive{});
    }
    network.run(kSettle);
  }
  std::optional<Refusal> take(const RawTx& raw) {
    return node.relay->submit_for_guest(network.now(node), raw);
  }

  std::vector<TestLink*> hops;
};

TEST(Guests, APaymentLeavesOnlyOnceItIsOnDiskAndThenLikeAStemOfItsSender) {
  WatchedGateway world;
  world.node.disk_works = false;
  ASSERT_EQ(world.take(kSecret), std::nullopt);
  world.network.run(2s);
  EXPECT_TRUE(world.given(kSecret).empty());

  world.node.disk_works = true;
  EXPECT_LT(world.await_fluff(kSecret), 1s);
  world.network.say(*world.peers.back(), wire::Stem{{payment(2)}, 1});
  world.network.run(kPromised);
  ASSERT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_EQ(stemmed_to(world.peers, kSecret), stemmed_to(world.peers, payment(2)));
  EXPECT_EQ(hops_after(*stemmed_to(world.peers, kSecret).front(), kSecret), 0);
  EXPECT_TRUE(stemmed_to(world.hops, kSecret).empty());
  EXPECT_TRUE(world.node.guests.empty());
}

TEST(Guests, OneThatComesBackIsNotLaunched) {
  WatchedGateway world;
  ASSERT_EQ(world.take(kSecret), std::nullopt);
  world.network.run(100ms);
  world.bring_back(kSecret);
  world.network.run(kPromised);
  EXPECT_EQ(world.given(kSecret).size(), 1);
  EXPECT_TRUE(world.node.guests.empty());
}

TEST(Guests, AfterARestartAPaymentTakesTheSameWayAgain) {
  WatchedGateway world;
  ASSERT_EQ(world.take(kSecret), std::nullopt);
  world.network.run(100ms);
  const std::size_t next_hop = world.index_of(stemmed_to(world.peers, kSecret).at(0));
  world.restart();
  world.await_fluff(kSecret, kPromised);
  EXPECT_EQ(world.index_of(stemmed_to(world.peers, kSecret).at(0)), next_hop);
}

TEST(Guests, CopiesRivalsAndFurtherSpendsAreJudgedAlikeWhateverTheNodeHolds) {
  const auto answers_if = [](const std::function<void(WatchedGateway&, const RawTx&)>& hold) {
    WatchedGateway world(chained());
    world.network.settle(world.node, funding(7, 1500));
    for (std::uint64_t rival = 0; rival < tuning::kMostOwnRivals; ++rival) hold(world, spend(7, 0, rival));
    world.network.run(50ms);
    EXPECT_FALSE(world.node.has(spend(7, 0)));
    const RawTx too_dear = make({.payer = 7, .amount = 2000, .fee = 300});
    return std::vector{world.take(spend(7, 0)), world.take(spend(7, 0, 99)), world.take(spend(7, 1)),
                       world.take(too_dear)};
  };
  const auto usual = answers_if([](WatchedGateway&, const RawTx&) {});
  EXPECT_EQ(usual, (decltype(usual){std::nullopt, std::nullopt, std::nullopt, kUnfunded}));
  EXPECT_EQ(usual, answers_if([](WatchedGateway& world, const RawTx& raw) {
              std::ignore = world.network.submit(world.node, raw);
            }));
  EXPECT_EQ(usual, answers_if([](WatchedGateway& world, const RawTx& raw) {
              world.network.say(*world.peers.back(), wire::Stem{{raw}, 2});
            }));
  EXPECT_EQ(usual, answers_if([](WatchedGateway& world, const RawTx& raw) { world.take(raw); }));
}

TEST(Guests, TheyAreServedWhileTheNodesOwnHopsAreAway) {
  WatchedGateway world;
  for (TestLink* hop : world.hops) world.network.hang_up(*hop);
  world.network.run(1s);
  ASSERT_EQ(world.take(kSecret), std::nullopt);
  EXPECT_LT(world.await_fluff(kSecret), 1s);
}

TEST(Guests, WhatItsSenderCannotAffordIsKeptUntilABlockPaysForIt) {
  WatchedGateway world(chained());
  world.network.settle(world.node, funding(7, 1500));
  for (const RawTx& raw : spends(7, 0, 3)) ASSERT_EQ(world.take(raw), std::nullopt);
  world.network.run(kPromised);
  EXPECT_FALSE(world.node.has(spend(7, 2)));
  EXPECT_EQ(world.node.guests.size(), 1);
  world.network.settle(world.node, funding(7, 3000));
  world.await_fluff(spend(7, 2), kPromised);
}

TEST(Guests, OneThatTheOutboxHasGivenUpIsNotSentWhenTheClockGoesBack) {
  WatchedGateway world;
  world.node.clock_error = 600;
  world.node.relay->restore_for_guest(world.network.now(world.node), Transaction::checked_earlier(kSecret));
  world.node.relay->give_up(std::array{kSecret.id()});
  world.node.clock_error = 0;
  world.network.run(kPromised);
  EXPECT_TRUE(world.given(kSecret).empty());
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(Guests, CheatsWhoFillTheShelfHaveOnlyTheirOwnSurplusRefused) {
  WatchedGateway world(chained());
  for (const std::uint64_t payer : {7, 8, 9}) world.network.settle(world.node, funding(payer, 2500));
  for (const RawTx& raw : spends(7, 0, (2 * tuning::kMostShelved) + 100))
    ASSERT_EQ(world.take(raw), std::nullopt);
  world.network.run(3s);
  for (const RawTx& raw : {spend(8, 0), spend(8, 1), spend(8, 1), spend(9, 0), spend(9, 0, 1)})
    EXPECT_EQ(world.take(raw), std::nullopt);
  for (const RawTx& raw : {spend(8, 2), spend(9, 0, 2)})
    EXPECT_EQ(world.take(raw), Refusal(Busy::kQueueFull));
}

TEST(Guests, PaymentsThatTheChainHasReplacedCannotCrowdOutNewOnes) {
  WatchedGateway world(chained());
  world.network.settle(world.node, funding(7, 2500));
  const std::size_t most = tuning::kMostOwnPayments + tuning::kMostShelved;
  for (const RawTx& raw : spends(7, 0, most)) ASSERT_EQ(world.take(raw), std::nullopt);
  EXPECT_EQ(world.take(spend(7, most)), Refusal(Busy::kQueueFull));
  world.node.disk_works = false;
  world.network.settle(world.node, funding(7, 2500, most));
  world.node.disk_works = true;
  world.network.run(100ms);
  EXPECT_EQ(world.take(spend(7, most)), std::nullopt);
}

}  // namespace
}  // namespace larkspur::testing
