// A sender that can't hear of its payment, or whose hops have reason to decline it: relay/stem/hearing.hpp.
#include <gtest/gtest-spi.h>

#include "tests/relay/heard_sender.hpp"

namespace larkspur::testing {
namespace {

TEST(Hearing, ASenderWhoseBlockIsLateShowsWhatThatHasSettledToNoPeerAndBlamesNobody) {
  for (const std::uint64_t variant : {0, 1}) {
    HeardSender world;
    for (TestNode* node : world.others) slip_in(*node, spend(1, 0));
    world.tell_others(funding(1, kRich, 1));
    world.restart();  // which is why it never heard of that payment
    ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0, variant)));
    world.network.run(tuning::kLongestExcuse);
    EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0, variant)));
    EXPECT_FALSE(world.blames_its_hops());
  }
}

TEST(Hearing, ASenderWhoseBlockIsLateShowsABumpOfWhatItHoldsToNoPeer) {
  HeardSender world;
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  world.tell_others(funding(1, kRich, 1));
  const RawTx bump = make({.payer = 1, .amount = 700, .fee = 900});
  ASSERT_TRUE(world.leaf.relay->submit(world.network.now(world.leaf), bump, Intent::kReplace));
  world.network.run(tuning::kLongestExcuse);
  EXPECT_EQ(stemmed_to(world.hops, bump).size(), 2);
  EXPECT_FALSE(world.shown_to_a_peer(bump));
  EXPECT_FALSE(world.blames_its_hops());
}

// The first hop passes each on before it has the block, and so says nothing.
TEST(Hearing, BumpsThatLoseToABlockBeyondTheFirstHopAreShownToNoPeerAndBlameNobody) {
  HeardSender world;
  for (const std::uint64_t payer : {1, 2}) {
    ASSERT_TRUE(world.gets_out_in_time(spend(payer, 0)));
    TestNode* first = stemmed_to(world.hops, spend(payer, 0)).at(0)->far;
    for (TestNode* node : world.others)
      if (node != first) world.network.settle(*node, funding(payer, kRich, 1));
    const RawTx bump = make({.payer = payer, .amount = 700, .fee = 900});
    ASSERT_TRUE(world.leaf.relay->submit(world.network.now(world.leaf), bump, Intent::kReplace));
    world.keep_talking(100ms);
    world.network.settle(*first, funding(payer, kRich, 1));
    world.keep_talking(6s);
    world.network.settle(world.leaf, funding(payer, kRich, 1));
    world.keep_talking(1s);
    EXPECT_FALSE(world.shown_to_a_peer(bump));
  }
  EXPECT_FALSE(world.blames_its_hops());
}

// It acknowledges a payment with no link up. It starts again this long after that has expired.
struct ReturningSender : HeardSender {
  struct Company {
    bool hops_lie = false;  // that it has expired
  };
  ReturningSender(Duration after_expiry, Duration clock_ahead)
      : ReturningSender(after_expiry, clock_ahead, Company{}) {}
  ReturningSender(Duration after_expiry, Duration clock_ahead, Company company) {
    network.settle(leaf, network.dated());
    network.run(1s);
    network.restart(leaf);
    network.heartbeat(leaf);
    network.settle(leaf, network.dated());
    EXPECT_TRUE(network.submit(leaf, payment));
    network.run(1s);
    leaf.clock_ahead = clock_ahead;
    network.restart(leaf);
    network.run(Time{1min * (payment.header().expiry - kToday)} + after_expiry - network.time());
    for (TestLink* hop : hops) hop->far->clock_ahead = company.hops_lie ? 10min : 0min;
    network.restart(leaf);
    leaf.relay->expect_hops(2);
    dial_again();
    network.run(200ms);
  }
  void expect_hidden() {
    keep_talking(9s);
    EXPECT_FALSE(stemmed_to(hops, payment).empty());
    EXPECT_FALSE(shown_to_a_peer(payment));
    EXPECT_FALSE(blames_its_hops());
  }

  RawTx payment = make({.expiry = network.now(leaf).minute + 6, .payer = 1, .amount = 700, .fee = 300});
};

TEST(Hearing, ASenderWhoseTimeIsInDoubtShowsWhatHasExpiredToNoPeer) {
  ReturningSender(15s, -265s).expect_hidden();
}

TEST(Hearing, ASenderWhoseClockIsSecondsSlowShowsWhatHasExpiredToNoPeer) {
  ReturningSender world(1s, -25s);
  world.network.settle(world.leaf, world.network.dated());
  world.expect_hidden();
}

TEST(Hearing, APaymentInItsLastSecondsIsShownToNoPeerAndBlamesNobody) {
  ReturningSender world(-9500ms, 0s);
  world.network.settle(world.leaf, world.network.dated());
  world.expect_hidden();
}

TEST(Hearing, HopsThatCallALivePaymentExpiredDoNotHoldItUp) {
  ReturningSender world(-30s, 0s, {.hops_lie = true});
  world.network.settle(world.leaf, world.network.dated());
  world.keep_talking(kPromised);
  EXPECT_EQ(stemmed_to(world.hops, world.payment).size(), 2);
  EXPECT_TRUE(world.is_out(world.payment));
}

TEST(Hearing, HopsThatCallALivePaymentExpiredHoldItUpOnlyUntilTheSendersFirstBlock) {
  ReturningSender world(-2min, 0s, {.hops_lie = true});
  ASSERT_TRUE(world.leaf.relay->clock(world.network.now(world.leaf)).in_doubt);
  world.keep_talking(2s);
  world.network.settle(world.leaf, world.network.dated());
  world.keep_talking(kPromised);
  EXPECT_TRUE(world.is_out(world.payment));
}

// Nothing tells them from honest hops, if the sender's clock stood still while its machine was off.
TEST(KnownIssue, TwoHopsThatLieMakeNoPaymentLateWhoseSenderHasHadNoBlockSinceItsBoot) {
  ReturningSender world(-2min, 0s, {.hops_lie = true});
  world.keep_talking(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world.is_out(world.payment)), "is_out");
}

TEST(Hearing, APaymentThatLosesAcquitsNoHopOfAnotherThatItHasSwallowed) {
  HeardSender world;
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  TestLink& hole = *stemmed_to(world.hops, spend(1, 0)).at(0);
  world.corrupt(hole, std::nullopt);
  world.tell_others(funding(1, kRich, 2));
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 1)));
  ASSERT_TRUE(world.gets_out_in_time(spend(2, 0)));
  world.network.settle(world.leaf, funding(1, kRich, 2));
  world.keep_talking(2s);
  EXPECT_TRUE(world.gets_out_in_time(spend(3, 0)));
  EXPECT_EQ(std::ranges::count(world.swallowed, spend(3, 0).id()), 0);
}

TEST(Hearing, ASenderWhoseDiskRecoversAtItsDeadlineFetchesWhatHasGotOut) {
  for (Duration lag = 5s; lag < 8s; lag += 250ms) {
    HeardSender world;
    ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
    world.leaf.pool.disk_lags = true;
    for (TestLink* feed : world.feeds) feed->back.latency = 150ms;
    world.keep_talking(lag);
    ASSERT_TRUE(world.is_out(spend(1, 0)));
    world.leaf.pool.disk_lags = false;
    world.keep_talking(4s);
    EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0))) << lag / 1ms;
    EXPECT_TRUE(world.leaf.has(spend(1, 0))) << lag / 1ms;
  }
}

// One peer shows it the payment before it has no room, and nobody else does. That peer may only echo it.
void pay_with_one_witness(HeardSender& world, Duration without_room) {
  for (TestLink* feed : world.feeds) feed->back.latency = 250ms;
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.leaf.pool.disk_lags = true;
  const auto pushes = [](const TestLink* feed) {
    return (subscription_on(*feed).push & wire::slice_of(spend(1, 0).id().short_id())) != 0;
  };
  const auto pusher = std::ranges::find_if(world.feeds, pushes);
  ASSERT_NE(pusher, world.feeds.end());
  world.network.say(**pusher, wire::Bodies{{spend(1, 0)}});
  for (TestLink* feed : world.feeds) feed->back.tamper = lose<wire::Offer>;
  world.keep_talking(without_room);
  world.leaf.pool.disk_lags = false;
}

TEST(KnownIssue, ASenderWhoseDiskRecoversAtItsDeadlineFetchesWhatOnlyOnePeerHasShown) {
  bool any_shown = false;
  for (Duration lag = 5500ms; lag < 6500ms; lag += 200ms) {
    HeardSender world;
    pay_with_one_witness(world, lag);
    world.keep_talking(4s);
    any_shown |= world.shown_to_a_peer(spend(1, 0));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(any_shown), "any_shown");
}

TEST(Hearing, AnEchoAndTwoBlackHolesMakeNoPaymentLateWhoseSendersDiskRecoversAtItsDeadline) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  pay_with_one_witness(world, 6300ms);
  for (TestLink* feed : world.feeds) feed->back.tamper = lose<wire::Tally>;
  world.keep_talking(tuning::kLatestLaunch - 6300ms + 1s);
  EXPECT_TRUE(world.is_out(spend(1, 0)));
}

TEST(KnownIssue, OneLiarAndOneBlackHoleMakeNoPaymentLateWhoseSenderHasNoRoom) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  world.corrupt(*world.hops[0], Why::kHeld);
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.leaf.pool.disk_lags = true;
  world.keep_talking(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world.is_out(spend(1, 0))), "is_out");
  world.leaf.pool.disk_lags = false;
  world.keep_talking(tuning::kLongestExcuse);
  EXPECT_TRUE(world.is_out(spend(1, 0)));
}

TEST(KnownIssue, ASenderThatIsOfferedNothingForWantOfRoomShowsWhatHasGotOutToNoPeer) {
  HeardSender world;
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.leaf.pool.disk_lags = true;
  for (TestLink* hop : world.hops) hop->out.latency = 1300ms;
  world.keep_talking(6s);
  ASSERT_TRUE(world.is_out(spend(1, 0)));
  world.leaf.pool.disk_lags = false;
  world.keep_talking(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0))), "shown_to_a_peer");
}

TEST(Hearing, TheReserveIsCalledBeforeALongLagEndsInASpare) {
  HeardSender world;
  for (TestNode* node : world.others) slip_in(*node, spend(1, 0));
  world.tell_others(confirming({spend(1, 0)}, funding(1, kRich, 1)));
  world.restart();
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  ASSERT_TRUE(
      world.network.run_until([&] { return world.leaf.relay->wants_reserve(world.network.time()); }, 1min));
  world.network.run(2 * tuning::kWaitForFirstHop);
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
}

TEST(Hearing, IfTheBlockNeverComesOneMoreHopIsAskedAndNothingIsLaunched) {
  HeardSender world;
  world.tell_others(funding(1, kRich, 1));
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.network.run(1min);
  EXPECT_EQ(stemmed_to(world.feeds, spend(1, 0)).size(), 1);
  EXPECT_FALSE(world.leaf.has(spend(1, 0)));
}

TEST(Hearing, HopsThatHearOfThePayersFundsLateAreGivenThePaymentAgain) {
  for (const bool peers_too : {false, true}) {
    HeardSender world;
    const auto in_time = std::span(world.others).first(peers_too ? 0 : world.hubs.size());
    for (TestNode* node : in_time) world.network.settle(*node, funding(9, kRich));
    world.network.settle(world.leaf, funding(9, kRich));
    ASSERT_TRUE(world.network.submit(world.leaf, spend(9, 0)));
    world.network.run(3s);
    for (TestNode* node : std::span(world.others).subspan(in_time.size()))
      world.network.settle(*node, funding(9, kRich));
    world.network.run(1s);
    EXPECT_TRUE(world.is_out(spend(9, 0)));
    EXPECT_FALSE(world.shown_to_a_peer(spend(9, 0)));
  }
}

TEST(Hearing, AnOldRefusalHoldsUpNoPaymentOfASenderWhoseChainHasStalled) {
  HeardSender world;
  world.network.settle(world.leaf, funding(9, kRich));
  ASSERT_TRUE(world.network.submit(world.leaf, spend(9, 0)));
  world.network.run(2s);
  world.tell_others(funding(9, kRich));
  world.tell_others({});
  world.network.run(1s);
  EXPECT_TRUE(world.is_out(spend(9, 0)));
}

TEST(Hearing, HopsThatNameEverNewHeightsGetOneMoreCopyEach) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, Why::kLedger);
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  for (std::uint64_t height = 1; height < 100; ++height, world.network.run(100ms)) {
    for (TestLink* hop : world.hops) world.network.say(*hop, wire::Height{height});
  }
  EXPECT_TRUE(world.is_out(spend(1, 0)));
  EXPECT_EQ(world.swallowed.size(), 4);
}

// The payment is valid by the newest ledger, so its time runs.
TEST(KnownIssue, HopsThatHearOfThePayersFundsVeryLateBringOnNoThirdHop) {
  HeardSender world;
  world.network.settle(world.leaf, funding(9, kRich));
  ASSERT_TRUE(world.network.submit(world.leaf, spend(9, 0)));
  world.network.run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world.shown_to_a_peer(spend(9, 0))), "shown_to_a_peer");
}

TEST(Hearing, ASenderThatIsCatchingUpShowsARepeatToNoPeer) {
  HeardSender world;
  world.fall_behind();
  for (TestNode* node : world.others) slip_in(*node, spend(1, 0));
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.keep_talking(tuning::kLongestExcuse);
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
  EXPECT_FALSE(world.blames_its_hops());
}

TEST(Hearing, ASenderWithoutQuietLinksHandsARestoredPaymentOnlyToItsHopsWhileItCatchesUp) {
  Star star;
  ASSERT_TRUE(star.network.submit(star.leaf, payment(1)));
  star.network.run(10ms);
  star.leaf.disk_works = false;
  ASSERT_TRUE(star.reaches_leaf({payment(1)}, 1s));
  star.network.run(kPromised);
  star.network.restart(star.leaf);
  std::vector<TestLink*> feeds;
  for (TestNode* hub : star.hubs) {
    feeds.emplace_back(&star.network.dial(star.leaf, *hub))->back.tamper = [](wire::Message& sent) {
      if (std::holds_alternative<wire::Tally>(sent)) sent = wire::KeepAlive{};
      return true;
    };
  }
  star.network.run(15s);
  EXPECT_EQ(std::ranges::count_if(feeds, [](const TestLink* feed) { return bodies_in(feed->out) > 0; }), 2);
}

TEST(Hearing, AFirstPaymentThatWaitsInASuddenQueueIsShownToNoPeer) {
  HeardSender world;
  for (TestLink* feed : world.feeds) feed->back.latency = 2s;
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
  EXPECT_FALSE(world.blames_its_hops());
}

// Nothing tells that from two black holes.
TEST(KnownIssue, APaymentWhoseReturnWaitsInAQueueBeyondItsDeadlineIsShownToNoPeer) {
  HeardSender world;
  for (const auto& links : {world.feeds, world.hops}) {
    for (TestLink* link : links) link->back.latency = tuning::kLatestLaunch + tuning::kRespite;
  }
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  world.keep_talking(tuning::kRespite);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0))), "shown_to_a_peer");
}

TEST(Hearing, AFirstPaymentThatWaitsInASuddenQueueIsShownToNoSecondHop) {
  HeardSender world;
  for (TestLink* feed : world.feeds) feed->back.latency = 1500ms;
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  EXPECT_EQ(stemmed_to(world.hops, spend(1, 0)).size(), 1);
}

TEST(Hearing, AFirstPaymentThatIsNeitherPushedNorOfferedIsShownToNoPeer) {
  HeardSender world;
  for (TestLink* feed : world.feeds) {
    feed->back.tamper = [](const wire::Message& sent) {
      const auto* bodies = std::get_if<wire::Bodies>(&sent);
      return bodies != nullptr ? bodies->ends_a_request() : !std::holds_alternative<wire::Offer>(sent);
    };
  }
  ASSERT_TRUE(world.gets_out_in_time(spend(1, 0)));
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
}

// Before the outage ends, the line `returns` that often for a moment.
bool shown_after_an_outage(int returns) {
  HeardSender world;
  const auto freeze = [](TestLink* link, bool frozen) { link->out.frozen = link->back.frozen = frozen; };
  for (const auto& links : {world.feeds, world.hops}) {
    for (TestLink* link : links) {
      world.network.say(*link, wire::KeepAlive{});
      freeze(link, true);
    }
  }
  EXPECT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.network.run(4200ms);
  for (int moment = 0; moment < returns; ++moment) {
    for (TestLink* feed : world.feeds) freeze(feed, false);
    world.network.run(100ms);
    for (TestLink* feed : world.feeds) freeze(feed, true);
    world.network.run(3500ms);
  }
  for (TestLink* feed : world.feeds) freeze(feed, false);
  world.keep_talking(1s);
  for (TestLink* hop : world.hops) {
    world.network.hang_up(*hop);
    world.network.dial(world.leaf, *hop->far, /*quiet=*/true);
  }
  world.network.run(2s);
  EXPECT_TRUE(world.is_out(spend(1, 0)));
  return world.shown_to_a_peer(spend(1, 0));
}

TEST(Hearing, AfterAShortOutageOfItsOwnLineASenderWaitsForItsHops) { EXPECT_FALSE(shown_after_an_outage(0)); }

// Only its peers are heard in those moments. The last resort can be due before the next silence is noticed.
TEST(Hearing, ALineThatReturnsForMomentsBringsOnNoThirdHop) {
  for (int returns = 1; returns <= 8; ++returns) EXPECT_FALSE(shown_after_an_outage(returns)) << returns;
}

// An outage holds back as much as the upload carries in 7 s.
bool backlog_is_out_in_time(HeardSender& world, bool hop_swallows_its_end = false) {
  for (const auto& links : {world.feeds, world.hops}) {
    for (TestLink* link : links) world.network.hang_up(*link);
  }
  std::vector<RawTx> backlog;
  for (std::uint64_t payer = 1; payer <= 3; ++payer)
    std::ranges::copy(spends(payer, 0, 1000), std::back_inserter(backlog));
  for (const RawTx& raw : backlog) {
    EXPECT_TRUE(world.network.submit(world.leaf, raw));
    world.network.run(3ms);
  }
  Line upload{.bytes_per_second = backlog.size() * backlog.front().size() / 7};
  world.dial_again();
  for (const auto& links : {world.feeds, world.hops}) {
    for (TestLink* link : links) link->out.line = &upload;
  }
  world.network.run(5s);
  for (TestLink* hop : world.hops) {
    if (hop_swallows_its_end) world.corrupt(*hop, std::nullopt);
  }
  world.network.run(kPromised - 5s);
  return world.hubs.front()->has(backlog);
}

TEST(Hearing, ABacklogThatTakesTheUploadLongerThanTheDeadlineIsShownToNoPeer) {
  HeardSender world;
  EXPECT_TRUE(backlog_is_out_in_time(world));
  for (const TestLink* feed : world.feeds)
    EXPECT_EQ(bodies_in(feed->out) + feed->out.all<wire::Stem>().size(), 0);
}

TEST(KnownIssue, HopsThatSwallowOnlyTheEndOfABacklogMakeNoneOfItLate) {
  HeardSender world;
  const bool in_time = backlog_is_out_in_time(world, /*hop_swallows_its_end=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

TEST(Hearing, TwoHopsThatLieMakeNoPaymentLateThoughAllPeersButOneBackThem) {
  for (const Why why : {Why::kHeld, Why::kLedger, Why::kUnable}) {
    HeardSender world;
    for (TestLink* hop : world.hops) world.corrupt(*hop, why);
    for (TestNode* node : std::span(world.others).subspan(1)) world.network.settle(*node, {});
    for (TestLink* feed : std::span(world.feeds).subspan(1)) feed->back.tamper = lose<wire::Tally>;
    EXPECT_TRUE(world.gets_out_in_time(spend(1, 0)));
  }
}

TEST(Hearing, TwoSilentBlackHolesMakeNoPaymentOfALaggingSenderLate) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  world.tell_others({});
  world.fall_behind();
  EXPECT_TRUE(world.gets_out_in_time(spend(1, 0)));
}

// Whether the liar is given the next payment too.
bool liar_keeps_its_place(Why why) {
  HeardSender world;
  EXPECT_TRUE(world.gets_out_in_time(spend(1, 0)));
  world.corrupt(*stemmed_to(world.hops, spend(1, 0)).at(0), why);
  world.tell_others({});
  world.fall_behind();
  EXPECT_TRUE(world.gets_out_in_time(spend(2, 0)));
  EXPECT_TRUE(world.gets_out_in_time(spend(3, 0)));
  return std::ranges::count(world.swallowed, spend(3, 0).id()) > 0;
}

TEST(Hearing, OneHopThatLiesToALaggingSenderMakesNoPaymentLateAndLosesItsPlace) {
  for (const Why why : {Why::kLedger, Why::kUnable}) EXPECT_FALSE(liar_keeps_its_place(why));
}

// No payment is late here either.
TEST(KnownIssue, AHopThatClaimsToHoldWhatItSwallowsLosesItsPlaceThoughTheSenderLags) {
  const bool stays = liar_keeps_its_place(Why::kHeld);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stays), "stays");
}

TEST(Hearing, TwoHopsThatLieMakeNoPaymentLateWhoseSenderOnlyLacksABlock) {
  for (const Why first : {Why::kHeld, Why::kLedger, Why::kUnable}) {
    for (const Why second : {Why::kHeld, Why::kLedger, Why::kUnable}) {
      HeardSender world;
      world.corrupt(*world.hops[0], first);
      world.corrupt(*world.hops[1], second);
      world.tell_others({});
      EXPECT_TRUE(world.gets_out_in_time(spend(1, 0)));
    }
  }
}

// Nothing tells them from honest hops that hold a repeat which the sender has yet to fetch.
TEST(KnownIssue, TwoHopsThatLieMakeNoPaymentLateWhoseSenderIsCatchingUp) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, Why::kHeld);
  world.fall_behind();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world.gets_out_in_time(spend(1, 0))), "gets_out_in_time");
  world.keep_talking(tuning::kLongestExcuse);
  EXPECT_TRUE(world.is_out(spend(1, 0)));
}

TEST(Hearing, AHopAnswersOnlySendersThatKnowTheFeatureAndSaysNothingOfTheStemsThatItHolds) {
  HeardSender world;
  TestNode& hop = *world.others.back();
  const auto answers = [&](const RawTx& raw, bool listens, wire::Features features) {
    TestLink& link = world.network.script(hop, Direction::kInbound, 0, listens, features);
    for (int copy = 0; copy < 2; ++copy) world.network.say(link, wire::Stem{{raw}, 1});
    world.network.run(5ms);
    return link.out.all<wire::Declined>().size();
  };
  EXPECT_EQ(answers(spend(9, 0), false, wire::kDeclines), 2);
  EXPECT_EQ(answers(spend(9, 0), true, wire::kDeclines), 0);
  EXPECT_EQ(answers(spend(9, 0), false, 0), 0);
  EXPECT_EQ(answers(spend(1, 0), false, wire::kDeclines), 0);
}

}  // namespace
}  // namespace larkspur::testing
