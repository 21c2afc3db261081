#include <gtest/gtest-spi.h>

#include "chain/account_policy.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Settlement, AWalletMustPayTheLeastFeeAndCoverItsPoolAndItsStemsTogether) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  EXPECT_EQ(answer(network, node, spend(1, 0)), "unfunded");
  network.settle(node, funding(1, 2999));
  EXPECT_EQ(answer(network, node, make({.payer = 1, .fee = 299})), "fee-too-low");
  network.inject(node, {spend(1, 0)});
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
  EXPECT_EQ(answer(network, node, spend(1, 2)), "unfunded");
  EXPECT_EQ(answer(network, node, spend(1, 1, 1)), "after-sync") << "a stem's nonce is paid for once";
  network.settle(node, funding(1, 3000));
  EXPECT_EQ(answer(network, node, spend(1, 2)), "after-sync");
}

TEST(Settlement, ARepeatOfAConfirmedPaymentIsNotChargedAgain) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, confirming({spend(1, 0)}, funding(1, 1000, 1)));
  EXPECT_EQ(answer(network, node, spend(1, 0)), "after-sync");
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
  EXPECT_EQ(answer(network, node, spend(1, 2)), "unfunded");
}

TEST(Settlement, AStemIsChargedAgainAsSoonAsTheBlockThatSettledItIsDropped) {
  for (const RawTx& confirmed : {spend(1, 0), spend(1, 0, 1)}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, 1000));
    EXPECT_EQ(answer(network, node, spend(1, 0)), "after-sync");
    network.settle(node, confirming({confirmed}, funding(1, 0, 1)));
    network.drop_blocks(node, 1);
    EXPECT_EQ(answer(network, node, spend(1, 1)), "unfunded");
  }
}

TEST(Settlement, APayerAtItsCapWaitsForABlockAndOthersDoNot) {
  TestNetwork network;
  Settings settings = chained();
  settings.sender_cap = 3000;
  TestNode& node = network.add(settings);
  for (const std::uint64_t payer : {1, 2}) network.settle(node, funding(payer, kRich));
  network.inject(node, spends(1, 0, 20));
  EXPECT_EQ(node.pool.count(), 10);
  EXPECT_EQ(answer(network, node, spend(1, 30)), "queue-full");
  EXPECT_EQ(answer(network, node, spend(2, 0)), "after-sync");
  network.settle(node, confirming({spend(1, 0)}, funding(1, kRich, 1)));
  EXPECT_EQ(answer(network, node, spend(1, 30)), "after-sync");
}

TEST(Settlement, APayerEarnsItsCapAgainWithEach512ConfirmedPaymentsUpToEightTimes) {
  for (const auto& [next_nonce, open] : std::map<std::uint64_t, std::uint64_t>{
           {511, 10}, {512, 20}, {1535, 30}, {3584, 80}, {1'000'000, 80}}) {
    TestNetwork network;
    Settings settings = chained();
    settings.sender_cap = 3000;
    TestNode& node = network.add(settings);
    network.settle(node, funding(1, kRich, next_nonce));
    network.inject(node, spends(1, next_nonce, open - 1));
    EXPECT_EQ(node.pool.count(), open - 1);
    EXPECT_EQ(answer(network, node, spend(1, next_nonce + open - 1)), "after-sync") << next_nonce;
    EXPECT_EQ(answer(network, node, spend(1, next_nonce + open)), "queue-full") << next_nonce;
  }
}

TEST(Settlement, WhatIsUnfundedOrUnderpaidIsNeitherTakenNorPassedOnAsAStem) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening()));
  network.settle(node, funding(1, kRich));
  const auto peers = network.scripts(node, kOutbound, 3);
  const std::vector<RawTx> spam{spend(2, 0), make({.payer = 1, .fee = 299})};
  network.say(*peers[0], wire::Stem{{spam[0], spam[1], spend(1, 5)}, 1});
  network.say(*peers[0], wire::Bodies{spam});
  network.run(kPromised);
  EXPECT_EQ(stemmed_to(peers, spend(1, 5)).size(), 1);
  for (const RawTx& raw : spam) EXPECT_TRUE(stemmed_to(peers, raw).empty() && !node.has(raw));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Settlement, UnfundedSpamCountsAgainstItsOwnLink) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening()));
  network.settle(node, funding(1, kRich));
  const auto peers = network.scripts(node, kInbound, 2);
  for (std::uint64_t nonce = 0; nonce < 200; ++nonce) {
    network.say(*peers[0], wire::Bodies{{spend(2 + nonce, 0)}});
    network.say(*peers[1], wire::Bodies{{spend(1, nonce)}});
  }
  network.run(std::chrono::milliseconds(300));
  EXPECT_EQ(node.pool.count(), 200);
  EXPECT_TRUE(node.relay->wasteful(peers[0]->near_id));
  EXPECT_FALSE(node.relay->wasteful(peers[1]->near_id));
}

TEST(Settlement, ConfirmedAndReplacedSpendsLeaveAndNeverComeBack) {
  for (const Settings& settings : {listening(), chained()}) {
    TestNetwork network;
    TestNode& node = network.add(settings);
    network.settle(node, funding(1, kRich));
    network.inject(node, {spend(1, 0), spend(1, 5), spend(1, 5, 1), spend(1, 6)});
    network.settle(node, confirming({spend(1, 5, 1)}, funding(1, kRich, 1)));
    EXPECT_EQ(fate(node, spend(1, 0)), Fate::kReplaced) << "by the next nonce";
    EXPECT_EQ(fate(node, spend(1, 5)), Fate::kReplaced) << "by its rival";
    EXPECT_EQ(fate(node, spend(1, 5, 1)), Fate::kConfirmed);
    network.restart(node);
    network.inject(node, {spend(1, 0), spend(1, 0, 1), spend(1, 5), spend(1, 5, 1), spend(1, 5, 2)});
    EXPECT_EQ(node.pool.end(), 4);
    EXPECT_EQ(node.pool.bytes(), 300);
    EXPECT_EQ(answer(network, node, spend(1, 5, 1)), "durable");
    EXPECT_EQ(answer(network, node, spend(1, 0, 1)), "conflict");
  }
}

TEST(Settlement, APaymentThatArrivesAfterItsBlockJoinsTheLogSettledAndReplacesItsRival) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {spend(1, 0), spend(1, 0, 1)});
  network.settle(node, confirming({spend(1, 0, 2)}));
  network.inject(node, {spend(1, 0, 2)});
  EXPECT_EQ(fate(node, spend(1, 0, 2)), Fate::kConfirmed);
  EXPECT_EQ(node.pool.count(), 0);
}

TEST(Settlement, ABlockReplacesSpendsThatWereLeftUnsortedOnAnOpenLedger) {
  TestNetwork network;
  TestNode& node = network.add(listening(), spends(1, 2, 10'000));
  network.settle(node, funding(1, kRich));
  network.run(1s);  // so large a pool is taken in steps
  network.inject(node, {spend(1, 1), spend(1, 0)});
  network.settle(node, funding(1, kRich, 1));
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kReplaced);
  EXPECT_EQ(fate(node, spend(1, 1)), Fate::kOpen);
}

TEST(Settlement, ARestartSettlesWhatTheLedgerHasAndThePoolForgot) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {spend(1, 0), spend(2, 0), spend(2, 0, 1), spend(3, 0)});
  node.ledger.take(confirming({spend(2, 0, 1)}, funding(1, 0, 1)));
  network.restart(node);
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kReplaced);
  EXPECT_EQ(fate(node, spend(2, 0)), Fate::kReplaced);
  EXPECT_EQ(fate(node, spend(2, 0, 1)), Fate::kConfirmed);
  EXPECT_EQ(fate(node, spend(3, 0)), Fate::kOpen);
}

TEST(Settlement, ExpiryGivesAPayerItsFundsBack) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 1000));
  network.inject(node, {make({.expiry = kToday + 1, .payer = 1, .fee = 300})});
  EXPECT_EQ(answer(network, node, spend(1, 1)), "unfunded");
  network.run(61s);
  EXPECT_EQ(answer(network, node, spend(1, 1)), "after-sync");
}

TEST(Settlement, AnOwnPaymentThatTheChainSettlesIsShownOnlyToTheFirstHopAndIsKeptUntilItExpires) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const auto peers = network.scripts(node, kOutbound, 3);
  for (const RawTx& raw : spends(1, 0, 2)) network.submit(node, raw);
  network.run(1500ms);
  ASSERT_EQ(node.outbox.size(), 2);
  network.settle(node, confirming({spend(1, 1)}, funding(1, 0, 2)));
  network.run(kPromised);
  EXPECT_EQ(fate(node, spend(1, 1)), Fate::kConfirmed);
  EXPECT_TRUE(node.outbox.contains(spend(1, 0).id())) << "a reorganisation may yet free its nonce";
  const auto given_confirmed = [&](const TestLink* peer) { return peer->out.fluffed(spend(1, 1)); };
  EXPECT_EQ(std::ranges::count_if(peers, given_confirmed), 1);
  for (TestLink* peer : peers) EXPECT_FALSE(peer->out.fluffed(spend(1, 0)));

  // The first hop is whichever peer the next payment goes to.
  network.submit(node, spend(2, 0));
  ASSERT_TRUE(network.run_until([&] { return !stemmed_to(peers, spend(2, 0)).empty(); }, kPromised));
  EXPECT_TRUE(given_confirmed(stemmed_to(peers, spend(2, 0)).front()));
  for (TestLink* peer : peers) network.hang_up(*peer);
  network.run(30min);
  EXPECT_TRUE(node.relay->lapsed(spend(1, 0).id()));
  network.run(40min + 2s);
  EXPECT_TRUE(node.outbox.empty());
  EXPECT_EQ(node.pool.end(), 1);
}

TEST(Settlement, AnOwnPaymentThatOnlyABlockHasShownHasNoWitnessUntilAPeerHoldsIt) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.submit(node, spend(1, 0));
  network.run(1s);
  network.settle(node, confirming({spend(1, 0)}));
  network.run(kPromised);
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kConfirmed);
  EXPECT_TRUE(node.outbox.empty()) << "so waiting costs nothing";
  network.drop_blocks(node, 1);
  network.run(kPromised);
  ASSERT_EQ(fate(node, spend(1, 0)), Fate::kOpen);
  EXPECT_FALSE(node.relay->witnessed(spend(1, 0).id()));
  TestNode& hub = network.add(listening());
  network.dial(node, hub);
  network.run(kPromised);
  EXPECT_TRUE(hub.has(spend(1, 0)));
  EXPECT_TRUE(node.relay->witnessed(spend(1, 0).id()));
}

TEST(Settlement, BlocksHeardAtDifferentMomentsUpsetNoTally) {
  TestNetwork network;
  TestNode& hub = network.add(listening());
  TestNode& shop = network.add(home());
  const TestLink& link = network.dial(shop, hub);
  network.run(kSettle);
  for (std::uint64_t round = 0; round < 20; ++round) {
    const auto batch = spends(1, 10 * round, 10);
    network.inject(hub, batch);
    network.settle(round % 2 == 0 ? hub : shop, confirming(batch));
    network.run(700ms);
    network.settle(round % 2 == 0 ? shop : hub, confirming(batch));
  }
  network.run(kSettle);
  EXPECT_TRUE(shop.has(spends(1, 0, 200)));
  EXPECT_EQ(shop.pool.count(), 0);
  EXPECT_TRUE(link.out.all<wire::Itemize>().empty());
}

TEST(Settlement, CatchUpHandsOnNeitherWhatIsSettledNorWhatItsPayerCanNoLongerPay) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  network.inject(node, spends(1, 0, 7));
  network.settle(node, confirming({spend(1, 0)}, funding(1, 2000, 1)));
  network.run(kSettle);
  for (const std::size_t expected : {2, 3}) {
    TestNode& newcomer = network.add(home());
    network.dial(newcomer, node);
    network.run(kSettle);
    EXPECT_EQ(newcomer.pool.end(), expected);
    EXPECT_TRUE(newcomer.has(spends(1, 1, expected)));
    network.settle(node, funding(1, 3000, 1));
  }
}

TEST(Fees, TheLeastFeeRisesOnlyAboveHalfBindsOnlyWalletsAndFallsWithABlock) {
  TestNetwork network;
  Settings settings = listening();
  settings.pool_bytes = 10'000 * 300;
  TestNode& node = network.add(settings, payments(0, 5000));
  EXPECT_EQ(answer(network, node, payment(9000)), "after-sync");
  std::set<std::uint64_t> fees;
  for (const RawTx& raw : payments(5000, 300)) {
    network.inject(node, {raw});
    EXPECT_GE(AccountPolicy::of(node.relay->policy()).min_fee(), fees.empty() ? 0 : *fees.rbegin());
    fees.insert(AccountPolicy::of(node.relay->policy()).min_fee());
  }
  EXPECT_EQ(fees, (std::set<std::uint64_t>{0, 2, 4, 8, 16, 32, 64, 128, 256}));
  EXPECT_EQ(node.pool.count(), 5300);
  EXPECT_EQ(answer(network, node, make({.nonce = 9001, .fee = 256 * 300 - 1})), "fee-too-low");
  EXPECT_EQ(answer(network, node, make({.nonce = 9001, .fee = 256 * 300})), "after-sync");
  network.settle(node, confirming(payments(0, 300)));
  EXPECT_EQ(AccountPolicy::of(node.relay->policy()).min_fee(), 0);
}

TEST(Settlement, APayerThatChokesTheUploadGetsNoOtherPayerRefused) {
  TestNetwork network;
  TestNode& node = network.add(home());
  for (TestLink* peer : network.scripts(node, kOutbound, 8)) peer->out.bytes_per_second = 30'000;
  std::uint64_t nonce = 0;
  const auto flood = [&] { return answer(network, node, spend(1, ++nonce)) == "queue-full"; };
  ASSERT_TRUE(network.run_until(flood, 20s));
  EXPECT_EQ(answer(network, node, spend(2, 0)), "after-sync");
}

TEST(Settlement, PayersThatChokeTheUploadTogetherGetOthersRefusedToo) {
  TestNetwork network;
  TestNode& node = network.add(home());
  for (TestLink* peer : network.scripts(node, kOutbound, 8)) peer->out.bytes_per_second = 30'000;
  std::uint64_t count = 0;
  const auto flood = [&] {
    ++count;
    return answer(network, node, spend(1 + count % 3, count / 3)) == "queue-full";
  };
  ASSERT_TRUE(network.run_until(flood, 20s));
  EXPECT_EQ(answer(network, node, spend(9, 0)), "queue-full");
}

TEST(Settlement, APayerWithLittleOnItsWayLetsNoOtherPastTheOverloadCap) {
  Settings settings = listening();
  settings.overload_per_second = 100;
  TestNetwork network;
  TestNode& node = network.add(settings);
  TestLink& peer = network.script(node, kOutbound, 0, true, wire::kPulses);
  for (std::uint64_t step = 0; answer(network, node, spend(1, step)) != "queue-full"; ++step) {
    ASSERT_LT(step, 3000);
    network.run(10ms);
    network.say(peer, wire::Pulse{.rate = 600, .lag = 50});
    network.say(peer, wire::Bodies{spends(100 + step, 0, 5)});
    network.say(peer, wire::Bodies{{spend(1, step)}});
  }
  EXPECT_EQ(answer(network, node, spend(2, 0)), "queue-full");
}

}  // namespace
}  // namespace larkspur::testing
