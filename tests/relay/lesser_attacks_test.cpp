// Attacks that were once found by reading, and only admitted: journal/bugs/admitted-attacks.md.
#include <gtest/gtest-spi.h>

#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// What one hostile outbound peer may add to a payment's way in.
constexpr Duration kOnePeersDelay = 1500ms;

// Loads the star, and does `meddle` ten times a second. Whether the leaf kept up, and had each payment in
// time.
bool keeps_deadline(Star& star, Duration duration, Duration within, const std::function<void(int)>& meddle,
                    std::size_t per_second = 400) {
  std::deque<std::vector<RawTx>> recent;
  for (int round = 0; round < duration / 100ms; ++round) {
    meddle(round);
    recent.push_front(star.load(100ms, per_second));
    recent.resize(within / 100ms);
    if (!star.keeps_up() || !star.leaf.has(recent.back())) return false;
  }
  return true;
}

bool withhold_pushes(wire::Message& message) {
  const auto* bodies = std::get_if<wire::Bodies>(&message);
  return bodies == nullptr || bodies->ends != wire::Bodies::Ends::kNothing;
}

TestLink& with_role(Star& star, bool pushes) {
  return **std::ranges::find_if(star.feeds, [&](const TestLink* feed) {
    return subscription_on(*feed) != wire::Subscribe{} && (subscription_on(*feed).push != 0) == pushes;
  });
}

TEST(LesserAttack, APusherThatWithholdsAndKeepsChangingItsDistanceDelaysNothingMuch) {
  Star star;
  TestLink& traitor = with_role(star, true);
  traitor.back.tamper = withhold_pushes;
  EXPECT_TRUE(keeps_deadline(star, 20s, kOnePeersDelay, [&](int round) {
    star.network.say(traitor, wire::Status{false, static_cast<std::uint8_t>(round % 6 < 2 ? 255 : 0)});
  }));
}

// Every push of the honest peers is then a needless copy.
TEST(LesserAttack, AnAnnouncerThatIsAlwaysEarlyCostsNoHonestPusherItsLinkAndDelaysNothing) {
  Star star;
  TestLink& traitor = with_role(star, false);
  star.isolate(*traitor.far);
  EXPECT_TRUE(keeps_deadline(
      star, 90s, kOnePeersDelay,
      [&](int round) {
        star.network.inject(*traitor.far, payments(1'000'000 + (round + 6) * 40, 40));
        star.spread(payments(1'000'000 + round * 40, 40));
      },
      50));
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

TEST(LesserAttack, TwoLatePeersThatStrainAHomeNodeAtThePeakMakeNoPaymentLate) {
  Star star;
  for (TestLink* traitor : std::span(star.feeds).first(2)) {
    traitor->back.latency = 900ms;
    traitor->back.tamper = withhold_pushes;
  }
  const RawTx own = payment(1'000'000'000);
  EXPECT_TRUE(keeps_deadline(
      star, 12s, kPromised / 2,
      [&](int round) {
        if (round == 50) star.network.submit(star.leaf, own);
      },
      tuning::kPeakRate));
  EXPECT_NE(star.pushed_by(7), 0) << "it was strained";
  for (const TestNode* hub : star.hubs) EXPECT_TRUE(hub->has(own));
}

TEST(LesserAttack, APeerThatTakesEveryEarlyHintKeepsNoTwoSidesApart) {
  TestNetwork network;
  const auto ours = payments(0, 6000);
  const auto theirs = payments(6000, 6000);
  TestNode& node = network.add(listening(), ours);
  TestLink& traitor = network.script(node, kOutbound);
  traitor.hears = [&](const wire::Message& message) {
    if (const auto* question = std::get_if<wire::GetTally>(&message))
      network.say(traitor, wire::Tally{{{question->whole ? Draft{}.expiry : 0, 1}}, {1}});
    if (std::holds_alternative<wire::Itemize>(message)) network.say(traitor, wire::Inventory{});
    network.say(traitor, wire::KeepAlive{});
  };
  ASSERT_TRUE(network.run_until([&] { return !traitor.out.all<wire::ResyncHint>().empty(); }, kPromised));
  TestNode& other = network.add(listening(), theirs);
  network.dial(other, network.add(listening(), theirs));
  network.dial(node, other);
  EXPECT_TRUE(network.run_until([&] { return node.has(theirs) && other.has(ours); }, kPromised));
}

// The leaf holds two spends of each nonce, and one peer a third of the largest size.
TEST(LesserAttack, ACheatsThirdSpendsAtOnePeerCostItNoLinkAndDelayNoHonestPayment) {
  TestNetwork network;
  std::vector<RawTx> pairs;
  std::vector<RawTx> thirds;
  Block funds = funding(100, kRich);
  // These come first, and widen the window of requests.
  for (std::uint64_t payer = 200; payer < 220; ++payer) {
    funds.accounts.push_back({key(payer), {kRich, 0}});
    std::ranges::copy(spends(payer, 0, 1000), std::back_inserter(thirds));
  }
  for (std::uint64_t payer = 1; payer <= 60; ++payer) {
    funds.accounts.push_back({key(payer), {kRich, 0}});
    for (std::uint64_t nonce = 0; nonce < 400; ++nonce) {
      pairs.insert(pairs.end(), {spend(payer, nonce), spend(payer, nonce, 1)});
      thirds.push_back(make({.nonce = nonce, .size = layout::kMaxSize, .payer = payer, .fee = 2000}));
    }
  }
  const auto add = [&](const Settings& settings, const std::vector<RawTx>& pool) -> TestNode& {
    TestNode& node = network.add(chained(settings));
    network.settle(node, funds);
    for (const RawTx& raw : pool) node.pool.append(Transaction::checked_earlier(raw), false);
    network.restart(node);
    return node;
  };
  TestNode& leaf = add(home(), pairs);
  TestLink& odd = network.dial(leaf, add(listening(), thirds));
  odd.back.latency = 100ms;
  std::vector<TestNode*> hubs{odd.far};
  while (hubs.size() < 8) hubs.push_back(network.dial(leaf, add(listening(), pairs)).far);
  for (std::uint64_t nonce = 0; nonce < 20; ++nonce) {
    for (TestNode* hub : hubs) network.inject(*hub, {spend(100, nonce)});
    network.run(kOnePeersDelay);
    ASSERT_TRUE(leaf.has(spend(100, nonce)) && network.status(leaf).ready) << nonce;
  }
  EXPECT_GT(bodies_in(odd.back), 500);
  EXPECT_TRUE(odd.open);
}

// A home node with eight peers, of which the last are hostile and answer nothing. A cheat has given each of
// the first other third spends.
struct HeldInDebt {
  HeldInDebt(std::size_t debtors, std::size_t hostile_peers) {
    std::vector<RawTx> pairs;
    std::vector<std::vector<RawTx>> thirds(debtors);
    Block funds = funding(100, kRich);
    for (std::uint64_t payer = 1; payer <= 8; ++payer) {
      funds.accounts.push_back({key(payer), {kRich, 0}});
      for (std::uint64_t nonce = 0; nonce < 400; ++nonce) {
        pairs.insert(pairs.end(), {spend(payer, nonce), spend(payer, nonce, 1)});
        for (std::uint64_t peer = 0; peer < debtors; ++peer) {
          thirds[peer].push_back(
              make({.nonce = nonce, .memo = peer, .size = layout::kMaxSize, .payer = payer, .fee = 2000}));
        }
      }
    }
    const auto add = [&](const Settings& settings, const std::vector<RawTx>& pool) -> TestNode& {
      TestNode& node = network.add(chained(settings));
      network.settle(node, funds);
      for (const RawTx& raw : pool) node.pool.append(Transaction::checked_earlier(raw), false);
      network.restart(node);
      return node;
    };
    leaf = &add(home(), pairs);
    for (std::size_t peer = 0; peer + hostile_peers < 8; ++peer)
      hubs.push_back(network.dial(*leaf, add(listening(), peer < debtors ? thirds[peer] : pairs)).far);
    hostile = network.scripts(*leaf, kOutbound, hostile_peers);
  }

  bool honest_payments_come() {
    network.run(kPromised);
    for (TestNode* hub : hubs) network.inject(*hub, spends(100, 0, 100));
    network.run(kPromised);
    return leaf->has(spends(100, 0, 100));
  }

  TestNetwork network;
  TestNode* leaf = nullptr;
  std::vector<TestNode*> hubs;
  std::vector<TestLink*> hostile;
};

TEST(LesserAttack, ACheatThatHoldsHonestPeersInDebtLeavesAHomeNodeEnoughOfThem) {
  for (const auto& [debtors, hostile] : {std::pair(4, 1), std::pair(2, 3), std::pair(1, 7)}) {
    HeldInDebt held(debtors, hostile);
    EXPECT_TRUE(held.honest_payments_come()) << debtors;
    EXPECT_EQ(held.leaf->relay->keeps_up(held.network.now(*held.leaf)), hostile < 4) << debtors;
    EXPECT_TRUE(held.network.nobody_was_dropped());
  }
}

// It sees the same if the seven are honest and the one is hostile: journal/bugs/held-in-debt.md.
TEST(KnownIssue, ACheatThatHoldsTheOnlyHonestPeerInDebtDelaysNothingThoughTheOthersLie) {
  HeldInDebt held(1, 7);
  for (TestLink* liar : held.hostile) answer_from(held.network, *liar);
  const bool came = held.honest_payments_come();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(came), "came");
}

// Alone on that upload, it needs two seconds. Each stranger does only what a node that catches up would.
TEST(KnownIssue, StrangersThatDrawOnAPeersUploadMakeNoCatchUpLate) {
  TestNetwork network;
  Line upload{.bytes_per_second = 1'250'000};
  const std::vector<RawTx> all = payments(0, 5000);
  TestNode& node = network.add(listening(), all);
  for (TestLink* stranger : network.scripts(node, kInbound, 119)) {
    stranger->out.line = &upload;
    for (std::ptrdiff_t first = 0; first < std::ssize(all); first += 1000)
      network.say(*stranger, request_for({all.begin() + first, all.begin() + first + 1000}));
  }
  TestNode& leaf = network.add(home());
  network.dial(leaf, node).back.line = &upload;
  network.run(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(leaf.has(all)), "leaf");
}

TEST(LesserAttack, PeersThatHaveLeftDoNotKeepTheTableOfDeclinedPaymentsFull) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, {});  // with no ledger at all, it would keep the bodies
  constexpr std::size_t kTable = 2 * tuning::kOutboundLinks * tuning::kMostDeclinedOutbound;
  TestLink& holder = network.script(node, kInbound);
  answer_from(network, holder);
  TestLink& gone = network.script(node, kOutbound);
  network.run(1s);
  network.say(gone, wire::Bodies{{spend(2, 0)}});
  network.say(holder, unasked(holder, {spend(2, 0)}));
  network.hang_up(gone);
  for (std::uint64_t nonce = 0; nonce < kTable;) {
    TestLink& traitor = network.script(node, kOutbound);
    for (int message = 0; message < 32; ++message) {
      wire::Bodies bodies;
      while (bodies.transactions.size() < 128)
        bodies.transactions.push_back(make({.nonce = nonce++, .expiry = kToday + 1'000'000, .size = 200}));
      network.say(traitor, bodies);
    }
    network.hang_up(traitor);
  }

  TestLink& honest = network.script(node, kOutbound);
  answer_from(network, honest);
  network.run(1s);
  network.say(honest, wire::Bodies{{spend(1, 0)}});
  network.settle(node, funding(1, kRich));
  network.settle(node, funding(2, kRich));
  network.run(3s);
  EXPECT_TRUE(honest.out.carried<wire::Request>(spend(1, 0))) << "it was remembered";
  EXPECT_TRUE(holder.out.carried<wire::Request>(spend(2, 0)) || whole_tallies_asked(holder.out) > 0)
      << "and what it forgot is still sought";
}

// It pushes a new account's payments just before each block that funds one, and then denies having them.
TEST(LesserAttack, RefundsForBodiesThatNeverComeLetNoPeerCostTwoGigabytesADay) {
  Star star(chained(home()), 7);
  TestLink& traitor = star.network.script(star.leaf, kOutbound);
  traitor.out.latency = 1ms;
  answer_from(star.network, traitor);
  std::uint64_t memo = 0;
  for (std::uint64_t payer = 1; payer <= 48; ++payer) {
    if (payer == 25) traitor.back.bytes = 0;
    star.network.run(5s);
    const wire::Slices share = subscription_on(traitor).push;
    for (std::uint64_t nonce = 0; share != 0 && nonce < 400;) {
      const RawTx raw =
          make({.nonce = nonce, .memo = ++memo, .size = layout::kMaxSize, .payer = payer, .fee = 2000});
      if ((wire::slice_of(raw.id().short_id()) & share) == 0) continue;
      star.network.say(traitor, wire::Bodies{{raw}});
      ++nonce;
    }
    star.network.settle(star.leaf, funding(payer, kRich));
  }
  EXPECT_LT(traitor.back.bytes, 2'000'000'000 / (24h / 2min));
}

// The leaf holds two spends of each nonce, and a cheat keeps giving each of its peers two others.
TEST(KnownIssue, ACheatsThirdSpendsAtMostPeersLetNoneCostTwoGigabytesADay) {
  TestNetwork network;
  TestNode& leaf = network.add(chained(home()));
  std::vector<TestLink*> feeds;
  while (feeds.size() < 8) feeds.push_back(&network.dial(leaf, network.add(chained(listening()))));
  const auto received = [&] {
    std::size_t bytes = 0;
    for (const TestLink* feed : feeds) bytes += feed->back.bytes;
    return bytes;
  };
  std::size_t before = 0;
  for (std::uint64_t payer = 1; payer <= 30; ++payer) {
    if (payer == 21) before = received();
    network.settle(leaf, funding(payer, kRich));
    const auto pairs = [&](std::uint64_t memo, std::size_t size) {
      std::vector<RawTx> all;
      for (std::uint64_t each = 0; each < 60; ++each)
        all.push_back(make(
            {.nonce = each / 2, .memo = 2 * memo + each % 2, .size = size, .payer = payer, .fee = 2000}));
      return all;
    };
    network.inject(leaf, pairs(0, 200));
    for (std::size_t peer = 0; peer < feeds.size(); ++peer) {
      network.settle(*feeds[peer]->far, funding(payer, kRich));
      network.inject(*feeds[peer]->far, pairs(peer + 1, layout::kMaxSize));
    }
    network.run(1s);
  }
  const std::size_t each = (received() - before) / feeds.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(each, 2'000'000'000 / (24h / 10s)), "each");
}

TEST(LesserAttack, AStemThatManyLinksReplayIsDeliveredOnceAndThenPassedOnNoMore) {
  Star star(listening());
  const RawTx raw = payment(1);
  const auto replay = [&] {
    for (TestLink* stranger : star.network.scripts(star.leaf, kInbound, 50))
      star.network.say(*stranger, wire::Stem{{raw}, 2});
    star.network.run(kPromised);
    std::size_t passed_on = 0;
    for (const TestLink* feed : star.feeds) {
      for (const wire::Stem& stem : feed->out.all<wire::Stem>()) passed_on += stem.transactions.size();
    }
    return passed_on;
  };
  const std::size_t as_a_stem = replay();
  EXPECT_EQ(as_a_stem, 1);
  EXPECT_EQ(replay(), as_a_stem);
  for (const TestNode* hub : star.hubs) EXPECT_EQ(hub->pool.end(), 1);
}

// Each stem spends its payer's whole balance. They come at 3 MB a second, and each link carries 2 Mbit/s.
TEST(LesserAttack, StemsThatCannotAllBePaidMakeNoOwnPaymentLate) {
  Star star(chained());
  Block funds;
  for (std::uint64_t payer = 1; payer <= 200; ++payer) funds.accounts.push_back({key(payer), {600'000, 0}});
  star.network.settle(star.leaf, funds);
  for (TestNode* hub : star.hubs) star.network.settle(*hub, funds);
  for (TestLink* feed : star.feeds) feed->out.bytes_per_second = 250'000;
  const auto strangers = star.network.scripts(star.leaf, kInbound, 16);
  std::map<std::uint64_t, RawTx> own;
  for (std::uint64_t round = 0; round < 200; ++round, star.network.run(100ms)) {
    for (std::uint64_t index = 0; index < 300; ++index) {
      const RawTx raw = make({.nonce = round % 50 * 20 + index / 16,
                              .size = layout::kMaxSize,
                              .payer = 2 + round / 50 * 16 + index % 16,
                              .amount = 590'000,
                              .fee = 2000});
      star.network.say(*strangers[index % 16], wire::Stem{{raw}, wire::kMaxStemHops});
    }
    if (round % 10 == 0) {
      ASSERT_TRUE(star.network.submit(star.leaf, own.emplace(round, spend(1, round / 10)).first->second));
    }
    const auto due = own.find(round - kPromised / 100ms);
    for (const TestNode* hub : star.hubs) ASSERT_TRUE(due == own.end() || hub->has(due->second)) << round;
  }
}

// Each block reopens an entry of a cheat, and no bucket of a whole tally can be explained, as when pools
// differ over many third spends. The leaf joins while the hub has a sale that is not open.
struct PoolsKeptApart {
  PoolsKeptApart() {
    for (std::uint64_t payer = 1; payer <= 60; ++payer) settle(funding(payer, kRich));
    for (std::uint64_t payer = 3; payer <= 60; ++payer) network.inject(hub, spends(payer, 0, 1500));
    network.inject(hub, spends(1, 0, 3));
    network.inject(hub, {sale});
  }

  void settle(const Block& block) {
    for (TestNode* node : {&hub, &leaf}) network.settle(*node, block);
  }
  // Returns when the leaf has just spent what it may on whole tallies.
  void join_and_be_attacked() {
    network.run(kPromised);
    TestLink& link = network.dial(leaf, hub);
    network.run(kPromised);
    link.back.tamper = [](wire::Message& message) {
      auto* tally = std::get_if<wire::Tally>(&message);
      if (tally != nullptr && !tally->rows.empty() && tally->rows[0].expiry != 0)
        std::ranges::fill(tally->buckets, 1);
      return true;
    };
    const auto rounds = whole_tallies_asked(link.out) + 4;
    while (whole_tallies_asked(link.out) < rounds || link.out.all<wire::GetTally>().back().whole) {
      settle(funding(1, 0));
      settle(funding(1, kRich));
      network.run(2s);
    }
    ASSERT_FALSE(leaf.has(sale));
  }

  TestNetwork network;
  TestNode& hub = network.add(chained());
  TestNode& leaf = network.add(chained(home()));
  RawTx sale = spend(2, 0);
};

TEST(LesserAttack, ACheatThatKeepsPoolsApartMakesNoPaymentLateWhoseBlockIsDropped) {
  PoolsKeptApart pools;
  const std::uint64_t height = pools.hub.ledger.height();
  pools.network.settle(pools.hub, confirming({pools.sale}));
  pools.join_and_be_attacked();
  pools.network.drop_blocks(pools.hub, pools.hub.ledger.height() - height);
  EXPECT_TRUE(pools.network.run_until([&] { return pools.leaf.has(pools.sale); }, kPromised));
}

TEST(LesserAttack, WhatANewLinkWasOfferedIsNotOfferedAgainWhenItsBlockIsDropped) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  network.script(node, kOutbound);
  network.run(5s);
  const RawTx sale = spend(1, 0);
  network.inject(node, {sale});
  TestLink& link = network.script(node, kInbound, 0, false);
  network.say(link, wire::Subscribe{.offer = wire::kAllSlices});
  network.run(1s);
  network.settle(node, confirming({sale}));
  network.drop_blocks(node, 1);
  network.run(2 * tuning::kWaitForWholeTally);
  std::size_t offered = 0;
  for (const wire::Offer& offer : link.out.all<wire::Offer>()) offered += offer.ids.size();
  EXPECT_EQ(offered, 1);
}

TEST(KnownIssue, ACheatThatKeepsPoolsApartStopsNoShopWatchingAndDelaysNothingThatWasSetAside) {
  PoolsKeptApart pools;
  pools.settle(funding(2, 0));
  pools.join_and_be_attacked();
  pools.settle(funding(2, kRich));
  pools.network.run(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pools.leaf.has(pools.sale)), "sale");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pools.leaf.relay->keeps_up(pools.network.now(pools.leaf))), "keeps_up");
}

// A spy that holds a stem hands it to a public node with one hop to go, and sees who launches it.
TEST(KnownIssue, AReplayedStemDoesNotShowWhereANodeSentTheRealOne) {
  int shown = 0;
  for (std::uint64_t payer = 1; payer <= 20; ++payer) {
    TestNetwork network(payer);
    TestNode& node = network.add(listening());
    const auto hops = network.scripts(node, kOutbound, 8);
    const auto senders = network.scripts(node, kInbound, 2);
    network.run(1s);
    const RawTx raw = make({.payer = payer});
    network.say(*senders[0], wire::Stem{{raw}, 2});
    network.run(20ms);
    network.say(*senders[1], wire::Stem{{raw}, 1});
    network.run(20ms);
    shown += stemmed_to(hops, raw).size() == 1 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shown, 10), "shown");
}

// A node passes one copy of a stem on. So one that had it already passes on no replay.
TEST(KnownIssue, AReplayedStemDoesNotShowWhetherARelayHeldIt) {
  const auto replays_passed_on = [](bool held) {
    TestNetwork network;
    TestNode& node = network.add(listening());
    const auto hops = network.scripts(node, kOutbound, 8);
    const auto senders = network.scripts(node, kInbound, 3);
    network.run(1s);
    const auto copies_after_stem_from = [&](TestLink& sender) {
      network.say(sender, wire::Stem{{payment(1)}, 2});
      network.run(20ms);
      std::size_t copies = 0;
      for (TestLink* hop : hops) copies += hop->out.all<wire::Stem>().size();
      return copies;
    };
    const std::size_t before = held ? copies_after_stem_from(*senders[0]) : 0;
    copies_after_stem_from(*senders[1]);
    return copies_after_stem_from(*senders[2]) - before;
  };
  ASSERT_EQ(replays_passed_on(false), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replays_passed_on(true), 1), "replays_passed_on");
}

// With a full pool, one step would take seconds.
TEST(LesserAttack, AClockThatIsPutBackSoonAfterAStartHoldsUpNoWallet) {
  TestNetwork network;
  Settings scaled = listening();
  scaled.scanned_at_once /= 100;
  TestNode& node = network.add(scaled, payments(0, 13'000));
  node.clock_error = 30;
  network.restart(node);
  network.run(1s);
  node.clock_error = 0;
  std::size_t most_at_once = 0;
  for (int step = 0; step < 5000; ++step) {
    const std::size_t before = node.pool.entries_read;
    network.run(1ms);
    most_at_once = std::max(most_at_once, node.pool.entries_read - before);
  }
  ASSERT_EQ(node.pool.count(), 13'000);
  EXPECT_LE(most_at_once, 2 * scaled.scanned_at_once);
}

// The last of its entries is a rival to the first. Its clock has just been put right.
struct ClockPutBack {
  ClockPutBack() {
    for (std::uint64_t payer = 1; payer <= 4; ++payer) network.settle(node, funding(payer, kRich));
    for (std::uint64_t payer = 1; payer <= 3; ++payer) network.inject(node, spends(payer, 0, 1000));
    network.inject(node, {spend(1, 0, 1)});
    node.clock_error = 30;
    network.restart(node);
    network.run(1s);
    node.clock_error = 0;
    EXPECT_TRUE(network.run_until([&] { return node.pool.count() == 3001; }, 1s));
  }
  static Settings scaled() {
    Settings settings = chained();
    settings.scanned_at_once /= 1000;
    settings.reviewed_at_once /= 100;
    return settings;
  }

  TestNetwork network;
  TestNode& node = network.add(scaled());
};

TEST(LesserAttack, ANodeThatReloadsItsPoolInStepsGivesNoWrongAnswerMeanwhileAndMissesNothing) {
  ClockPutBack put_back;
  auto& [network, node] = put_back;
  ASSERT_TRUE(node.relay->reviewing());
  TestNode& leaf = network.add(chained(home()), {spend(4, 0)});
  for (std::uint64_t payer = 1; payer <= 4; ++payer) network.settle(leaf, funding(payer, kRich));
  network.dial(leaf, node);
  for (TestNode* each : {&node, &leaf})
    network.settle(*each, confirming({spend(3, 0)}, funding(3, kRich, 1)));
  for (; node.relay->reviewing(); network.run(1ms)) {
    ASSERT_FALSE(node.relay->policy().covered(spend(1, 0).id()));
    ASSERT_FALSE(network.status(node).ready);
  }
  EXPECT_FALSE(node.relay->policy().covered(spend(1, 0).id()));
  EXPECT_TRUE(node.relay->policy().covered(spend(2, 999).id()));
  EXPECT_EQ(fate(node, spend(3, 0)), Fate::kConfirmed);
  network.run(kPromised);
  EXPECT_TRUE(node.has(spend(4, 0)) && leaf.has(spends(2, 0, 1000)) && leaf.has(spend(1, 0, 1)));
  EXPECT_EQ(answer(network, node, spend(2, 1000)), "after-sync");
}

// It can't yet tell whether the payer can afford it.
TEST(KnownIssue, AClockThatIsPutBackSoonAfterAStartGetsNoWalletRefused) {
  ClockPutBack put_back;
  const std::string told = answer(put_back.network, put_back.node, spend(4, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(told, "after-sync"), "queue-full");
}

// A hundredth of a pool of 1.3 million, which differs in every minute, and a hundredth of the entries that a
// busy node reads in a second. Its links take turns. Each stranger asks for one whole tally after another.
TEST(LesserAttack, StrangersThatAskForWholeTalliesMakeNoCatchUpLate) {
  constexpr std::size_t kEntries = 13'000;
  constexpr std::size_t kReadInAMillisecond = 400;
  TestNetwork network;
  Settings scaled = listening();
  scaled.scanned_at_once /= 100;
  const std::vector<RawTx> all = payments(0, kEntries);
  TestNode& node = network.add(scaled, all);
  TestNode& leaf = network.add(home(scaled), payments(0, kEntries - 300));
  std::vector<Pipe*> pipes{&network.dial(leaf, node).back};
  for (TestLink* stranger : network.scripts(node, kInbound, 110)) {
    pipes.push_back(&stranger->out);
    stranger->hears = [&network, stranger](const wire::Message& message) {
      if (std::holds_alternative<wire::Tally>(message)) network.say(*stranger, wire::GetTally{true});
    };
    network.say(*stranger, wire::GetTally{true});
  }
  std::size_t allowed = node.pool.entries_read;
  for (std::size_t turn = 0; network.time() < Time{} + 30s; network.run(1ms)) {
    for (Pipe* pipe : pipes) pipe->frozen = true;
    if (node.pool.entries_read <= (allowed += kReadInAMillisecond))
      pipes[turn++ % pipes.size()]->frozen = false;
  }
  EXPECT_TRUE(leaf.has(all));
}

}  // namespace
}  // namespace larkspur::testing
