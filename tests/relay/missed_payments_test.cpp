// Confirmed payments that a node missed: fetching them, and the gaps where that fails.
#include <gmock/gmock.h>

#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using ::testing::IsEmpty;

constexpr Duration kReturn = 30s;  // the promise

void confirm(TestNetwork& network, const std::vector<TestNode*>& nodes, const std::vector<RawTx>& paid) {
  for (TestNode* node : nodes) network.settle(*node, confirming(paid, {.height = node->ledger.blocks + 1}));
}

// Public nodes whose pools hold these payments as confirmed.
std::vector<TestNode*> holders(TestNetwork& network, std::size_t count, const std::vector<RawTx>& paid) {
  std::vector<TestNode*> made;
  while (made.size() < count) made.push_back(&network.add(listening(), paid));
  confirm(network, made, paid);
  return made;
}

std::vector<TxId> gaps_of(const TestNode& node) {
  std::vector<TxId> ids;
  for (const action::ReportGap& gap : node.gaps) ids.push_back(gap.id);
  return ids;
}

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
  const auto spies = network.scripts(node, Direction::kInbound, 2);
  const auto paid = payments(0, 3);
  network.say(*spies[0], wire::Stem{{paid[0]}, 1});
  network.submit(node, paid[1]);
  network.run(100ms);
  for (TestLink* peer : peers) answer_from(network, *peer);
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

TEST(Gaps, OneIsReportedOnceForEachPaymentThatNoPeerHoldsAndThenPeersAreLeftAlone) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  confirm(network, {&shop}, {});
  confirm(network, {&shop}, {payment(1), payment(2)});
  EXPECT_EQ(network.status(shop).missed, 2U);
  network.run(15s);
  ASSERT_EQ(gaps_of(shop), std::vector{payment(2).id()});
  EXPECT_EQ(shop.gaps[0].height, 2U);
  EXPECT_EQ(network.status(shop).missed, 0U);
  network.run(2min);
  EXPECT_EQ(shop.gaps.size(), 1U);
  EXPECT_EQ(link.out.all<wire::Request>().size(), 2U);
}

TEST(Gaps, NoneIsReportedForAPaymentThatAPeerGetsWithinTenSecondsAndDoesNotMention) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  network.dial(shop, peer);
  confirm(network, {&peer, &shop}, {payment(1)});
  network.run(kPromised);
  peer.pool.append(Transaction::checked_earlier(payment(1)), true);
  network.run(kReturn);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, ANodeWithoutPeersReportsNoneUntilThePaymentsMustHaveExpired) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(12'500ms);  // into the last round
  network.hang_up(link);
  network.run(69min);
  EXPECT_THAT(shop.gaps, IsEmpty());
  network.run(1min);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, APauseOfTheNodeDoesNotCountAgainstItsPeers) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(6s);
  Now resumed = network.now(shop);
  resumed.time += 1min;
  for (int review = 0; review < 5; ++review, resumed.time += 200ms) {
    shop.relay->receive(resumed, link.near_id, wire::KeepAlive{});
    shop.relay->tick(resumed);
  }
  shop.take_actions();
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, NoneIsReportedWhileFreshPaymentsLeaveNoRoomOnTheLineForTheAnswers) {
  TestNetwork network;
  TestNode& peer = *holders(network, 1, {payment(0)})[0];
  TestNode& shop = network.add(home());
  TestLink& link = network.dial(shop, peer);
  network.run(kSettle);
  link.back.bytes_per_second = 20'000;
  for (std::uint64_t second = 0; second < 60; ++second) {
    network.inject(peer, payments(1 + 100 * second, 100));
    network.run(1s);
    if (second == 10) confirm(network, {&shop}, {payment(0)});
  }
  ASSERT_FALSE(shop.has(payment(0)));
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(0)); }, 2min));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, NoneIsReportedWhileTheOnlyHolderIsSlowAndKeepsDelivering) {
  TestNetwork network;
  const auto paid = payments(0, 2000);
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  network.dial(shop, *holders(network, 1, paid)[0]).back.bytes_per_second = 8000;
  confirm(network, {&shop}, paid);
  EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, 2min));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, APeerThatNeverAnswersHoldsUpNoneOnAQuietLine) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

// Such a peer has not had the block yet, so it does not know that the payment is confirmed.
TEST(Gaps, APeerThatGotThePaymentInABacklogIsAskedAgain) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  TestLink& link = network.dial(shop, peer);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  const std::size_t asked = link.out.all<wire::Request>().size();
  network.say(link, wire::ResyncHint{});
  network.run(1s);
  EXPECT_EQ(link.out.all<wire::Request>().size(), asked + 1);
}

TEST(Gaps, AreExactlyWhatTheHonestPeerLacksWhateverOthersSayAndWhateverTheChainDoes) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed_of(seed));
    TestNetwork network(seed);
    constexpr std::size_t kBlocks = 20;
    constexpr std::size_t kMostInBlock = 200;
    TestNode& holder = network.add(listening());
    TestNode& node = network.add(listening());
    random.below(2) == 0 ? network.dial(node, holder) : network.dial(holder, node);
    std::vector<TestLink*> hostile = network.scripts(node, Direction::kOutbound, 3);
    for (TestLink* link : network.scripts(node, Direction::kInbound, 10)) hostile.push_back(link);
    network.run(kSettle);
    for (std::size_t block = 0; block < kBlocks; ++block) {
      const auto paid = payments(block * kMostInBlock, random.below(kMostInBlock));
      for (const RawTx& raw : paid) {
        if (random.below(10) > 0) holder.pool.append(Transaction::checked_earlier(raw), true);
      }
      confirm(network, {&holder, &node}, paid);
      for (int turn = 0; turn < 20; ++turn) {
        const std::size_t which = random.below(hostile.size());
        const auto direction = which < 3 ? Direction::kOutbound : Direction::kInbound;
        if (random.below(4) == 0) network.hang_up(*hostile[which]);
        if (!hostile[which]->open) hostile[which] = &network.script(node, direction);
        network.run(Duration(1ms) * static_cast<int>(random.below(300)));
        if (random.below(2) == 0) answer_from(network, *hostile[which]);
        network.say(*hostile[which],
                    random.below(3) == 0 ? wire::Message{wire::ResyncHint{}} : offer_of(paid));
      }
      if (random.below(5) == 0) network.drop_blocks(node, 1);
    }
    network.run(kReturn);
    std::vector<TxId> lacking;
    for (const TxId& id : node.ledger.ids) {
      ASSERT_EQ(node.pool.find(id).has_value(), holder.pool.find(id).has_value());
      if (!holder.pool.find(id)) lacking.push_back(id);
    }
    std::vector<TxId> gaps = gaps_of(node);
    std::ranges::sort(gaps);
    EXPECT_EQ(gaps, lacking);
  }
}

TEST(Gaps, SevenWithholdersOrLiarsOfEightCauseNoFalseOneAndHoldUpNoTrueOne) {
  for (const bool lying : {false, true}) {
    TestNetwork network;
    const auto paid = payments(0, 2000);
    TestNode& shop = network.add(home());
    for (int hostile = 0; hostile < 7; ++hostile) {
      TestLink& link = network.dial(shop, network.add(listening()));
      if (!lying) link.back.tamper = lose<wire::Bodies>;
    }
    network.dial(shop, *holders(network, 1, paid)[0]);
    confirm(network, {&shop}, paid);
    confirm(network, {&shop}, {payment(9000)});
    EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, kPromised));
    EXPECT_TRUE(network.run_until([&] { return !shop.gaps.empty(); }, kReturn - kPromised));
    EXPECT_EQ(gaps_of(shop), std::vector{payment(9000).id()});
  }
}

TEST(Gaps, StrangersThatComeAndGoHideNoInboundHolderAndHoldUpNoGap) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.dial(node, network.add(listening()));
  auto strangers = network.scripts(node, Direction::kInbound, 119);
  TestNode& holder = network.add(home(), {payment(1)});
  confirm(network, {&holder, &node}, {payment(1), payment(2)});
  network.dial(holder, node);
  for (std::size_t turn = 0; turn < 300; ++turn) {
    // Half of them stay, and keep saying that they have more.
    TestLink*& leaving = strangers[turn % 60];
    network.hang_up(*leaving);
    leaving = &network.script(node, Direction::kInbound);
    network.say(*strangers[60 + turn % 59], wire::ResyncHint{});
    network.run(kReturn / 300);
  }
  EXPECT_TRUE(node.has(payment(1)));
  EXPECT_EQ(gaps_of(node), std::vector{payment(2).id()});
}

TEST(Gaps, APeerThatAnswersEachRequestAtTheLastMomentHoldsThemUpOnlyOnce) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  TestLink& slow = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, payments(0, 5000));
  answer_from(network, slow);
  slow.out.latency = 5s;
  network.run(kReturn);
  EXPECT_EQ(shop.gaps.size(), 5000U);
}

TEST(Gaps, BeyondTheLimitOnMemoryTheOldestAreReportedAtOnce) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, {payment(1)});
  Block large{.height = 2, .confirmed = std::vector<TxId>(tuning::kMostMissedIds)};
  shop.relay->settle(network.now(shop), large);
  shop.take_actions();
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
  EXPECT_EQ(network.status(shop).missed, tuning::kMostMissedIds);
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

// Runs the network, while these scripted peers deny having whatever they are asked for.
void deny(TestNetwork& network, const std::vector<TestLink*>& links, Duration duration) {
  for (TestLink* link : links) answer_from(network, *link);
  network.run(duration);
  for (TestLink* link : links) link->hears = nullptr;
}

TEST(Gaps, AHundredQuickDenialsDelayAPaymentNoMoreThanSilenceWould) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto liars = network.scripts(node, Direction::kInbound, 119);
  TestNode& holder = network.add(home(), {payment(1)});
  confirm(network, {&holder, &node}, {payment(1)});
  network.dial(holder, node);
  deny(network, liars, kPromised);
  EXPECT_TRUE(node.has(payment(1)));
}

TEST(Gaps, APeerThatBringsNothingIsAskedOnlyAFewTimesASecond) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, payments(0, 20'000));
  deny(network, {&link}, tuning::kUsualSpread + 1s);
  EXPECT_GT(ids_in<wire::Request>(link.out), 0U);
  EXPECT_LE(ids_in<wire::Request>(link.out), (1s / tuning::kReviewInterval + 1) * tuning::kMissedIdsAtOnce);
}

TEST(Gaps, APeerThatOnceStalledIsWaitedForAgainWhenItHasAnswered) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  network.say(link, wire::Tally{});
  for (const wire::Request& request : link.out.all<wire::Request>()) network.say(link, answer_to(request));
  deny(network, {&link}, 5s);
  confirm(network, {&shop}, {payment(2)});
  deny(network, {&link}, 8s);
  network.run(9s);  // the last round has begun, and the peer is slow again
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, ANodeThatLostAllItsPeersInTheLastRoundAsksItsNewOnesBeforeItReportsAny) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  deny(network, {&link}, 8s);
  network.run(12s);
  network.hang_up(link);
  network.run(1s);
  network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kReturn));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, NoneIsReportedWhenANewPeerTakesOverALongFetch) {
  TestNetwork network;
  const auto paid = payments(0, 3000);
  TestNode& shop = network.add(home());
  const auto peers = holders(network, 2, paid);
  TestLink& slow = network.dial(shop, *peers[0]);
  slow.back.bytes_per_second = 8000;
  confirm(network, {&shop}, paid);
  network.run(kReturn);
  network.dial(shop, *peers[1]).back.bytes_per_second = 100'000;
  network.hang_up(slow);
  EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, kReturn));
  EXPECT_THAT(shop.gaps, IsEmpty());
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
