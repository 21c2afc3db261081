// When a node tells shops that no peer could supply a confirmed payment.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>
#include <set>

#include "tests/relay/confirmed.hpp"

namespace larkspur::testing {
namespace {

using ::testing::IsEmpty;

TEST(Gaps, OneIsReportedOnceForEachPaymentThatNoPeerHoldsAndThenPeersAreAskedOnlyEveryTenSeconds) {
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
  EXPECT_EQ(link.out.all<wire::Request>().size(), 2U);
  network.run(2min);
  EXPECT_EQ(shop.gaps.size(), 1U);
  EXPECT_EQ(link.out.all<wire::Request>().size(), 2U + 12U);
  network.run(68min);
  const std::size_t asked = link.out.all<wire::Request>().size();
  network.run(2min);
  EXPECT_EQ(link.out.all<wire::Request>().size(), asked) << "it must have expired";
}

TEST(Gaps, ANodeWithNoPeerReportsNoneUntilItHasOneHoweverLongThatTakes) {
  for (const Duration alone : {Duration(1min), Duration(80min)}) {
    TestNetwork network;
    TestNode& shop = network.add(home());
    shop.relay->expect_peers(3);
    confirm(network, {&shop}, {payment(1)});
    network.run(alone);
    EXPECT_THAT(shop.gaps, IsEmpty());
    network.dial(shop, *holders(network, 1, {})[0]);
    network.run(kReturn);
    EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()}) << alone / 1s;
  }
}

// Its first peers afterwards are not the holders.
TEST(Gaps, OneIsInTimeThoughAllPeersAreLostJustBeforeIt) {
  for (const Duration alone : {1s, 2s, 5s, 20s}) {
    TestNetwork network;
    TestNode& shop = network.add(home());
    TestNode& honest = *holders(network, 1, {})[0];
    confirm(network, {&shop}, {payment(1), payment(2)});
    const auto join = [&] {
      return std::array{&network.dial(shop, honest), &network.script(shop, Direction::kOutbound)};
    };
    const auto links = join();
    network.run(19s);
    for (TestLink* link : links) network.hang_up(*link);
    network.run(alone);
    join();
    network.run(4s);
    network.dial(shop, *holders(network, 1, {payment(2)})[0]);
    network.run(kReturn - 4s - (alone < 5s ? 19s + alone : 0s));  // a longer absence counts from the return
    EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()}) << alone / 1s;
  }
}

TEST(Gaps, StrangersThatKeepLeavingLeaveTimeForAShortCut) {
  TestNetwork network;
  TestNode& shop = network.add(listening());
  TestLink& source = network.dial(shop, network.add(listening()));
  auto strangers = network.scripts(shop, Direction::kInbound, 2);
  network.run(kSettle);
  confirm(network, {&shop}, {payment(1)});
  for (int second = 0; second < kReturn / 1s; ++second) {
    network.hang_up(*std::exchange(strangers[second % 2], &network.script(shop, Direction::kInbound)));
    source.back.frozen = second >= 26;
    network.run(1s);
  }
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, ANewcomerWhoseFirstPeerComesLateReportsInTimeWhatThatPeerLacksAndNothingElse) {
  for (const Duration alone : {5'000ms, 20'000ms, 25'000ms, 28'500ms}) {
    TestNetwork network;
    TestNode& peer = *holders(network, 1, {payment(1)})[0];
    TestNode& shop = network.add(home());
    shop.relay->expect_peers(3);
    confirm(network, {&shop}, {payment(1), payment(2)});
    network.run(alone);
    network.dial(shop, peer);
    network.run(kReturn);
    EXPECT_EQ(gaps_of(shop), std::vector{payment(2).id()}) << alone / 1ms;
    EXPECT_TRUE(shop.has(payment(1))) << alone / 1ms;
  }
}

TEST(Gaps, ANewcomerReportsNoGapJustAfterAPartitionHasHealed) {
  constexpr Duration kHeal = kReturn - 2s, kNextDial = 2s;
  TestNetwork network;
  TestNode& holder = *holders(network, 1, {payment(1)})[0];
  TestNode& shop = network.add(home());
  shop.relay->expect_peers(3);
  confirm(network, {&shop}, {payment(1)});
  network.run(kHeal);
  ASSERT_THAT(shop.gaps, IsEmpty());
  network.run(kNextDial);
  network.dial(shop, holder);
  ASSERT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kPromised));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, ANodeThatKnowsManyOthersOrHasMetThemWaitsForItsReturn) {
  for (const std::size_t known : {std::size_t{2}, tuning::kOutboundLinks}) {
    TestNetwork network;
    TestNode& shop = network.add(home());
    shop.relay->expect_peers(known);
    network.hang_up(network.script(shop, Direction::kOutbound));
    confirm(network, {&shop}, {payment(1)});
    network.run(1min);
    EXPECT_THAT(shop.gaps, IsEmpty()) << known;
  }
}

TEST(Gaps, AreFilledByAPeerThatHadDeniedThePaymentAndDoesNotMentionItLater) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  answer_from(network, link);
  confirm(network, {&shop}, {payment(1)});
  network.run(1min);
  ASSERT_EQ(shop.gaps.size(), 1U);
  answer_from(network, link, {payment(1)});
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kReturn));
}

TEST(Gaps, AreAskedForAgainInTurnAndAtABoundedRateHoweverManyTheyAre) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  answer_from(network, link);
  const auto paid = payments(0, 6000);
  confirm(network, {&shop}, paid);
  network.run(1min);
  ASSERT_EQ(shop.gaps.size(), paid.size());
  const std::size_t before = ids_in<wire::Request>(link.out);
  const auto earlier = std::ssize(link.out.all<wire::Request>());
  network.run(40s);
  EXPECT_LE(ids_in<wire::Request>(link.out) - before, 4 * (2048 + tuning::kMissedIdsAtOnce));
  std::set<ShortId> asked;
  const auto requests = link.out.all<wire::Request>();
  for (const wire::Request& request : requests | std::views::drop(earlier))
    asked.insert(request.ids.begin(), request.ids.end());
  EXPECT_EQ(asked.size(), paid.size());
}

// Whether a payment that a peer gets after its gap, and does not mention, is fetched in time. Blocks before
// and after its own confirm others that no peer has.
bool is_fetched_among_gaps(std::uint64_t earlier, std::uint64_t later) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  answer_from(network, link);
  const auto confirm_unknown = [&](std::uint64_t height, std::uint64_t count) {
    Block block{.height = height};
    while (count-- > 0)
      block.confirmed.push_back(TxId::of(Bytes{std::uint8_t(count), std::uint8_t(count >> 8)}));
    shop.relay->settle(network.now(shop), block);
  };
  confirm_unknown(1, earlier);
  shop.relay->settle(network.now(shop), {.height = 2, .confirmed = {payment(1).id()}});
  confirm_unknown(3, later);
  network.run(1min);
  EXPECT_EQ(shop.gaps.size(), earlier + 1 + later);
  answer_from(network, link, {payment(1)});
  return network.run_until([&] { return shop.has(payment(1)); }, kReturn);
}

TEST(Gaps, TheNewestAreAskedForInEveryTurnHoweverManyALongAbsenceHasLeft) {
  EXPECT_TRUE(is_fetched_among_gaps(40'000, 0));
}

// The peer's next tally would mention the payment. After a reorganisation that is a whole one, which does
// not.
TEST(Gaps, AGapIsFilledInTimeHoweverManyFollowIt) {
  for (Duration after = 0s; after < 5s; after += 700ms) {
    TestNetwork network;
    TestNode& peer = network.add(listening());
    TestNode& shop = network.add(home());
    network.dial(shop, peer);
    confirm(network, {&peer, &shop}, {payment(1)});
    Block large{.height = 2};
    for (std::uint64_t count = 0; count < 40'000; ++count)
      large.confirmed.push_back(TxId::of(Bytes{std::uint8_t(count), std::uint8_t(count >> 8)}));
    network.settle(shop, large);
    confirm(network, {&shop}, {});
    network.run(1min);
    ASSERT_EQ(shop.gaps.size(), 40'001U);
    network.drop_blocks(shop, 1);
    network.run(after);
    network.dial(peer, *holders(network, 1, {payment(1)})[0]);
    EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kReturn)) << after / 1ms;
  }
}

Block of_unknown_ids(std::uint64_t height, std::uint32_t count) {
  Block block{.height = height};
  while (count-- > 0)
    block.confirmed.push_back(
        TxId::of(Bytes{std::uint8_t(count), std::uint8_t(count >> 8), std::uint8_t(count >> 16)}));
  return block;
}

// A public node does not ask its inbound peers for tallies. This one had missed the payments too. It can name
// a few, but not a thousand.
TEST(Gaps, OldOnesAreFilledInTimeByAnInboundPeerThatHadMissedThePaymentsToo) {
  for (const std::uint64_t count : {1, 1000}) {
    TestNetwork network;
    TestNode& shop = network.add(listening());
    TestNode& peer = network.add(home());
    network.dial(shop, network.add(listening()));
    const auto paid = payments(1, count);
    confirm(network, {&shop}, paid);
    network.settle(shop, of_unknown_ids(2, 40'000));
    network.dial(peer, shop);
    network.run(1min);
    ASSERT_EQ(shop.gaps.size(), 40'000 + count);
    confirm(network, {&peer}, paid);
    network.run(kReturn);
    network.dial(peer, *holders(network, 1, paid)[0]);
    ASSERT_TRUE(network.run_until([&] { return peer.pool.end() == count; }, kReturn));
    EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == count; }, kReturn)) << count;
  }
}

TEST(Gaps, ASaleIsFetchedInTimeBehindAHundredThousandIdsThatNobodyHolds) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  confirm(network, {&shop}, {payment(1)});
  network.settle(shop, of_unknown_ids(2, 100'000));
  network.run(kReturn);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_EQ(std::ranges::count(gaps_of(shop), payment(1).id()), 0);
}

TEST(Gaps, NoneIsReportedWhileTheDiskIsFullAndShopsAreShownThePayments) {
  TestNetwork network;
  const auto paid = payments(0, 5000);
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  network.dial(shop, *holders(network, 1, paid)[0]);
  shop.pool.disk_is_full = true;
  confirm(network, {&shop}, paid);
  confirm(network, {&shop}, {payment(9000)});
  network.run(kReturn);
  EXPECT_EQ(shop.pool.shown_without_room.size(), paid.size());
  network.run(2min);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(9000).id()});
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Gaps, AFullDiskFetchesNothingAgainUntilThereIsRoom) {
  TestNetwork network;
  const auto paid = payments(0, 1000);
  TestNode& shop = network.add(home());
  const TestLink& link = network.dial(shop, *holders(network, 1, paid)[0]);
  shop.pool.disk_is_full = true;
  confirm(network, {&shop}, paid);
  network.run(2min);
  EXPECT_EQ(bodies_in(link.back), paid.size());
  shop.pool.disk_is_full = false;
  EXPECT_TRUE(network.run_until([&] { return shop.has(paid); }, kPromised));
}

TEST(Gaps, SalesWaitWhileTheirEventsHaveNoRoomButOnlyUntilTheyHaveExpired) {
  for (const bool room_is_made : {true, false}) {
    TestNetwork network;
    const auto paid = payments(0, 1000);
    TestNode& shop = network.add(home());
    network.dial(shop, *holders(network, 1, paid)[0]);
    shop.pool.disk_is_full = true;
    shop.pool.most_shown = 300;
    confirm(network, {&shop}, paid);
    network.run(2min);
    EXPECT_EQ(shop.pool.shown_without_room.size(), 300);
    EXPECT_TRUE(gaps_of(shop).empty());
    shop.pool.disk_is_full = !room_is_made;
    network.run(room_is_made ? Duration(kReturn) : Duration(72min));
    EXPECT_EQ(shop.has(paid), room_is_made);
    EXPECT_EQ(gaps_of(shop).size(), room_is_made ? 0 : 700);
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(Gaps, ShopsAreShownAPaymentThatAFastClockHasClosedThePoolTo) {
  TestNetwork network;
  TestNode& shop = network.add(home(), {payment(0)});
  shop.pool.expire(payment(0).header().expiry);
  network.restart(shop);
  network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  confirm(network, {&shop}, {payment(1)});
  network.run(5s);
  EXPECT_FALSE(shop.has(payment(1)));
  EXPECT_TRUE(shop.pool.shown_after_drop.contains(payment(1).id()));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Gaps, APaymentThatAClosedPoolDeclinedBeforeItsBlockIsFetchedOnceMoreForShops) {
  TestNetwork network;
  TestNode& shop = network.add(home(), {payment(0)});
  shop.pool.expire(payment(0).header().expiry);
  network.restart(shop);
  TestNode& holder = network.add(listening());
  TestLink& link = network.dial(shop, holder);
  network.run(5s);
  network.submit(holder, payment(1));
  network.run(15s);
  const auto copies = [&] {
    std::size_t count = 0;
    for (const wire::Bodies& bodies : link.back.all<wire::Bodies>()) count += bodies.transactions.size();
    return count;
  };
  const std::size_t before = copies();
  ASSERT_GT(before, 0U);
  confirm(network, {&holder, &shop}, {payment(1)});
  network.run(5s);
  EXPECT_TRUE(shop.pool.shown_after_drop.contains(payment(1).id()));
  network.run(2min);
  EXPECT_EQ(copies(), before + 1);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Gaps, APaymentThatWasTurnedAwayDuringALeapOfTheClockIsFetchedAfterIt) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  network.run(kSettle);
  shop.clock_error = 60;
  confirm(network, {&shop}, {payment(1)});
  network.run(20s);
  ASSERT_FALSE(shop.has(payment(1)));
  shop.clock_error = 0;
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, kReturn));
}

TEST(Gaps, APeerThatHandsOverOneMissedPaymentAtATimeDoesNotPutThemOff) {
  for (const Direction direction : {Direction::kInbound, Direction::kOutbound}) {
    TestNetwork network;
    TestNode& shop = network.add(listening());
    network.dial(shop, network.add(listening()));
    TestLink& hoarder = network.script(shop, direction);
    confirm(network, {&shop}, payments(0, 40));
    network.run(5s);
    // It hands over only what it has been asked for, and never ends its answer.
    for (const RawTx& raw : payments(0, 25)) {
      ASSERT_TRUE(hoarder.out.carried<wire::Request>(raw));
      network.say(hoarder, wire::Bodies{{raw}});
      network.run(1s);
    }
    EXPECT_THAT(gaps_of(shop), ::testing::Contains(payment(39).id()));
  }
}

TEST(Gaps, APeerThatPaysForASteadyFlowOfMissedPaymentsDoesNotPutOffAGap) {
  TestNetwork network;
  const auto hoard = payments(1, 2000);
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  network.dial(shop, *holders(network, 1, hoard)[0]).back.bytes_per_second = 8000;
  confirm(network, {&shop}, {payment(0)});
  confirm(network, {&shop}, hoard);
  network.run(kReturn);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(0).id()});
  EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == hoard.size(); }, 2min));
  EXPECT_EQ(shop.gaps.size(), 1U);
}

TEST(Gaps, NoneIsReportedForAPaymentThatAPeerGetsWithinTenSecondsAndDoesNotMention) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  network.dial(shop, peer);
  confirm(network, {&peer, &shop}, {payment(1)});
  network.run(kPromised);
  slip_in(peer, payment(1));
  network.run(kReturn);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, ANodeThatHasLostItsPeersReportsNoneUntilItHasOneThoughThePaymentsMustHaveExpired) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  TestLink& link = network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(12'500ms);  // into the last round
  network.hang_up(link);
  network.run(70min);
  EXPECT_THAT(shop.gaps, IsEmpty());
  network.dial(shop, network.add(listening()));
  network.run(kPromised);
  EXPECT_THAT(shop.gaps, IsEmpty()) << "the clock may have been slow, so the new peer gets its turn";
  network.run(kReturn - kPromised);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, OneIsInTimeThoughTheLastAnswerBeforeThePoolFilledWasLate) {
  TestNetwork network;
  TestNode& shop = network.add(listening());
  TestLink& link = network.dial(shop, network.add(listening()));
  network.run(kSettle);
  confirm(network, {&shop}, {});
  link.back.latency = 1200ms;
  const std::size_t asked = link.out.all<wire::GetTally>().size();
  ASSERT_TRUE(network.run_until([&] { return link.out.all<wire::GetTally>().size() > asked; }, kPromised));
  shop.pool.disk_is_full = true;
  network.run(3s);
  link.back.latency = 1ms;
  confirm(network, {&shop}, {payment(1)});
  // A peer of a busy network is never silent.
  for (const Time end = network.time() + kReturn; network.time() < end; network.run(100ms))
    network.say(link, wire::KeepAlive{});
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

TEST(Gaps, NoneIsReportedWhileFreshPaymentsFillALineOfAnySpeed) {
  for (const std::size_t speed : {6'000, 8'000, 10'000, 12'000, 16'000, 24'000}) {
    TestNetwork network;
    TestNode& peer = *holders(network, 1, {payment(0)})[0];
    TestNode& shop = network.add(home());
    TestLink& link = network.dial(shop, peer);
    network.run(kSettle);
    link.back.bytes_per_second = speed;
    for (std::uint64_t second = 0; second < 60; ++second) {
      network.inject(peer, payments(1 + 100 * second, 100));
      network.run(1s);
      if (second == 10) confirm(network, {&shop}, {payment(0)});
    }
    ASSERT_TRUE(network.run_until([&] { return shop.has(payment(0)); }, 5min));
    EXPECT_THAT(gaps_of(shop), IsEmpty()) << speed;
  }
}

TEST(Gaps, OneForWhatAHolderIsTooSlowToSendInTimeSaysThatItIsAwaited) {
  TestNetwork network;
  const auto paid = payments(0, 600);
  TestNode& shop = network.add(home());
  network.dial(shop, *holders(network, 1, paid)[0]).back.bytes_per_second = 2000;
  for (TestNode* other : holders(network, 3, {})) network.dial(shop, *other);
  confirm(network, {&shop}, paid);
  ASSERT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, 5min));
  ASSERT_FALSE(shop.gaps.empty());
  EXPECT_TRUE(std::ranges::all_of(shop.gaps, &action::ReportGap::awaited));
}

TEST(Gaps, NoneIsReportedForWhatASlowSoleHolderDeliversInTime) {
  for (const std::size_t speed : {2000, 2500, 3000}) {
    for (const std::size_t seconds : {8, 12, 16, 18, 20, 22, 24}) {
      TestNetwork network;
      const auto paid = payments(0, speed * seconds / payment(0).size());
      TestNode& shop = network.add(home());
      network.dial(shop, *holders(network, 1, paid)[0]).back.bytes_per_second = speed;
      for (TestNode* other : holders(network, 3, {})) network.dial(shop, *other);
      confirm(network, {&shop}, paid);
      const bool in_time = network.run_until([&] { return shop.pool.end() == paid.size(); }, kReturn - 3s);
      EXPECT_TRUE(in_time || seconds > 8) << speed;
      network.run(3s);
      EXPECT_TRUE(in_time ? shop.gaps.empty() : shop.gaps.size() + shop.pool.end() >= paid.size())
          << speed << " " << seconds << " " << in_time;
    }
  }
}

// As a holder that runs the last release, whose answers have long messages.
void join_answers(Pipe& pipe) {
  pipe.tamper = [held = std::vector<RawTx>()](wire::Message& message) mutable {
    auto* bodies = std::get_if<wire::Bodies>(&message);
    if (bodies == nullptr) return true;
    held.insert(held.end(), bodies->transactions.begin(), bodies->transactions.end());
    const bool goes =
        bodies->ends_a_request() || held.size() * payment(0).size() >= tuning::kAnswerBatchBytes;
    if (goes) bodies->transactions = std::exchange(held, {});
    return goes;
  };
}

// The holder's line takes 8 s for its payments. Their block has `unknown` more, which nobody holds.
std::size_t false_gaps_beside_a_holder_of(std::size_t speed, std::size_t unknown, bool older) {
  TestNetwork network;
  const auto paid = payments(0, speed * 8 / payment(0).size());
  TestNode& shop = network.add(home());
  TestNode& holder = *holders(network, 1, paid)[0];
  for (TestNode* other : holders(network, 3, {})) network.dial(shop, *other);
  confirm(network, {&shop}, payments(0, paid.size() + unknown));
  TestLink* link = nullptr;
  for (Duration passed{}; passed < kReturn; passed += 250ms) {
    if (link == nullptr || !link->open) {
      (link = &network.dial(shop, holder))->back.bytes_per_second = speed;
      if (older) join_answers(link->back);
    }
    network.run(250ms);
  }
  EXPECT_GE(shop.gaps.size() + shop.pool.end(), paid.size() + unknown);
  EXPECT_EQ(network.nobody_was_dropped(), !older);
  EXPECT_EQ(std::ranges::count(shop.gaps, older, &action::ReportGap::awaited), shop.gaps.size());
  return shop.gaps.size() - unknown;
}

TEST(Gaps, NoneIsReportedForAHolderThatOneLongAnswerMakesSeemDead) {
  for (const auto& [speed, unknown] : {std::pair{800U, 0U}, {1000, 0}, {1500, 0}, {1000, 100}, {1200, 300}})
    EXPECT_EQ(false_gaps_beside_a_holder_of(speed, unknown, /*older=*/true), 0) << speed << " " << unknown;
}

TEST(Gaps, AVerySlowHolderDeliversAfterManyDenials) {
  for (const auto& [speed, unknown] : {std::pair{1000U, 1200U}, {700, 600}, {1500, 3000}})
    EXPECT_EQ(false_gaps_beside_a_holder_of(speed, unknown, /*older=*/false), 0) << speed << " " << unknown;
}

TEST(KnownIssue, AVerySlowHolderOfAnOlderReleaseDeliversAfterManyDenials) {
  const std::size_t false_gaps = false_gaps_beside_a_holder_of(1000, 1200, /*older=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(false_gaps, 0), "false_gaps");
}

TEST(Gaps, PeersThatWithholdTheirAnswersPutOffNoGap) {
  const auto gaps_in_time = [](int withholders) {
    TestNetwork network;
    TestNode& shop = network.add(home());
    for (int peer = 0; peer < 8; ++peer) {
      TestLink& link = network.dial(shop, network.add(listening()));
      if (peer < withholders) link.back.tamper = lose<wire::Bodies>;
    }
    confirm(network, {&shop}, {payment(1)});
    network.run(kReturn);
    for (const action::ReportGap& gap : shop.gaps) EXPECT_EQ(gap.awaited, withholders > 0);
    return shop.gaps.size();
  };
  for (int withholders = 0; withholders < 8; ++withholders)
    EXPECT_EQ(gaps_in_time(withholders), 1U) << withholders;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gaps_in_time(8), 1U), "gaps_in_time");  // a known issue
}

std::size_t gaps_in_time_after_missing(std::uint32_t missed, Duration round_trip) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  for (TestNode* peer : holders(network, 4, {})) {
    TestLink& link = network.dial(shop, *peer);
    link.out.latency = link.back.latency = round_trip / 2;
  }
  for (std::uint32_t number = 0; number < missed;) {
    Block block{.height = 1 + (number / 25)};
    while (block.confirmed.size() < 25)
      block.confirmed.push_back(TxId::of(std::bit_cast<std::array<std::uint8_t, 4>>(number++)));
    shop.relay->settle(network.now(shop), block);
  }
  network.run(kReturn);
  EXPECT_TRUE(network.nobody_was_dropped());
  return shop.gaps.size();
}

TEST(Gaps, ThoseOfAnAbsenceOfAnyLengthAreInTimeOnAFarLine) {
  for (const std::uint32_t missed : {10'000, 20'000, 30'000, 50'000, 100'000})
    EXPECT_EQ(gaps_in_time_after_missing(missed, 600ms), missed);
}

TEST(Gaps, ThoseOfAnAbsenceAreInTimeAcrossRoundTripsOfOverASecond) {
  for (const Duration round_trip : {1000ms, 1200ms, 1500ms}) {
    for (const std::uint32_t missed : {5'000, 10'000, 15'000, 20'000, 30'000, 50'000, 100'000})
      EXPECT_EQ(gaps_in_time_after_missing(missed, round_trip), missed) << round_trip / 1ms;
  }
}

TEST(Gaps, APeerThatNeverAnswersHoldsUpNoneOnAQuietLine) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, TheWaitsForALateHonestPeerAndForASilentStrangerDoNotAddUp) {
  TestNetwork network;
  TestNode& shop = network.add(listening());
  TestLink& honest = network.dial(shop, network.add(listening()));
  network.script(shop, Direction::kInbound);
  confirm(network, {&shop}, {payment(1)});
  bool late = true;
  std::vector<wire::Message> held_back;
  honest.back.tamper = [&](wire::Message& message) {
    if (!late || !std::holds_alternative<wire::Bodies>(message)) return true;
    held_back.push_back(message);
    return false;
  };
  network.run(21s);
  late = false;
  for (wire::Message& message : held_back) network.say(honest, std::move(message));
  network.run(kReturn - 21s);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, SilentStrangersHoldUpNoneAtANodeWithoutOutboundPeers) {
  TestNetwork network;
  TestNode& shop = network.add(listening());
  network.dial(network.add(home()), shop);
  network.scripts(shop, Direction::kInbound, 5);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

TEST(Gaps, NoneIsReportedOnAnswersThatGrewOldWhileASilentPeerWasAwaited) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  network.dial(shop, peer);
  network.script(shop, Direction::kOutbound);
  confirm(network, {&peer, &shop}, {payment(1)});
  network.run(19'900ms);  // the honest peer has denied it twice, and the wait for the other is nearly over
  slip_in(peer, payment(1));
  network.run(kReturn);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_THAT(shop.gaps, IsEmpty());
}

TEST(Gaps, WhatOnePeerBringsGivesASilentOneNoMoreTime) {
  TestNetwork network;
  const auto later = payments(2, 3);
  TestNode& shop = network.add(home());
  network.dial(shop, *holders(network, 1, later)[0]);
  network.script(shop, Direction::kOutbound);
  confirm(network, {&shop}, {payment(1)});
  for (const RawTx& sale : later) {
    network.run(kReturn / 4);
    ASSERT_FALSE(shop.has(sale));
    confirm(network, {&shop}, {sale});
  }
  network.run(kReturn / 4);
  EXPECT_TRUE(shop.has(later.back()));
  EXPECT_EQ(gaps_of(shop), std::vector{payment(1).id()});
}

// Such a peer has not had the block yet, so it does not know that the payment is confirmed.
TEST(Gaps, AreFilledByAPeerThatGetsThePaymentInABacklogLater) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  TestNode& shop = network.add(home());
  network.dial(shop, peer);
  confirm(network, {&shop}, {payment(1)});
  network.run(kReturn);
  ASSERT_EQ(shop.gaps.size(), 1U);
  network.dial(peer, network.add(listening(), payments(0, 1000)));
  EXPECT_TRUE(network.run_until([&] { return shop.has(payment(1)); }, 5s));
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
    const bool dialled = random.below(2) == 0;
    dialled ? network.dial(node, holder) : network.dial(holder, node);
    std::vector<TestLink*> hostile = network.scripts(node, Direction::kOutbound, 3);
    for (TestLink* link : network.scripts(node, Direction::kInbound, 10)) hostile.push_back(link);
    network.run(kSettle);
    for (std::size_t block = 0; block < kBlocks; ++block) {
      const auto paid = payments(block * kMostInBlock, random.below(kMostInBlock));
      confirm(network, {&holder, &node}, paid);
      for (const RawTx& raw : paid) {
        if (random.below(10) > 0) slip_in(holder, raw);
      }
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
    // A gap needs the word of half of the outbound peers, and so does asking an inbound one.
    const auto replace_with_deniers = [&] {
      for (TestLink* link : std::span(hostile).first(2)) {
        network.hang_up(*link);
        answer_from(network, network.script(node, Direction::kOutbound));
      }
      network.run(kReturn);
    };
    dialled ? network.run(kReturn) : replace_with_deniers();
    std::vector<TxId> lacking;
    for (const TxId& id : node.ledger.ids) {
      ASSERT_EQ(node.pool.find(id).has_value(), holder.pool.find(id).has_value());
      if (!holder.pool.find(id)) lacking.push_back(id);
    }
    if (dialled) replace_with_deniers();
    std::vector<TxId> gaps = gaps_of(node);
    std::ranges::sort(gaps);
    EXPECT_EQ(gaps, lacking);
  }
}

TEST(Gaps, SevenWithholdersOrLiarsOfEightCauseNoFalseOneAndHoldUpNoTrueOne) {
  for (const int withholders : {0, 4, 7}) {
    TestNetwork network;
    const auto paid = payments(0, 2000);
    TestNode& shop = network.add(home());
    for (int hostile = 0; hostile < 7; ++hostile) {
      TestLink& link = network.dial(shop, network.add(listening()));
      if (hostile < withholders) link.back.tamper = lose<wire::Bodies>;
    }
    network.dial(shop, *holders(network, 1, paid)[0]);
    confirm(network, {&shop}, paid);
    confirm(network, {&shop}, {payment(9000)});
    EXPECT_TRUE(network.run_until([&] { return shop.pool.end() == paid.size(); }, kPromised));
    network.run(kReturn - network.time().time_since_epoch());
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

TEST(Gaps, BeyondTheLimitOnMemoryTheOldestGoToTheShellAtOnce) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  confirm(network, {&shop}, {payment(1)});
  Block large{.height = 2, .confirmed = std::vector<TxId>(tuning::kMostMissedIds)};
  shop.relay->settle(network.now(shop), large);
  shop.take_actions();
  ASSERT_EQ(shop.crowded_out.size(), 1U);
  EXPECT_EQ(shop.crowded_out[0].id, payment(1).id());
  EXPECT_EQ(network.status(shop).missed, tuning::kMostMissedIds);
}

TEST(Gaps, NoGapIsReportedForAPaymentThatAPeerHoldsHoweverManyOthersAreMissed) {
  TestNetwork network;
  const RawTx sale = spend(1, 0);
  TestNode& shop = network.add(chained(home()));
  TestLink& link = network.dial(shop, *holders(network, 1, {sale})[0]);
  network.run(kSettle);
  network.settle(shop, confirming({sale}, {.height = 1, .accounts = funding(1, kRich, 1).accounts}));
  shop.relay->settle(network.now(shop),
                     {.height = 2, .confirmed = std::vector<TxId>(tuning::kMostMissedIds)});
  shop.take_actions();
  EXPECT_THAT(gaps_of(shop), IsEmpty());
  ASSERT_EQ(shop.crowded_out.size(), 1U);
  EXPECT_FALSE(shop.relay->seeks_few());

  shop.ledger.ids.clear();  // its memory has a limit too
  shop.pool.reminded = [&](const TxId& id) { shop.ledger.ids.insert(id); };
  shop.relay->unsettle(network.now(shop), {.height = 1});
  ASSERT_TRUE(shop.relay->seeks_few());
  network.run(kPromised);
  network.say(link, offer_of({sale}));
  network.run(5s);
  ASSERT_TRUE(link.back.carried<wire::Bodies>(sale) && !shop.has(sale)) << "it is declined as spent";
  shop.relay->seek(std::array{MissedPayment{1, sale.id(), shop.crowded_out[0].may_be_held_until.value()}});
  network.run(kReturn);
  EXPECT_EQ(fate(shop, sale), Fate::kConfirmed);
  EXPECT_THAT(gaps_of(shop), IsEmpty());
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
  network.settle(shop, of_unknown_ids(1, 100'000));
  deny(network, {&link}, tuning::kUsualSpread + 1s);
  EXPECT_GT(ids_in<wire::Request>(link.out), 0U);
  EXPECT_LE(ids_in<wire::Request>(link.out), (1s / tuning::kReviewInterval + 3) * wire::kMaxIds);
}

TEST(Gaps, RequestsThatBringNothingDoNotHoldUpOwnPaymentsOnAThinUpload) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  Line upload{.bytes_per_second = 60'000};
  const auto peers = holders(network, 8, {});
  for (TestNode* peer : peers) network.dial(shop, *peer).out.line = &upload;
  network.run(kSettle);
  network.settle(shop, of_unknown_ids(1, 100'000));
  network.run(tuning::kUsualSpread);
  for (const RawTx& raw : payments(0, 8)) {
    network.run(1s);
    ASSERT_TRUE(network.submit(shop, raw));
    const auto has_it = [&](const TestNode* peer) { return peer->has(raw); };
    EXPECT_TRUE(network.run_until([&] { return std::ranges::any_of(peers, has_it); }, 1s));
  }
  EXPECT_TRUE(network.nobody_was_dropped());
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

}  // namespace
}  // namespace larkspur::testing
