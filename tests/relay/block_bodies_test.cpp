// What the relay does with the payments that a block brings.
#include <gmock/gmock.h>

#include "relay/links/peers_height.hpp"
#include "tests/relay/confirmed.hpp"

namespace larkspur::testing {
namespace {

using ::testing::IsEmpty;

Block bringing(const std::vector<RawTx>& paid) {
  Block block = confirming(paid, {.height = 1});
  block.transactions = paid;
  return block;
}

TEST(BlockBodies, JoinTheLogOnceAndAsConfirmedEvenInAFullPoolAndNobodyIsAskedOrPushed) {
  TestNetwork network;
  const auto paid = payments(0, 3000);
  Settings small = listening();
  small.pool_bytes = std::size_t{10} * 300;
  TestNode& node = network.add(small, payments(2990, 10));
  TestNode& peer = network.add(listening());
  const TestLink& link = network.dial(node, peer);
  network.run(kSettle);
  const std::size_t sent = bodies_in(link.out);
  for (TestNode* each : {&node, &peer}) network.settle(*each, bringing(paid));
  EXPECT_EQ(node.pool.end(), paid.size());
  EXPECT_EQ(node.pool.count(), 0U);
  EXPECT_EQ(fate(node, paid[7]), Fate::kConfirmed);
  network.run(kReturn);
  EXPECT_THAT(link.out.all<wire::Request>(), IsEmpty());
  EXPECT_EQ(bodies_in(link.out), sent);
  EXPECT_TRUE(network.nobody_was_dropped());
}

// A large ledger would read each from its disk, while the relay waits.
TEST(BlockBodies, NeedNoAccountSinceTheirStepBringsThoseLast) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  const auto paid = spends(1, 0, 100);
  Block piece = bringing(paid);
  piece.partial = true;
  node.ledger.account_reads = 0;
  network.settle(node, piece);
  EXPECT_EQ(node.ledger.account_reads, 0U);
  network.settle(node, funding(1, kRich, 100));
  EXPECT_EQ(fate(node, paid[99]), Fate::kConfirmed);
  const RawTx next = spend(1, 100);
  network.inject(node, {next});
  EXPECT_TRUE(node.relay->policy().covered(next.id()));
}

// A node with no chain of its own, which has dialled one that the block has brought 3,000 payments.
// Returns how many it got, and whether a tally did not add up.
std::pair<std::size_t, bool> bodies_passed_on(std::uint64_t height_of_peers) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestNode& ahead = network.add(listening());
  while (ahead.ledger.blocks < height_of_peers) network.settle(ahead, {.height = ahead.ledger.blocks + 1});
  network.dial(node, ahead);
  const TestLink& link = network.dial(network.add(home()), node);
  network.run(kSettle);
  network.settle(node, bringing(payments(0, 3000)));
  network.run(kReturn);
  EXPECT_TRUE(network.nobody_was_dropped());
  return {bodies_in(link.back), !link.out.all<wire::Itemize>().empty()};
}

TEST(BlockBodies, AreInTalliesUnlessMostPeersHadALaterBlock) {
  EXPECT_EQ(bodies_passed_on(1), std::pair(std::size_t{3000}, true));
  EXPECT_EQ(bodies_passed_on(2), std::pair(std::size_t{0}, false));
}

TEST(BlockBodies, AreRelayedIfTheirBlockIsDropped) {
  for (const Settings& kind : {home(), listening()}) {
    TestNetwork network;
    const auto paid = payments(0, 100);
    TestNode& node = network.add(kind);
    TestNode& peer = network.add(listening());
    network.dial(node, peer);
    network.settle(node, bringing(paid));
    network.run(kSettle);
    network.drop_blocks(node, 1);
    EXPECT_TRUE(network.run_until([&] { return peer.has(paid); }, kReturn));
  }
}

TEST(BlockBodies, AreServedToAnOlderNodeThatAsksForThem) {
  TestNetwork network;
  const auto paid = payments(0, 3);
  TestNode& node = network.add(listening());
  network.settle(node, bringing(paid));
  TestLink& older = network.script(node, Direction::kInbound);
  wire::Request request = request_for(paid);
  request.backlog = true;
  network.say(older, request);
  network.run(1s);
  EXPECT_EQ(bodies_in(older.out), paid.size());
}

TEST(BlockBodies, AForgedOneStaysOutSinceAPeerWouldDisconnectUsForIt) {
  TestNetwork network;
  const RawTx forged = make({.signed_well = false});
  TestNode& node = network.add(listening());
  network.settle(node, bringing({forged, payment(1)}));
  EXPECT_FALSE(node.has(forged));
  EXPECT_TRUE(node.has(payment(1)));
}

TEST(BlockBodies, PeersThatDeliverThemJustAfterTheBlockAreNotBlamed) {
  for (const Settings& kind : {home(), listening()}) {
    TestNetwork network;
    TestNode& node = network.add(kind);
    std::vector<TestNode*> peers;
    while (peers.size() < 4) network.dial(node, *peers.emplace_back(&network.add(listening())));
    network.run(kSettle);
    for (std::uint64_t round = 0; round < 10; ++round) {
      const auto paid = payments(round * 1000, 1000);
      network.settle(node, bringing(paid));
      for (TestNode* peer : peers) network.inject(*peer, paid);
      network.run(2s);
    }
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(BlockBodies, AFailedPaymentAndItsRivalAreReplaced) {
  TestNetwork network;
  const RawTx failed = make({.nonce = 1}), rival = make({.nonce = 1, .memo = 1});
  TestNode& holder = network.add(listening(), {failed, rival});
  TestNode& other = network.add(listening(), {rival});
  for (TestNode* node : {&holder, &other}) network.settle(*node, {.height = 1, .failed = {failed}});
  EXPECT_EQ(fate(holder, failed), Fate::kReplaced);
  EXPECT_EQ(fate(holder, rival), Fate::kReplaced);
  EXPECT_EQ(fate(other, failed), Fate::kReplaced);
  EXPECT_EQ(fate(other, rival), Fate::kReplaced);
}

TEST(PeersHeight, CountsOnlyWhatMostPeersHaveHadForTenSecondsAndStillHave) {
  PeersHeight peers;
  const Time start{1h};
  for (int second = 0; second <= 30; ++second) peers.note(start + 1s * second, 100 + second);
  EXPECT_TRUE(peers.is_above(119));
  EXPECT_FALSE(peers.is_above(120));
  peers.note(start + 31s, 110);
  EXPECT_FALSE(peers.is_above(110));
  EXPECT_TRUE(peers.is_above(109));
}

}  // namespace
}  // namespace larkspur::testing
