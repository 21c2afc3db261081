// A public node that can't take payments in as fast as they are made, and what its peers do for it.
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

// The leaf reads about 800 bodies a second, be they new or copies. The rest waits in its machine.
struct SlowPublicNode : ::testing::Test {
  SlowPublicNode() {
    for (TestLink* feed : star.feeds) feed->back.line = &download;
    star.load(2s, 100);
    star.leaf.relay->input_waits(2 * tuning::kMuchInput);
  }
  bool is_behind() const { return star.leaf.relay->line_too_thin(); }
  std::size_t bodies_received() const {
    std::size_t count = 0;
    for (const TestLink* feed : star.feeds) count += bodies_in(feed->back);
    return count;
  }

  Star star{listening()};
  Line download{.bytes_per_second = 250'000};
};

TEST_F(SlowPublicNode, GetsTheOldestPaymentsFirstAndEachOnce) {
  const auto oldest = star.load(12s, 1500);
  ASSERT_TRUE(is_behind());
  star.load(10s, 1500);
  const std::size_t bodies = bodies_received(), entries = star.leaf.pool.count();
  const auto newest = star.load(20s, 1500);
  EXPECT_TRUE(star.leaf.has(oldest));
  EXPECT_FALSE(star.leaf.has({newest.back()}));
  EXPECT_LT(bodies_received() - bodies, (star.leaf.pool.count() - entries) * 11 / 10);
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

TEST_F(SlowPublicNode, MissesNothingThatSomePeersWithholdAndThenTakesPushesAgain) {
  const auto early = star.load(10s, 1500);
  ASSERT_TRUE(is_behind());
  for (TestLink* feed : std::span(star.feeds).first(3)) {
    feed->back.tamper = [](wire::Message& message) {
      if (auto* bodies = std::get_if<wire::Bodies>(&message)) bodies->transactions.clear();
      return true;
    };
  }
  const auto late = star.load(5s, 1500);
  EXPECT_TRUE(star.network.run_until([&] { return !is_behind(); }, 60s));
  EXPECT_TRUE(star.leaf.has(early) && star.leaf.has(late));
  star.load(6s, 100);
  EXPECT_TRUE(star.reaches_leaf(star.load(1s, 100), 1s));
}

TEST_F(SlowPublicNode, IsNotMadeSoByAFewLatePeers) {
  download.bytes_per_second *= 100;
  for (TestLink* feed : std::span(star.feeds).first(3)) feed->back.latency = 3s;
  for (int second = 0; second < 12; ++second) {
    star.load(1s, 500);
    ASSERT_FALSE(is_behind());
  }
}

TEST_F(SlowPublicNode, LeavesAPublicPeersStemsToItsTimersButNotAHomeNodes) {
  star.load(10s, 1500);
  ASSERT_TRUE(is_behind());
  for (const bool is_public : {true, false}) {
    const RawTx stem = payment(star.nonce++);
    star.network.say(star.network.script(star.leaf, Direction::kInbound, 0, is_public),
                     wire::Stem{{stem}, 0});
    EXPECT_NE(star.leaf.has({stem}), is_public);
  }
}

// Their uploads are full, or its line is. To give up their pushes would only add requests to that.
TEST_F(SlowPublicNode, IsNotMadeSoByLatePeersWhileNoInputWaits) {
  star.leaf.relay->input_waits(0);
  for (int second = 0; second < 15; ++second) {
    star.load(1s, 1500);
    ASSERT_FALSE(is_behind());
  }
  EXPECT_FALSE(star.keeps_up());
}

// Wallets are refused then, and nobody would push if all fetched.
TEST_F(SlowPublicNode, IsNotMadeSoByALagThatItsSourcesShare) {
  for (TestNode* hub : star.hubs) hub->relay->input_waits(32 * tuning::kMuchInput);
  for (int second = 0; second < 15; ++second) {
    star.load(1s, 1500);
    ASSERT_FALSE(is_behind());
  }
  EXPECT_FALSE(star.keeps_up());
}

TEST(APeerThatIsBehind, IsSparedLaunchesUnlessTooFewOthersAreLeft) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto peers = network.scripts(node, Direction::kOutbound, 3);
  TestLink& sender = network.script(node, Direction::kInbound, 0, false);
  const auto launch = [&](std::uint64_t nonce) {
    network.say(sender, wire::Stem{{payment(nonce)}, 0});
    network.run(1s);
    return peers[0]->out.carried<wire::Bodies>(payment(nonce)).has_value();
  };
  network.say(*peers[0], wire::Behind{true});
  EXPECT_FALSE(launch(1));
  network.say(*peers[1], wire::Behind{true});
  EXPECT_TRUE(launch(2));
  network.say(*peers[1], wire::Behind{false});
  network.say(*peers[0], wire::Behind{false});
  EXPECT_TRUE(launch(3));
}

TEST(APeerWhoseSocketIsFullOfLaunches, HasItsAnswerAfterOneMessageOfThem) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {payment(0)});
  TestLink& peer = network.script(node, Direction::kOutbound);
  TestLink& sender = network.script(node, Direction::kInbound, 0, false);
  network.run(1s);
  peer.out.frozen = true;
  for (std::uint64_t nonce = 1; nonce < 500; nonce += 50)
    network.say(sender, wire::Stem{payments(nonce, 50), 0});
  network.say(peer, wire::Request{.ids = {payment(0).id().short_id()}});
  std::vector<wire::Bodies::Ends> sent;
  while (sent.size() < 3) {
    const wire::Message message = node.relay->poll_transmit(network.now(node), peer.near_id).value();
    if (const auto* bodies = std::get_if<wire::Bodies>(&message)) sent.push_back(bodies->ends);
  }
  using enum wire::Bodies::Ends;
  EXPECT_EQ(sent, (std::vector{kNothing, kFreshRequest, kNothing}));
}

}  // namespace
}  // namespace larkspur::testing
