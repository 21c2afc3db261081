#include <numeric>

#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

constexpr Duration kAllowed = 30s;

// A thousand to each expiry minute, as if from wallets that all choose the same lifetime.
std::vector<RawTx> history(std::size_t count) {
  std::vector<RawTx> made;
  while (made.size() < count) {
    made.push_back(
        make({.nonce = made.size(), .expiry = static_cast<Minute>(kToday + 10 + made.size() / 1000)}));
  }
  return made;
}

TEST(CatchUp, CostsAFewBitsForEachEntryAndOtherwiseBytesInProportionToWhatWasMissed) {
  const auto all = history(40'000);
  for (const std::size_t missed : {0, 50, 500, 5000}) {
    TestNetwork network;
    TestNode& node = network.add(home(), {all.begin(), all.end() - static_cast<std::ptrdiff_t>(missed)});
    std::vector<TestLink*> links;
    while (links.size() < 4) links.push_back(&network.dial(node, network.add(listening(), all)));
    network.run(5s);
    EXPECT_EQ(node.pool.count(), all.size());
    EXPECT_TRUE(network.status(node).ready);
    std::size_t bytes = 0;
    for (const TestLink* link : links) bytes += link->out.bytes + link->back.bytes;
    // Each link costs in each direction a whole tally, and the long ids of a bucket for each miss. Those are
    // in one or two minutes, whose other entries are listed too. Naming the whole pool would take 320,000
    // bytes on each link.
    const std::size_t tally = all.size() / tuning::kUsualUnknowns * sizeof(std::uint64_t) + 1500;
    const std::size_t named = std::min(missed * tuning::kUsualUnknowns, missed + 1000);
    EXPECT_LT(bytes, missed * 300 * 103 / 100 + 2 * links.size() * (tally + named * sizeof(wire::LongId)))
        << missed;
  }
}

TEST(CatchUp, BetweenLargePoolsReadsOnlyTheMinutesInWhichTheyDiffer) {
  const auto all = history(40'000);
  auto ours = all;
  auto theirs = all;
  ours.erase(ours.begin() + 12'345);
  theirs.erase(theirs.begin() + 12'346);  // so that the minute has as many entries at both ends
  theirs.erase(theirs.begin() + 33'333);
  TestNetwork network;
  const Settings settings = listening({.scanned_at_once = 10'000});
  TestNode& node = network.add(settings, ours);
  TestNode& peer = network.add(settings, theirs);
  node.pool.entries_read = peer.pool.entries_read = 0;
  const TestLink& link = network.dial(node, peer);
  network.run(5s);
  EXPECT_TRUE(node.has(all) && peer.has(all));
  EXPECT_LT(node.pool.entries_read + peer.pool.entries_read, all.size() / 2);
  EXPECT_LT(link.out.bytes + link.back.bytes, 6000U);  // a tally of it all would take 13,000
}

TEST(CatchUp, OnAChainHasDigestsOnlyOfWhatHasWaitedForSomeSeconds) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.scanned_at_once = 100})));
  network.settle(node, funding(1, kRich));
  network.inject(node, spends(1, 0, 200));
  const auto digests_after = [&](Duration wait) {
    network.run(wait);
    const TestLink& link = network.dial(node, network.add(chained()));
    network.run(200ms);
    return link.out.all<wire::GetTally>().at(0).digests.size();
  };
  EXPECT_EQ(digests_after(2s), 0U);
  EXPECT_EQ(digests_after(tuning::kKeepingUp), 1U);
}

TEST(CatchUp, FindsNothingAmissInTalliesThatWereAddedUpFromRunsOfIds) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  peer.pool.gives_runs = true;
  const TestLink& link = network.dial(network.add(home()), peer);
  for (std::uint64_t round = 0; round < 8; ++round) {
    network.run(1s);
    network.inject(peer, payments(700 * round, 700));
  }
  network.run(5s);
  EXPECT_GT(link.out.all<wire::GetTally>().size(), 4U);
  EXPECT_TRUE(link.out.all<wire::Itemize>().empty());
}

TEST(CatchUp, ReadsNothingThatIsSettled) {
  const auto all = payments(0, 10'000);
  TestNetwork network;
  const std::array nodes{&network.add(listening(), all), &network.add(listening(), all)};
  std::vector<RawTx> most;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (index % 100 != 0) most.push_back(all[index]);
  }
  for (TestNode* node : nodes) network.settle(*node, confirming(most));
  network.run(1s);
  for (TestNode* node : nodes) node->pool.entries_read = 0;
  network.dial(*nodes[0], *nodes[1]);
  network.run(5s);
  EXPECT_TRUE(network.status(*nodes[0]).ready);
  for (const TestNode* node : nodes) EXPECT_LT(node->pool.entries_read, 500U);
}

TEST(CatchUp, AfterAReorganisationListsNothingToAPeerThatHearsOfItALittleLater) {
  const auto all = payments(0, 5000);
  TestNetwork network;
  const std::array nodes{&network.add(listening(), all), &network.add(listening(), all)};
  const TestLink& link = network.dial(*nodes[0], *nodes[1]);
  for (TestNode* node : nodes) network.settle(*node, confirming(all));
  network.run(5s);
  const std::size_t before = link.out.bytes + link.back.bytes;
  for (TestNode* node : nodes) {
    network.drop_blocks(*node, 1);
    network.run(1800ms);
  }
  network.run(10s);
  EXPECT_LT(link.out.bytes + link.back.bytes - before, all.size() * sizeof(wire::LongId) / 3);
}

TEST(CatchUp, JoinsTwoSidesAndTheirNeighboursWithoutNewTraffic) {
  for (const std::size_t each : {10, 6000}) {
    TestNetwork network;
    std::vector<TestNode*> nodes;
    for (const std::size_t first : {std::size_t{0}, each}) {
      TestNode& inner = network.add(listening(), payments(first, each));
      TestNode& outer = network.add(listening(), payments(first, each));
      TestNode& leaf = network.add(home(), payments(first, each));
      network.dial(inner, outer);
      network.dial(leaf, outer);
      nodes.insert(nodes.end(), {&inner, &outer, &leaf});
    }
    network.run(kSettle);
    network.dial(*nodes[0], *nodes[3]);
    const auto whole = [&](const TestNode* node) { return node->pool.count() == 2 * each; };
    EXPECT_TRUE(network.run_until([&] { return std::ranges::all_of(nodes, whole); }, kAllowed)) << each;
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(CatchUp, TakesABacklogFromAHomeNodeWhenNobodyElseHasIt) {
  TestNetwork network;
  TestNode& hub = network.add(listening());
  TestNode& far = network.add(listening());
  network.dial(hub, far);
  network.run(kSettle);
  network.dial(network.add(home(), history(5000)), hub);
  EXPECT_TRUE(network.run_until([&] { return far.pool.count() == 5000; }, kAllowed));
}

TEST(CatchUp, IsNotHeldUpByPeersThatNeverAnswerOrLeaveHalfway) {
  TestNetwork network;
  TestNode& node = network.add(home());
  network.scripts(node, Direction::kOutbound, 6);
  TestLink& leaver = network.dial(node, network.add(listening(), history(5000)));
  leaver.back.bytes_per_second = 200'000;
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() > 1000; }, kAllowed));
  EXPECT_FALSE(network.status(node).ready);
  network.hang_up(leaver);
  network.dial(node, network.add(listening(), history(5000)));
  EXPECT_TRUE(network.run_until([&] { return node.pool.count() == 5000; }, kPromised));
}

TEST(CatchUp, ReadsALargePoolInPartsAndStillFindsExactlyWhatIsMissing) {
  TestNetwork network;
  const auto all = payments(0, 20'000);
  auto most = all;
  for (const int missed : {19'990, 12'345, 3}) most.erase(most.begin() + missed);
  Settings settings = listening();
  settings.scanned_at_once = 1000;
  TestNode& behind = network.add(settings, most);
  TestNode& ahead = network.add(settings, all);
  const TestLink& link = network.dial(behind, ahead);
  for (int step = 0; step < 5000; ++step) {
    behind.pool.entries_read = ahead.pool.entries_read = 0;
    network.run(1ms);
    ASSERT_LT(std::max(behind.pool.entries_read, ahead.pool.entries_read), 6000U);
  }
  EXPECT_EQ(behind.pool.count(), all.size());
  EXPECT_LT(link.out.bytes + link.back.bytes, 20'000U);  // naming everything would take 160,000
}

TEST(CatchUp, NeverKeepsAFreshTransactionWaiting) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    TestNode& server = network.add(listening(), history(20'000));
    TestNode& client = network.add(settings);
    network.dial(client, server).back.bytes_per_second = 500'000;  // the backlog takes 12 s
    for (const RawTx& fresh : payments(100'000, 5)) {
      network.run(1500ms);
      network.inject(server, {fresh});
      // One message of the backlog, 35 ms, may be in the way.
      network.run(longest(settings.home_delay) + 100ms);
      EXPECT_TRUE(client.has(fresh));
      EXPECT_TRUE(network.status(client).peers.at(0).catching_up);
    }
    EXPECT_TRUE(network.run_until([&] { return client.pool.count() == 20'005; }, kAllowed));
  }
}

TEST(CatchUp, KeepsNoFreshTransactionWaitingThatOnlyOnePeerHas) {
  const auto all = history(20'000);
  for (std::size_t holder = 0; holder < 8; ++holder) {
    TestNetwork network;
    TestNode& node = network.add(home());
    std::vector<TestLink*> links;
    for (int peer = 0; peer < 8; ++peer) {
      links.push_back(&network.dial(node, network.add(listening(), all)));
      links.back()->back.latency += peer * 20ms;
      links.back()->back.bytes_per_second = 40'000;  // the backlog takes 20 s
    }
    network.run(2500ms);
    const auto fresh = payments(1'000'000, 40);
    network.inject(*links[holder]->far, fresh);
    EXPECT_TRUE(network.run_until([&] { return node.has(fresh); }, 3s)) << holder;
    EXPECT_LT(node.pool.count(), all.size());
  }
}

TEST(CatchUp, NeverKeepsAStemWaiting) {
  TestNetwork network;
  TestNode& server = network.add(listening(), history(20'000));
  TestNode& client = network.add(listening());
  TestLink& link = network.dial(server, client);
  link.out.bytes_per_second = 500'000;
  TestLink& stemmer = network.script(server, Direction::kInbound);
  for (const RawTx& raw : payments(100'000, 5)) {
    network.run(1500ms);
    network.say(stemmer, wire::Stem{{raw}, 1});
    network.run(40ms);
    EXPECT_TRUE(link.out.carried<wire::Stem>(raw));
    EXPECT_TRUE(network.status(client).peers.at(0).catching_up);
  }
}

TEST(CatchUp, BringsWhatArrivedJustBeforeTheLinksOpenedAheadOfTheBacklog) {
  const auto newest = payments(100'000, 500);
  TestNetwork network;
  TestNode& node = network.add(home());
  for (int count = 0; count < 4; ++count) {
    TestNode& peer = network.add(listening(), history(20'000));
    network.inject(peer, newest);
    network.dial(node, peer).back.bytes_per_second = 75'000;  // 1,000 a second in all
  }
  EXPECT_TRUE(network.run_until([&] { return node.has(newest); }, 4s));
  EXPECT_TRUE(network.run_until([&] { return node.pool.count() == 20'500; }, kAllowed - 4s));
}

// Those are due 10 s after their senders return. The rate has fallen since, so it says nothing of how many
// they are.
TEST(CatchUp, BeginsWithWhatWasOnItsWayWhenTheNodeLeftInASpike) {
  TestNetwork network;
  TestNode& peer = network.add(listening());
  network.run(kSettle);
  for (std::uint64_t first = 0; first < 20'000; first += 100) {
    network.inject(peer, payments(first, 100));
    network.run(100ms);
  }
  network.run(kPromised);
  auto held = payments(0, 2000);
  held.erase(held.begin() + 1700);
  TestNode& node = network.add(home(), held);
  network.dial(node, peer).back.bytes_per_second = 250'000;
  network.run(kPromised);
  ASSERT_LT(node.pool.count(), 12'000);
  EXPECT_TRUE(node.has(payment(1700)));
  EXPECT_TRUE(node.has(payments(2000, 2500)));
}

TEST(CatchUp, HasEachPeerListAndSupplyItsOwnPartOfALargeBacklog) {
  const auto all = history(20'000);
  TestNetwork network;
  TestNode& node = network.add(home());
  std::vector<TestLink*> links;
  while (links.size() < 8) links.push_back(&network.dial(node, network.add(listening(), all)));
  for (TestLink* link : links) link->back.bytes_per_second = 200'000;
  ASSERT_TRUE(network.run_until([&] { return network.status(node).ready; }, kAllowed));
  std::size_t listed = 0;
  std::size_t bodies = 0;
  for (const TestLink* link : links) {
    listed += ids_in<wire::Inventory>(link->back);
    bodies += bodies_in(link->back);
    EXPECT_GT(bodies_in(link->back), all.size() / 16);
  }
  EXPECT_EQ(node.pool.count(), all.size());
  EXPECT_LT(listed, 2 * all.size());
  EXPECT_LT(bodies, all.size() * 103 / 100);
}

TEST(CatchUp, TakesAboutARoundTripForEachPartThoughEveryPeerHoldsSomethingElse) {
  const auto common = payments(0, 10'000);
  TestNetwork network;
  TestNode& node = network.add(home(), common);
  std::vector<TestLink*> links;
  while (links.size() < 5) {
    auto pool = payments(100'000 * (links.size() + 1), 1000);
    pool.insert(pool.end(), common.begin(), common.end());
    links.push_back(&network.dial(node, network.add(listening(), pool)));
    links.back()->back.latency = 20ms * links.size();
    links.back()->out.tamper = lose<wire::ResyncHint>;
  }
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() == 15'000; }, kAllowed));
  network.run(2s);
  const auto begins_a_part = [](const wire::Itemize& question) { return !question.buckets.empty(); };
  for (const TestLink* link : links)
    EXPECT_LE(std::ranges::count_if(link->out.all<wire::Itemize>(), begins_a_part), 7);
}

TEST(CatchUp, HandsOverItsOwnSideOfAPartitionWhileItIsStillFetchingTheOther) {
  const auto ours = payments(100'000, 4000);
  const auto theirs = payments(0, 20'000);
  TestNetwork network;
  TestNode& node = network.add(home(), ours);
  TestNode& peer = network.add(listening(), theirs);
  network.dial(peer, network.add(listening(), theirs));
  network.run(kSettle);
  network.dial(node, peer).back.bytes_per_second = 500'000;
  ASSERT_TRUE(network.run_until([&] { return peer.pool.count() == ours.size() + theirs.size(); }, kAllowed));
  EXPECT_LT(node.pool.count(), ours.size() + theirs.size() / 2);
}

TEST(CatchUp, FromOneFarPeerTakesAboutARoundTripForEachPage) {
  const auto all = history(32'000);
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& link = network.dial(node, network.add(listening(), all));
  link.out.latency = link.back.latency = 150ms;
  // Sixteen pages, and a few round trips for the tally and for the window to open.
  EXPECT_TRUE(network.run_until([&] { return node.pool.count() == all.size(); }, 30 * 300ms));
}

TEST(CatchUp, DoesNotAskForLessWhenItsAnswersComeFromAfarOrTheRouteHasGrown) {
  for (const Duration at_first : {400ms, 10ms}) {
    TestNetwork network;
    TestNode& node = network.add(home());
    TestLink& link = network.dial(node, network.add(listening(), history(20'000)));
    link.back.latency = at_first;
    network.run_until([&] { return !link.out.all<wire::Itemize>().empty(); }, 1s);  // the round trip is known
    link.back.latency = 400ms;
    network.run(8800ms - network.time().time_since_epoch());
    EXPECT_GT(node.pool.count(), 10'000);
  }
}

// The queue that its own requests keep up is steady too, and must never pass for distance.
TEST(CatchUp, AsksForLessForAsLongAsItsAnswersQueue) {
  const auto all = history(20'000);
  for (const std::size_t peers : {1, 8}) {
    TestNetwork network;
    TestNode& node = network.add(home());
    Line download{.bytes_per_second = 60'000};
    std::vector<TestLink*> links;
    while (links.size() < peers)
      links.emplace_back(&network.dial(node, network.add(listening(), all)))->back.line = &download;
    network.run(10s);
    std::size_t most_owed = 0;
    for (int step = 0; step < 60; ++step, network.run(500ms)) {
      std::size_t owed = 0;
      for (const TestLink* link : links) {
        for (const wire::Request& request : link->out.all<wire::Request>()) owed += request.ids.size();
        owed -= bodies_in(link->back);
      }
      most_owed = std::max(most_owed, owed);
    }
    EXPECT_LT(most_owed, tuning::kFirstRequestWindow + 2 * peers * tuning::kLeastRequestWindow);
    EXPECT_GT(node.pool.count(), 7000);
  }
}

// Only asking for less can show that the delay is not of its own making.
TEST(CatchUp, AsksForLessAtFirstBehindAQueueThatOthersMake) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& link = network.dial(node, network.add(listening(), history(20'000)));
  network.run_until([&] { return !link.out.all<wire::Itemize>().empty(); }, 1s);  // the round trip is known
  link.back.latency += 390ms;
  network.run(2s);
  const std::size_t before = node.pool.count();
  network.run(2 * 410ms);
  EXPECT_GE(node.pool.count() - before, 2 * tuning::kLeastRequestWindow);
  EXPECT_LT(node.pool.count() - before, tuning::kFirstRequestWindow);
}

TEST(CatchUp, CostsNoPusherItsSlicesForWhatItHadBeforeTheLink) {
  const auto all = history(20'000);
  // As the links open, each peer has yet to hear of thirty that the others have.
  const auto late_at = [&](std::ptrdiff_t peer) { return all.begin() + 10'000 + 30 * peer; };
  TestNetwork network;
  TestNode& node = network.add(home());
  std::vector<TestLink*> links;
  for (int peer = 0; peer < 8; ++peer) {
    std::vector<RawTx> held(all.begin(), late_at(peer));
    held.insert(held.end(), late_at(peer + 1), all.end());
    links.push_back(&network.dial(node, network.add(listening(), held)));
    links.back()->back.latency += peer < int{tuning::kPushers} ? 0ms : 60ms;
    links.back()->back.bytes_per_second = 40'000;  // the backlog takes 20 s
  }
  network.run(2500ms);
  for (int peer = 0; peer < 8; ++peer) network.inject(*links[peer]->far, {late_at(peer), late_at(peer + 1)});
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() == all.size(); }, kAllowed));
  network.run(2 * tuning::kTallyPeriod);  // to measure the links while they are idle
  ASSERT_LT(network.time(), Time{tuning::kDistrust}) << "a demotion would have ended by now";
  for (unsigned peer = 0; peer < 8; ++peer)
    EXPECT_EQ(subscription_on(*links[peer]).push != 0, peer < tuning::kPushers) << peer;
}

TEST(SlowClock, WhatExpiredTooFarAheadIsFetchedOnceTheMinuteTurns) {
  TestNetwork network;
  TestNode& node = network.add(home());
  TestNode& peer = network.add(listening());
  peer.clock_error = 1;
  network.dial(node, peer);
  network.run(kSettle);
  const RawTx distant = make({.expiry = kToday + 71});
  network.inject(peer, {distant});
  network.run(45s);
  ASSERT_FALSE(node.has(distant));
  EXPECT_TRUE(network.run_until([&] { return node.has(distant); }, kPromised));
}

// An inbound peer is likely to be a home node, whose upload is the last resort.
TEST(CatchUp, WithAnInboundPeerBeginsOnlyAtItsHintAndAfterTheOutboundPeersOrAWait) {
  for (const bool outbound_answers : {true, false}) {
    TestNetwork network;
    TestNode& node = network.add(listening());
    TestLink& outbound = network.script(node, Direction::kOutbound);
    if (outbound_answers) answer_from(network, outbound);
    const auto inbound = network.scripts(node, Direction::kInbound, 2);
    network.say(*inbound[0], wire::ResyncHint{});
    network.run(1s);
    EXPECT_EQ(whole_tallies_asked(inbound[0]->out), outbound_answers ? 1 : 0);
    network.run(tuning::kPromisedSpread);
    EXPECT_EQ(whole_tallies_asked(inbound[0]->out), 1);
    EXPECT_TRUE(inbound[1]->out.all<wire::GetTally>().empty());
  }
}

TEST(CatchUp, FromAHomeNodeCostsNoPeerItsLinkForPushingTheBacklogBack) {
  for (const auto& [hubs, upload] : {std::pair<std::size_t, std::size_t>(1, 0), {8, 0}, {8, 400'000}}) {
    std::vector<RawTx> backlog;
    while (backlog.size() < 8000) backlog.push_back(make({.nonce = backlog.size(), .size = 1000}));
    TestNetwork network;
    std::vector<TestNode*> others{&network.add(listening())};
    while (others.size() < 8) {
      TestNode& next = network.add(listening());
      for (TestNode* other : others) network.dial(next, *other);
      others.push_back(&next);
    }
    network.run(kSettle);
    TestNode& node = network.add(home(), backlog);
    Line line{upload};
    for (std::size_t hub = 0; hub < hubs; ++hub)
      network.dial(node, *others[7 - hub]).out.line = upload != 0 ? &line : nullptr;
    network.run(upload != 0 ? 2 * kAllowed : kPromised);
    EXPECT_EQ(others[0]->pool.count(), backlog.size()) << hubs << ' ' << upload;
    EXPECT_TRUE(network.nobody_was_dropped()) << hubs << ' ' << upload;
  }
}

// Somebody else fills the router's buffer. The line is no more crowded for that.
TEST(CatchUp, IsInTimeThoughEveryRoundTripGrowsMeanwhile) {
  Star star;
  star.load(kSettle);
  for (TestLink* feed : star.feeds) star.network.hang_up(*feed);
  const std::vector<RawTx> missed = star.load(15s);
  Line download{.bytes_per_second = 1'250'000};
  std::vector<TestLink*> feeds;
  for (TestNode* hub : star.hubs)
    feeds.emplace_back(&star.network.dial(star.leaf, *hub))->back.line = &download;
  star.load(60ms);
  for (TestLink* feed : feeds) feed->back.latency += 800ms;
  star.load(tuning::kPromisedCatchUp / 2);
  EXPECT_TRUE(star.leaf.has(missed));
}

TEST(CatchUp, LeavesOutNoMinuteOfAPoolThatHasMoreThanATallyHasRows) {
  std::vector<RawTx> all;  // as after a long pause, or a clock that was put right
  for (Minute ahead = 5; ahead < 205; ++ahead)
    all.push_back(make({.nonce = ahead, .expiry = kToday + ahead}));
  for (const int clock_error : {0, 80, 140}) {
    TestNetwork network;
    TestNode& node = network.add(home());
    node.clock_error = clock_error;
    network.restart(node);
    network.dial(node, network.add(listening(), all));
    network.run(kPromised);
    EXPECT_TRUE(node.has({all.begin() + clock_error, all.begin() + clock_error + 60})) << clock_error;
  }
}

void read_every_list(TestNetwork& network, TestLink* asker) {
  asker->hears = [&network, asker](const wire::Message& message) {
    const auto* page = std::get_if<wire::Inventory>(&message);
    if (page != nullptr && page->kind == wire::Inventory::Kind::kPage) network.say(*asker, wire::Itemize{});
    if (const auto* tally = std::get_if<wire::Tally>(&message)) {
      wire::Itemize every{std::vector<std::uint16_t>(tally->buckets.size())};
      std::iota(every.buckets.begin(), every.buckets.end(), 0);
      network.say(*asker, every);
    }
  };
}

TEST(CatchUp, IsLittleSlowerForListsThatLeadToNoRequest) {
  const auto all = history(40'000);
  const auto fetched = [&](bool asked) {
    TestNetwork network;
    TestNode& node = network.add(home(), {all.begin(), all.begin() + 20'000});
    TestLink& feed = network.dial(node, network.add(listening(), all));
    Line upload{60'000};
    feed.out.line = &upload;
    feed.back.bytes_per_second = 400'000;
    const auto askers = network.scripts(node, Direction::kOutbound, 7);
    network.run(1s);
    for (TestLink* asker : askers) {
      asker->out.line = &upload;
      read_every_list(network, asker);
      if (asked) network.say(*asker, wire::GetTally{true});
    }
    network.run(15s);
    return node.pool.count() - 20'000;
  };
  EXPECT_GT(fetched(true), fetched(false) * 3 / 4);
}

TEST(CatchUp, OnAThinUploadIsNotHeldUpByListsOfTheNodesOwnPool) {
  const auto seconds_taken = [](bool peers_ask) {
    const auto all = history(50'000);
    TestNetwork network;
    TestNode& node = network.add(home(), {all.begin(), all.begin() + 40'000});
    Line upload{125'000};
    Line download{500'000};
    TestLink& source = network.dial(node, network.add(listening(), all));
    source.back.line = &download;
    auto askers = network.scripts(node, Direction::kOutbound, 7);
    source.out.line = &upload;
    for (TestLink* asker : askers) {
      asker->out.line = &upload;
      read_every_list(network, asker);
    }
    network.run(1s);
    for (TestLink* asker : peers_ask ? askers : decltype(askers){}) network.say(*asker, wire::GetTally{true});
    EXPECT_TRUE(network.run_until([&] { return node.pool.count() == all.size(); }, 2 * kAllowed));
    const double taken = std::chrono::duration<double>(network.time().time_since_epoch()).count();
    network.run(kAllowed);
    for (const TestLink* asker : askers) EXPECT_EQ(ids_in<wire::Inventory>(asker->out) >= 40'000, peers_ask);
    return taken;
  };
  EXPECT_LT(seconds_taken(true), seconds_taken(false) + 4);
}

}  // namespace
}  // namespace larkspur::testing
