// When a node says that it is ready, and that it keeps up.
#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Ready, NeedsAFinishedRoundWithHalfOfTheOutboundPeers) {
  for (const std::size_t answering : {0, 3, 4}) {
    TestNetwork network;
    TestNode& node = network.add(listening());
    EXPECT_FALSE(network.status(node).ready) << "it has no peers";
    const auto peers = network.scripts(node, kOutbound, 8);
    for (TestLink* peer : std::span(peers).first(answering)) answer_from(network, *peer);
    for (TestLink* stranger : network.scripts(node, kInbound, 20)) {
      answer_from(network, *stranger);
      network.say(*stranger, wire::ResyncHint{});
    }
    network.run(2 * kSettle);
    EXPECT_EQ(network.status(node).ready, answering == 4);
  }
}

TEST(Ready, IsLostWhileMostPeersStillSupplyABacklog) {
  Star star(home(), 2);
  for (std::uint64_t peer = 0; peer < 3; ++peer) {
    TestNode& holder = star.network.add(listening(), payments(peer * 5000, 5000));
    star.network.dial(star.leaf, holder).back.bytes_per_second = 200'000;
  }
  ASSERT_TRUE(star.network.run_until([&] { return star.leaf.pool.count() > 2000; }, kPromised));
  EXPECT_FALSE(star.ready());
  EXPECT_TRUE(star.network.run_until([&] { return star.ready(); }, 30s));
}

TEST(Ready, DoesNotComeWithRoomWhileWhatFoundNoRoomIsStillMissing) {
  TestNetwork network;
  const std::vector<RawTx> all = payments(0, 120);
  Settings small = home();
  small.pool_bytes = 100 * 300;
  TestNode& node = network.add(small);
  network.dial(node, network.add(listening(), all));
  network.run(3s);
  std::vector<RawTx> held = all;
  std::erase_if(held, [&](const RawTx& raw) { return !node.has(raw); });
  ASSERT_LT(held.size(), all.size());

  // After a reorganisation a whole round waits, and an ordinary one goes first.
  network.settle(node, Block{.height = 1});
  network.drop_blocks(node, 1);
  network.settle(node, confirming(held, {.height = 1}));
  const auto ready = [&] { return network.status(node).ready; };
  EXPECT_TRUE(network.run_until(ready, kPromised));
  EXPECT_EQ(node.pool.end(), all.size());
}

// Keep-alives still come, so only the age of the evidence can tell.
TEST(Ready, OutlastsKeepingUpWhenTalliesStop) {
  Star star;
  for (TestLink* feed : star.feeds) {
    feed->back.tamper = [](wire::Message& message) {
      if (std::holds_alternative<wire::Tally>(message)) message = wire::KeepAlive{};
      return true;
    };
  }
  star.network.run(tuning::kKeepingUp - tuning::kTallyPeriod);
  EXPECT_TRUE(star.keeps_up());
  star.network.run(tuning::kTallyPeriod);
  EXPECT_TRUE(star.ready() && !star.keeps_up() && star.network.status(star.leaf).behind);
  star.network.run(tuning::kPromisedSpread - tuning::kKeepingUp);
  EXPECT_FALSE(star.ready());
}

TEST(Ready, IsLostWithinThreeSecondsWhenMostPeersFallSilent) {
  for (const std::size_t silent : {4, 5, 8}) {
    Star star;
    for (TestLink* feed : std::span(star.feeds).first(silent)) feed->back.frozen = true;
    EXPECT_EQ(star.network.run_until([&] { return !star.ready(); }, 3s), silent > 4) << silent;
  }
}

TEST(Ready, IsLostByAFreezeAndComesBackOnlyWithTalliesAskedForAfterIt) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& link = network.script(node, kOutbound);
  answer_from(network, link);
  network.run(kSettle);
  Relay& relay = *node.relay;
  Now now = network.now(node);
  ASSERT_TRUE(relay.keeps_up(now));
  now.time += tuning::kFreeze + tuning::kReviewInterval + 1ms;
  relay.receive(now, link.near_id, wire::KeepAlive{});
  EXPECT_FALSE(relay.ready(now));
  relay.tick(now);
  EXPECT_FALSE(relay.ready(now));
  relay.receive(now, link.near_id, wire::Tally{});
  EXPECT_TRUE(relay.keeps_up(now));
}

TEST(Ready, IsLostWithTheRoomInThePoolAndComesBackOnlyWithWhatWasTurnedAway) {
  Settings small = home();
  small.pool_bytes = 100 * 300 + larkspur_chain().traits().max_size;
  TestNetwork network;
  TestNode& node = network.add(small);
  TestNode& peer = network.add(listening());
  network.dial(node, peer);
  network.run(kSettle);
  const auto all = payments(0, 150);
  network.inject(peer, all);
  network.run(1s);
  EXPECT_FALSE(network.status(node).ready);
  Block block;
  for (const RawTx& raw : std::span(all).first(100)) block.confirmed.push_back(raw.id());
  network.settle(node, block);
  ASSERT_TRUE(network.run_until([&] { return network.status(node).ready; }, kPromised));
  EXPECT_TRUE(node.has(all));
}

TEST(Ready, ANodeOnASlowLinkSaysThatItIsBehindAndRecovers) {
  Star star;
  EXPECT_TRUE(star.ready());
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 6000;  // 40% of the load, in all
  int seconds_behind = 0;
  for (int second = 0; second < 40; ++second) {
    star.load(1s);
    seconds_behind += star.network.status(star.leaf).behind && !star.ready() ? 1 : 0;
    const bool has_the_older =
        star.leaf.has(payments(0, static_cast<std::size_t>(400 * std::max(second - 5, 0))));
    EXPECT_TRUE(has_the_older || !star.keeps_up()) << second;
  }
  EXPECT_GE(seconds_behind, 20);
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 0;
  EXPECT_TRUE(
      star.network.run_until([&] { return star.leaf.pool.count() == star.nonce && star.ready(); }, 30s));
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

}  // namespace
}  // namespace larkspur::testing
