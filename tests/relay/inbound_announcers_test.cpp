// When a public node has an inbound peer offer it everything.
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

TEST(InboundAnnouncers, OneOffersEverythingOnlyWhileItSuppliesWhatNoOtherHas) {
  Star star(listening(), 4);
  TestNetwork& network = star.network;
  TestLink& link = network.script(star.leaf, Direction::kInbound, 0, /*listens=*/false);
  const auto offers_all = [&] { return subscription_on(link).offer == wire::kAllSlices; };
  network.run(1s);
  ASSERT_FALSE(offers_all());
  for (std::uint64_t second = 0; second < 40; ++second) {
    const auto only_here = payments(10 * second, 10);
    answer_from(network, link, only_here);
    network.say(link, unasked(link, only_here));
    network.run(1s);
    ASSERT_TRUE(star.leaf.has(only_here));
    EXPECT_TRUE(second < 5 || offers_all()) << second;
  }
  network.run(30s);
  EXPECT_FALSE(offers_all());
  EXPECT_TRUE(network.nobody_was_dropped());
}

}  // namespace
}  // namespace larkspur::testing
