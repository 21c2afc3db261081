// Strangers who take all but one of a public node's inbound slots.
#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// A public node that has just joined, and the network's old payments, which a stranger replays to it.
class Replay : public ::testing::Test {
 protected:
  static Settings touchy() {
    Settings settings = listening();
    settings.overload_per_second = 300;
    return settings;
  }
  int wallets_refused() {
    TestLink& stranger = network.script(node, kInbound);
    int refused = 0;
    for (std::size_t first = 0; first < 6000; first += 10, network.run(10ms)) {
      network.say(stranger, wire::Bodies{{&old[first], &old[first + 10]}});
      if (first >= 3000 && !network.submit(node, payment(10'000 + first))) ++refused;
    }
    return refused;
  }

  TestNetwork network;
  const std::vector<RawTx> old = payments(0, 8000);
  TestNode& node = network.add(touchy());
};

TEST_F(Replay, GetsNoWalletRefusedWhileTheNodeIsCatchingUp) {
  network.dial(node, network.add(listening(), old)).back.bytes_per_second = 30'000;
  EXPECT_EQ(wallets_refused(), 0);
}

TEST_F(Replay, OfWhatTheChainHasConfirmedGetsNoWalletRefused) {
  network.dial(node, network.add(listening()));
  network.settle(node, confirming(old, {.height = 1}));
  EXPECT_EQ(wallets_refused(), 0);
}

TEST_F(Replay, OfWhatALaggingChainHasYetToConfirmGetsNoWalletRefused) {
  network.dial(node, network.add(listening()));
  network.settle(node, Block{.height = 1});
  network.run(1s);
  EXPECT_EQ(wallets_refused(), 0);
}

// A public node with 5,000 payments and 200 Mbit/s. Its 119 strangers ask for all that they can, suggest
// catch-ups that never end, and start afresh every second.
class Crowd : public ::testing::Test {
 protected:
  Crowd() {
    network.dial(node, upstream).out.line = &upload;
    pester(2s);
  }

  void pester(Duration duration) {
    for (const Time end = network.time() + duration; network.time() < end; network.run(100ms)) {
      if (network.time().time_since_epoch() % 1s == Duration{}) replace_strangers();
      for (TestLink* stranger : strangers) network.say(*stranger, wire::GetTally{true});
    }
  }
  void replace_strangers() {
    for (TestLink* stranger : strangers) {
      network.hang_up(*stranger);
      stranger->out.log.clear();
    }
    strangers = network.scripts(node, kInbound, 119);
    for (TestLink* stranger : strangers) {
      stranger->out.line = &upload;
      list_for_ever(network, *stranger, [] { return std::vector{wire::LongId{1}}; }, [](const auto&) {});
      for (const wire::Message& message :
           std::vector<wire::Message>{wire::Subscribe{.push = wire::kAllSlices}, wire::ResyncHint{}, request})
        network.say(*stranger, message);
    }
  }

  TestNetwork network;
  Line upload{.bytes_per_second = 25'000'000};
  std::vector<RawTx> held = payments(0, 5000);
  wire::Request request = request_for(payments(0, 1000));
  TestNode& node = network.add(listening(), held);
  TestNode& upstream = network.add(listening(), held);
  std::vector<TestLink*> strangers;
};

TEST_F(Crowd, CannotQueueAheadOfAnHonestPeersCatchUp) {
  TestNode& newcomer = network.add(home());
  network.dial(newcomer, node).back.line = &upload;
  pester(kPromised);
  EXPECT_TRUE(newcomer.has(held));
  EXPECT_TRUE(network.status(newcomer).ready);
}

TEST_F(Crowd, CannotQueueAheadOfOurCatchUpWithAnHonestPeerOfEitherDirection) {
  const auto outbound = payments(10'000, 2000);
  const auto inbound = payments(20'000, 2000);
  network.dial(node, network.add(listening(), outbound)).out.line = &upload;
  network.dial(network.add(home(), inbound), node).back.line = &upload;
  pester(5s);
  EXPECT_TRUE(node.has(outbound));
  pester(kPromised - 5s);
  EXPECT_TRUE(node.has(inbound));
}

TEST_F(Crowd, CannotDelayAFreshPaymentByDrawingTheUpload) {
  TestNode& shop = network.add(home(), held);
  network.dial(shop, node).back.line = &upload;
  pester(1s);
  for (const RawTx& raw : payments(10'000, 5)) {
    network.inject(upstream, {raw});
    pester(500ms);
    EXPECT_TRUE(shop.has(raw));
    EXPECT_TRUE(node.relay->keeps_up(network.now(node)));
  }
}

}  // namespace
}  // namespace larkspur::testing
