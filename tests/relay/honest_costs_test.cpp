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

}  // namespace
}  // namespace larkspur::testing
