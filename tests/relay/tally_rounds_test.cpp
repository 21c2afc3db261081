// Rounds of tallies between relays: relay/fluff/tallies/tally_checker.hpp and tally_sender.hpp.
#include <gtest/gtest-spi.h>
#include <malloc.h>

#include <numeric>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

TEST(Tallies, OneHonestPeerExposesWhatAllTheOthersHide) {
  for (std::size_t honest = 0; honest < 8; ++honest) {
    Star star;
    for (TestLink* link : star.mesh) star.network.hang_up(*link);
    const auto hidden = payments(0, 3);
    star.network.inject(*star.hubs[honest], hidden);
    star.spread(payments(10, 1000));
    EXPECT_TRUE(star.reaches_leaf(hidden, kRepair)) << honest;
  }
}

TEST(Tallies, WhatOnlyAHomeNodeHoldsGetsOut) {
  Star star;
  star.load(3s);
  const auto rare = payments(1'000'000, 200);
  star.network.say(*star.feeds[0], wire::Bodies{rare});
  ASSERT_TRUE(std::ranges::any_of(rare, [&](const RawTx& raw) { return star.leaf.has(raw); }));
  star.load(kRepair + 1s);
  for (const RawTx& raw : rare) EXPECT_EQ(star.hubs[0]->has(raw), star.leaf.has(raw));
}

// As after an echo of a busy wallet's payments. A list of the leaf's whole pool would take much longer.
TEST(Tallies, ThousandsThatOnlyAHomeNodeHoldsGetOutAsSoonAsAFewWould) {
  Star star(home(), tuning::kOutboundLinks, payments(2'000'000, 20'000));
  star.load(3s);
  std::vector<RawTx> rare = payments(1'000'000, 17'000);
  const wire::Slices pushed = star.pushed_by(0);
  std::erase_if(rare, [&](const RawTx& raw) { return (wire::slice_of(raw.id().short_id()) & pushed) == 0; });
  ASSERT_GT(rare.size(), 4 * tuning::kMostUnaskedIds);
  for (const RawTx& raw : rare) star.network.say(*star.feeds[0], wire::Bodies{{raw}});
  ASSERT_TRUE(star.leaf.has(rare));
  star.load(kRepair);
  for (const TestNode* hub : star.hubs) EXPECT_TRUE(hub->has(rare));
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

// As when seven peers have echoed a busy wallet's payments. The eighth pays for each from its link's budget.
TEST(Tallies, ThousandsThatOnlyAHomeNodeHoldsGetOutByItsOneHonestPeer) {
  TestNetwork network;
  std::vector<RawTx> echoed;
  while (echoed.size() < 3000) echoed.push_back(make({.nonce = echoed.size(), .size = 300}));
  TestNode& node = network.add(home(), echoed);
  for (TestLink* hostile : network.scripts(node, kOutbound, 7)) answer_from(network, *hostile);
  TestNode& honest = network.add(listening());
  network.dial(node, honest);
  network.run(tuning::kPromisedCatchUp);
  EXPECT_TRUE(honest.has(echoed));
}

// Seven of a home node's peers show it payments in every way, and show them to nobody else. The eighth has
// sources of its own, so it takes no offers from home.
struct EchoedBySeven {
  explicit EchoedBySeven(std::size_t earlier) {
    const std::vector<RawTx> pool = payments(50'000'000, earlier);
    TestNode& node = network.add(home(), pool);
    while (league.size() < 7) league.push_back(&network.dial(node, network.add(listening(), pool)));
    honest = &network.add(listening(), pool);
    for (TestLink* source : network.scripts(*honest, kOutbound, tuning::kEnoughOutbound))
      answer_from(network, *source);
    to_honest = &network.dial(node, *honest);
    network.run(5s);
  }

  // Returns them at the moment when their first list is on its way to the honest peer.
  std::vector<RawTx> echo_until_named(std::size_t count) {
    const std::vector<RawTx> echoed = payments(std::exchange(nonce, nonce + count), count);
    for (TestLink* link : league) network.inject(*link->far, echoed);
    to_honest->out.log.clear();
    const auto named = [&] { return to_honest->out.all<wire::Inventory>().size() > 0; };
    EXPECT_TRUE(network.run_until(named, 2 * kRepair));
    return echoed;
  }

  bool all_get_out(std::size_t a_second, Duration length, Duration within, std::size_t size = 300) {
    std::deque<std::vector<RawTx>> due;
    for (Duration time{}; time < length + within; time += 100ms) {
      std::vector<RawTx>& echoed = due.emplace_back();
      while (time < length && echoed.size() < a_second / 10)
        echoed.push_back(make({.nonce = nonce++, .size = size}));
      for (TestLink* link : league) network.inject(*link->far, echoed);
      network.run(100ms);
      if (time < within - 100ms) continue;
      if (!honest->has(due.front())) return false;
      due.pop_front();
    }
    return network.nobody_was_dropped();
  }

  TestNetwork network;
  std::vector<TestLink*> league;
  TestNode* honest = nullptr;
  TestLink* to_honest = nullptr;
  std::uint64_t nonce = 0;
};

TEST(Tallies, OneHonestPeerGetsThousandsInTimeThoughTheOthersCountThemIntoTheirTallies) {
  EXPECT_TRUE(EchoedBySeven(20'000).all_get_out(3000, 1s, 7s));
  EXPECT_TRUE(EchoedBySeven(0).all_get_out(300, 20s, 7s));
}

// Honest peers pass on to each other what they have fetched, so each requests only a part of its list.
TEST(Tallies, APeerThatHasMostOfAnEchoFromElsewhereIsStillToldOfTheRest) {
  EchoedBySeven echo(100'000);
  const std::vector<RawTx> echoed = echo.echo_until_named(3000);
  echo.network.inject(*echo.honest, {echoed.begin() + 300, echoed.end()});
  echo.network.run(1s);
  EXPECT_TRUE(echo.honest->has(echoed));
}

TEST(Tallies, WhatAPeerHasGotFromElsewhereDoesNotHoldUpTheNextEcho) {
  EchoedBySeven echo(100'000);
  std::vector<RawTx> first = echo.echo_until_named(3000);
  const wire::LongId named = echo.to_honest->out.all<wire::Inventory>().front().ids.front();
  std::erase_if(first, [&](const RawTx& raw) { return raw.id().short_id() == wire::short_id(named); });
  echo.network.inject(*echo.honest, first);
  EXPECT_TRUE(echo.all_get_out(10'000, 100ms, 2 * kRepair));
}

TEST(Tallies, PeersThatEchoCannotFeignAQueueToHoldBackTheHonestOne) {
  EchoedBySeven echo(0);
  for (TestLink* link : echo.league) link->back.latency = 700ms;
  echo.network.run(5s);
  EXPECT_TRUE(echo.all_get_out(1000, 5s, 8s));
}

// It sees the same if the seven are honest, and the one draws all that it can:
// journal/bugs/echo-of-a-busy-wallet.md.
TEST(KnownIssue, OneHonestPeerGetsAllThatSevenEchoHoweverLongTheyGoOn) {
  EchoedBySeven echo(0);
  ASSERT_TRUE(echo.all_get_out(1000, 20s, kPromised, layout::kMaxSize));
  const bool got_out = echo.all_get_out(1000, 20s, kPromised, layout::kMaxSize);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(got_out), "got_out");
}

// They catch up from each other. Lists for them all would fill a thin upload for many seconds.
TEST(Tallies, PeersThatReturnAreNotAllToldOfWhatTheyHaveMissed) {
  for (const bool restarts : {false, true}) {
    TestNetwork network;
    const std::vector<RawTx> all = payments(0, 8000);
    TestNode& node = network.add(home(), restarts ? all : std::vector<RawTx>{});
    TestNode& hub = network.add(listening());
    network.dial(node, hub);
    network.run(kSettle);
    for (std::size_t first = 0; first < all.size(); first += 100, network.run(100ms))
      network.inject(hub, payments(first, 100));
    network.run(kSettle);
    ASSERT_TRUE(node.has(all));
    std::vector<TestLink*> links;
    while (links.size() < 7) links.push_back(&network.dial(node, network.add(listening())));
    network.run(1s);
    std::size_t told = 0;
    for (const TestLink* link : links) {
      for (const wire::Inventory& list : link->out.all<wire::Inventory>())
        told += list.kind == wire::Inventory::Kind::kUnasked ? list.ids.size() : 0;
    }
    EXPECT_LE(told, restarts ? tuning::kMostOfferedIds + 2000 : 0);
  }
}

TEST(Tallies, APaddedListFromAnOutboundPeerMakesNoBacklogOfFreshPayments) {
  for (const bool by_repeats : {false, true}) {
    Star star(listening());
    TestLink& hostile = star.network.script(star.leaf, kOutbound);
    answer_from(star.network, hostile);
    star.network.run(kSettle);
    const std::size_t size = tuning::kMostUnaskedIds + 1;
    const std::vector<RawTx> named = by_repeats ? std::vector(size, payment(0)) : payments(0, size);
    star.network.say(hostile, wire::Inventory{wire::Inventory::Kind::kUnasked, long_ids(hostile, named)});
    star.network.run(100ms);
    EXPECT_EQ(std::ranges::count(hostile.out.all<wire::Request>(), true, &wire::Request::backlog), 0);
  }
}

TEST(Tallies, AHomeNodeCanBeTheOnlyBridgeBetweenPublicNodes) {
  for (const char* name : {"default", "quick-textbook"}) {
    for (const std::size_t other_public_peers : {0, 8}) {
      TestNetwork network;
      TestNode& bridge = network.add(home(design(name)));
      const std::array sides{&network.add(listening(design(name))), &network.add(listening(design(name)))};
      for (TestNode* side : sides) {
        network.scripts(*side, kOutbound, other_public_peers);
        network.dial(bridge, *side);
      }
      network.run(kSettle);
      for (std::uint64_t round = 0; round < 200; ++round, network.run(100ms)) {
        network.inject(*sides[round % 2], payments(round * 20, 20));
        if (round < 100) continue;
        const auto due = payments((round - 100) * 20, 20);
        ASSERT_TRUE(sides[0]->has(due) && sides[1]->has(due)) << name << ' ' << round;
      }
      EXPECT_TRUE(network.nobody_was_dropped());
    }
  }
}

TEST(Tallies, AreSpreadOverThePeriodAndNoPeerHoldsUpAnothers) {
  Star star;
  star.feeds[0]->back.tamper = lose<wire::Tally>;
  for (TestLink* feed : star.feeds) feed->out.log.clear();
  star.load(2 * tuning::kTallyPeriod);
  std::vector<Time> asked;
  for (const TestLink* feed : std::span(star.feeds).subspan(1)) {
    for (const auto& [at, message] : feed->out.log) {
      if (std::holds_alternative<wire::GetTally>(message)) asked.push_back(at);
    }
  }
  std::ranges::sort(asked);
  EXPECT_NEAR(asked.size(), 14, 1);
  for (std::size_t next = 1; next < asked.size(); ++next)
    EXPECT_LT(asked[next] - asked[next - 1], tuning::kTallyPeriod / 3);
}

TEST(Tallies, WhatIsMerelyOnItsWayIsNotListed) {
  Star star;
  for (TestLink* feed : std::span(star.feeds).first(7)) feed->back.latency = tuning::kGrace / 3;
  star.load(kSettle);
  for (TestLink* feed : star.feeds) feed->out.log.clear();
  star.load(3 * tuning::kTallyPeriod);
  for (const TestLink* feed : star.feeds) EXPECT_TRUE(feed->out.all<wire::Itemize>().empty());
}

// A home node that has come by `count` payments, beside a peer whose tallies show none of them.
class Lacking : public ::testing::Test {
 protected:
  void gain(std::size_t count) {
    answer_from(network, empty);
    network.dial(node, network.add(listening(), payments(0, count)));
    network.run(3 * kRepair);
    ASSERT_EQ(node.pool.count(), count);
  }

  TestNetwork network;
  TestNode& node = network.add(home());
  TestLink& empty = network.script(node, kOutbound);
};

TEST_F(Lacking, APeerIsToldOnceOfEachEntryThatItsTalliesLeaveOut) {
  gain(20);
  EXPECT_EQ(ids_in<wire::Inventory>(empty.out), 20);
  for (const RawTx& raw : payments(0, 20)) EXPECT_TRUE(empty.out.carried<wire::Inventory>(raw));
  EXPECT_TRUE(empty.out.all<wire::ResyncHint>().empty());
}

TEST_F(Lacking, APeerThatLacksMuchIsToldToCatchUpAndIsNotSentTheIds) {
  gain(tuning::kMostUnaskedIds + 1);
  EXPECT_EQ(empty.out.all<wire::ResyncHint>().size(), 1);
  EXPECT_EQ(ids_in<wire::Inventory>(empty.out), 0);
}

TEST_F(Lacking, APeerThatRefusesWalletsIsToldTooSinceItKeepsRoomForWhatOthersAcknowledged) {
  network.say(empty, wire::Status{.full = true});
  gain(20);
  EXPECT_EQ(ids_in<wire::Inventory>(empty.out), 20);
}

TEST(Tallies, APeerIsDroppedForAnAnswerThatIsUnaskedOrMisshapenAndForAskingAboutNoBucket) {
  using namespace wire;
  for (const auto& messages : std::vector<std::vector<Message>>{{Tally{}, Tally{}},
                                                                {Tally{{{kToday, 2}}, {1}}},
                                                                {Inventory{}},
                                                                {Itemize{{0}}},
                                                                {GetTally{}, Itemize{}}}) {
    TestNetwork network;
    TestLink& link = network.script(network.add(home()), kOutbound);
    for (const Message& message : messages) {
      EXPECT_TRUE(link.open);
      network.say(link, message);
    }
    EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved);
  }
}

// A public node with 10,000 payments, and a scripted peer that questions it.
class Questioned : public ::testing::Test {
 protected:
  template <typename M>
  M ask(const wire::Message& question) {
    link.out.log.clear();
    network.say(link, question);
    network.run(10ms);
    return link.out.all<M>().at(0);
  }

  TestNetwork network;
  TestNode& node = network.add(listening(), payments(0, 10'000));
  TestLink& link = network.script(node, kInbound);
};

TEST_F(Questioned, ATallyCoversWhatHasComeSinceTheLastOne) {
  EXPECT_TRUE(ask<wire::Tally>(wire::GetTally{}).buckets.empty());
  network.inject(node, {payment(10'000)});
  EXPECT_EQ(ask<wire::Tally>(wire::GetTally{}).buckets,
            std::vector{salted_hash(payment(10'000).id().fingerprint(), 0)});
  EXPECT_EQ(ask<wire::Inventory>(wire::Itemize{{0}}).ids,
            std::vector{long_id(payment(10'000).id().fingerprint(), 0)});
  EXPECT_TRUE(ask<wire::Tally>(wire::GetTally{}).buckets.empty());
}

TEST_F(Questioned, AWholeTallyIsListedInSortedPagesAndLeavesOutWhatIsSettled) {
  network.settle(node, {.confirmed = {payment(0).id()}});
  wire::Itemize all{std::vector<std::uint16_t>(ask<wire::Tally>(wire::GetTally{true}).buckets.size())};
  std::iota(all.buckets.begin(), all.buckets.end(), 0);
  std::set<wire::LongId> listed;
  for (bool more = true; more;) {
    const auto page = ask<wire::Inventory>(std::exchange(all, {}));
    EXPECT_TRUE(std::ranges::is_sorted(page.ids));
    listed.insert(page.ids.begin(), page.ids.end());
    more = page.kind == wire::Inventory::Kind::kPage;
  }
  EXPECT_EQ(listed.size(), 9999);
  EXPECT_FALSE(listed.contains(long_id(payment(0).id().fingerprint(), 0)));
}

// Or chosen payments could cancel out in a bucket, and hide a difference.
TEST_F(Questioned, EachLinkHasItsOwnSalt) {
  std::vector<wire::Tally> tallies;
  while (tallies.size() < 2) {
    const TestLink& asker = network.dial(network.add(home()), node);
    network.run(100ms);
    tallies.push_back(asker.back.all<wire::Tally>().at(0));
  }
  EXPECT_NE(tallies[0].buckets.at(0), tallies[1].buckets.at(0));
}

// A public node that is level with its one source. Strangers have hinted, and each owes it a whole tally.
struct HintedNode {
  static constexpr int kStrangers = 20;

  HintedNode() {
    network.dial(node, network.add(listening()));
    network.run(kSettle);
    for (TestLink* stranger : strangers) network.say(*stranger, wire::ResyncHint{});
    network.run(1s);
  }
  static Settings in_small_steps() {
    Settings settings = listening();
    settings.scanned_at_once = 5000;
    return settings;
  }
  // Each answers with a tally that nothing explains.
  void answer(std::uint16_t buckets) {
    for (TestLink* stranger : strangers)
      network.say(*stranger,
                  wire::Tally{{{Draft{}.expiry, buckets}}, std::vector<std::uint64_t>(buckets, 1)});
  }
  bool all_were_asked_for_a_list() const {
    return std::ranges::none_of(strangers,
                                [](TestLink* link) { return link->out.all<wire::Itemize>().empty(); });
  }

  TestNetwork network;
  TestNode& node = network.add(in_small_steps());
  std::vector<TestLink*> strangers = network.scripts(node, kInbound, kStrangers);
};
class Hinted : public ::testing::Test, protected HintedNode {};

std::size_t heap_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST_F(Hinted, ATallyThatComesLateCostsLittleMemoryHoweverMuchThePoolHasGrown) {
  network.inject(node, payments(0, 50'000));
  network.run(kSettle);
  const std::size_t before = heap_in_use();
  answer(wire::kMaxBuckets);
  network.run(2s);
  EXPECT_TRUE(all_were_asked_for_a_list());
  EXPECT_LE(heap_in_use(), before + strangers.size() * (512 << 10));
}

// The burst is still being announced, which takes memory too. So the tallies' cost is a difference.
TEST(FalseTallies, CostLittleMemoryAtAnyRateOfPayments) {
  const auto growth = [](bool answered) {
    HintedNode hinted;
    hinted.network.inject(hinted.node, payments(0, 50'000));
    hinted.network.run(200ms);
    const std::size_t before = heap_in_use();
    if (answered) hinted.answer(wire::kMaxBuckets);
    hinted.network.run(2s);
    EXPECT_EQ(hinted.all_were_asked_for_a_list(), answered);
    return static_cast<std::ptrdiff_t>(heap_in_use() - before);
  };
  const std::ptrdiff_t without = growth(false);
  EXPECT_LE(growth(true), without + HintedNode::kStrangers * (512 << 10));
}

TEST_F(Hinted, TalliesThatAllComeAtOnceAreNotAllComparedInOneTick) {
  network.inject(node, payments(0, 4000));
  network.run(kSettle);
  for (TestLink* stranger : strangers) stranger->out.frozen = true;  // so only ticks do any work
  answer(1);
  for (int step = 0; step < 700; ++step) {
    node.pool.entries_read = 0;
    network.run(1ms);
    ASSERT_LT(node.pool.entries_read, 3 * node.settings.scanned_at_once);
  }
  for (TestLink* stranger : strangers) stranger->out.frozen = false;
  network.run(tuning::kReviewInterval);
  EXPECT_TRUE(all_were_asked_for_a_list());
}

}  // namespace
}  // namespace larkspur::testing
