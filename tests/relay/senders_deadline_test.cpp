// How a sender shares out the promised time among its hops, and what it does on a thin upload:
// relay/stem/own_payments.hpp and stem_queues.hpp.
#include <gtest/gtest-spi.h>

#include "tests/relay/scripted_peer.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// A sender whose usual hop has delivered before.
struct Proven : Watched {
  explicit Proven(const Settings& settings) : Watched(settings), usual(&pay(payment(2))) {
    bring_back(payment(2));
    network.run(1s);
  }
  bool await_attempt(std::size_t number) {
    return network.run_until([&] { return given(kSecret).size() >= number; }, kPromised);
  }
  TestLink* usual;
};

void fall_silent(TestLink& peer) {
  peer.keeps_alive = false;
  peer.hears = nullptr;
}

TEST(SendersDeadline, AStandInGetsAWholeWaitOfItsOwn) {
  for (const Settings& settings : {home(), listening()}) {
    Proven world(settings);
    world.pay(kSecret);
    ASSERT_TRUE(world.await_attempt(2));
    EXPECT_GE(world.await_fluff(kSecret, kPromised), tuning::kOriginEmbargo + tuning::kOriginPatience);
  }
}

TEST(SendersDeadline, HopsThatHaveSaidNothingSinceAreNotTakenToHaveSwallowedThePayment) {
  Watched world(home());
  fall_silent(world.pay(kSecret));
  ASSERT_TRUE(world.network.run_until([&] { return world.given(kSecret).size() == 2; }, kPromised));
  fall_silent(*stemmed_to(world.peers, kSecret).at(1));
  ASSERT_TRUE(world.network.run_until([&] { return world.given(kSecret).size() > 2; }, kPromised));
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 3);
  EXPECT_FALSE(world.fluffed(kSecret));
}

// Each further hop may be a spy, and a quiet link carries nothing for two seconds at a time.
TEST(SendersDeadline, AHopThatIsNotYetDueToSpeakDoesNotBringOnAThird) {
  Watched world(home());
  const std::vector<TestLink*> peers(world.outbound().begin(), world.outbound().end());
  for (TestLink* peer : peers) {
    fall_silent(*peer);
    world.network.say(*peer, wire::KeepAlive{});
  }
  world.network.run(50ms);
  world.pay(kSecret);
  for (const Time end = world.network.time() + 2s; world.network.time() < end; world.network.run(50ms)) {
    for (TestLink* peer : peers) {
      if (std::ranges::count(stemmed_to(peers, kSecret), peer) == 0)
        world.network.say(*peer, wire::KeepAlive{});
    }
  }
  for (TestLink* peer : peers) peer->keeps_alive = true;
  world.await_fluff(kSecret, kPromised);
  EXPECT_TRUE(world.fluffed(kSecret));
  EXPECT_EQ(stemmed_to(peers, kSecret).size(), 2);
}

TEST(SendersDeadline, HopsThatHangUpOneAfterAnotherCannotPutOffTheLaunch) {
  Proven world(home());
  const Time acknowledged = world.network.time();
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  while (!world.fluffed(kSecret) && world.network.time() < acknowledged + kPromised) {
    for (TestLink* hop : stemmed_to(world.peers, kSecret)) {
      if (!hop->open) continue;
      world.network.hang_up(*hop);
      world.add(kOutbound, 100 + world.peers.size());
    }
    world.network.run(1ms);
  }
  EXPECT_LE(world.network.time() - acknowledged, kPromised - tuning::kUsualSpread - 1s);
}

TEST(SendersDeadline, TheWaitForTheUsualHopAfterAnOutageCountsTowardsIt) {
  Proven world(home());
  for (TestLink* peer : world.peers) world.network.hang_up(*peer);
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.network.run(kPromised);
  // Its new peers are far apart, which makes every wait the longest.
  for (std::uint64_t address = 100; address < 108; ++address)
    world.network.say(world.add(kOutbound, address), wire::Status{false, UINT8_MAX});
  EXPECT_LE(world.await_fluff(kSecret, kPromised), kPromised / 2 + kSlack);
  EXPECT_FALSE(stemmed_to(world.peers, kSecret).empty());
}

TEST(SendersDeadline, TwoWitnessesThatComeTooLateForTalliesToCheckDoNotEndTheRelaying) {
  for (const std::size_t witnesses : {2, 4}) {
    Proven world(listening());
    world.pay(kSecret);
    const Time sent_at = world.network.time();
    ASSERT_TRUE(world.await_attempt(2));
    const std::vector<TestLink*> hops = world.given(kSecret);
    world.network.run(sent_at + 4s - world.network.time());
    for (std::size_t others = 0; TestLink * peer : world.outbound()) {
      if (std::ranges::count(hops, peer) == 0 && ++others <= witnesses)
        world.network.say(*peer, wire::Bodies{{kSecret}});
    }
    EXPECT_EQ(world.node.relay->relaying(kSecret.id()), witnesses == 2);
    world.network.run(2s);
    EXPECT_EQ(world.given(kSecret), hops) << "honest tallies need time to bear them out";
    world.network.run(1s);
    EXPECT_EQ(world.given(kSecret).size(), witnesses == 2 ? Watched::kOutbound : 2);
  }
}

// Wakes the node at that time to a word from each peer, and returns how many it then sends the payment to.
std::size_t copies_on_waking(Watched& world, Duration after) {
  Now now = world.network.now(world.node);
  now.time += after;
  Relay& relay = *world.node.relay;
  for (const TestLink* peer : world.peers) relay.receive(now, peer->near_id, wire::KeepAlive{});
  relay.tick(now);
  Pipe sent;
  for (const TestLink* peer : world.peers) {
    while (auto message = relay.poll_transmit(now, peer->near_id)) sent.log.push_back({now.time, *message});
  }
  return sent.all<wire::Stem>().size() + bodies_in(sent);
}

TEST(SendersDeadline, ASenderThatWasFrozenReadsWhatCameMeanwhileBeforeItTriesAnotherHop) {
  Proven world(home());
  world.pay(kSecret);
  EXPECT_EQ(copies_on_waking(world, 3s), 0);
  EXPECT_EQ(copies_on_waking(world, 3500ms), 0);
  EXPECT_EQ(copies_on_waking(world, 4s), 1);
}

TEST(SendersDeadline, FreezesOneAfterAnotherCannotPutOffTheLaunch) {
  Watched world(listening());
  world.network.say(world.pay(kSecret), offer_of({kSecret}));
  for (Duration after = 2s; after <= kPromised; after += 2s) copies_on_waking(world, after);
  EXPECT_TRUE(world.fluffed(kSecret));
}

// Whether a burst that its first hops swallow is all launched within this time.
bool launches_a_burst(Watched& world, Duration within) {
  const std::vector<RawTx> sent = payments(100'000, 2000);
  for (const RawTx& raw : sent) EXPECT_TRUE(world.network.submit(world.node, raw));
  world.network.run(within);
  return world.node.has(sent);
}

TEST(SendersDeadline, TwoPeersThatAnswerLateInARushDoNotGetItsLaunchesRationed) {
  Watched world(home());
  for (TestLink* peer : world.outbound().first(2)) peer->out.latency += 2 * tuning::kLagging;
  for (std::uint64_t nonce = 10'000; nonce < 16'000; nonce += 2) {
    for (const RawTx& raw : payments(nonce, 2)) world.bring_back(raw);
    world.network.run(1ms);
  }
  EXPECT_TRUE(launches_a_burst(world, tuning::kLatestLaunch + 1s));
}

TEST(SendersDeadline, QueuesThatNeverClearDoNotHoldPaymentsBackUntilTheyAreLost) {
  Watched world(home());
  world.queue_up(1s);
  EXPECT_TRUE(launches_a_burst(world, 2 * kPromised));
}

TEST(SendersDeadline, ASwallowedBurstIsLaunchedInTimeBehindQueuesThatAreNotOfItsMaking) {
  Watched world(home());
  world.queue_up(1s);
  EXPECT_TRUE(launches_a_burst(world, kPromised));
}

TEST(SendersDeadline, TheOnlyCopyOfARationedLaunchNeverGoesToTheHopThatSwallowedIt) {
  Watched world(home());
  world.queue_up(1s);
  ASSERT_TRUE(launches_a_burst(world, 2 * kPromised));
  for (const RawTx& raw : payments(101'900, 100)) {
    EXPECT_TRUE(std::ranges::any_of(world.peers, [&](const TestLink* peer) {
      return peer->out.carried<wire::Bodies>(raw) && !peer->out.carried<wire::Stem>(raw);
    }));
  }
}

TEST(SendersDeadline, ASenderWhoseDiskLagsForLessThanItsDeadlineShowsThePaymentToNoFurtherHop) {
  Proven world(home());
  world.node.pool.disk_lags = true;
  world.pay(kSecret);
  world.bring_back(kSecret);
  for (TestLink* peer : world.outbound()) world.give(*peer, {kSecret});
  world.network.run(4s);
  world.node.pool.disk_lags = false;
  world.network.run(kPromised);
  EXPECT_EQ(world.given(kSecret).size(), 1);
}

TEST(SendersDeadline, ANodeThatWasCutOffAloneShowsItsPaymentToNoStrangerThatComesAtTheHeal) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  ASSERT_TRUE(network.submit(node, kSecret));
  network.run(kPromised);
  TestLink& hop = network.script(node, kOutbound);
  TestNode& stranger = network.add(home());
  network.dial(stranger, node);
  network.run(tuning::kWaitForFirstHop + tuning::kLookAgain + 100ms);
  EXPECT_TRUE(hop.out.carried<wire::Stem>(kSecret));
  EXPECT_FALSE(stranger.has(kSecret));
}

// It launches nothing for want of peers, since the first to come would then be shown whose the payment is.
TEST(KnownIssue, APublicNodeThatIsCutOffAloneHoldsItsOwnPaymentInTime) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  ASSERT_TRUE(network.submit(node, kSecret));
  network.run(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(node.has(kSecret)), "has");
}

// It can't see the payment return, so its hop is not to blame.
TEST(SendersDeadline, ASenderWhoseDiskLagsShowsAPaymentThatGotOutToNoFurtherHop) {
  Proven world(home());
  world.node.pool.disk_lags = true;
  world.pay(kSecret);
  world.bring_back(kSecret);
  world.network.run(kPromised);
  EXPECT_EQ(world.given(kSecret).size(), 1);
}

// Its pusher and its announcer are spies, who hold back this payment alone. Only a tally brings it.
TEST(KnownIssue, ANewHomeSenderShowsAPaymentThatSpiesHoldBackToNoFurtherHop) {
  Watched world(home());
  world.pay(kSecret);
  world.network.run(tuning::kTallyPeriod);
  world.bring_back(kSecret);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(world.given(kSecret).size(), 1), "given");
}

// Every node asks for what a block lists. A sender that held it first would be the only one to answer.
TEST(SendersDeadline, APaymentThatABlockListedFirstLeavesByAStem) {
  Watched world(home());
  world.network.settle(world.node, {.confirmed = {kSecret.id()}});
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.network.run(1s);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_FALSE(world.fluffed(kSecret));
  world.bring_back(kSecret);
  world.network.run(kPromised);
  for (const TestLink* peer : world.peers) EXPECT_FALSE(peer->out.carried<wire::Bodies>(kSecret));
  EXPECT_TRUE(world.node.outbox.empty());
}

// Its hop may hold it already, and so ignore the stem.
TEST(SendersDeadline, APaymentThatABlockListedFirstIsKeptAndShownToNoSecondHopIfItDoesNotComeBack) {
  Proven world(home());
  world.network.settle(world.node, {.confirmed = {kSecret.id()}});
  ASSERT_TRUE(world.network.submit(world.node, kSecret));
  world.await_fluff(kSecret, 2s);
  world.network.run(kPromised);
  EXPECT_EQ(world.given(kSecret), std::vector{world.usual});
  EXPECT_TRUE(world.usual->out.carried<wire::Bodies>(kSecret));
  EXPECT_EQ(&world.pay(payment(3)), world.usual);
}

TEST(SendersDeadline, APaymentWhoseBlockIsDroppedDuringItsStemGoesOnLikeAnyOther) {
  Watched world(home());
  world.network.settle(world.node, {.confirmed = {kSecret.id()}});
  world.pay(kSecret);
  world.network.drop_blocks(world.node, 1);
  world.await_fluff(kSecret, tuning::kLatestLaunch);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 2);
}

TEST(SendersDeadline, ARelayPassesOnAndLaunchesTheStemOfAPaymentThatABlockListedFirst) {
  for (const std::uint8_t hops : {0, 1}) {
    Watched world(listening());
    world.network.settle(world.node, {.confirmed = {kSecret.id()}});
    world.network.say(*world.peers[8], wire::Stem{{kSecret}, hops});
    world.await_fluff(kSecret, 1s);
    world.network.run(10ms);
    EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), hops);
    EXPECT_GE(world.given(kSecret).size(), Watched::kOutbound);
  }
}

// A home node with one upload for all its links, among real public nodes.
struct ThinUpload {
  explicit ThinUpload(std::size_t bytes_per_second, std::uint64_t seed = 0)
      : network(seed), sender(network.add(home())), line{bytes_per_second} {
    while (others.size() < tuning::kOutboundLinks) others.push_back(&network.add(listening()));
    for (std::size_t from = 0; from < others.size(); ++from) {
      for (std::size_t step = 1; step <= 3; ++step)
        mesh.push_back(&network.dial(*others[from], *others[(from + step) % others.size()]));
      links.push_back(&network.dial(sender, *others[from]));
      links.back()->out.line = &line;
    }
    network.run(kSettle);
  }
  // Pays for this long, and checks that whatever is acknowledged arrives in time.
  void pay(Duration interval, Duration how_long) {
    for (const Time end = network.time() + how_long; network.time() < end; run(interval)) {
      const RawTx raw = payment(nonce++);
      network.submit(sender, raw) ? on_the_way.emplace_back(network.time(), raw), ++taken : ++refused;
    }
  }
  void run(Duration how_long) {
    network.run(how_long);
    for (; !on_the_way.empty() && on_the_way.front().first + kPromised <= network.time();
         on_the_way.pop_front())
      late += others.front()->has(on_the_way.front().second) ? 0 : 1;
  }
  std::size_t launched_copies() const {
    std::size_t count = 0;
    for (const TestLink* link : links) count += bodies_in(link->out);
    return count;
  }

  TestNetwork network;
  TestNode& sender;
  Line line;
  std::vector<TestNode*> others;
  std::vector<TestLink*> links;
  std::vector<TestLink*> mesh;
  std::deque<std::pair<Time, RawTx>> on_the_way;
  std::uint64_t nonce = 0;
  std::size_t taken = 0;
  std::size_t refused = 0;
  std::size_t late = 0;
};

TEST(OwnUpload, WalletsThatSendMoreThanItCarriesAreRefusedTheSurplusAndTheRestIsInTime) {
  ThinUpload world(60'000);
  world.pay(3ms, 20s);
  for (int step = 0; step < 100; ++step) world.run(100ms);
  EXPECT_GT(world.refused, 0);
  EXPECT_GT(world.taken, 20 * 60'000 / 300 * 9 / 10);
  EXPECT_EQ(world.late, 0);
  EXPECT_EQ(world.launched_copies(), 0);
}

// An outage holds back as much as the upload carries in that time.
void hold_back(ThinUpload& world, Duration backlog) {
  for (TestLink* link : world.links) world.network.hang_up(*link);
  for (const RawTx& raw : payments(1'000'000, world.line.bytes_per_second * backlog / 300s))
    ASSERT_TRUE(world.network.submit(world.sender, raw));
  world.run(1s);
  for (std::size_t index = 0; index < world.links.size(); ++index) {
    world.links[index] = &world.network.dial(world.sender, *world.others[index]);
    world.links[index]->out.line = &world.line;
  }
}

TEST(OwnUpload, WhatAnOutageHeldBackGetsNoWalletRefusedWhosePaymentCanBeInTimeBehindIt) {
  ThinUpload world(120'000);
  hold_back(world, 5s);
  world.pay(10ms, 12s);
  world.run(kPromised);
  EXPECT_EQ(world.refused, 0);
  EXPECT_EQ(world.late, 0);
  EXPECT_EQ(world.launched_copies(), 0);
}

TEST(OwnUpload, WalletsThatSendTooMuchAfterAnOutageAreStillRefusedAndTheRestIsInTime) {
  ThinUpload world(120'000);
  hold_back(world, 4s);
  world.pay(2ms, 15s);
  for (int step = 0; step < 100; ++step) world.run(100ms);
  EXPECT_GT(world.refused, 0);
  EXPECT_EQ(world.late, 0);
  EXPECT_EQ(world.launched_copies(), 0);
}

// One seed in eight shows it.
TEST(KnownIssue, NewPaymentsDoNotOvertakeWhatAnOutageHeldBackUntilThatIsLate) {
  std::size_t late = 0;
  for (std::uint64_t seed = 1; seed <= 100 && late == 0; ++seed) {
    ThinUpload world(120'000, seed);
    hold_back(world, 4s);
    world.pay(2ms, 15s);
    for (int step = 0; step < 100; ++step) world.run(100ms);
    ASSERT_EQ(world.launched_copies(), 0) << seed;
    late = world.late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "late");
}

// No public node is short of upload here, and none must keep another in that belief.
TEST(PublicUpload, IsNotLimitedAllOverANetworkWhoseRoutesHaveGrownLonger) {
  ThinUpload world(600'000);
  world.pay(2ms, 2s);
  for (const auto* links : {&world.links, &world.mesh}) {
    for (TestLink* link : *links) link->out.latency = link->back.latency = 300ms;
  }
  world.pay(2ms, 20s);
  EXPECT_EQ(world.refused, 0);
  EXPECT_EQ(world.late, 0);
  EXPECT_EQ(world.launched_copies(), 0);
}

TEST(OwnUpload, ThatHasFallenBehindIsNotKeptFullBySecondStemsAndLaunches) {
  ThinUpload world(60'000);
  world.pay(10ms, 3s);
  world.line.free_at = world.network.time() + 4s;
  world.pay(10ms, 20s);
  EXPECT_EQ(world.refused, 0);
  EXPECT_EQ(world.late, 0);
  EXPECT_LT(world.launched_copies(), world.taken / 10);
  world.run(1s);
  EXPECT_EQ(world.sender.outbox.size(), 0);
}

TEST(OwnUpload, AQueueThatEndsAllAtOnceReleasesNoFloodOfCopies) {
  for (const Duration queue : {1s, 2s}) {
    ThinUpload world(250'000);
    world.line.free_at = world.network.time() + queue;
    for (const RawTx& raw : payments(0, 1500)) ASSERT_TRUE(world.network.submit(world.sender, raw));
    world.run(kPromised);
    EXPECT_TRUE(world.others.front()->has(payments(0, 1500)));
    EXPECT_LT(world.launched_copies(), 1000);
  }
}

TEST(OwnUpload, AFirstHopThatReadsSlowlyGetsNoWalletRefusedAndNoPaymentLate) {
  ThinUpload world(600'000);
  world.pay(10ms, 1s);
  Pipe& to_hop = stemmed_to(world.links, payment(0)).at(0)->out;
  to_hop.bytes_per_second = 30'000;
  to_hop.line = nullptr;  // or it would hold up the line while it dawdles
  world.pay(3ms, 15s);
  EXPECT_EQ(world.refused, 0);
  EXPECT_EQ(world.late, 0);
}

TEST(KnownIssue, TwoFirstHopsThatReadSlowlyGetNoWalletRefused) {
  ThinUpload world(600'000);
  world.pay(10ms, 1s);
  for (int second = 0, slow = 0; second < 10; ++second) {
    for (TestLink* link : world.links) {
      if (slow == 2 || link->out.line == nullptr || link->out.all<wire::Stem>().empty()) continue;
      link->out.bytes_per_second = 30'000;
      link->out.line = nullptr;
      ++slow;
    }
    world.pay(3ms, 1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(world.refused, 0), "refused");
}

}  // namespace
}  // namespace larkspur::testing
