// When a node gives up on silent peers: journal/outages.md.
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

// How many of a home node's eight peers it has dropped, this long after some of them fell silent.
std::ptrdiff_t dropped(std::size_t silent, Duration after) {
  TestNetwork network;
  const auto peers = network.scripts(network.add(home()), Direction::kOutbound, 8);
  for (TestLink* peer : std::span(peers).first(silent)) peer->keeps_alive = false;
  network.run(after);
  return std::ranges::count_if(peers, [](const TestLink* peer) { return peer->dropped.has_value(); });
}

TEST(Outage, MostPeersThatFallSilentTogetherAreReplacedInAboutThreeSeconds) {
  for (const std::size_t silent : {5, 7}) {
    EXPECT_EQ(dropped(silent, tuning::kKeepAlive + tuning::kLateKeepAlive - 1ms), 0);
    EXPECT_EQ(dropped(silent, 3300ms), silent);
  }
}

TEST(Outage, HalfOfThemOrAllOfThemGetTheUsualTimeSinceThatMayBeOurOwnLine) {
  for (const std::size_t silent : {4, 8}) {
    EXPECT_EQ(dropped(silent, 4900ms), 0);
    EXPECT_EQ(dropped(silent, 5300ms), silent);
  }
}

}  // namespace
}  // namespace larkspur::testing
