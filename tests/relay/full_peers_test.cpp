// What a wallet is told when its node has room and the node's peers have none.
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

Settings small_pool() {
  Settings settings = listening();
  settings.pool_bytes = 30'000;
  return settings;
}

TEST(FullPeers, AWalletIsRefusedOnceMoreThanHalfOfTheOutboundPeersReportNoRoom) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto peers = network.scripts(node, kOutbound, 8);
  for (TestLink* stranger : network.scripts(node, kInbound, 50))
    network.say(*stranger, wire::Status{.full = true});
  for (TestLink* peer : std::span(peers).first(4)) network.say(*peer, wire::Status{.full = true});
  EXPECT_EQ(answer(network, node, payment(1)), "after-sync");
  network.say(*peers[4], wire::Status{.full = true});
  EXPECT_EQ(answer(network, node, payment(2)), "pool-full");
  network.say(*peers[0], wire::Status{.full = false});
  EXPECT_EQ(answer(network, node, payment(2)), "after-sync");
}

TEST(FullPeers, OnePeersWordCountsOnlyIfNoOtherCanBeHad) {
  for (const bool dials_one_peer : {false, true}) {
    Settings settings = home();
    settings.dials_one_peer = dials_one_peer;
    TestNetwork network;
    TestNode& node = network.add(settings);
    network.say(network.script(node, kOutbound), wire::Status{.full = true});
    network.run(1s);
    EXPECT_EQ(answer(network, node, payment(1)), dials_one_peer ? "pool-full" : "after-sync");
    network.run(tuning::kDeadAfter);
    EXPECT_EQ(answer(network, node, payment(2)), "pool-full");
  }
}

TEST(FullPeers, APeerReportsNoRoomWhileItCanStillTakeWhatWasAcknowledgedAndAgainWhenRoomReturns) {
  TestNetwork network;
  TestNode& peer = network.add(small_pool());
  TestNode& early = network.add(home());
  network.dial(early, peer);
  network.run(kSettle);
  const RawTx last = payment(1000);
  network.inject(peer, payments(0, 60));
  EXPECT_EQ(answer(network, early, last), "after-sync");
  network.run(1s);
  TestNode& late = network.add(home());
  network.dial(late, peer);
  network.run(kPromised);
  EXPECT_TRUE(peer.has(last));
  for (TestNode* node : {&early, &late}) EXPECT_EQ(answer(network, *node, payment(1001)), "pool-full");

  network.run(31min);
  EXPECT_EQ(answer(network, early, make({.nonce = 1002, .expiry = kToday + 60})), "after-sync");
}

class OwnFluff : public ::testing::TestWithParam<bool> {
 protected:
  TestNetwork network;
  TestNode& node = network.add(GetParam() ? listening() : home());
  const RawTx own = payment(1);
};

TEST_P(OwnFluff, IsRelayingUntilAPeerHoldsItEvenAcrossARestart) {
  network.scripts(node, kOutbound, 2);  // they take nothing
  network.submit(node, own);
  network.run(kPromised);
  ASSERT_TRUE(node.has(own));
  EXPECT_TRUE(node.relay->relaying(own.id()));

  network.restart(node);
  network.run(kPromised);
  EXPECT_TRUE(node.relay->relaying(own.id()));

  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  ASSERT_TRUE(network.run_until([&] { return !node.relay->relaying(own.id()); }, kPromised));
  EXPECT_TRUE(peer.has(own));
  network.run(kPromised);
  EXPECT_TRUE(node.outbox.empty());
}

TEST_P(OwnFluff, IsSeenWithoutAnyQuestionThatNamesIt) {
  std::vector<TestLink*> links;
  while (links.size() < 4) links.push_back(&network.dial(node, network.add(listening())));
  network.run(kSettle);
  for (TestLink* link : links) link->out.tamper = lose<wire::Stem>;
  network.submit(node, own);
  network.run(kPromised);
  EXPECT_FALSE(node.relay->relaying(own.id()));
  for (TestLink* link : links) EXPECT_FALSE(link->out.carried<wire::Request>(own));
}

TEST_P(OwnFluff, IsSeenThroughAnotherPeerIfItsFirstHopNeverAnswers) {
  network.script(node, kOutbound);
  network.submit(node, own);
  network.run(kPromised);
  network.dial(node, network.add(listening()));
  EXPECT_TRUE(network.run_until([&] { return !node.relay->relaying(own.id()); }, 15s));
}

TEST(OwnFluffs, TensOfThousandsAreSeenAfterARestartAndCostNoLink) {
  TestNetwork network;
  const std::vector<RawTx> own = payments(0, 30'000);
  TestNode& node = network.add(home(), own);
  for (const RawTx& raw : own) node.outbox.emplace(raw.id(), Transaction::checked_earlier(raw));
  network.restart(node);
  network.dial(node, network.add(listening(), own));
  EXPECT_TRUE(network.run_until([&] { return node.outbox.empty(); }, 30s));
  EXPECT_TRUE(network.nobody_was_dropped());
}

INSTANTIATE_TEST_SUITE_P(HomeOrPublic, OwnFluff, ::testing::Bool());

TEST(OwnFluffs, AreNotTakenAsSeenOnTheWordOfAStranger) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.script(node, kOutbound);
  network.submit(node, payment(1));
  network.run(kPromised);
  network.say(network.script(node, kInbound), offer_of({payment(1)}));
  EXPECT_TRUE(node.relay->relaying(payment(1).id()));
}

}  // namespace
}  // namespace larkspur::testing
