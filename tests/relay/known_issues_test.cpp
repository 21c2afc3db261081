// Open bugs of the relay. docs/known-issues.md describes them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/relay/confirmed.hpp"
#include "tests/relay/star.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

TEST(KnownIssue, PeersThatFeignLagGetNoWalletRefused) {
  const auto refused_beside = [](std::size_t liars) {
    Star star(home(), 4);
    for (TestLink* feed : std::span(star.feeds).first(liars)) {
      feed->back.tamper = [](wire::Message& message) {
        if (auto* pulse = std::get_if<wire::Pulse>(&message)) *pulse = {.rate = UINT32_MAX, .lag = UINT8_MAX};
        return true;
      };
    }
    int refused = 0;
    for (int step = 0; step < 100; ++step) {
      star.load(20ms, 6000);
      for (int each = 0; each < 4; ++each)
        refused += answer(star.network, star.leaf, payment(star.nonce++)) == "queue-full" ? 1 : 0;
    }
    return refused;
  };
  ASSERT_EQ(refused_beside(0), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_beside(3), 0), "refused_beside");
}

// Links are not padded, and a home node sends no stem but its own.
TEST(KnownIssue, AHomeNodesUploadDoesNotShowThatItPays) {
  const auto uploaded = [](bool pays) {
    Star star;
    const auto so_far = [&] {
      std::size_t bytes = 0;
      for (const TestLink* feed : star.feeds) bytes += feed->out.bytes;
      return bytes;
    };
    const std::size_t before = so_far();
    pays ? void(star.network.submit(star.leaf, payment(1))) : star.spread({payment(1)});
    EXPECT_TRUE(star.reaches_leaf({payment(1)}, 5s));
    return so_far() - before;
  };
  const std::size_t idle = uploaded(false), paying = uploaded(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(paying, idle + payment(1).bytes().size() / 2), "paying");
}

TEST(KnownIssue, APublicSenderIsNotTheFirstToPassOnWhatItsHopEchoesToItAlone) {
  const auto shown_to = [](bool echoes) {
    Watched world(listening());
    TestLink& hop = world.pay(kSecret);
    if (echoes) world.network.say(hop, wire::Bodies{{kSecret}});
    world.network.run(300ms);
    return std::ranges::count_if(
        world.peers, [&](const TestLink* peer) { return peer != &hop && peer->out.fluffed(kSecret); });
  };
  ASSERT_EQ(shown_to(false), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown_to(true), 0), "shown_to");
}

TEST(KnownIssue, ASenderWhoseTwoFirstHopsSwallowItsPaymentDoesNotStartTheFluff) {
  const auto starts_the_fluff = [](int swallowed) {
    Star star;
    for (TestLink* feed : star.feeds) {
      feed->out.tamper = [&](wire::Message& message) {
        return !std::holds_alternative<wire::Stem>(message) || swallowed-- <= 0;
      };
    }
    EXPECT_TRUE(star.network.submit(star.leaf, kSecret));
    EXPECT_TRUE(star.network.run_until([&] { return star.hubs[0]->has(kSecret); }, kPromised));
    return std::ranges::any_of(star.feeds, [](const TestLink* feed) { return feed->out.fluffed(kSecret); });
  };
  ASSERT_FALSE(starts_the_fluff(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(starts_the_fluff(2)), "starts_the_fluff");
}

TEST(KnownIssue, ANodeThatHearsNoBlockStillGetsABusyPayersPayments) {
  TestNetwork network;
  const Settings settings = chained(listening({.sender_cap = 6000}));
  TestNode& peer = network.add(settings);
  TestNode& node = network.add(settings);
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(1, kRich));
  network.dial(node, peer);
  network.run(3s);
  network.settle(node, {});
  for (std::uint64_t first = 0; first < 80; first += 20) {
    network.inject(peer, spends(1, first, 20));
    network.run(kPromised);
    network.settle(peer, confirming(spends(1, first, 20), funding(1, kRich, first + 20)));
  }
  const RawTx next = spend(1, 80);
  network.inject(peer, {next});
  ASSERT_EQ(fate(peer, next), Fate::kOpen);
  network.run(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(node.has(next)), "node.has");
  network.settle(node, confirming(spends(1, 0, 80), funding(1, kRich, 80)));
  EXPECT_TRUE(network.run_until([&] { return node.has(next); }, kReturn));
}

TEST(KnownIssue, TwoPeersThatOnlyClaimALedgerStopNoSearchForOthers) {
  const auto searches_beside = [](int liars) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, kRich));
    for (int index = 0; index < 8; ++index) {
      TestNode& peer = network.add(chained());
      if (index < liars) network.settle(peer, funding(2, kRich));
      network.dial(node, peer);
    }
    return network.run_until([&] { return !node.relay->replaceable().empty(); }, kReturn);
  };
  ASSERT_TRUE(searches_beside(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(searches_beside(2)), "searches_beside");
}

}  // namespace
}  // namespace larkspur::testing
