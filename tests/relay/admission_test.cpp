#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Admission, EachInvalidTransactionIsRefusedWithItsCodeAndLeavesNoTrace) {
  TestNetwork network;
  TestNode& node = network.add(home());
  node.take_actions();
  EXPECT_EQ(answer(network, node, larkspur_tx(Bytes{})), "malformed");
  EXPECT_EQ(answer(network, node, make({.size = layout::kMaxSize + 1})), "too-large");
  EXPECT_EQ(answer(network, node, make({.network = Network::kTest})), "wrong-network");
  EXPECT_EQ(answer(network, node, make({.signed_well = false})), "bad-signature");
  EXPECT_EQ(answer(network, node, make({.expiry = kToday + 4})), "bad-expiry");
  EXPECT_EQ(answer(network, node, make({.expiry = kToday + 61})), "bad-expiry");
  EXPECT_FALSE(node.relay->poll_action());
  EXPECT_EQ(answer(network, node, make({.nonce = 1, .expiry = kToday + 5})), "after-sync");
  EXPECT_EQ(answer(network, node, make({.nonce = 2, .expiry = kToday + 60})), "after-sync");
}

TEST(Admission, AConflictWithThePoolIsRefusedFromAWalletButTakenFromAPeer) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {payment(1)});
  const RawTx rival = make({.nonce = 1, .memo = 1});
  EXPECT_EQ(answer(network, node, rival), "conflict");
  network.inject(node, {rival});
  EXPECT_TRUE(node.has({payment(1), rival}));
}

TEST(Admission, NothingIsAcknowledgedOrSentBeforeTheSyncAndARepeatIsSavedOnce) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const auto peers = network.scripts(node, kOutbound, 4);
  node.disk_works = false;
  for (int repeat = 0; repeat < 3; ++repeat) {
    EXPECT_EQ(answer(network, node, payment(1)), "after-sync");
    network.run(kPromised);
  }
  EXPECT_EQ(node.unsynced.size(), 1);
  EXPECT_TRUE(node.acknowledged.empty());
  EXPECT_TRUE(stemmed_to(peers, payment(1)).empty());
  EXPECT_FALSE(node.relay->relaying(payment(1).id()));

  node.disk_works = true;
  network.run(10ms);
  EXPECT_EQ(answer(network, node, payment(1)), "durable");
  network.run(10ms);
  EXPECT_EQ(node.acknowledged, std::multiset{payment(1).id()});
  EXPECT_EQ(stemmed_to(peers, payment(1)).at(0)->out.all<wire::Stem>().size(), 1);
  EXPECT_TRUE(node.relay->relaying(payment(1).id()));
}

TEST(Admission, WhatThePoolHasFromAPeerIsAcknowledgedOnceThePoolIsSynced) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  node.disk_works = false;
  network.inject(node, {payment(1)});
  EXPECT_EQ(answer(network, node, payment(1)), "after-sync");
  network.run(1s);
  EXPECT_TRUE(node.acknowledged.empty());
  node.disk_works = true;
  network.run(1ms);
  EXPECT_EQ(node.acknowledged, std::multiset{payment(1).id()});
  EXPECT_EQ(answer(network, node, payment(1)), "durable");
  EXPECT_TRUE(node.outbox.empty());
}

TEST(Admission, ARepeatIsAcknowledgedEvenWhenTooNearItsExpiryForANewOne) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const RawTx raw = make({.expiry = kToday + 5});
  network.submit(node, raw);
  network.run(2min);
  EXPECT_EQ(answer(network, node, raw), "durable");
}

TEST(Admission, AFailedDiskRefusesAllButWhatIsAlreadyDurable) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.submit(node, payment(1));
  network.run(1ms);
  network.submit(node, payment(2));
  node.relay->disk_failed();
  EXPECT_EQ(answer(network, node, payment(1)), "durable");
  EXPECT_EQ(answer(network, node, payment(2)), "disk-failed");
  EXPECT_EQ(answer(network, node, payment(3)), "disk-failed");
}

TEST(Admission, ANodeWhoseDiskHasFailedIsNotReady) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.dial(node, network.add(listening()));
  network.run(kSettle);
  ASSERT_TRUE(node.relay->status(network.now(node)).ready);
  node.relay->disk_failed();
  EXPECT_FALSE(node.relay->status(network.now(node)).ready);
  EXPECT_FALSE(node.relay->keeps_up(network.now(node)));
}

TEST(Admission, WhileTheDiskLagsWalletsAreAnsweredAndPeersPaymentsAreLeftForLater) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    TestNode& node = network.add(settings);
    TestNode& peer = network.add(listening());
    network.dial(node, peer);
    network.run(kSettle);
    node.pool.disk_lags = true;
    network.inject(peer, payments(1, 50));
    EXPECT_EQ(answer(network, node, payment(51)), "after-sync");
    network.run(12s);
    EXPECT_EQ(node.pool.end(), 0);
    EXPECT_FALSE(node.relay->status(network.now(node)).ready);
    node.pool.disk_lags = false;
    EXPECT_TRUE(
        network.run_until([&] { return node.has(payments(1, 51)) && peer.has(payment(51)); }, kPromised));
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(Admission, APoolThatHasLostEntriesTakesNothingThatMayBeOneAndOpensOnceTheyHaveExpired) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    TestNode& node = network.add(settings);
    TestNode& peer = network.add(listening());
    network.dial(node, peer);
    network.run(kSettle);
    node.pool.damaged_through = kToday + 7;
    const RawTx confirmed = make({.nonce = 100, .expiry = kToday + 7});
    network.settle(node, {.height = 1, .confirmed = {confirmed.id()}});
    network.inject(peer, {confirmed, make({.nonce = 101, .expiry = kToday + 7}), payment(1)});
    EXPECT_EQ(answer(network, node, payment(2)), "pool-full");
    network.run(5min);
    EXPECT_EQ(node.pool.end(), 0);
    EXPECT_FALSE(node.relay->status(network.now(node)).ready);
    network.run(2min + kPromised);
    EXPECT_EQ(node.pool.end(), 1);
    EXPECT_TRUE(node.has(payment(1)));
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(Admission, APeerIsNotDroppedForAnswersThatComeAfterTheDiskHasBegunToLag) {
  TestNetwork network;
  constexpr std::uint64_t kCount = 30'000;
  std::vector<RawTx> backlog;
  for (std::uint64_t nonce = 0; nonce < kCount; ++nonce)
    backlog.push_back(make({.nonce = nonce, .size = 1024}));
  TestNode& node = network.add(home());
  TestLink& link = network.dial(node, network.add(listening(), backlog));
  link.out.latency = link.back.latency = 100us;
  link.back.tamper = [&](wire::Message&) {
    node.pool.disk_lags = node.pool.end() >= kCount / 3 && network.time() < Time{10s};
    return true;
  };
  network.run(9s);
  ASSERT_LT(node.pool.end(), kCount / 2);
  EXPECT_TRUE(network.nobody_was_dropped());
  EXPECT_TRUE(network.run_until([&] { return node.pool.end() == kCount; }, kPromised));
}

TEST(Admission, APeerCannotRepeatAnAnswerForEverWhileTheDiskLags) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.run(1s);
  const RawTx body = make({.nonce = 1, .size = 1024});
  network.say(link, unasked(link, {body}));
  network.run(100ms);
  ASSERT_TRUE(link.out.carried<wire::Request>(body));
  node.pool.disk_lags = true;
  for (int message = 0; message < 2000 && link.open; ++message) {
    network.say(link, wire::Bodies{std::vector(10, body)});
    network.run(1ms);
  }
  EXPECT_EQ(link.dropped, Drop::Why::kUnwanted);
}

TEST(Admission, WalletsAreRefusedOnAShortDiskWhilePeersStillFit) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  node.pool.disk_is_short = true;
  EXPECT_EQ(answer(network, node, payment(1)), "pool-full");
  network.inject(node, {payment(2)});
  EXPECT_TRUE(node.has(payment(2)));
}

TEST(Admission, WalletsAreRefusedWhilePeersStillFitAndNothingIsEvicted) {
  TestNetwork network;
  Settings settings = listening();
  settings.pool_bytes = 1000 * 300;
  TestNode& node = network.add(settings, payments(0, 531));  // just past half
  node.disk_works = false;
  EXPECT_EQ(answer(network, node, make({.nonce = 5000, .fee = 256 * 300})), "after-sync");
  network.inject(node, payments(531, 1));
  EXPECT_EQ(answer(network, node, payment(5001)), "pool-full");
  network.inject(node, payments(532, 1000));
  EXPECT_TRUE(node.has(payments(0, 990)));
  EXPECT_LE(node.pool.bytes(), settings.pool_bytes);
  network.dial(node, network.add(listening(), payments(0, 1532)));
  network.run(kPromised);
  EXPECT_TRUE(node.relay->status(network.now(node)).behind);
}

TEST(Admission, WhatWasRefusedForLackOfRoomIsFetchedOnceThereIsRoom) {
  for (Settings settings : {home(), listening()}) {
    TestNetwork network;
    settings.pool_bytes = 100 * 300;
    std::vector<RawTx> brief;
    while (brief.size() < 98) brief.push_back(make({.nonce = brief.size(), .expiry = kToday + 1}));
    TestNode& full = network.add(settings, brief);
    TestNode& peer = network.add(listening(), brief);
    network.dial(full, peer);
    network.run(kSettle);
    network.inject(peer, payments(1000, 50));
    network.run(kPromised);
    EXPECT_EQ(full.pool.count(), 98);
    EXPECT_TRUE(network.run_until([&] { return full.has(payments(1000, 50)); }, 50s));
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(Admission, OwnPaymentsThatCannotLeaveFillTheQueueBeforeTheyCouldOverfillThePool) {
  TestNetwork network;
  Settings settings = home();
  settings.pool_bytes = 1000 * 300;
  TestNode& node = network.add(settings);
  std::uint64_t taken = 0;
  while (taken < 1000 && network.submit(node, payment(taken))) ++taken;
  EXPECT_EQ(answer(network, node, payment(taken)), "queue-full");
  EXPECT_GE(taken, 500);
  network.run(1s);
  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  EXPECT_TRUE(
      network.run_until([&] { return peer.has(payments(0, taken)) && node.outbox.empty(); }, kPromised));
}

TEST(Admission, NothingIsRefusedWhileALinkWorksOffWhatPiledUpInAStandstill) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& link = network.script(node, kOutbound);
  network.run(kSettle);
  link.out.bytes_per_second = 120'000;
  const Time thaw = network.time() + 1700ms;
  std::set<std::string> answers;
  for (std::uint64_t nonce = 0; nonce < 1200; ++nonce, network.run(5ms)) {
    link.out.frozen = network.time() < thaw;
    answers.insert(answer(network, node, payment(nonce)));
  }
  EXPECT_EQ(answers, std::set<std::string>{"after-sync"});
}

TEST(Admission, WalletsAreRefusedWhenTheUploadCannotCarryThemButNotForAFrozenPeer) {
  for (const bool frozen : {false, true}) {
    TestNetwork network;
    TestNode& node = network.add(home());
    TestLink& link = network.script(node, kOutbound);
    network.run(kSettle);
    link.out.frozen = frozen;
    link.out.bytes_per_second = 30'000;
    std::set<std::string> answers;
    for (std::uint64_t nonce = 0; nonce < 2000; ++nonce, network.run(2ms))
      answers.insert(answer(network, node, payment(nonce)));
    EXPECT_EQ(answers.contains("queue-full"), !frozen);
  }
}

TEST(Admission, AFullNodeSiftsOnceAndLaterFetchesWhatWasPushedToIt) {
  TestNetwork network;
  Settings settings = listening();
  settings.pool_bytes = 10 * 300;
  std::vector<RawTx> brief;
  while (brief.size() < 8) brief.push_back(make({.nonce = brief.size(), .expiry = kToday + 1}));
  TestNode& node = network.add(settings);
  TestLink& link = network.script(node, kOutbound);
  link.hears = [&](const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message)) network.say(link, wire::Tally{});
  };
  const auto catch_ups = [&] {
    return std::ranges::count_if(link.out.all<wire::GetTally>(), &wire::GetTally::whole);
  };
  network.run(1s);
  network.inject(node, brief);
  network.run(1s);
  network.say(link, wire::Bodies{{payment(100)}});
  network.run(kPromised);
  ASSERT_FALSE(node.has(payment(100)));
  EXPECT_EQ(catch_ups(), 2);
  network.run(1min);
  EXPECT_EQ(catch_ups(), 3);
}

TEST(Admission, OnlySoManyOwnPaymentsWaitAtOnceAndOnlyAFewOfThemForOneNonce) {
  TestNetwork network;
  TestNode& node = network.add(home());
  std::uint64_t taken = 0;
  while (taken < 100 && network.submit(node, make({.memo = taken}))) ++taken;
  EXPECT_EQ(taken, tuning::kMostOwnRivals);
  while (taken < 100'000 && network.submit(node, make({.payer = taken}))) ++taken;
  EXPECT_EQ(taken, tuning::kMostOwnPayments);
}

TEST(Admission, AConfirmedPaymentIsAcknowledgedThoughTheOutboxIsFull) {
  TestNetwork network;
  TestNode& node = network.add(home());
  std::uint64_t payer = 1;
  while (network.submit(node, make({.payer = payer}))) ++payer;
  const RawTx paid = make({.payer = payer});
  network.settle(node, {.confirmed = {paid.id()}});
  EXPECT_EQ(answer(network, node, paid), "after-sync");
  EXPECT_EQ(answer(network, node, make({.payer = payer + 1})), "queue-full");
}

TEST(Admission, OneSlowPeerAmongSeveralGetsNoWalletRefused) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& first_hop = network.script(node, kOutbound);
  network.run(kSettle);
  network.submit(node, payment(0));
  network.run(10ms);
  first_hop.out.bytes_per_second = 30'000;
  network.scripts(node, kOutbound, 7);
  for (std::uint64_t nonce = 1; nonce < 1750; ++nonce, network.run(2ms))
    ASSERT_EQ(answer(network, node, payment(nonce)), "after-sync");
}

TEST(Admission, ASlowPeerThatThenFreezesGetsNoMoreWalletsRefused) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& link = network.script(node, kOutbound);
  network.run(kSettle);
  link.out.bytes_per_second = 30'000;
  std::uint64_t nonce = 0;
  while (nonce < 2000 && network.submit(node, payment(nonce++))) network.run(2ms);
  ASSERT_LT(nonce, 2000);
  link.out.frozen = true;
  network.run(2s);
  EXPECT_EQ(answer(network, node, payment(nonce)), "after-sync");
}

}  // namespace
}  // namespace larkspur::testing
