// What a peer can make a relay spend by repeating itself, and that an honest one never meets those limits.
#include "relay/links/budgets.hpp"

#include <gtest/gtest-spi.h>

#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

constexpr std::size_t saved_up(std::size_t entries) {
  return tuning::kMostSavedUp + tuning::kSavedUpPerEntry * entries;
}

// A public node that holds a thousand transactions, with a stranger and a bystander.
class Repeats : public ::testing::Test {
 protected:
  // A thousand times a second, until the stranger is dropped.
  void repeat(const wire::Message& message, int times) {
    for (; times > 0 && stranger.open; --times) {
      network.say(stranger, message);
      network.run(1ms);
    }
  }

  static constexpr std::size_t kMostDrawn =
      (tuning::kCopiesExcused * 1000 * 300 + saved_up(1000)) * 105 / 100;
  static constexpr std::size_t kMostSent = (saved_up(1000) + tuning::kMostOverdrawn) * 105 / 100;

  TestNetwork network;
  std::vector<RawTx> held = payments(0, 1000);
  TestNode& node = network.add(listening(), held);
  TestLink& stranger = network.script(node, kInbound);
  TestLink& bystander = network.script(node, kInbound);
};

TEST_F(Repeats, AskingForTheSameBodiesAgainAndAgainIsServedAFewTimesAndThenEndsTheLink) {
  repeat(request_for(held), 300);
  EXPECT_EQ(stranger.dropped, Drop::Why::kMisbehaved);
  EXPECT_LT(stranger.out.bytes, kMostDrawn);

  network.say(bystander, request_for(held));
  network.run(200ms);
  EXPECT_GT(bystander.out.bytes, 1000 * 300);
}

TEST_F(Repeats, APatientPeerThatHasSpentItsBudgetIsServedAtTheRateOfItsAllowance) {
  stranger.hears = [&](const wire::Message& message) {
    const auto* bodies = std::get_if<wire::Bodies>(&message);
    if (bodies != nullptr && bodies->ends != wire::Bodies::Ends::kNothing)
      network.say(stranger, request_for(held));
  };
  network.say(stranger, request_for(held));
  network.run(1s);
  const std::size_t before = stranger.out.bytes;
  EXPECT_NEAR(before, kMostDrawn, kMostDrawn / 10);
  network.run(20s);
  EXPECT_NEAR(stranger.out.bytes - before, 20 * tuning::kPublicAllowance, 2 * tuning::kBodyBatchBytes);
  EXPECT_TRUE(stranger.open);
}

TEST_F(Repeats, APeerPaysForTheEntriesThatAreReadForIt) {
  const std::size_t before = node.pool.entries_read;
  repeat(wire::GetTally{true}, 3000);
  EXPECT_LT((node.pool.entries_read - before) / tuning::kEntriesReadPerByte + stranger.out.bytes,
            saved_up(1000) + 3 * tuning::kPublicAllowance);
  network.say(bystander, wire::GetTally{true});
  network.run(10ms);
  EXPECT_EQ(bystander.out.all<wire::Tally>().size(), 1);
}

TEST_F(Repeats, OfferingWhatWeHoldAgainAndAgainEndsTheLink) {
  repeat(offer_of(held), kMostSent / (1000 * sizeof(ShortId)));
  EXPECT_EQ(stranger.dropped, Drop::Why::kMisbehaved);
}

TEST_F(Repeats, AStemThatOneLinkRepeatsIsCheckedOnce) {
  network.script(node, kOutbound);
  repeat(wire::Stem{std::vector(100, payment(5000)), 1}, 3000);
  EXPECT_EQ(node.signatures.checks, 1);
  EXPECT_TRUE(node.has(payment(5000)));
}

// An honest peer sends these too, if its clock differs or strangers replay stems through it.
TEST_F(Repeats, ExpiredAndHeldStemsCostNoCheckNoAnswerAndNoLink) {
  network.run(kSettle);
  const std::size_t before = stranger.out.bytes + bystander.out.bytes;
  const std::vector expired(100, make({.expiry = kToday}));
  repeat(wire::Stem{expired}, 300);
  repeat(wire::Stem{payments(0, 100)}, 300);
  EXPECT_EQ(node.signatures.checks, 0);
  EXPECT_LT(stranger.out.bytes + bystander.out.bytes - before, 100);
  EXPECT_TRUE(stranger.open);
}

TEST_F(Repeats, ExpiredBodiesCostFewChecksAndEndTheLinkWithoutBlame) {
  repeat(wire::Bodies{std::vector(100, make({.expiry = kToday}))}, kMostSent / (100 * 300));
  EXPECT_EQ(stranger.dropped, Drop::Why::kUnwanted);
  EXPECT_LT(node.signatures.checks, kMostSent / 300 / 12);
}

TEST_F(Repeats, AStormOfMessagesThatNameNoTransactionEndsTheLink) {
  using namespace wire;
  for (const Message& message :
       std::vector<Message>{KeepAlive{},  Status{},     Stem{},      Subscribe{},
                            Offer{},      Request{},    Bodies{},    GetTally{},
                            Tally{},      Itemize{},    Inventory{}, Inventory{Inventory::Kind::kUnasked},
                            ResyncHint{}, Introduce{},  Addresses{}, LedgerStatus{},
                            Pulse{},      LeftOff{},    Declined{},  Height{},
                            WantSheets{}, SheetOffer{}, GetSheet{},  Sheet{},
                            Behind{},     StemsTaken{}, Alias{},     Unknown{}}) {
    TestLink& link = network.script(node, kInbound);
    while (link.open && link.back.bytes < kMostSent) network.say(link, message);
    EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved) << "type " << message.index();
  }
  EXPECT_TRUE(bystander.open);
}

TEST(Budget, HangingUpAndDiallingAgainBuysAStrangerNoMorePassesOverThePool) {
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 1000));
  const std::size_t before = node.pool.entries_read;
  std::size_t drawn = 0;
  for (int round = 0; round < 20; ++round) {
    TestLink& link = network.script(node, kInbound, 77);
    for (int pass = 0; pass < 500; ++pass, network.run(1ms)) network.say(link, wire::GetTally{true});
    network.hang_up(link);
    for (const wire::Tally& tally : link.out.all<wire::Tally>())
      drawn += wire::encoded_size(tally) + wire::kFrameOverhead;
  }
  EXPECT_LT((node.pool.entries_read - before) / tuning::kEntriesReadPerByte + drawn,
            saved_up(1000) + 10 * tuning::kPublicAllowance);
}

TEST(Budget, HangingUpAndDiallingAgainDrawsNoMoreCopiesOfThePool) {
  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 1000));
  std::size_t drawn = 0;
  for (int round = 0; round < 100; ++round) {
    TestLink& link = network.script(node, kInbound, 77);
    network.say(link, request_for(payments(0, 1000)));
    network.run(10ms);
    network.hang_up(link);
    drawn += link.out.bytes;
  }
  EXPECT_LT(drawn, (tuning::kCopiesExcused * 1000 * 300 + saved_up(1000)) * 110 / 100);
}

TEST(Budget, EveryEmptyStartAtOneAddressCatchesUpInTime) {
  TestNetwork network;
  const auto backlog = payments(0, 10'000);
  TestNode& node = network.add(listening(), backlog);
  const auto served_in_time = [&](std::uint64_t address) {
    TestLink& link = network.script(node, Direction::kInbound, address, /*listens=*/false);
    std::size_t served = 0;
    const auto ask = [&] { network.say(link, request_for(payments(served, 100))); };
    link.hears = [&](const wire::Message& message) {
      const auto* bodies = std::get_if<wire::Bodies>(&message);
      if (bodies == nullptr || bodies->transactions.empty()) return;
      served += bodies->transactions.size();
      if (served % 100 == 0 && served < backlog.size()) ask();
    };
    ask();
    network.run_until([&] { return served == backlog.size(); }, tuning::kPromisedCatchUp);
    network.hang_up(link);
    return served;
  };
  for (int start = 1; start <= 6; ++start) ASSERT_EQ(served_in_time(7), backlog.size()) << start;
  EXPECT_EQ(served_in_time(8), backlog.size());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(Budget, ALinkThatReturnsGetsOnlyOneMoreCopyOfThePoolHoweverLongItAsks) {
  TestNetwork network;
  const auto held = payments(0, 5000);
  TestNode& node = network.add(listening(), held);
  network.hang_up(network.script(node, kInbound, 77));
  TestLink& link = network.script(node, kInbound, 77);
  const wire::Request request = request_for(payments(0, 500));
  link.hears = [&](const wire::Message& message) {
    const auto* bodies = std::get_if<wire::Bodies>(&message);
    if (bodies != nullptr && bodies->ends_a_request()) network.say(link, request);
  };
  network.say(link, request);
  network.run(40s);
  EXPECT_NEAR(link.out.bytes,
              (tuning::kCopiesExcused + 1) * 5000 * 300 + saved_up(2 * 5000) + 40 * tuning::kPublicAllowance,
              200'000);
}

TEST(Budget, HonestPeersKeepTheirLinksAtThreeTimesThePeakWithWrongClocksAndSlowLinks) {
  TestNetwork network;
  TestNode& source = network.add(listening());
  std::vector<TestNode*> level;
  for (const Settings& settings : {home(), listening()}) {
    level.push_back(&network.add(settings));
    network.dial(*level.back(), source);
    TestNode& hasty = network.add(settings);
    hasty.clock_error = 45;  // it throws away all that it fetches
    network.dial(hasty, source);
    network.dial(network.add(settings), source).back.bytes_per_second = 100'000;
  }
  network.run(2s);
  for (std::uint64_t round = 0; round < 100; ++round) {
    network.inject(source, payments(round * 900, 900));
    network.run(100ms);
  }
  network.run(kPromised);
  EXPECT_TRUE(network.nobody_was_dropped());
  for (const TestNode* node : level) EXPECT_EQ(node->pool.count(), 90'000);
}

// A node's accounts with eight outbound peers, without the rest of the relay.
struct Accounts {
  explicit Accounts(const Settings& given) : settings(given) {
    for (std::uint16_t peer = 0; peer < 8; ++peer) connect(PeerId{peer}, peer);
  }
  void connect(PeerId peer, std::uint64_t address) {
    links.open(now, peer, {kOutbound, AddressKey{address}}, 0);
    budgets.connected(peer);
  }
  void redial(PeerId peer, std::uint64_t address) {
    budgets.disconnected(peer);
    links.close(peer);
    connect(peer, address);
  }
  // Spends the balance, and says what it was.
  std::size_t drain(PeerId peer, Flow flow) {
    std::size_t bytes = 0;
    for (; !budgets.spent(peer, flow) && bytes < 10 * saved_up(0); ++bytes) budgets.charge(peer, flow, 1);
    return bytes;
  }
  void wait(Duration duration) { budgets.review(now += duration); }

  Settings settings;
  Time now{};
  NaivePool pool;
  Links links{settings};
  Budgets budgets{now, settings, pool, links};
};

constexpr PeerId kPeer{0};

TEST(Budget, GrowsWithTimeAndWithThePoolAndCanBeSavedUpOnlyALittle) {
  for (const Settings& settings : {home(), listening()}) {
    Accounts node(settings);
    node.wait(24h);
    EXPECT_EQ(node.drain(kPeer, Flow::kTaken), saved_up(0) + 1);
    node.wait(1s);
    EXPECT_EQ(node.drain(kPeer, Flow::kTaken),
              settings.listens ? tuning::kPublicAllowance : tuning::kHomeAllowance);
    node.budgets.pool_grew(100 * tuning::kBytesPerAllowedByte);
    node.wait(0s);
    EXPECT_EQ(node.drain(kPeer, Flow::kTaken), 100);
  }
}

TEST(Budget, APeerIsWastefulOnlyForAWhileAfterItSendsMoreThanAnHonestOneMight) {
  Accounts node(home());
  node.budgets.pool_grew(1 << 20);
  node.wait(0s);
  node.budgets.excuse(kPeer, 100'000);
  node.budgets.charge_waste(kPeer, 100'000 + (1 << 20) / tuning::kBytesPerAllowedByte);
  EXPECT_FALSE(node.budgets.wasteful(kPeer));
  node.budgets.charge_waste(kPeer, 2 * tuning::kLeastWaste);
  EXPECT_TRUE(node.budgets.wasteful(kPeer));
  for (int review = 0; review < 100; ++review) node.wait(100ms);
  EXPECT_FALSE(node.budgets.wasteful(kPeer));
}

TEST(Budget, OfAHomeNodesLinkIsUnderTwoGigabytesADayAtTheUsualLoad) {
  Accounts node(home());
  for (const Flow flow : {Flow::kTaken, Flow::kGiven}) node.drain(kPeer, flow);
  node.budgets.pool_grew(std::size_t{400} * 300);
  node.wait(1s);
  EXPECT_LT((node.drain(kPeer, Flow::kTaken) + node.drain(kPeer, Flow::kGiven)) * 86'400, 2'000'000'000);
}

TEST(Budget, APeerThatBorrowsAllItCanForADayStillCostsUnderTwoGigabytes) {
  Accounts node(home());
  constexpr std::size_t kGrowth = std::size_t{400} * 300 * tuning::kReviewInterval / 1s;
  std::int64_t cost = tuning::kMostOverdrawn + tuning::kHomeRefundRate * 86'400;
  for (Duration time{}; time < 24h; time += tuning::kReviewInterval) {
    node.budgets.pool_grew(kGrowth);
    node.budgets.gave_first_copy(kPeer, kGrowth);
    node.wait(tuning::kReviewInterval);
    if (time % 1min == Duration{}) node.redial(kPeer, 0);
    for (const Flow flow : {Flow::kTaken, Flow::kGiven}) {
      for (; !node.budgets.spent(kPeer, flow); cost += 1000) node.budgets.charge(kPeer, flow, 1000);
    }
  }
  EXPECT_LT(cost, 2'000'000'000);
}

// The pool holds more than the cap, and each request is for first copies.
TEST(Budget, APeerThatRequestsALargePoolIsLentNoMoreThanTheCap) {
  TestNetwork network;
  std::vector<RawTx> all;
  while (all.size() < 40'000) all.push_back(make({.nonce = all.size(), .size = layout::kMaxSize}));
  TestNode& node = network.add(home(), all);
  std::vector<TestLink*> links = network.scripts(node, kOutbound, 8);
  for (TestLink* link : links) answer_from(network, *link);
  network.run(1s);
  const Time start = network.now(node).time;
  for (auto first = all.begin(); first != all.end(); first += 1000) {
    network.say(*links[0], request_for(std::vector(first, first + 1000)));
    const auto asked = static_cast<std::size_t>(first - all.begin()) + 1000;
    for (int step = 0; step < 40 && bodies_in(links[0]->out) + 2000 < asked; ++step) network.run(100ms);
  }
  network.run(kPromised);
  const std::int64_t earned = tuning::kHomeAllowance * ((network.now(node).time - start) / 1s + 1);
  const std::size_t drawn = bodies_in(links[0]->out) * layout::kMaxSize;
  EXPECT_GT(drawn, tuning::kMostWithLoans * 9 / 10);
  EXPECT_LT(drawn, tuning::kMostWithLoans + earned + 2 * tuning::kBodyBatchBytes);
}

// What the peer draws in this time, if it takes all the first copies that it can.
std::int64_t borrow(Accounts& node, Duration length) {
  std::int64_t drawn = 0;
  for (Duration time{}; time < length; time += tuning::kReviewInterval) {
    node.links.review(false);
    node.wait(tuning::kReviewInterval);
    node.budgets.gave_first_copy(kPeer, 1 << 20);
    for (; !node.budgets.spent(kPeer, Flow::kGiven); drawn += 1000)
      node.budgets.charge(kPeer, Flow::kGiven, 1000);
  }
  return drawn;
}

void measure(Accounts& node, Duration borrower, Duration others) {
  for (const PeerId peer : node.links.all())
    node.links.measured(node.now, peer, node.now - (peer == kPeer ? borrower : others), 0);
}

TEST(Budget, AnAddressKeepsItsLoanHoweverManySmallerDebtorsComeAndGo) {
  Accounts node(home());
  borrow(node, 5s);
  const std::int64_t loan = node.budgets.on_loan(kPeer);
  ASSERT_GT(loan, 1'000'000);
  for (std::uint64_t other = 100; other < 100 + 2 * tuning::kMostDebtors; ++other) {
    node.redial(kPeer, other);
    node.budgets.charge(kPeer, Flow::kTaken, saved_up(0) + 10'000);
  }
  node.redial(kPeer, 0);
  EXPECT_EQ(node.budgets.on_loan(kPeer), loan);
}

TEST(Budget, NothingIsLentForSecondCopies) {
  for (const bool again : {false, true}) {
    TestNetwork network;
    const std::vector<RawTx> all = payments(0, 8000);
    TestNode& node = network.add(home(), all);
    std::vector<TestLink*> links = network.scripts(node, kOutbound, 8);
    for (TestLink* link : links) answer_from(network, *link);
    network.run(6s);
    for (std::size_t first = 0; first < all.size(); first += 100)
      network.say(*links[0], request_for(payments(again ? 0 : first, 100)));
    network.run(kPromised);
    if (again) {
      EXPECT_LT(links[0]->out.bytes, saved_up(all.size()) + 100'000);
    } else {
      EXPECT_EQ(bodies_in(links[0]->out), all.size());
    }
  }
}

TEST(Budget, ABorrowerAddsLittleToASteadyQueueThatAnotherProgramKeepsOnAThinLine) {
  for (const Duration steady : {0ms, 600ms}) {
    TestNetwork network;
    const std::vector<RawTx> all = payments(0, 12'000);
    std::vector<TestLink*> links = network.scripts(network.add(home(), all), kOutbound, 8);
    Line line{60'000};
    for (TestLink* link : links) {
      answer_from(network, *link);
      link->out.line = &line;
    }
    const auto longest_queue_in = [&](Duration time) {
      Duration longest{};
      for (; time > 0s; time -= 10ms, network.run(10ms)) {
        line.free_at = std::max(line.free_at, network.time() + steady);
        longest = std::max(longest, line.free_at - network.time());
      }
      return longest;
    };
    network.run(1s);
    longest_queue_in(5s);
    for (std::size_t first = 0; first < all.size(); first += 100) {
      for (TestLink* link : links) network.say(*link, request_for(payments(first, 100)));
    }
    longest_queue_in(8s);
    EXPECT_LT(longest_queue_in(20s), steady + tuning::kBackedUp);
    EXPECT_GT(links[0]->out.bytes, 50'000);
  }
}

TEST(Budget, HelpingAPeerNeverStopsUsFromHearingIt) {
  Accounts node(home());
  node.budgets.charge(kPeer, Flow::kGiven, 10 * tuning::kMostOverdrawn);
  EXPECT_TRUE(node.budgets.spent(kPeer, Flow::kGiven));
  EXPECT_FALSE(node.budgets.spent(kPeer, Flow::kTaken));
  EXPECT_FALSE(node.links.any_to_disconnect());
}

TEST(Budget, AnAddressKeepsItsDebtHoweverManyOthersComeAndGo) {
  Accounts node(home());
  node.drain(kPeer, Flow::kTaken);
  for (std::uint64_t other = 100; other < 100 + 2 * tuning::kMostDebtors; ++other) {
    node.redial(kPeer, other);
    EXPECT_FALSE(node.budgets.spent(kPeer, Flow::kTaken));
  }
  node.redial(kPeer, 0);
  EXPECT_TRUE(node.budgets.spent(kPeer, Flow::kTaken));
}

TEST(Budget, AnOverdraftIsBlamedOnlyIfItWouldHaveComeWithoutWhatIsNoFaultOfThePeer) {
  constexpr std::size_t kAll = saved_up(0) + tuning::kMostOverdrawn;
  Accounts node(home());
  node.budgets.charge_waste(kPeer, kAll, Drop::Why::kUnwanted);
  ASSERT_FALSE(node.links.any_to_disconnect());
  for (int link = 0; link < 2; ++link, node.redial(kPeer, 0)) {
    node.budgets.charge_waste(kPeer, 100);
    EXPECT_EQ(node.links.poll_disconnect().value().why, Drop::Why::kUnwanted);
  }
  node.wait(1h);
  node.budgets.charge_waste(kPeer, kAll + 1);
  EXPECT_EQ(node.links.poll_disconnect().value().why, Drop::Why::kMisbehaved);
}

TEST(Budget, WhatIsNoFaultOfThePeerIsNotBlamedWhenTheLineThenBecomesCongested) {
  Accounts node(home());
  node.budgets.charge_waste(kPeer, saved_up(0) / 2, Drop::Why::kUnwanted);
  for (const PeerId peer : node.links.all()) node.links.measured(Time{500ms}, peer, Time{}, 0);
  node.links.review(false);
  node.budgets.charge_waste(kPeer, 100);
  EXPECT_EQ(node.links.poll_disconnect().value().why, Drop::Why::kUnwanted);
}

TEST(Budget, NoOutboundPeerIsHeldBackWhenMostRunLowTogether) {
  for (const std::uint16_t low : {4, 5}) {
    Accounts node(home());
    for (std::uint16_t peer = 0; peer < low; ++peer)
      node.budgets.charge(PeerId{peer}, Flow::kTaken, saved_up(0));
    node.wait(0s);
    for (int step = 0; step < 8; ++step, node.wait(0s)) {
      for (std::uint16_t peer = 0; peer < low; ++peer)
        node.budgets.charge(PeerId{peer}, Flow::kTaken, tuning::kMostOverdrawn / 4);
    }
    EXPECT_EQ(node.budgets.spent(kPeer, Flow::kTaken), low == 4);
    EXPECT_EQ(node.links.any_to_disconnect(), low == 4);
  }
}

TEST(Budget, APeerThatCostsFarMoreThanTheRestIsDroppedEvenThen) {
  Accounts node(home());
  for (const PeerId peer : node.links.all()) node.budgets.charge(peer, Flow::kTaken, saved_up(0));
  node.wait(0s);
  node.budgets.charge(kPeer, Flow::kTaken, 2 * tuning::kMostOverdrawn);
  EXPECT_TRUE(node.links.any_to_disconnect());
}

TEST(Budget, APeerThatFloodsACongestedHomeLineIsDroppedBeforeItsSavingsAreSpent) {
  const auto dropped = [](const Settings& settings, Duration round_trip, std::size_t pool_growth,
                          bool excused = true) {
    Accounts node(settings);
    for (const PeerId peer : node.links.all()) node.links.measured(Time{round_trip}, peer, Time{}, 0);
    node.links.review(false);
    node.budgets.pool_grew(pool_growth);
    node.wait(0s);
    if (excused) node.budgets.excuse(kPeer, saved_up(0) / 2);
    node.budgets.charge_waste(kPeer, saved_up(0) / 2);
    return node.links.any_to_disconnect();
  };
  EXPECT_TRUE(dropped(home(), 500ms, 0));
  EXPECT_FALSE(dropped(home(), 100ms, 0));
  EXPECT_FALSE(dropped(home(), 500ms, saved_up(0) / 2));
  EXPECT_TRUE(dropped(home(), 500ms, saved_up(0) / 2, false));
  EXPECT_FALSE(dropped(listening(), 500ms, 0));
}

TEST(Budget, AnHonestPeerKeepsItsLinkHoweverManyOfItsAnswersAreDeclined) {
  Accounts node(home());
  measure(node, 500ms, 500ms);
  node.links.review(false);
  for (int answer = 0; answer < 700; ++answer) node.budgets.charge_declined_answer(kPeer, 1024);
  EXPECT_FALSE(node.links.any_to_disconnect());
}

TEST(Budget, APeerThatFillsACongestedLineWithWhatWeAskedForRestsAndIsDroppedOnlyForMore) {
  Accounts node(home());
  measure(node, 500ms, 500ms);
  node.links.review(false);
  std::int64_t bytes = 0;
  for (; !node.budgets.spent(kPeer, Flow::kTaken); bytes += 1024)
    node.budgets.charge_declined_answer(kPeer, 1024);
  EXPECT_EQ(bytes, tuning::kLeastFlood + 1024);
  for (bytes = 0; !node.links.any_to_disconnect(); bytes += 1024) node.budgets.charge_waste(kPeer, 1024);
  EXPECT_EQ(bytes, tuning::kLeastFlood + 1024);
}

TEST(Budget, EmptyAnswersWinAPeerNoLargerRequestsToAnswerWithJunk) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& peer = network.script(node, kOutbound);
  answer_from(network, peer);
  network.run(1s);
  network.say(peer, invented_ids(0, 2000));
  network.run(2s);
  ASSERT_EQ(ids_in<wire::Request>(peer.out), 2000);
  for (const wire::Request& request : peer.out.all<wire::Request>())
    EXPECT_LE(request.ids.size(), tuning::kFirstRequestWindow);
}

// Its subscribers have kept their links, and wait for these.
TEST(Budget, ANodeThatWasFrozenForAFewSecondsGoesOnPushing) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& source = network.script(node, kInbound);
  TestLink& reader = network.script(node, kInbound);
  network.say(reader, wire::Subscribe{.push = wire::kAllSlices});
  network.run(1s);
  Relay& relay = *node.relay;
  Now now = network.now(node);
  now.time += 4500ms;
  relay.receive(now, source.near_id, wire::Bodies{{payment(0)}});
  relay.receive(now, reader.near_id, wire::KeepAlive{});
  bool pushed = false;
  for (const Time end = now.time + 1s; now.time < end; now.time += 10ms) {
    relay.tick(now);
    while (const auto message = relay.poll_transmit(now, reader.near_id))
      pushed |= std::holds_alternative<wire::Bodies>(*message);
  }
  EXPECT_TRUE(pushed);
}

TEST(Budget, AFlooderThatComesBackOnceTheLineIsClearCannotFillItAgain) {
  Accounts node(home());
  const auto measure = [&](Duration round_trip) {
    for (const PeerId peer : node.links.all()) node.links.measured(Time{round_trip}, peer, Time{}, 0);
    node.links.review(false);
  };
  measure(500ms);
  node.budgets.charge_waste(kPeer, tuning::kLeastFlood + 1);
  ASSERT_TRUE(node.links.poll_disconnect());
  node.redial(kPeer, 0);
  measure(20ms);
  node.wait(1s);
  node.budgets.charge_waste(kPeer, 100);
  EXPECT_FALSE(node.links.any_to_disconnect());
  node.budgets.charge_waste(kPeer, tuning::kLeastFlood / 2);
  EXPECT_TRUE(node.links.any_to_disconnect());
}

TEST(Budget, ASlowAnswerThatOthersHaveOvertakenIsNoFloodUnlessItRepeatsItself) {
  for (const bool repeats : {false, true}) {
    TestNetwork network;
    TestNode& node = network.add(home());
    const auto all = payments(0, 1800);
    std::vector<TestLink*> links;
    for (int peer = 0; peer < 3; ++peer) {
      links.push_back(
          &network.dial(node, network.add(listening(), peer == 0 ? all : payments(10'000, 6000))));
      links.back()->back.latency = 500ms;
    }
    std::size_t copies = 0;
    links[0]->out.tamper = lose<wire::ResyncHint>;
    links[0]->back.tamper = [&](wire::Message& message) {
      auto* bodies = std::get_if<wire::Bodies>(&message);
      if (bodies == nullptr || bodies->transactions.empty()) return true;
      const RawTx first = bodies->transactions[0];
      for (const RawTx& raw : bodies->transactions) slip_in(node, raw);
      copies += bodies->transactions.size();
      if (repeats) bodies->transactions.insert(bodies->transactions.end(), 100, first);
      return true;
    };
    network.run(30s);
    EXPECT_EQ(links[0]->dropped.has_value(), repeats);
    EXPECT_TRUE(repeats || copies * 300 > 4 * tuning::kLeastFlood) << copies;
  }
}

TEST(Budget, AWideWindowOfAnswersThatOthersHaveOvertakenCostsNoLink) {
  TestNetwork network;
  TestNode& node = network.add(home());
  std::vector<RawTx> all;
  while (all.size() < 20'000) all.push_back(make({.nonce = all.size(), .size = 1000}));
  for (int idle = 0; idle < 2; ++idle)
    network.dial(node, network.add(listening())).out.tamper = lose<wire::ResyncHint>;
  TestLink& link = network.dial(node, network.add(listening(), all));
  link.out.latency = link.back.latency = 50ms;
  std::int64_t overtaken = 0;
  link.back.tamper = [&](wire::Message& message) {
    const auto* bodies = std::get_if<wire::Bodies>(&message);
    if (bodies == nullptr || node.pool.count() < all.size() / 2) return true;
    for (const RawTx& raw : bodies->transactions) {
      slip_in(node, raw);
      overtaken += static_cast<std::int64_t>(raw.size());
    }
    return true;
  };
  network.run(5s);
  EXPECT_GT(overtaken, 2 * tuning::kMostOverdrawn);
  EXPECT_FALSE(link.dropped);
}

TEST(Budget, AHomeNodesUploadHasATotalThatHoldsEvenThen) {
  Settings settings = home();
  settings.pool_bytes = saved_up(0);
  Accounts node(settings);
  for (const PeerId peer : node.links.all()) node.budgets.charge(peer, Flow::kGiven, saved_up(0));
  node.wait(0s);
  EXPECT_EQ(node.drain(kPeer, Flow::kGiven), settings.pool_bytes + 1);
  node.wait(1s);
  EXPECT_EQ(node.drain(kPeer, Flow::kGiven), 2 * tuning::kHomeAllowance);
}

TEST(Budget, ASmallPoolDoesNotLetOnePeerUseUpAHomeNodesUpload) {
  Settings settings = home();
  settings.pool_bytes = saved_up(0) / 10;
  Accounts node(settings);
  node.wait(1s);
  for (const PeerId peer : node.links.all()) EXPECT_EQ(node.drain(peer, Flow::kGiven), saved_up(0) + 1);
}

TEST(Budget, LoansDoNotLetOnePeerUseUpAHomeNodesUpload) {
  Settings settings = home();
  settings.pool_bytes = 4 * saved_up(0);
  Accounts node(settings);
  for (int review = 0; review < 300; ++review, node.wait(tuning::kReviewInterval))
    node.budgets.gave_first_copy(kPeer, node.drain(kPeer, Flow::kGiven));
  EXPECT_EQ(node.drain(PeerId{1}, Flow::kGiven), saved_up(0) + 1);
}

TEST(Budget, LanesThatRestedForADebtAreWokenWhenItIsForgiven) {
  Accounts node(home());
  for (const PeerId peer : node.links.all()) node.drain(peer, Flow::kGiven);
  node.wait(0s);
  ASSERT_TRUE(node.budgets.spent(kPeer, Flow::kGiven));
  while (const auto lane = node.links.first_lane(kPeer)) node.links.rest(kPeer, *lane);
  node.budgets.charge(kPeer, Flow::kGiven, 0);  // as a stem does
  node.wait(0s);
  ASSERT_FALSE(node.budgets.spent(kPeer, Flow::kGiven));
  for (const Lane lane : {Lane::kFresh, Lane::kBacklog}) {
    EXPECT_EQ(node.links.first_lane(kPeer), lane);
    node.links.rest(kPeer, lane);
  }
}

}  // namespace
}  // namespace larkspur::testing
