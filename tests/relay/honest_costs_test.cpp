// What an honest peer can't help must not cost it its link, or its payments.
#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

TEST(HonestCosts, ARelayMaySendEachStemInAMessageOfItsOwn) {
  for (const wire::Features features : {wire::Features{}, wire::kQuiet}) {
    TestNetwork network;
    TestNode& hop = network.add(listening(), {payment(1)});
    TestLink& relay = network.script(hop, Direction::kInbound, 0, true, features);
    const wire::Stem stem{{payment(1)}, 1};
    for (int count = 0; count < 80'000; ++count) network.say(relay, stem);
    EXPECT_TRUE(relay.open);
  }
}

TEST(HonestCosts, ARelayMaySendEachLaunchInAMessageOfItsOwn) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& relay = network.script(node, Direction::kInbound);
  for (const RawTx& raw : payments(0, 2000)) network.say(relay, wire::Bodies{{raw}});
  EXPECT_FALSE(node.relay->wasteful(relay.near_id));
}

TEST(HonestCosts, ANodeWithNoLedgerKeepsThePeersThatLaunchAtIt) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& peer = network.script(node, Direction::kInbound);
  for (std::uint64_t payer = 1; payer <= 80; ++payer) network.say(peer, wire::Bodies{spends(payer, 0, 100)});
  EXPECT_TRUE(peer.open);
}

TEST(HonestCosts, APeerThatRestartsAmidManyDoubtsStillGetsPaymentsButNoListAtWill) {
  constexpr std::uint64_t kPayers = 3000;
  TestNetwork network;
  TestNode& node = network.add(chained());
  Block funds;
  for (std::uint64_t payer = 1; payer <= kPayers; ++payer)
    funds.accounts.push_back({key(payer), {10'000, 0}});
  network.settle(node, funds);
  for (std::uint64_t payer = 1; payer <= kPayers; ++payer)
    network.inject(node, {spend(payer, 0), spend(payer, 0, 1)});
  network.run(kSettle);
  std::size_t doubts = 0;
  for (int start = 0; start < 30; ++start) {
    TestLink& peer = network.script(node, Direction::kInbound, 7, false, wire::kVouching);
    network.say(peer, wire::GetDoubts{});
    network.run(2 * tuning::kReviewInterval);
    network.say(peer, request_for({spend(1, 0)}));
    network.run(20ms);
    ASSERT_TRUE(peer.out.carried<wire::Bodies>(spend(1, 0))) << start;
    for (const wire::Doubts& page : peer.out.all<wire::Doubts>()) doubts += page.doubts.size();
    network.hang_up(peer);
  }
  EXPECT_GE(doubts, 5 * kPayers);
  EXPECT_LE(doubts, 15 * kPayers);
}

}  // namespace
}  // namespace larkspur::testing
