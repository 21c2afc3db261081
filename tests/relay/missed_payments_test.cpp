// Fetching the confirmed payments that a node missed: relay/fluff/missed_payments.hpp.
#include <gmock/gmock.h>

#include "tests/relay/confirmed.hpp"

namespace larkspur::testing {
namespace {

using ::testing::IsEmpty;

TEST(MissedPayments, ANodeThatWasAwayGetsEachOnceAndAsConfirmed) {
  TestNetwork network;
  const auto paid = payments(0, 3000);
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  network.run(1min);
  std::vector<TestLink*> links;
  for (TestNode* peer : holders(network, 8, paid)) links.push_back(&network.dial(shop, *peer));
  ASSERT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, 4s));
  network.run(kReturn);
  std::size_t bodies = 0;
  for (const TestLink* link : links) bodies += bodies_in(link->back);
  EXPECT_EQ(bodies, paid.size());
  EXPECT_EQ(fate(shop, paid[7]), Fate::kConfirmed);
  EXPECT_EQ(shop.pool.count(), 0U);
  EXPECT_THAT(shop.gaps, IsEmpty());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(MissedPayments, AreStillFetchedAfterARestartAndIntoAFullPool) {
  TestNetwork network;
  const auto paid = payments(0, 100);
  Settings small = home();
  small.pool_bytes = 10 * 300;
  TestNode& shop = network.add(small, payments(1000, 10));
  confirm(network, {&shop}, paid);
  network.restart(shop);
  network.dial(shop, *holders(network, 1, paid)[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, kReturn));
}

TEST(MissedPayments, AreStillFetchedAfterAFastClockHasCalledThemExpired) {
  TestNetwork network;
  const auto paid = payments(0, 3);
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  shop.clock_error = 120;
  network.run(tuning::kClockLeapBelievedAfter + 5s);
  shop.clock_error = 0;
  network.dial(shop, *holders(network, 1, paid)[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, kReturn));
}

TEST(MissedPayments, AreStillFetchedAfterAStartWithAFastClockAndAnEmptyPool) {
  TestNetwork network;
  const auto paid = payments(0, 3);
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  shop.clock_error = 120;
  network.restart(shop);
  network.run(7min);
  shop.clock_error = 0;
  network.dial(shop, *holders(network, 1, paid)[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, kReturn));
}

TEST(MissedPayments, ComeAfterTheOpenOnes) {
  TestNetwork network;
  const auto paid = payments(0, 100);
  const auto open = payments(1000, 4000);
  TestNode& peer = *holders(network, 1, paid)[0];
  network.inject(peer, open);
  network.run(kSettle);
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  TestLink& link = network.dial(shop, peer);
  link.back.bytes_per_second = 150'000;
  ASSERT_TRUE(
      network.run_until([&] { return link.out.carried<wire::Request>(paid[0]).has_value(); }, kReturn));
  EXPECT_TRUE(shop.has(open));
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, 2s));
}

TEST(MissedPayments, DoNotHoldUpFreshOnesOnASlowLink) {
  TestNetwork network;
  const auto paid = payments(0, 10'000);
  TestNode& peer = *holders(network, 1, paid)[0];
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  network.dial(shop, peer).back.bytes_per_second = 60'000;
  network.run(kReturn);
  network.inject(peer, {payment(20'000)});
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(20'000)); }, 2s));
  EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size() + 1; }, kReturn));
  EXPECT_THAT(shop.gaps, IsEmpty()) << "a slow link is no gap";
}

TEST(MissedPayments, NothingIsAskedWhenABlockMerelyOvertakesAPayment) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  TestLink& link = network.dial(shop, peer);
  network.run(kSettle);
  confirm(network, {&shop}, {payment(1)});
  network.run(500ms);
  network.inject(peer, {payment(1)});
  network.run(kReturn);
  EXPECT_EQ(fate(shop, payment(1)), Fate::kConfirmed);
  EXPECT_THAT(link.out.all<wire::Request>(), IsEmpty());
}

TEST(MissedPayments, AreAskedForAtOnceIfTheChainStartsLateButNotAfterItsNextBlock) {
  TestNetwork network;
  const auto paid = payments(0, 3);
  TestNode& peer = *holders(network, 1, paid)[0];
  TestNode& shop = network.add(home());
  network.settle(shop, {});
  network.restart(shop);
  network.dial(shop, peer);
  network.run(8s);
  for (const RawTx& raw : {paid[0], paid[1]}) confirm(network, {&shop}, {raw});
  network.run(1s);
  EXPECT_TRUE(shop.has(paid[0]) && shop.has(paid[1]));
  confirm(network, {&shop}, {paid[2]});
  network.run(1s);
  EXPECT_FALSE(shop.has(paid[2]));
}

TEST(MissedPayments, AreNotFedOnToPeersNorCountedAsOverload) {
  TestNetwork network;
  const auto paid = payments(0, 6000);
  Settings touchy = listening();
  touchy.overload_per_second = 100;
  TestNode& late = network.add(touchy);
  TestNode& bystander = network.add(home(), paid);
  confirm(network, {&late, &bystander}, paid);
  TestLink& link = network.dial(bystander, late);
  network.dial(late, *holders(network, 1, paid)[0]).back.bytes_per_second = 300'000;
  ASSERT_TRUE(network.run_until([&] { return late.pool.end() == paid.size(); }, kReturn));
  for (const RawTx& raw : payments(10'000, 200)) ASSERT_EQ(answer(network, late, raw), "after-sync");
  network.run(kSettle);
  EXPECT_TRUE(
      std::ranges::none_of(std::span(paid).first(500), [&](auto& raw) { return link.back.fluffed(raw); }));
  EXPECT_EQ(bodies_in(link.out), 0U) << "a home node's upload is the last resort";
}

TEST(MissedPayments, ReachAHomeNodeWhosePeerWasCutOffToo) {
  TestNetwork network;
  const auto paid = payments(0, 10);
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  network.dial(shop, peer);
  confirm(network, {&peer, &shop}, paid);
  network.run(2min);
  EXPECT_EQ(shop.gaps.size(), paid.size());
  network.dial(peer, *holders(network, 1, paid)[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, 5s));
  EXPECT_EQ(shop.gaps.size(), paid.size());
}

TEST(MissedPayments, OfTwoWithOneShortIdTheRightOneComes) {
  const std::vector<RawTx>& twins = testing::twins();
  TestNetwork network;
  TestNode& shop = network.add(home(), {twins[0]});
  confirm(network, {&shop}, twins);
  TestLink& link = network.dial(shop, *holders(network, 1, twins)[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(twins[1]); }, kReturn));
  network.run(kReturn);
  EXPECT_EQ(link.out.all<wire::Request>().size(), 1U);
}

TEST(MissedPayments, AStemIsAskedForAndDeniedLikeAnyOtherAndAnOpenOwnPaymentIsDeniedToo) {
  TestNetwork network;
  Settings patient = listening();
  patient.variant.embargo = Delay::between(60s, 60s);
  TestNode& node = network.add(patient);
  const auto peers = network.scripts(node, Direction::kOutbound, 2);
  for (TestLink* peer : peers) answer_from(network, *peer);
  const auto spies = network.scripts(node, Direction::kInbound, 2);
  const auto paid = payments(0, 3);
  network.say(*spies[0], wire::Stem{{paid[0]}, 1});
  network.submit(node, paid[1]);
  network.run(100ms);
  network.say(*spies[1], request_for(paid));
  network.run(100ms);
  EXPECT_EQ(spies[1]->out.all<wire::Bodies>().size(), 1U);
  EXPECT_EQ(bodies_in(spies[1]->out), 0U);
  confirm(network, {&node}, paid);
  network.run(10s);
  // The block has put the own payment in the log.
  for (const RawTx& raw : paid)
    EXPECT_EQ(peers[0]->out.carried<wire::Request>(raw).has_value(), raw.id() != paid[1].id());
}

TEST(MissedPayments, ThoseOfHistoryOrOfADroppedBlockAreNeitherAskedForNorGaps) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.dial(shop, network.add(listening()));
  network.settle(shop, confirming({payment(1)}, {.height = 1, .history = true}));
  confirm(network, {&shop}, {payment(2)});
  confirm(network, {&shop}, {payment(3)});
  network.drop_blocks(shop, 1);
  network.run(kReturn);
  EXPECT_EQ(link.out.all<wire::Request>().at(0).ids.size(), 1U);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(2).id()});
}

TEST(MissedPayments, AnAnswerBringsNothingTwiceAndAForgedOneEndsTheLink) {
  const RawTx forged = make({.signed_well = false});
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  answer_from(network, link, {payment(1), payment(1), forged});
  confirm(network, {&shop}, {payment(1)});
  network.run(6s);
  EXPECT_TRUE(link.open);
  confirm(network, {&shop}, {forged});
  network.run(6s);
  EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_EQ(shop.pool.end(), 1U);
}

TEST(MissedPayments, SevenPeersThatFakeACongestedLineDoNotKeepTheEighthFromBeingAsked) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestNode& honest = network.add(listening());
  network.dial(shop, honest);
  const auto stallers = network.scripts(shop, Direction::kOutbound, 7);
  deny(network, stallers, kSettle);
  network.run(kSettle);
  slip_in(honest, payment(1));
  confirm(network, {&shop}, {payment(1)});
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kPromised));
}

TEST(MissedPayments, AnOnlyOutboundPeerThatNeverAnswersDoesNotKeepInboundOnesFromBeingAsked) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestNode& holder = network.add(home(), {payment(1)});
  confirm(network, {&node, &holder}, {payment(1)});
  network.script(node, Direction::kOutbound);
  network.dial(holder, node);
  EXPECT_TRUE(network.run_until([&] { return node.has(payment(1)); }, kPromised / 2));
}

TEST(MissedPayments, InboundPeersAreSparedWhileAnOutboundOneBringsABacklog) {
  TestNetwork network;
  const auto paid = payments(0, 100);
  const auto open = payments(1000, 4000);
  TestNode& peer = *holders(network, 1, paid)[0];
  network.inject(peer, open);
  network.run(kSettle);
  TestNode& node = network.add(listening());
  TestNode& bystander = network.add(home(), paid);
  confirm(network, {&node, &bystander}, paid);
  network.dial(node, peer).back.bytes_per_second = 150'000;
  TestLink& link = network.dial(bystander, node);
  ASSERT_TRUE(network.run_until([&] { return node.has(paid); }, kReturn));
  EXPECT_EQ(bodies_in(link.out), 0U);
}

TEST(MissedPayments, TheNewestAreAskedForFirst) {
  TestNetwork network;
  const auto paid = payments(0, 4000);
  TestNode& shop = network.add(home());
  for (std::uint64_t first = 0; first < paid.size(); first += 500)
    confirm(network, {&shop}, payments(first, 500));
  network.dial(shop, *holders(network, 1, paid)[0]).back.bytes_per_second = 150'000;
  ASSERT_TRUE(network.run_until([&] { return shop.has(payments(3500, 500)); }, kPromised));
  EXPECT_LT(shop.pool.end(), 1500U);
}

TEST(MissedPayments, RequestsGrowSoThatADistantPeerIsNotSlow) {
  TestNetwork network;
  const auto paid = payments(0, 10'000);
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, paid);
  network.dial(shop, *holders(network, 1, paid)[0]).back.latency = 300ms;
  EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, kReturn / 2));
}

}  // namespace
}  // namespace larkspur::testing
