#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

std::size_t bodies_sent(const Pipe& pipe) {
  std::size_t count = 0;
  for (const wire::Bodies& bodies : pipe.all<wire::Bodies>()) count += bodies.transactions.size();
  return count;
}

// A public node, and a node of either kind that dials it.
class RecentRejects : public ::testing::TestWithParam<bool> {
 protected:
  RecentRejects() { network.run(kSettle); }
  void settle_both(const Block& block) {
    for (TestNode* each : {&peer, &node}) network.settle(*each, block);
  }

  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained(GetParam() ? listening() : home()));
  TestLink& link = network.dial(node, peer);
};
INSTANTIATE_TEST_SUITE_P(AtHomeAndInPublic, RecentRejects, ::testing::Bool());

TEST_P(RecentRejects, BothSpendsOfANonceTravelAndAThirdDoesNot) {
  settle_both(funding(1, 1000));
  network.inject(peer, {spend(1, 0), spend(1, 0, 1), spend(1, 0, 2)});
  network.run(kPromised);
  EXPECT_TRUE(node.has({spend(1, 0), spend(1, 0, 1)}));
  EXPECT_EQ(peer.pool.count(), 2);
}

// Strangers can replay a stem through an honest peer whose ledger or pool differs from ours.
TEST_P(RecentRejects, StemsThatWeDeclineNeverCostAPeerItsLinkOrOurRequests) {
  settle_both(funding(1, kRich));
  TestLink& relay = network.script(node, kOutbound);
  const wire::Stem unfunded{spends(2, 0, 100)};
  for (int round = 0; round < 400; ++round, network.run(10ms)) network.say(relay, unfunded);
  network.say(relay, offer_of({spend(1, 0)}));
  network.run(5s);
  EXPECT_TRUE(relay.out.carried<wire::Request>(spend(1, 0)));
  EXPECT_TRUE(relay.open);
}

TEST_P(RecentRejects, NodesThatKeptDifferentSpendsExchangeThemOnceAndThenFallQuiet) {
  settle_both(funding(1, kRich));
  TestNode& other = network.add(chained());
  network.settle(other, funding(1, kRich));
  for (const std::uint64_t variant : {0, 1}) network.inject(peer, spends(1, 0, 100, variant));
  for (const std::uint64_t variant : {2, 3}) network.inject(other, spends(1, 0, 100, variant));
  network.run(kSettle);
  const TestLink& second = network.dial(node, other);
  network.run(kSettle);
  const std::size_t summary_requests =
      second.out.all<wire::GetSummary>().size() + second.back.all<wire::GetSummary>().size();
  for (int block = 0; block < 10; ++block) {
    for (TestNode* each : {&node, &other}) network.settle(*each, funding(1, kRich));
    network.run(5s);
  }
  EXPECT_EQ(second.out.all<wire::GetSummary>().size() + second.back.all<wire::GetSummary>().size(),
            summary_requests);
  EXPECT_EQ(bodies_sent(second.out), 200);
  EXPECT_EQ(bodies_sent(second.back), 200);
  EXPECT_TRUE(node.relay->status(network.now(node)).ready);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_P(RecentRejects, WhatCameBeforeTheBlockThatFundsItIsFetchedAsSoonAsThatBlockComes) {
  network.settle(peer, funding(1, kRich));
  network.inject(peer, spends(1, 0, 1500));
  network.run(60s);
  EXPECT_EQ(node.pool.count(), 0);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.has(spends(1, 0, 1500)); }, 500ms));
  EXPECT_EQ(bodies_sent(link.back), 3000);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_P(RecentRejects, WhatOneBlockBothFundsAndConfirmsIsFetchedForTheShops) {
  network.settle(peer, funding(1, 1000));
  network.inject(peer, {spend(1, 0)});
  network.run(kSettle);
  ASSERT_FALSE(node.has(spend(1, 0)));
  settle_both(confirming({spend(1, 0)}, funding(1, 0, 1)));
  network.run(500ms);
  EXPECT_EQ(fate(node, spend(1, 0)), Fate::kConfirmed);
}

TEST_P(RecentRejects, APayerBeyondTheCapHereButNotWhereTheBlockHasComeLosesNothing) {
  settle_both(funding(1, kRich));
  const std::size_t most = Settings().sender_cap / 300;
  network.inject(peer, spends(1, 0, most));
  network.run(kSettle);
  const Block block = confirming(spends(1, 0, most), funding(1, kRich, most));
  network.settle(peer, block);
  network.inject(peer, spends(1, most, most));
  network.run(kSettle);
  EXPECT_EQ(node.pool.count(), most + 1) << "the next nonce is still within reach";
  network.settle(node, block);
  EXPECT_TRUE(network.run_until([&] { return node.has(spends(1, most, most)); }, 1s));
}

TEST_P(RecentRejects, AChainThatLagsForMinutesCostsNoPaymentAndNoPeer) {
  Block block;
  std::vector<RawTx> all;
  for (std::uint64_t payer = 1; payer <= 40; ++payer) {
    block.accounts.push_back(funding(payer, kRich).accounts[0]);
    network.settle(peer, funding(payer, kRich));
    std::ranges::copy(spends(payer, 0, 1500), std::back_inserter(all));
    network.inject(peer, spends(payer, 0, 1500));
    network.run(1s);
  }
  EXPECT_LE(bodies_sent(link.back), all.size()) << "it fetched nothing twice";
  network.settle(node, block);
  network.run(kPromised);
  EXPECT_TRUE(node.has(all));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_P(RecentRejects, APeerCannotLoseUsAPaymentByBringingItEarlyAndThenWithholdingItOrLeaving) {
  for (const std::uint64_t leaves : {0, 1}) {
    TestLink& hostile = network.script(node, kOutbound);
    const RawTx raw = spend(leaves, 0);
    network.say(hostile, offer_of({raw}));
    ASSERT_TRUE(network.run_until([&] { return hostile.out.carried<wire::Request>(raw).has_value(); }, 5s));
    network.say(hostile, wire::Bodies{{raw}});
    network.settle(peer, funding(leaves, kRich));
    network.inject(peer, {raw});
    network.run(kSettle);
    if (leaves != 0) network.hang_up(hostile);
    network.settle(node, funding(leaves, kRich));
    EXPECT_TRUE(network.run_until([&] { return node.has(raw); }, 5s));
  }
}

TEST(DeclinedFromAStranger, IsAskedOfAnOutboundPeerThatOfferedItTooAndCostsNoCatchUp) {
  for (const auto& [direction, leaves] : {std::pair(kInbound, false), {kInbound, true}, {kOutbound, true}}) {
    TestNetwork network;
    TestNode& peer = network.add(chained());
    TestNode& node = network.add(chained());
    const TestLink& link = network.dial(node, peer);
    TestLink& stranger = network.script(node, direction);
    network.say(stranger, wire::Bodies{{spend(1, 0)}});
    network.settle(peer, funding(1, kRich));
    network.inject(peer, {spend(1, 0)});
    network.run(kSettle);
    if (leaves) network.hang_up(stranger);
    const std::size_t summary_requests = link.out.all<wire::GetSummary>().size();
    network.settle(node, funding(1, kRich));
    network.run(kPromised);
    EXPECT_TRUE(node.has(spend(1, 0)));
    EXPECT_EQ(link.out.all<wire::GetSummary>().size(), summary_requests);
  }
}

TEST(ThirdSpend, ThatWasForgottenWithTheStrangersWhoBroughtItIsFetchedOnceTheOthersExpire) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestNode& peer = network.add(chained(), {spend(1, 0)});
  for (TestNode* each : {&node, &peer}) network.settle(*each, funding(1, kRich));
  for (const std::uint64_t memo : {1, 2})
    network.inject(node, {make({.expiry = kToday + 1, .memo = memo, .payer = 1, .fee = 300})});
  const auto strangers = network.scripts(node, kInbound, 2);
  for (TestLink* stranger : strangers) network.say(*stranger, wire::Bodies{{spend(1, 0)}});
  network.dial(peer, node);
  network.run(kSettle);
  for (TestLink* stranger : strangers) network.hang_up(*stranger);
  ASSERT_FALSE(node.has(spend(1, 0)));
  EXPECT_TRUE(network.run_until([&] { return node.has(spend(1, 0)); }, 60s));
}

TEST_P(RecentRejects, APayerAtItsLimitCannotHideASecondSpend) {
  settle_both(funding(1, 2000));
  network.inject(peer, spends(1, 0, 5));
  network.run(kSettle);
  network.inject(peer, {spend(1, 1, 1)});
  network.run(kPromised);
  EXPECT_TRUE(node.has(spend(1, 1, 1)));
  EXPECT_EQ(peer.pool.count(), 3);
}

TEST(Spam, AForgedRivalGetsNothingIn) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 1000));
  network.inject(node, {spend(1, 0)});
  network.inject(node, {make({.nonce = 4, .signed_well = false, .payer = 1, .fee = 300})});
  network.inject(node, {spend(1, 4)});
  EXPECT_EQ(node.pool.count(), 1);
}

TEST(Spam, APeerThatSendsItUnaskedIsHungUpOnWithoutBlameAndCostsFewSignatureChecks) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& spammer = network.script(node, kInbound);
  std::uint64_t sent = 0;
  while (spammer.open && sent < 100'000) network.say(spammer, wire::Bodies{{spend(1, ++sent)}});
  EXPECT_EQ(spammer.dropped, Drop::Why::kUnwanted);
  EXPECT_NEAR(static_cast<double>(sent), (8 << 20) / 300.0, 2);
  EXPECT_LT(node.signatures.checks, sent / 12);
  EXPECT_EQ(node.relay->status(network.now(node)).declined, 0);
}

TEST(Spam, OneOutboundPeerOfThreeThatBringsItLosesItsSlicesAndIsAskedForLittleOfIt) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  TestNode& ahead = network.add(chained());
  TestLink& link = network.dial(node, ahead);
  for (int quiet = 0; quiet < 2; ++quiet) network.dial(node, network.add(chained()));
  network.run(kSettle);
  Block block;
  std::vector<RawTx> all;
  for (std::uint64_t payer = 1; payer <= 40; ++payer, network.run(1s)) {
    block.accounts.push_back(funding(payer, kRich).accounts[0]);
    network.settle(ahead, funding(payer, kRich));
    std::ranges::copy(spends(payer, 0, 1500), std::back_inserter(all));
    network.inject(ahead, spends(payer, 0, 1500));
  }
  EXPECT_LT(bodies_sent(link.back), all.size() * 2 / 3) << "it stopped asking";
  EXPECT_EQ(link.out.all<wire::Subscribe>().back().push, 0);
  network.settle(node, block);
  network.run(kPromised);
  EXPECT_TRUE(node.has(all));
  EXPECT_TRUE(network.nobody_was_dropped());
}

// A block that peers have yet to hear of has emptied the spammer's accounts here.
TEST(Spam, ThatMostOutboundPeersPassOnSlowsNoneOfThemAndDelaysNoHonestPayment) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  network.settle(node, funding(0, kRich));
  std::vector<TestNode*> peers;
  while (peers.size() < 3) {
    network.dial(node, *peers.emplace_back(&network.add(chained())));
    for (std::uint64_t payer = 0; payer <= 60; ++payer) network.settle(*peers.back(), funding(payer, kRich));
  }
  network.run(kSettle);
  for (std::uint64_t payer = 1; payer <= 60; ++payer, network.run(50ms))
    network.inject(*peers[0], spends(payer, 0, 1500));
  for (TestNode* peer : peers) network.inject(*peer, {spend(0, 0)});
  EXPECT_TRUE(network.run_until([&] { return node.has(spend(0, 0)); }, 5s));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Forgotten, IsSoughtAfterABlockThatNamesItsPayerAndNotAfterEveryBlock) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& link = network.dial(node, network.add(chained()));
  network.settle(node, funding(3, kRich));
  network.run(kSettle);
  // It is noted under the stranger, and so is forgotten when the stranger leaves.
  TestLink& stranger = network.script(node, kInbound);
  TestLink& other = network.script(node, kInbound);
  network.say(stranger, wire::Bodies{{spend(1, 0)}});
  network.say(other, offer_of({spend(1, 0)}));
  network.hang_up(stranger);
  const std::size_t summary_requests = link.out.all<wire::GetSummary>().size();
  network.settle(node, funding(2, kRich));
  network.run(5s);
  EXPECT_EQ(link.out.all<wire::GetSummary>().size(), summary_requests);
  network.settle(node, funding(1, kRich));
  network.run(5s);
  EXPECT_GT(link.out.all<wire::GetSummary>().size(), summary_requests);
}

TEST(Spam, ThatAStrangerShowedUsFirstCostsAnHonestPeerNothingToOffer) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& honest = network.script(node, kOutbound);
  const std::vector<RawTx> unfunded = spends(1, 0, 200);
  network.say(network.script(node, kInbound), wire::Bodies{unfunded});
  const wire::Offer offer = offer_of(unfunded);
  for (int round = 0; round < 700; ++round) network.say(honest, offer);
  EXPECT_TRUE(honest.open);
}

TEST(Spam, APeerThatForgesItIsFoundOut) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& forger = network.script(node, kInbound);
  for (std::uint64_t nonce = 0; nonce < 300; ++nonce)
    network.say(forger, wire::Bodies{{make({.nonce = nonce, .signed_well = false})}});
  EXPECT_EQ(forger.dropped, Drop::Why::kMisbehaved);
}

TEST(DeferredRivals, AreAskedForOnlyAsFarAsTheyFitAndTheRestIfThoseDoNotCome) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& link = network.script(node, kOutbound);
  std::vector<RawTx> rivals;
  while (rivals.size() < 10) rivals.push_back(spend(1, 0, rivals.size()));
  network.say(link, wire::Bodies{rivals});
  network.settle(node, funding(1, kRich));
  const auto asked = [&](const RawTx& raw) { return link.out.carried<wire::Request>(raw).has_value(); };
  network.run(1s);
  EXPECT_EQ(std::ranges::count_if(rivals, asked), 2);
  network.run(3s);
  EXPECT_EQ(std::ranges::count_if(rivals, asked), 10);
}

TEST(Spam, ThatABlockFundsAfterAllNoLongerCountsAgainstItsPeer) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Bodies{{spend(99, 0)}});  // this one stays declined
  Block block;
  for (std::uint64_t payer = 1; payer <= 15; ++payer) {
    for (const RawTx& raw : spends(payer, 0, 1500)) network.say(link, wire::Bodies{{raw}});
    block.accounts.push_back(funding(payer, kRich).accounts[0]);
  }
  network.settle(node, block);
  network.run(1s);
  EXPECT_FALSE(link.out.all<wire::Request>().empty());
}

// Ends any catch-up with this scripted peer, and returns how many the node has begun.
std::size_t catch_ups(TestNetwork& network, TestLink& link) {
  for (int turn = 0; turn < 10; ++turn, network.run(500ms)) network.say(link, wire::Summary{});
  return link.out.all<wire::GetSummary>().size();
}

TEST(Forgotten, ForLackOfMemoryIsSoughtAtThePeerThatBroughtIt) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Bodies{{spend(1, 0)}});
  const std::size_t before = catch_ups(network, link);
  for (std::uint64_t nonce = 0; nonce < tuning::kMostDeclined; nonce += 100, network.run(240ms))
    network.say(link, wire::Bodies{spends(2, nonce, 100)});
  network.settle(node, funding(1, kRich));
  EXPECT_GT(catch_ups(network, link), before);
}

TEST(Forgotten, AfterItWasDeclinedTwiceIsStillSoughtAtThePeerThatOfferedItFirstTime) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& stranger = network.script(node, kInbound);
  TestLink& holder = network.script(node, kInbound);
  network.say(stranger, wire::Bodies{{spend(1, 0)}});
  network.say(holder, offer_of({spend(1, 0)}));
  network.settle(node, funding(1, kRich));
  network.settle(node, funding(1, 0));
  network.say(stranger, wire::Bodies{{spend(1, 0)}});
  const std::size_t before = catch_ups(network, holder);
  network.hang_up(stranger);
  network.settle(node, funding(1, kRich));
  EXPECT_GT(catch_ups(network, holder), before);
}

// The second is for a body that the peer handed on from its quarantine.
TEST(Forgotten, InAReorganisationIsSoughtByASecondCatchUpAfterTheOneThatAlwaysFollows) {
  for (const std::size_t declined : {0, 1}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    TestLink& link = network.script(node, kOutbound);
    network.settle(node, funding(1, kRich, 1));
    network.say(link, wire::Bodies{spends(1, 0, declined)});
    const std::size_t before = catch_ups(network, link);
    network.drop_blocks(node, 1);
    EXPECT_EQ(catch_ups(network, link), before + 1 + declined);
  }
}

TEST(Shelved, AnOwnPaymentLeavesByAStemAgainWhenItsFundsComeBack) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  const TestLink& link = network.script(node, kOutbound);
  network.settle(node, funding(1, kRich));
  network.run(kSettle);
  network.submit(node, spend(1, 0));
  network.run(1s);
  network.settle(node, funding(1, 0));
  network.run(kPromised);
  network.settle(node, funding(1, kRich));
  network.run(2s);
  EXPECT_EQ(link.out.all<wire::Stem>().size(), 2);
  EXPECT_FALSE(node.has(spend(1, 0)));
}

}  // namespace
}  // namespace larkspur::testing
