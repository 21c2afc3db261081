#include "relay/admission/agreed_clock.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

TEST(Expiry, ATransactionLeavesAsItsMinuteBeginsAndNeverComesBack) {
  TestNetwork network;
  const RawTx brief = make({.expiry = kToday + 1});
  Settings settings = listening();
  settings.clock_probation = 10min;
  TestNode& node = network.add(settings, {brief, payment(1)});
  network.run(59s);
  EXPECT_TRUE(node.has(brief));
  network.run(2s);
  EXPECT_FALSE(node.has(brief));
  network.run(node.settings.clock_probation);

  node.clock_error = -20;
  network.restart(node);
  network.inject(node, {brief});
  EXPECT_EQ(network.submit(node, brief).error(), Refusal{Invalid::kBadExpiry});
  EXPECT_EQ(node.pool.end(), 2);
  EXPECT_TRUE(node.has(payment(1)));
}

TEST(Expiry, WhatExpiresOnProbationIsNotDeliveredAgainWhenTheClockGoesBack) {
  for (const bool restarts : {false, true}) {
    TestNetwork network;
    const RawTx brief = make({.expiry = kToday + 1});
    TestNode& node = network.add(listening(), {brief, payment(1)});
    network.run(61s);
    network.inject(node, {brief});
    EXPECT_FALSE(node.has(brief));

    node.clock_error = -20;
    if (restarts) network.restart(node);
    for (int second = 0; second < 3; ++second) {
      network.inject(node, {brief});
      network.submit(node, brief);
      network.run(1s);
    }
    EXPECT_EQ(node.pool.end(), 2);
    EXPECT_EQ(node.pool.find(brief.id()), 0);
  }
}

TEST(Expiry, AnOwnPaymentThatNeverGotOutLapsesWhenItExpiresAndIsRetiredAfterTheLongestLifetime) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const RawTx own = make({.expiry = kToday + 5});
  network.submit(node, own);
  network.run(5min - 1s);
  EXPECT_TRUE(node.relay->relaying(own.id()));
  network.run(2s);
  EXPECT_TRUE(node.relay->lapsed(own.id()));
  network.run(65min - 2s);
  EXPECT_EQ(node.outbox.size(), 1);
  network.run(3s);
  EXPECT_TRUE(node.outbox.empty());
  EXPECT_EQ(node.pool.end(), 0);
}

TEST(Expiry, AnOwnPaymentThatSeemsExpiredAtAStartIsKeptForTheLongestLifetimeAndNoLonger) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.submit(node, payment(1));
  network.run(1s);
  node.clock_error = 100'000;
  network.restart(node);
  network.run(70min - 1s);
  EXPECT_EQ(node.outbox.size(), 1);
  EXPECT_EQ(network.submit(node, payment(1)), Accepted::kDurable) << "a repeat gets the first answer";
  network.run(3s);
  EXPECT_TRUE(node.outbox.empty());
}

TEST(Expiry, AnOwnPaymentGetsOutAfterALeapThatWasBelievedAndClosedThePoolToIt) {
  TestNetwork network;
  Settings settings = home();
  settings.clock_probation = {};
  TestNode& node = network.add(settings, {make({.expiry = kToday + 30})});
  TestNode& peer = network.add(listening());
  const RawTx own = make({.nonce = 1, .expiry = kToday + 20});
  ASSERT_TRUE(network.submit(node, own));
  node.clock_error = 100'000;
  network.run(5min);
  ASSERT_EQ(node.pool.count(), 0);
  node.clock_error = 0;
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own); }, kPromised));
  network.run(16min);
  EXPECT_TRUE(node.relay->lapsed(own.id()));
  network.run(50min);
  EXPECT_TRUE(node.outbox.empty());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Expiry, ABriefLeapOfTheClockLosesNothingAndWhatWasTurnedAwayIsFetchedAfterIt) {
  for (const int leap : {100'000, -100'000}) {
    for (const Settings& settings : {home(), listening()}) {
      TestNetwork network;
      TestNode& node = network.add(settings, {payment(1)});
      TestNode& peer = network.add(listening());
      network.dial(node, peer);
      network.run(kSettle);
      network.submit(node, payment(2));
      node.clock_error = leap;
      network.inject(peer, {payment(3)});
      network.run(60s);
      EXPECT_FALSE(node.has(payment(3)));
      node.clock_error = 0;
      EXPECT_TRUE(
          network.run_until([&] { return node.has(payments(1, 3)) && peer.has(payments(1, 3)); }, kPromised));
      EXPECT_TRUE(network.nobody_was_dropped());
    }
  }
}

TEST(Expiry, ASleepIsNoLeapOfTheClockThoughALeapDuringASleepIs) {
  for (const Minute leap : {0, 2}) {
    AgreedClock clock({.time = Time{59s}, .minute = kToday}, {.clock_probation = {}});
    clock.follow({.time = Time{10min + 1s}, .minute = kToday + 10 + leap});
    EXPECT_EQ(clock.expired(), leap == 0 ? kToday + 10 : kToday + 9);
  }
}

TEST(Expiry, AfterAFastClockThePoolTakesPaymentsOfEveryLifetime) {
  for (const bool restarts : {false, true}) {
    TestNetwork network;
    const RawTx lasting = make({.expiry = kToday + 70});
    TestNode& node = network.add(listening(), restarts ? std::vector{lasting} : std::vector<RawTx>());
    network.inject(node, {lasting});
    node.clock_error = 100'000;
    if (restarts) network.restart(node);
    network.run(60min);
    ASSERT_FALSE(node.has(lasting));
    node.clock_error = 0;
    network.run(1s);
    const RawTx brief = make({.nonce = 1, .expiry = kToday + 65});
    network.inject(node, {brief});
    EXPECT_TRUE(node.has(brief));
    EXPECT_EQ(node.pool.find(lasting.id()), 0);
  }
}

TEST(Expiry, AClockThatStaysAheadIsBelieved) {
  TestNetwork network;
  TestNode& node = network.add(home(), {payment(1)});
  node.clock_error = 100;
  network.run(119s);
  EXPECT_EQ(node.pool.count(), 1);
  network.run(2s);
  EXPECT_EQ(node.pool.count(), 0);
}

TEST(Expiry, AClockThatStartsAheadAndIsPutRightWithinTheProbationCostsNothing) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    const RawTx only_here = make({.nonce = 1, .expiry = kToday + 25});
    const RawTx meanwhile = make({.nonce = 2, .expiry = kToday + 20});
    TestNode& node = network.add(settings, {only_here});
    TestNode& peer = network.add(listening(), {meanwhile});
    node.clock_error = 30;
    network.restart(node);
    EXPECT_EQ(node.pool.bytes(), 0);
    network.dial(node, peer);
    network.run(9min);
    EXPECT_FALSE(peer.has(only_here) || node.has(meanwhile));

    node.clock_error = 0;
    EXPECT_TRUE(network.run_until([&] { return peer.has(only_here) && node.has(meanwhile); }, kPromised));
    EXPECT_EQ(node.pool.find(only_here.id()), 0);
    EXPECT_EQ(answer(network, node, make({.nonce = 3, .expiry = kToday + 15})), "after-sync");
    EXPECT_TRUE(node.relay->status(network.now(node)).ready);
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(Expiry, WhatComesBackWithTheClockHeedsTheBlocksThatItMissed) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 3500));
  network.inject(node, {spend(1, 0), spend(1, 1), spend(1, 2)});
  ASSERT_EQ(node.pool.count(), 3);
  node.clock_error = 100;
  network.restart(node);
  network.settle(node, {.confirmed = {spend(1, 0).id()},
                        .accounts = {{key(1), Account{.balance = 1500, .next_nonce = 2}}}});
  node.clock_error = 0;
  network.run(1s);
  EXPECT_EQ(entry_at(node.pool, 0).fate, Fate::kConfirmed);
  EXPECT_EQ(entry_at(node.pool, 1).fate, Fate::kReplaced);
  EXPECT_EQ(node.pool.count(), 1);
  EXPECT_EQ(answer(network, node, spend(1, 3)), "unfunded");
}

TEST(Expiry, AfterAClockThatStayedAheadANodeIsNotReadyUntilItsPoolIsOpenAgain) {
  TestNetwork network;
  Settings settings = home();
  settings.clock_probation = 10min;
  TestNode& node = network.add(settings, {make({.expiry = kToday + 20})});
  node.clock_error = 30;
  network.restart(node);
  network.dial(node, network.add(listening()));
  network.run(11min + 1s);
  EXPECT_TRUE(node.relay->status(network.now(node)).ready);

  node.clock_error = 0;
  network.run(7min);
  EXPECT_EQ(node.pool.count(), 0);
  EXPECT_EQ(node.relay->closed_minutes(network.now(node)), 2);
  EXPECT_FALSE(node.relay->status(network.now(node)).ready);
  network.run(1min);
  EXPECT_TRUE(node.relay->status(network.now(node)).ready);
}

TEST(Expiry, APeerMayBeTenMinutesAheadAndIsNotBlamedForMore) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& peer = network.script(node, Direction::kInbound);
  const RawTx furthest = make({.expiry = kToday + 70});
  network.say(peer, wire::Bodies{{make({.expiry = kToday}), make({.expiry = kToday + 71}), furthest}});
  EXPECT_EQ(node.pool.count(), 1);
  EXPECT_TRUE(node.has(furthest));
  EXPECT_TRUE(peer.open);
}

// A home node took these while its clock was ahead, and its peer has an empty pool.
class FarDated : public ::testing::TestWithParam<bool> {
 protected:
  void meet(Minute expiry, const std::vector<RawTx>& valid) {
    std::vector<RawTx> pool = valid;
    for (std::uint64_t payer = 10; payer < 20; ++payer) {
      for (std::uint64_t nonce = 0; nonce < 200; ++nonce)
        far.push_back(make({.nonce = nonce, .expiry = expiry, .size = 1000, .payer = payer, .fee = 1000}));
    }
    pool.insert(pool.end(), far.begin(), far.end());
    TestNode& holder = network.add(GetParam() ? chained(home()) : home(), pool);
    for (TestNode* each : {&holder, &peer}) {
      for (std::uint64_t payer = 1; payer < 20; ++payer) network.settle(*each, funding(payer, kRich));
    }
    link = &network.dial(holder, peer);
  }

  TestNetwork network;
  TestNode& peer = network.add(GetParam() ? chained() : listening());
  std::vector<RawTx> far;
  const TestLink* link = nullptr;
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutAChain, FarDated, ::testing::Bool());

TEST_P(FarDated, PaymentsHoldUpNoValidOnes) {
  meet(kToday + 150, spends(1, 0, 1000));
  EXPECT_TRUE(network.run_until([&] { return peer.pool.count() == 1000; }, kPromised));
  EXPECT_FALSE(link->out.carried<wire::Bodies>(far.front()));
}

TEST_P(FarDated, PaymentsThatAreNearlyInRangeHoldUpNoValidOnesEither) {
  meet(kToday + 73, spends(1, 0, 1000));
  EXPECT_TRUE(network.run_until([&] { return peer.pool.count() == 1000; }, kPromised));
}

TEST_P(FarDated, PaymentsAreFetchedWhenTheirTimeComes) {
  meet(kToday + 76, {});
  network.run(6min - 1s);
  EXPECT_EQ(peer.pool.count(), 0);
  EXPECT_TRUE(network.run_until([&] { return peer.has(far); }, kPromised));
}

TEST(Expiry, FarDatedPaymentsInTheOutboxLeaveTheLinksBudgetToValidOnes) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  std::vector<RawTx> pool = spends(1, 0, 1000), far;
  for (std::uint64_t payer = 10; payer < 20; ++payer) {
    for (std::uint64_t nonce = 0; nonce < 200; ++nonce)
      far.push_back(
          make({.nonce = nonce, .expiry = kToday + 150, .size = 1000, .payer = payer, .fee = 1000}));
  }
  pool.insert(pool.end(), far.begin(), far.end());
  TestNode& holder = network.add(chained(home()), pool);
  for (const RawTx& raw : far) holder.outbox.emplace(raw.id(), Transaction::checked_earlier(raw));
  network.restart(holder);
  for (TestNode* each : {&holder, &peer}) {
    for (std::uint64_t payer = 1; payer < 20; ++payer)
      network.settle(*each, network.dated(funding(payer, kRich)));
  }
  const TestLink& link = network.dial(holder, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.pool.count() == 1000; }, kPromised));
  network.run(kPromised);
  const bool spared = link.open && link.out.bytes < 1000 * 300 + tuning::kMostSavedUp;
  EXPECT_TRUE(spared);
}

TEST(Expiry, OwnPaymentsGetOutThoughASlowClockCallsThemFarDated) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestNode& peer = network.add(listening());
  const std::vector<RawTx> own = payments(0, 1000);
  for (const RawTx& raw : own) node.outbox.emplace(raw.id(), Transaction::checked_earlier(raw));
  node.clock_error = -120;
  network.restart(node);
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own); }, kPromised));
}

TEST(Expiry, AClockThatStaysAheadTakesNoOwnPaymentBeforeItsLastSecond) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const RawTx own = make({.expiry = kToday + 10});
  network.submit(node, own);
  node.clock_error = 100'000;
  network.run(10min - 5s);
  node.clock_error = 0;
  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own); }, 4s));
}

TEST(Expiry, AConfirmedPaymentThatIsAcknowledgedUnderAFastClockIsKeptInCaseItsBlockIsDropped) {
  TestNetwork network;
  TestNode& node = network.add(home());
  node.clock_error = 100'000;
  network.restart(node);
  network.settle(node, confirming({payment(1)}));
  ASSERT_TRUE(network.submit(node, payment(1)));
  network.run(5s);
  EXPECT_EQ(answer(network, node, payment(1)), "durable");
  node.relay->unsettle(network.now(node), node.ledger.drop(1));
  node.clock_error = 0;
  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(payment(1)); }, kPromised));
}

TEST(Expiry, OwnPaymentsThatSeemExpiredCountAgainstTheirPayerOnlyIfTheClockGoesBack) {
  for (const bool restarts : {false, true}) {
    TestNetwork network;
    TestNode& node = network.add(chained(home()));
    network.settle(node, funding(1, 2000));
    for (const RawTx& raw : spends(1, 0, 2)) ASSERT_TRUE(network.submit(node, raw));
    network.run(1s);
    node.clock_error = 1000;
    restarts ? network.restart(node) : network.run(3min);
    EXPECT_EQ(answer(network, node,
                     make({.nonce = 2, .expiry = kToday + 1030, .payer = 1, .amount = 700, .fee = 300})),
              "after-sync");
    node.clock_error = 0;
    network.run(2s);
    EXPECT_EQ(answer(network, node, spend(1, 3)), "unfunded");
  }
}

TEST(Expiry, AClockThatWasAlreadyAheadWhenAnOwnPaymentCameDoesNotTakeIt) {
  TestNetwork network;
  TestNode& node = network.add(home());
  node.clock_error = 45;
  network.restart(node);
  const RawTx own = make({.expiry = kToday + 60});
  ASSERT_TRUE(network.submit(node, own));
  network.run(20min);
  node.clock_error = 0;
  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own); }, kPromised));
}

TEST(Expiry, AnOutboxFullOfExpiredPaymentsKeepsNoWalletOut) {
  TestNetwork network;
  TestNode& node = network.add(home());
  for (const RawTx& raw : payments(0, tuning::kMostOwnPayments))
    node.outbox.emplace(raw.id(), Transaction::checked_earlier(raw));
  node.clock_error = 1000;
  network.restart(node);
  EXPECT_EQ(answer(network, node, make({.expiry = kToday + 1030, .payer = 7})), "after-sync");
}

}  // namespace
}  // namespace larkspur::testing
