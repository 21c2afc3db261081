#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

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
TEST(DeclinedStems, NeverCostAPeerItsLinkOrOurRequests) {
  for (const Direction direction : {kInbound, kOutbound}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, kRich));
    network.scripts(node, kOutbound, 2);
    TestLink& relay = network.script(node, direction);
    const wire::Stem unfunded{spends(2, 0, 100)};
    for (int round = 0; round < 400; ++round, network.run(10ms)) network.say(relay, unfunded);
    network.say(relay, offer_of({spend(1, 0)}));
    network.run(5s);
    EXPECT_TRUE(relay.out.carried<wire::Request>(spend(1, 0)));
    EXPECT_TRUE(relay.open);
  }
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
  const auto catch_ups = whole_tallies_asked(second.out) + whole_tallies_asked(second.back);
  for (int block = 0; block < 10; ++block) {
    for (TestNode* each : {&node, &other}) network.settle(*each, funding(1, kRich));
    network.run(5s);
  }
  EXPECT_EQ(whole_tallies_asked(second.out) + whole_tallies_asked(second.back), catch_ups);
  EXPECT_EQ(bodies_in(second.out), 200);
  EXPECT_EQ(bodies_in(second.back), 200);
  EXPECT_TRUE(network.status(node).ready);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_P(RecentRejects, WhatCameBeforeTheBlockThatFundsItIsFetchedAsSoonAsThatBlockComes) {
  network.settle(node, {});  // with no ledger at all, it would keep the bodies
  network.settle(peer, funding(1, kRich));
  network.inject(peer, spends(1, 0, 1500));
  network.run(60s);
  EXPECT_EQ(node.pool.count(), 0);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.has(spends(1, 0, 1500)); }, 500ms));
  EXPECT_EQ(bodies_in(link.back), 3000);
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
  network.settle(node, {});
  network.inject(peer, spends(1, most, most));
  for (Duration waited{}; waited < kSettle; waited += 1s) {
    network.settle(node, {});  // it is behind, but no block is overdue
    network.run(1s);
  }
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
  EXPECT_LE(bodies_in(link.back), all.size()) << "it fetched nothing twice";
  network.settle(node, block);
  network.run(kPromised);
  EXPECT_TRUE(node.has(all));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_P(RecentRejects, APeerCannotLoseUsAPaymentByBringingItEarlyAndThenWithholdingItOrLeaving) {
  for (const std::uint64_t leaves : {0, 1}) {
    TestLink& hostile = network.script(node, kOutbound);
    const RawTx raw = spend(leaves, 0);
    network.run(1s);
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
    const auto catch_ups = whole_tallies_asked(link.out);
    network.settle(node, funding(1, kRich));
    network.run(kPromised);
    EXPECT_TRUE(node.has(spend(1, 0)));
    EXPECT_EQ(whole_tallies_asked(link.out), catch_ups);
  }
}

TEST(ThirdSpend, ThatWasForgottenWithTheStrangersWhoBroughtItIsFetchedOnceTheOthersExpire) {
  const RawTx third = make({.expiry = kToday + 5, .payer = 1, .fee = 300});  // so the others are no decoys
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestNode& peer = network.add(chained(), {third});
  for (TestNode* each : {&node, &peer}) network.settle(*each, funding(1, kRich));
  for (const std::uint64_t memo : {1, 2})
    network.inject(node, {make({.expiry = kToday + 1, .memo = memo, .payer = 1, .fee = 300})});
  const auto strangers = network.scripts(node, kInbound, 2);
  for (TestLink* stranger : strangers) network.say(*stranger, wire::Bodies{{third}});
  network.dial(peer, node);
  network.run(kSettle);
  for (TestLink* stranger : strangers) network.hang_up(*stranger);
  ASSERT_FALSE(node.has(third));
  EXPECT_TRUE(network.run_until([&] { return node.has(third); }, 60s));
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
  network.settle(node, funding(2, 1000));
  TestLink& spammer = network.script(node, kInbound);
  std::uint64_t sent = 0;
  while (spammer.open && sent < 100'000) network.say(spammer, wire::Bodies{{spend(1, ++sent)}});
  EXPECT_EQ(spammer.dropped, Drop::Why::kUnwanted);
  EXPECT_NEAR(static_cast<double>(sent), (tuning::kMostSavedUp + tuning::kMostOverdrawn) / 300.0, 2);
  EXPECT_LT(node.signatures.checks, sent / 12);
  EXPECT_EQ(network.status(node).declined, 0);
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
  EXPECT_LT(bodies_in(link.back), all.size() * 2 / 3) << "it stopped asking";
  EXPECT_EQ(subscription_on(link).push, 0);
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

TEST(DeclinedFromAStranger, DealsWithItsOwnOffersAloneAndIsForgottenWithItsLink) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const auto strangers = network.scripts(node, kInbound, 2);
  network.run(1s);
  network.say(*strangers[0], wire::Bodies{{spend(1, 0)}});
  for (TestLink* link : strangers) network.say(*link, offer_of({spend(1, 0)}));
  network.run(1s);
  EXPECT_FALSE(strangers[0]->out.carried<wire::Request>(spend(1, 0)));
  EXPECT_TRUE(strangers[1]->out.carried<wire::Request>(spend(1, 0)));
  EXPECT_EQ(network.status(node).declined, 1);
  network.hang_up(*strangers[0]);
  EXPECT_EQ(network.status(node).declined, 0);
}

TEST(Spam, ThatOneOutboundPeerBroughtIsFetchedFromNoOtherPeer) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const std::array others{&network.script(node, kOutbound), &network.script(node, kInbound)};
  const std::vector<RawTx> unfunded = spends(1, 0, 200);
  network.say(network.script(node, kOutbound), wire::Bodies{unfunded});
  network.run(1s);
  for (TestLink* link : others) {
    for (int round = 0; round < 700; ++round) network.say(*link, offer_of(unfunded));
    network.say(*link, unasked(*link, unfunded));
    network.run(1s);
    EXPECT_EQ(ids_in<wire::Request>(link->out), 0);
    EXPECT_TRUE(link->open);
  }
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
  network.settle(node, {});  // with no ledger at all, it would keep the bodies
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

TEST(Spam, ThatABlockFundsAfterAllIsAskedForAgainAtOnce) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, {});  // with no ledger at all, it would keep the bodies
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Bodies{{spend(99, 0), spend(1, 0)}});
  network.settle(node, funding(1, kRich));
  network.run(100ms);
  EXPECT_TRUE(link.out.carried<wire::Request>(spend(1, 0)));
  EXPECT_FALSE(link.out.carried<wire::Request>(spend(99, 0)));
}

TEST(Forgotten, BeyondAPeersQuotaIsFoundByAWholeTallyWhenItFits) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.dial(node, network.add(chained()));
  const auto all = spends(1, 0, tuning::kMostDeclinedInbound + 200);
  TestNode& holder = network.add(chained(home()), all);
  network.settle(holder, funding(1, kRich));
  network.dial(holder, node);
  network.run(kSettle);
  EXPECT_EQ(network.status(node).declined, tuning::kMostDeclinedInbound);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.has(all); }, kPromised));
}

TEST(Forgotten, AfterItWasDeclinedTwiceIsStillSoughtAtAPeerThatHoldsIt) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestNode& holder = network.add(chained(home()), {spend(1, 0)});
  network.settle(holder, funding(1, kRich));
  TestLink& stranger = network.script(node, kInbound);
  network.say(stranger, wire::Bodies{{spend(1, 0)}});
  network.dial(holder, node);
  network.run(kSettle);
  network.settle(node, funding(1, kRich));
  network.settle(node, funding(1, 0));
  network.say(stranger, wire::Bodies{{spend(1, 0)}});
  network.run(kSettle);
  network.hang_up(stranger);
  network.settle(node, funding(1, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.has(spend(1, 0)); }, 1s));
}

TEST_P(RecentRejects, WhatWasRejectedIsFetchedIfAReorganisationMakesItGoodAgain) {
  settle_both(funding(1, kRich));
  network.settle(node, funding(1, kRich, 1));
  network.inject(peer, {spend(1, 0)});
  network.run(kSettle);
  ASSERT_FALSE(node.has(spend(1, 0)));
  network.drop_blocks(node, 1);
  EXPECT_TRUE(network.run_until([&] { return node.has(spend(1, 0)); }, 5s));
}

// A shop whose clock is three minutes fast, and three peers that hold what has just expired by it.
class FastClock : public ::testing::Test {
 protected:
  FastClock() {
    shop.clock_error = 3;
    while (all.size() < 4) links.push_back(&network.dial(shop, *all.emplace_back(&network.add(chained()))));
    network.run(kSettle);
    while (old.size() < 100)
      old.push_back(make({.nonce = old.size(), .expiry = kToday + 3, .payer = 1, .fee = 300}));
  }
  void settle_all(const Block& block) {
    for (TestNode* each : all) network.settle(*each, block);
  }
  void spread(const std::vector<RawTx>& transactions) {
    for (TestNode* peer : all | std::views::drop(1)) network.inject(*peer, transactions);
    network.run(kSettle);
  }
  void drop_block() {
    for (TestNode* each : all) network.drop_blocks(*each, 1);
    network.run(8s);
  }
  std::size_t downloaded() const {
    std::size_t count = 0;
    for (const TestLink* link : links) count += bodies_in(link->back);
    return count;
  }

  TestNetwork network;
  TestNode& shop = network.add(chained(home()));
  std::vector<TestNode*> all{&shop};
  std::vector<TestLink*> links;
  std::vector<RawTx> old;
};

TEST_F(FastClock, WhatHasExpiredByItIsNotFetchedAgainAfterEachReorganisation) {
  settle_all(funding(1, kRich));
  spread(old);
  for (int round = 0; round < 3; ++round) {
    settle_all({});
    drop_block();
  }
  EXPECT_EQ(downloaded(), old.size());
}

TEST_F(FastClock, WhatHasExpiredByItIsFetchedAgainIfAReorganisationMakesItARival) {
  // In the second case the reorganisation takes the payer's funds too, and a later block brings them back.
  for (const std::uint64_t payer : {2, 3}) {
    const RawTx rival = make({.expiry = kToday + 3, .memo = 1, .payer = payer, .fee = 300});
    for (TestNode* peer : all | std::views::drop(1)) network.settle(*peer, funding(payer, kRich));
    if (payer == 2) network.settle(shop, funding(payer, kRich));
    network.settle(shop, funding(payer, kRich, 1));
    spread({rival});
    ASSERT_FALSE(shop.relay->policy().wants_to_hear(rival.header()));
    const std::size_t before = downloaded();
    network.drop_blocks(shop, 1);
    network.run(8s);
    if (payer == 3) network.settle(shop, funding(payer, kRich));
    network.run(1s);
    EXPECT_GT(downloaded(), before);
    EXPECT_FALSE(shop.relay->policy().wants_to_hear(rival.header())) << "it has been heard";
  }
}

TEST(Shelved, AnOwnPaymentLeavesByAStemAgainWhenItsFundsComeBack) {
  TestNetwork network;
  TestNode& node = network.add(chained(home()));
  const TestLink& link = network.script(node, kOutbound);
  network.settle(node, funding(1, kRich));
  network.run(kSettle);
  network.submit(node, spend(1, 0));
  network.run(tuning::kOriginEmbargo / 2);
  network.settle(node, funding(1, 0));
  network.run(kPromised);
  network.settle(node, funding(1, kRich));
  network.run(tuning::kAfterShelf + tuning::kOriginEmbargo / 2);
  EXPECT_EQ(link.out.all<wire::Stem>().size(), 2);
  EXPECT_FALSE(node.has(spend(1, 0)));
}

TEST(DeclinedFromAnOutboundPeer, ABlockQueuesNoMoreIdsForAStrangerThanItsOwnOffersCould) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const auto sources = network.scripts(node, kOutbound, 4);
  TestLink& stranger = network.script(node, kInbound);
  answer_from(network, stranger);
  network.run(1s);
  Block funds;
  for (std::uint64_t payer = 1; payer <= 100; ++payer, network.run(10ms)) {
    funds.accounts.push_back({key(payer), {kRich, 0}});
    network.say(*sources[payer % 4], wire::Bodies{spends(payer, 0, 100)});
    network.run(10ms);
    network.say(stranger, unasked(stranger, spends(payer, 0, 100)));
  }
  for (TestLink* source : sources) network.hang_up(*source);
  ASSERT_TRUE(stranger.out.all<wire::Request>().empty());
  network.settle(node, funds);
  network.run(5s);
  std::size_t queued = 0;
  for (const wire::Request& request : stranger.out.all<wire::Request>()) queued += request.ids.size();
  EXPECT_LE(queued, tuning::kMostOfferedIds);
  EXPECT_EQ(whole_tallies_asked(stranger.out), 1) << "which finds them instead";
}

TEST(DeclinedFromAnOutboundPeer, IsAskedOfTheInboundPeersThatShowedItAndOfNoOther) {
  for (const bool sends_the_body : {false, true}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    TestLink& first = network.script(node, kOutbound);
    TestLink& holder = network.script(node, kInbound);
    const TestLink& bystander = network.script(node, kInbound);
    answer_from(network, holder, {spend(1, 0)});
    network.run(1s);
    network.say(first, wire::Bodies{{spend(1, 0)}});
    sends_the_body ? network.say(holder, wire::Bodies{{spend(1, 0)}})
                   : network.say(holder, unasked(holder, {spend(1, 0)}));
    network.run(1s);
    network.hang_up(first);
    network.settle(node, funding(1, kRich));
    network.run(1s);
    EXPECT_TRUE(node.has(spend(1, 0)));
    EXPECT_FALSE(bystander.out.carried<wire::Request>(spend(1, 0)));
  }
}

// Everybody is honest. The customer's node names the payment once, while two of its three peers lack the
// block.
TEST(DeclinedFromAnOutboundPeer, ThatThenCrashesStillReachesEveryNodeAfterALateBlock) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    TestNetwork network(seed);
    TestNode& first = network.add(chained());
    const std::array others{&network.add(chained()), &network.add(chained())};
    TestNode& wallet = network.add(chained(home()));
    TestNode& shop = network.add(chained(home()));
    std::vector<TestLink*> of_first{&network.dial(wallet, first)};
    network.dial(*others[1], *others[0]);
    for (TestNode* other : others) {
      of_first.push_back(&network.dial(*other, first));
      for (TestNode* each : {&wallet, &shop}) network.dial(*each, *other);
    }
    network.run(kSettle);
    const RawTx sale = spend(1, 0);
    for (TestNode* each : {&first, &wallet}) network.settle(*each, funding(1, kRich));
    ASSERT_TRUE(network.submit(wallet, sale));
    // The block is as late as the launch makes it, so that the others always decline the payment first.
    ASSERT_TRUE(network.run_until([&] { return first.has(sale) && wallet.has(sale); }, kPromised));
    network.run(1s * static_cast<int>(1 + seed % 5));
    for (TestLink* link : of_first) network.hang_up(*link);
    network.run(200ms);
    ASSERT_FALSE(others[0]->has(sale) || others[1]->has(sale));
    for (TestNode* each : {others[0], others[1], &shop}) network.settle(*each, funding(1, kRich));
    EXPECT_TRUE(network.run_until(
        [&] { return others[0]->has(sale) && others[1]->has(sale) && shop.has(sale); }, kPromised));
  }
}

TEST(Forgotten, BehindACheatsSpendsIsFetchedWithTheBlockThatFundsItAndOtherBlocksCostNothing) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.dial(node, network.add(chained()));
  const std::size_t count = tuning::kMostDeclinedInbound + 200;
  network.settle(node, funding(1, 1000));
  TestNode& holder = network.add(chained(home()), spends(1, 0, count));
  network.settle(holder, funding(1, kRich));
  network.settle(holder, funding(2, kRich));
  network.settle(node, funding(2, 500));
  TestLink& link = network.dial(holder, node);
  network.run(kSettle);
  ASSERT_EQ(network.status(node).declined, tuning::kMostDeclinedInbound);
  network.submit(holder, spend(2, 0));
  network.run(kSettle);
  const auto catch_ups = whole_tallies_asked(link.back);
  network.settle(node, funding(3, kRich));
  network.run(kPromised);
  EXPECT_EQ(whole_tallies_asked(link.back), catch_ups);
  network.settle(node, funding(2, kRich));
  EXPECT_TRUE(network.run_until([&] { return node.has(spend(2, 0)); }, 3s));
}

}  // namespace
}  // namespace larkspur::testing
