// A stranger with coins, who attacks honest links through what honest nodes do with its payments.
#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

RawTx large(std::uint64_t payer, std::uint64_t nonce, std::uint64_t variant = 0) {
  return make({.nonce = nonce, .memo = variant, .size = layout::kMaxSize, .payer = payer, .fee = 2000});
}

TEST(FundedStranger, CannotPartTwoPublicNodesByGivingThemDifferentSpends) {
  TestNetwork network;
  TestNode& launcher = network.add(chained());
  TestNode& peer = network.add(chained());
  const TestLink& honest = network.dial(launcher, peer);
  TestLink& at_launcher = network.script(launcher, kInbound, 0, false);
  TestLink& at_peer = network.script(peer, kInbound, 0, false);
  network.run(kSettle);
  for (std::uint64_t payer = 1; payer <= 10; ++payer) {
    for (TestNode* node : {&launcher, &peer}) network.settle(*node, funding(payer, kRich));
    for (std::uint64_t nonce = 0; nonce < 200; ++nonce, network.run(2ms)) {
      network.say(at_peer, wire::Bodies{{large(payer, nonce, 0), large(payer, nonce, 1)}});
      network.say(at_launcher, wire::Stem{{large(payer, nonce, 2), large(payer, nonce, 3)}});
    }
  }
  EXPECT_GT(honest.out.bytes, 2 * (tuning::kMostSavedUp + tuning::kMostOverdrawn));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(FundedStranger, GetsOnlyTwoSpendsOfANonceRelayedAsStems) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const TestLink& next = network.script(node, kOutbound);
  network.settle(node, funding(1, kRich));
  for (std::uint64_t variant = 0; variant < 100; ++variant)
    network.say(network.script(node, kInbound), wire::Stem{{spend(1, 0, variant)}, wire::kMaxStemHops});
  network.run(10ms);
  for (std::uint64_t variant = 0; variant < 100; ++variant)
    EXPECT_EQ(next.out.carried<wire::Stem>(spend(1, 0, variant)).has_value(), variant < 2);

  const std::size_t sent = next.out.all<wire::Stem>().size();
  network.say(network.script(node, kInbound), wire::Stem{{spend(1, 0, 0)}, 1});
  network.run(10ms);
  EXPECT_EQ(next.out.all<wire::Stem>().size(), sent) << "nor is either passed on twice";
}

TEST(FundedStranger, CannotCrowdAnOwnStemOutOfItsQueue) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& first_hop = network.script(node, kOutbound);
  TestLink& stranger = network.script(node, kInbound);
  network.run(kSettle);
  first_hop.out.frozen = true;
  for (std::uint64_t nonce = 0; nonce < 2 * tuning::kMostStemQueueBytes / layout::kMaxSize; ++nonce)
    network.say(stranger, wire::Stem{{large(1, nonce)}, wire::kMaxStemHops});
  const RawTx own = spend(2, 0);
  ASSERT_TRUE(network.submit(node, own));
  network.run(100ms);
  first_hop.out.frozen = false;
  network.run(100ms);
  EXPECT_TRUE(first_hop.out.carried<wire::Stem>(own));
}

// Each block reopens an entry of the stranger, so the public node hints each time. No bucket of a whole
// tally can be explained, as when two pools differ over many third spends.
TEST(FundedStranger, CannotMakeAHomeNodeSpendItsBudgetOnWholeTallies) {
  TestNetwork network;
  TestNode& hub = network.add(chained());
  TestNode& leaf = network.add(chained(home()));
  const auto settle = [&](const Block& block) {
    for (TestNode* node : {&hub, &leaf}) network.settle(*node, block);
  };
  for (std::uint64_t payer = 1; payer <= 20; ++payer) settle(funding(payer, kRich));
  TestLink& link = network.dial(leaf, hub);
  for (std::uint64_t payer = 3; payer <= 20; ++payer) network.inject(hub, spends(payer, 0, 1500));
  network.inject(hub, spends(1, 0, 3));
  network.run(kPromised);
  link.back.tamper = [](wire::Message& message) {
    auto* tally = std::get_if<wire::Tally>(&message);
    if (tally != nullptr && !tally->rows.empty() && tally->rows[0].expiry != 0)
      std::ranges::fill(tally->buckets, 1);
    return true;
  };

  const auto before = whole_tallies_asked(link.out);
  for (std::uint64_t nonce = 0; nonce < 40; ++nonce) {
    settle(funding(1, 0));
    settle(funding(1, kRich));
    network.inject(hub, {spend(2, nonce)});
    network.run(500ms);
    ASSERT_TRUE(leaf.has(spend(2, nonce))) << nonce;
    network.run(1500ms);
    ASSERT_TRUE(leaf.relay->ready(network.now(leaf))) << nonce;
  }
  EXPECT_GT(whole_tallies_asked(link.out), before + 4);
}

}  // namespace
}  // namespace larkspur::testing
