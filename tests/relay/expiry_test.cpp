#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

TEST(Expiry, ATransactionLeavesAsItsMinuteBeginsAndNeverComesBack) {
  TestNetwork network;
  const RawTx brief = make({.expiry = kToday + 1});
  TestNode& node = network.add(listening(), {brief, payment(1)});
  network.run(59s);
  EXPECT_TRUE(node.has(brief));
  network.run(2s);
  EXPECT_FALSE(node.has(brief));

  node.clock_error = -20;
  network.restart(node);
  network.inject(node, {brief});
  EXPECT_EQ(network.submit(node, brief).error(), Refusal{Invalid::kBadExpiry});
  EXPECT_EQ(node.pool.end(), 2);
  EXPECT_TRUE(node.has(payment(1)));
}

TEST(Expiry, AnOwnPaymentThatNeverGotOutIsRetiredWhenItExpires) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.submit(node, make({.expiry = kToday + 5}));
  network.run(5min - 1s);
  EXPECT_EQ(node.outbox.size(), 1);
  network.run(2s);
  EXPECT_TRUE(node.outbox.empty());
  EXPECT_EQ(node.pool.end(), 0);
}

TEST(Expiry, AnOwnPaymentThatSeemsExpiredAtAStartIsKeptForAnHourAndNoLonger) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.submit(node, payment(1));
  network.run(1s);
  node.clock_error = 100'000;
  network.restart(node);
  network.run(58min);
  EXPECT_EQ(node.outbox.size(), 1);
  EXPECT_EQ(network.submit(node, payment(1)).error(), Refusal{Invalid::kBadExpiry});
  network.run(2min);
  EXPECT_TRUE(node.outbox.empty());
}

TEST(Expiry, AnOwnPaymentGetsOutAfterALeapThatWasBelievedAndClosedThePoolToIt) {
  TestNetwork network;
  TestNode& node = network.add(home(), {make({.expiry = kToday + 30})});
  TestNode& peer = network.add(diffuser());
  const RawTx own = make({.nonce = 1, .expiry = kToday + 20});
  ASSERT_TRUE(network.submit(node, own));
  node.clock_error = 100'000;
  network.run(5min);
  ASSERT_EQ(node.pool.count(), 0);
  node.clock_error = 0;
  network.dial(node, peer);
  EXPECT_TRUE(network.run_until([&] { return peer.has(own); }, kPromised));
  network.run(16min);
  EXPECT_TRUE(node.outbox.empty());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Expiry, ABriefLeapOfTheClockLosesNothingAndWhatWasTurnedAwayIsFetchedAfterIt) {
  for (const int leap : {100'000, -100'000}) {
    for (const Settings& settings : {home(), listening()}) {
      TestNetwork network;
      TestNode& node = network.add(settings, {payment(1)});
      TestNode& peer = network.add(diffuser());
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

TEST(Expiry, AClockThatStaysAheadIsBelieved) {
  TestNetwork network;
  TestNode& node = network.add(home(), {payment(1)});
  node.clock_error = 100;
  network.run(119s);
  EXPECT_EQ(node.pool.count(), 1);
  network.run(2s);
  EXPECT_EQ(node.pool.count(), 0);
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

}  // namespace
}  // namespace larkspur::testing
