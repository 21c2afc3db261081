// What the relay tells a shell that checks signatures before handing transactions over.
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

bool would_check(Watched& world, std::size_t peer, const RawTx& raw, bool as_stem) {
  return world.node.relay->would_check(world.network.now(world.node), world.peers[peer]->near_id, raw,
                                       as_stem);
}

TEST(ChecksAhead, AreAdvisedOnlyForWhatThePoolWouldTake) {
  Watched world(listening());
  world.network.inject(world.node, {make({.nonce = 2, .memo = 1}), make({.nonce = 2, .memo = 2})});
  for (const bool as_stem : {false, true}) {
    EXPECT_TRUE(would_check(world, 8, payment(1), as_stem));
    EXPECT_FALSE(would_check(world, 8, make({.nonce = 2, .memo = 1}), as_stem));  // it is held
    EXPECT_FALSE(would_check(world, 8, make({.nonce = 2, .memo = 3}), as_stem));  // a third rival
    EXPECT_FALSE(would_check(world, 8, make({.expiry = kToday - 1}), as_stem));
  }
}

TEST(ChecksAhead, AreAdvisedForAHeldStemUnlessItsOwnLinkRepeatsIt) {
  Watched world(listening());
  world.network.say(*world.peers[8], wire::Stem{{kSecret}, 1});
  world.network.run(tuning::kRelayEmbargo / 2);
  ASSERT_FALSE(world.node.has(kSecret));
  EXPECT_TRUE(would_check(world, 9, kSecret, true));
  EXPECT_TRUE(would_check(world, 9, kSecret, false));
  EXPECT_TRUE(would_check(world, 8, kSecret, false));
  EXPECT_FALSE(would_check(world, 8, kSecret, true));
}

}  // namespace
}  // namespace larkspur::testing
