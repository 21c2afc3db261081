#include "tests/relay/test_network.hpp"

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

TEST(CatchUp, CostsBytesInProportionToWhatWasMissed) {
  const auto all = history(40'000);
  for (const std::size_t missed : {0, 50, 500, 5000}) {
    TestNetwork network;
    TestNode& node = network.add(home(), {all.begin(), all.end() - static_cast<std::ptrdiff_t>(missed)});
    std::vector<TestLink*> links;
    while (links.size() < 4) links.push_back(&network.dial(node, network.add(listening(), all)));
    network.run(5s);
    EXPECT_EQ(node.pool.count(), all.size());
    EXPECT_TRUE(node.relay->status(network.now(node)).ready);
    std::size_t bytes = 0;
    for (const TestLink* link : links) bytes += link->out.bytes + link->back.bytes;
    // Each link costs two summaries and two sets of coarse digests. It also costs in each direction the ids
    // of at most a bucket for each miss, and at most the minutes that have any. Naming the whole pool would
    // take 160,000 bytes.
    const std::size_t named = std::min(missed * 16, missed + 1000);
    EXPECT_LT(bytes, missed * 300 * 103 / 100 + links.size() * (2600 + 2 * named * sizeof(ShortId)))
        << missed;
  }
}

TEST(CatchUp, JoinsTwoSidesAndTheirNeighboursWithoutNewTraffic) {
  for (const char* name : {"default", "quick-textbook"}) {
    for (const std::size_t each : {10, 6000}) {
      TestNetwork network;
      const Settings settings = design(name);
      std::vector<TestNode*> nodes;
      for (const std::size_t first : {std::size_t{0}, each}) {
        TestNode& inner = network.add(listening(settings), payments(first, each));
        TestNode& outer = network.add(listening(settings), payments(first, each));
        TestNode& leaf = network.add(home(settings), payments(first, each));
        network.dial(inner, outer);
        network.dial(leaf, outer);
        nodes.insert(nodes.end(), {&inner, &outer, &leaf});
      }
      network.run(kSettle);
      network.dial(*nodes[0], *nodes[3]);
      const auto whole = [&](const TestNode* node) { return node->pool.count() == 2 * each; };
      EXPECT_TRUE(network.run_until([&] { return std::ranges::all_of(nodes, whole); }, kAllowed))
          << name << each;
      EXPECT_TRUE(network.nobody_was_dropped());
    }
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
  EXPECT_FALSE(node.relay->status(network.now(node)).ready);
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
    // Each node asks and answers at once, and the first page also has the newest 2,048.
    ASSERT_LT(std::max(behind.pool.entries_read, ahead.pool.entries_read), 6000U);
  }
  EXPECT_EQ(behind.pool.count(), all.size());
  EXPECT_LT(link.out.bytes + link.back.bytes, 20'000U);  // naming everything would take 160,000
}

TEST(CatchUp, ManyInboundLinksShareOneBudgetAndAnHonestOneStillGetsItsTurn) {
  TestNetwork network;
  Settings settings = listening();
  settings.scanned_per_second = 10'000;
  TestNode& node = network.add(settings, payments(0, 1000));
  TestNode& honest = network.add(home(), payments(0, 1000));
  network.dial(honest, node);
  const auto pests = network.scripts(node, Direction::kInbound, 40);
  const auto pester = [&](int seconds) {
    for (int second = 0; second < seconds; ++second, network.run(1s)) {
      const Minute expiry = Draft{}.expiry;
      for (TestLink* pest : pests) {
        for (const wire::Message& message : std::vector<wire::Message>{
                 wire::GetSummary{}, wire::Digests{{{expiry, {0}}}}, wire::Summary{{{expiry, 1, 1}}},
                 wire::Offer{.kind = wire::Offer::Kind::kLastPage}, wire::ResyncHint{}}) {
          network.say(*pest, message);
        }
      }
    }
  };
  pester(30);
  const std::size_t before = node.pool.entries_read;
  pester(40);
  // A budget for each direction. Unchecked, these links would have 100,000 entries read each second.
  EXPECT_LT(node.pool.entries_read - before, 2 * settings.scanned_per_second * 40 * 11 / 10);

  // So large a gain is fed to nobody, so only catch-up can pass it on.
  const auto backlog = payments(1000, 400);
  network.dial(network.add(home(), backlog), node);
  pester(30);
  EXPECT_TRUE(honest.has(backlog));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(CatchUp, NeverKeepsAStemOrAFreshTransactionWaiting) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    TestNode& server = network.add(pinned(stem_relay()), history(20'000));
    TestNode& client = network.add(settings);
    TestLink& link = network.dial(client, server);
    TestLink& stemmer = network.script(server, Direction::kInbound);  // its stems can only go to the client
    link.back.bytes_per_second = 500'000;                             // the backlog takes 12 s
    for (std::uint64_t nonce = 100'000; nonce < 100'010; nonce += 2) {
      network.run(1500ms);
      network.say(stemmer, wire::Stem{{payment(nonce)}});
      network.inject(server, {payment(nonce + 1)});
      // One message of the backlog, 35 ms, may be in the way of each step.
      network.run(40ms);
      EXPECT_TRUE(link.back.carried<wire::Stem>(payment(nonce)));
      network.run(std::max(longest(settings.push_delay), longest(settings.inbound_delay)) + 100ms);
      EXPECT_TRUE(client.has(payment(nonce + 1)));
      EXPECT_TRUE(client.relay->status(network.now(client)).peers.at(0).catching_up);
    }
    EXPECT_TRUE(network.run_until([&] { return client.pool.count() == 20'010; }, kAllowed));
  }
}

TEST(CatchUp, BringsTheNewestFirstAndThenTheOldest) {
  const auto all = history(20'000);
  TestNetwork network;
  TestNode& node = network.add(home());
  for (int peer = 0; peer < 4; ++peer)
    network.dial(node, network.add(listening(), all)).back.bytes_per_second =
        75'000;  // 1,000 a second in all
  EXPECT_TRUE(network.run_until([&] { return node.has({all.end() - 2000, all.end()}); }, 4s));
  EXPECT_TRUE(network.run_until([&] { return node.has({all.begin(), all.begin() + 1000}); }, 6s));
  EXPECT_TRUE(network.run_until([&] { return node.pool.count() == all.size(); }, kAllowed));
}

TEST(CatchUp, AsksForLessWhenItsAnswersQueueButNotWhenTheyComeFromAfar) {
  const auto gained_in_8_seconds = [](Duration distance, Duration queue) {
    TestNetwork network;
    TestNode& node = network.add(home());
    TestLink& link = network.dial(node, network.add(listening(), history(20'000)));
    link.back.latency = distance;
    network.run(800ms);  // the round trip has been measured
    link.back.latency += queue;
    network.run(8s);
    return node.pool.count();
  };
  EXPECT_GT(gained_in_8_seconds(400ms, 0ms), 10'000);
  const std::size_t queued = gained_in_8_seconds(10ms, 390ms);
  EXPECT_GT(queued, 1000);
  EXPECT_LT(queued, 2000);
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
    links.back()->back.bytes_per_second = 40'000;  // the backlog takes 20 s
  }
  network.run(2500ms);
  for (int peer = 0; peer < 8; ++peer) network.inject(*links[peer]->far, {late_at(peer), late_at(peer + 1)});
  // The tallies show them long before the pages get there.
  ASSERT_TRUE(network.run_until([&] { return node.has({late_at(0), late_at(8)}); }, 6s));
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() == all.size(); }, kAllowed));
  for (const PeerStatus& peer : node.relay->status(network.now(node)).peers) EXPECT_EQ(peer.slices_pushed, 4);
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

// Sixteen chosen payments give a minute any sum of ids. Changing the message stands in for that.
TEST(ForgedTotals, PoolsThatDifferAreLevelledAlthoughTheirSummariesMatch) {
  TestNetwork network;
  const std::vector<RawTx> ours = payments(0, 100);
  const std::vector<RawTx> theirs = payments(50, 100);
  TestNode& node = network.add(home(), ours);
  TestLink& link = network.dial(node, network.add(listening(), theirs));
  link.back.tamper = [&](wire::Message& message) {
    if (auto* summary = std::get_if<wire::Summary>(&message)) {
      summary->rows.at(0) = {summary->rows.at(0).expiry, 100, 0};
      for (const RawTx& raw : ours) summary->rows[0].sum += raw.id().fingerprint().high;
    }
    return true;
  };
  EXPECT_TRUE(network.run_until([&] { return node.has(theirs); }, 2s));
}

TEST(CatchUp, ANodeIsNotReadyWhileSeveralPeersStillSupplyABacklog) {
  TestNetwork network;
  TestNode& node = network.add(home());
  for (int peer = 0; peer < 2; ++peer) network.dial(node, network.add(listening()));
  network.run(kSettle);
  for (int peer = 0; peer < 2; ++peer)
    network.dial(node, network.add(listening(), payments(peer * 5000, 5000))).back.bytes_per_second = 200'000;
  ASSERT_TRUE(network.run_until([&] { return node.pool.count() > 2000; }, kAllowed));
  EXPECT_FALSE(node.relay->status(network.now(node)).ready);
}

// Each peer would name the same things, and an inbound one is likely to be a home node.
TEST(CatchUp, BeginsWithHalfOfTheOutboundPeersAndTheOthersWaitAFewSecondsAtMost) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto outbound = network.scripts(node, Direction::kOutbound, 8);
  const auto inbound = network.scripts(node, Direction::kInbound, 2);
  const auto asked = [](const TestLink* link) { return !link->out.all<wire::GetSummary>().empty(); };
  network.run(3s);
  EXPECT_EQ(std::ranges::count_if(outbound, asked), 4);
  EXPECT_EQ(std::ranges::count_if(inbound, asked), 0);
  network.run(2s);
  EXPECT_TRUE(std::ranges::all_of(outbound, asked) && std::ranges::all_of(inbound, asked));
}

TEST(CatchUp, AHomeNodeInvitesItsPeersSeldomWhileALongBacklogComesIn) {
  TestNetwork network;
  TestNode& node = network.add(home());
  const TestLink& bystander = network.script(node, Direction::kOutbound);
  TestLink& source = network.dial(node, network.add(listening(), history(20'000)));
  source.back.bytes_per_second = 300'000;
  network.run(15s);
  ASSERT_LT(node.pool.count(), 20'000);
  EXPECT_EQ(bystander.out.all<wire::ResyncHint>().size() + source.out.all<wire::ResyncHint>().size(), 2);
}

}  // namespace
}  // namespace larkspur::testing
