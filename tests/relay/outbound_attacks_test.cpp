// One traitor among a node's eight outbound peers: journal/one-fluff.md. Nothing that it says or withholds
// may delay, switch off or outvote what the others offer.
#include <gtest/gtest-spi.h>

#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

constexpr Duration kMostDelay = 1500ms;
constexpr std::uint64_t kTraitorsAddress = 666;

using OneTraitor = OfEitherKind;
INSTANTIATE_TEST_SUITE_P(AtHomeAndInPublic, OneTraitor, ::testing::Bool());

// The nearest peer, so that it is given a share of the slices.
TestLink& dial_traitor(TestNetwork& network, TestNode& node) {
  TestLink& link = network.script(node, kOutbound, kTraitorsAddress);
  link.out.latency = 1ms;
  return link;
}

// An endless list of invented ids, and a denial of each.
void invent_for_ever(TestNetwork& network, TestLink& link, bool answers = true) {
  const auto page = [next = std::uint64_t{0}]() mutable {
    std::vector<wire::LongId> ids(wire::kMaxIds);
    for (wire::LongId& id : ids) id = wire::LongId{++next};
    return ids;
  };
  list_for_ever(network, link, page, [&network, &link, answers](const wire::Request& request) {
    if (answers) network.say(link, answer_to(request));
  });
}

// The traitor behaves well otherwise, and is tried in each seat. It names the rival early and often, and
// never sends it. It may send a decoy with the same short id, which the pool either takes or declines.
TEST_P(OneTraitor, CannotHideARival) {
  static const std::vector<RawTx> declined = twins_of({.expiry = kToday + 200}, {.nonce = 1ULL << 51});
  for (const auto& pair : {std::vector{payment(1ULL << 50), payment(1ULL << 51)}, twins(), declined}) {
    for (std::size_t seat = 0; seat < 16; ++seat) {
      Star star(kind());
      const RawTx& rival = pair[1];
      TestLink& traitor = *star.feeds[seat / 2];
      traitor.back.tamper = [&, sits = seat % 2 == 0](wire::Message& message) {
        auto* bodies = std::get_if<wire::Bodies>(&message);
        if (bodies == nullptr) return true;
        std::erase_if(bodies->transactions, [&](const RawTx& raw) { return raw.id() == rival.id(); });
        if (bodies->ends != wire::Bodies::Ends::kNothing) bodies->transactions.push_back(pair[0]);
        if (sits) bodies->ends = wire::Bodies::Ends::kNothing;
        return true;
      };
      const auto meddle = [&](Duration duration) {
        for (const Time end = star.network.time() + duration; star.network.time() < end; star.load(20ms)) {
          star.network.say(traitor, offer_of({rival}));
          star.network.say(traitor, unasked(traitor, {rival}));
          star.network.say(traitor, wire::Bodies{{pair[0]}});
        }
      };
      meddle(400ms);
      star.spread({rival});
      meddle(kMostDelay);
      EXPECT_TRUE(star.leaf.has(rival)) << "seat " << seat / 2;
    }
  }
}

// The first hop swallows the stem, and shows it back in every way: by a push, by offers and in its tallies.
TEST_P(OneTraitor, CannotKeepAnOwnPaymentFromTheNetworkOrHaveItCalledSeenByEchoingIt) {
  Star star(kind());
  const RawTx own = payment(1);
  TestLink* traitor = nullptr;
  for (TestLink* feed : star.feeds) {
    feed->out.tamper = [&, feed](wire::Message& message) {
      if (traitor == nullptr && std::holds_alternative<wire::Stem>(message)) traitor = feed;
      return feed != traitor || lose<wire::Stem>(message);
    };
  }
  star.network.submit(star.leaf, own);
  ASSERT_TRUE(star.network.run_until([&] { return traitor != nullptr; }, 1s));
  star.isolate(*traitor->far);
  star.network.inject(*traitor->far, {own});
  std::erase(star.hubs, traitor->far);
  const auto holders = [&] {
    return std::ranges::count_if(star.hubs, [&](auto* hub) { return hub->has(own); });
  };
  for (const Time end = star.network.time() + tuning::kOriginEmbargo + kMostDelay;
       star.network.time() < end;) {
    for (const wire::Message& echo :
         std::vector<wire::Message>{wire::Bodies{{own}}, offer_of({own}), wire::ResyncHint{}})
      star.network.say(*traitor, echo);
    star.network.run(20ms);
    ASSERT_TRUE(star.leaf.relay->relaying(own.id()) || holders() > 0);
  }
  EXPECT_EQ(holders(), 7);
}

TEST_P(OneTraitor, CannotKeepTheNodeFromBeingReadyOrDelayItsPayments) {
  enum Style : std::uint8_t { kSilent, kSits, kDenies, kSupplies, kStyles };
  for (int style = 0; style < kStyles; ++style) {
    Star star(kind(), 7);
    TestLink& traitor = dial_traitor(star.network, star.leaf);
    if (style == kSits || style == kDenies) invent_for_ever(star.network, traitor, style == kDenies);
    if (style == kSupplies) {
      traitor.out.latency = 100ms;
      supply_for_ever(star.network, traitor, 200);
    }
    std::deque<std::vector<RawTx>> recent;
    for (std::uint32_t round = 0; round < 150; ++round) {
      star.network.say(traitor, invented_ids(round * 100, 100));
      star.network.say(traitor, wire::Status{true, static_cast<std::uint8_t>(round / 20 % 2 * 255)});
      star.network.say(traitor, wire::ResyncHint{});
      recent.push_front(star.load(100ms));
      recent.resize(kMostDelay / 100ms);
      ASSERT_TRUE(star.keeps_up() && star.leaf.has(recent.back()))
          << "style " << style << ", round " << round;
    }
  }
}

// It hears of every payment first, and has others that it shows to the node a second before anybody else. At
// home it is tried as a pusher and as the peer that offers everything.
TEST_P(OneTraitor, CannotGetHonestPushersDemotedOrTakeTheirSlices) {
  for (const bool pushes : {true, false}) {
    Star star(kind());
    const auto seat = std::ranges::find_if(star.feeds, [&](const TestLink* feed) {
      return subscription_on(*feed) != wire::Subscribe{} && (subscription_on(*feed).push != 0) == pushes;
    });
    ASSERT_NE(seat, star.feeds.end());
    TestLink& traitor = **seat;
    star.isolate(*traitor.far);
    traitor.back.tamper = lose<wire::Status>;  // a claim to be nearer would rightly change its seat
    for (TestLink* feed : star.feeds) feed->out.log.clear();
    const auto bait = [](std::uint64_t round) { return payments(1'000'000 + round * 40, 40); };
    for (std::uint64_t round = 10; round < 110; ++round) {
      for (const auto& early : {payments(star.nonce + 40, 40), bait(round)}) {
        star.network.inject(*traitor.far, early);
        if (star.leaf.settings.listens) star.network.say(traitor, wire::Bodies{early});
      }
      star.spread(bait(round - 10));
      star.load(100ms);
    }
    for (const TestLink* feed : star.feeds) EXPECT_TRUE(feed->out.all<wire::Subscribe>().empty()) << pushes;
  }
}

// It keeps showing spends of nonces that have two already, and has itself dialled again and again.
TEST_P(OneTraitor, CannotHaveThirdSpendsFetchedAgain) {
  TestNetwork network;
  TestNode& node = network.add(chained(kind()), spends(1, 0, 100));
  network.settle(node, funding(1, kRich));
  for (int honest = 0; honest < 7; ++honest) {
    TestNode& peer = network.add(chained(), spends(1, 0, 100, 1));
    network.settle(peer, funding(1, kRich));
    network.dial(node, peer);
  }
  network.run(kSettle);
  const auto thirds = spends(1, 0, 100, 2);
  std::size_t asked = 0;
  for (int visit = 0; visit < 15; ++visit) {
    TestLink& traitor = dial_traitor(network, node);
    const auto page = [&] { return long_ids(traitor, thirds); };
    list_for_ever(network, traitor, page,
                  [&](const auto& request) { network.say(traitor, answer_to(request, thirds)); });
    traitor.out.latency = 50ms;
    for (int second = 0; second < 5; ++second, network.run(1s)) {
      network.say(traitor, offer_of(thirds));
      network.settle(node, funding(1, kRich));
    }
    network.hang_up(traitor);
    asked += ids_in<wire::Request>(traitor.out);
  }
  EXPECT_EQ(asked, thirds.size());
  EXPECT_EQ(node.pool.count(), 200);
}

// It hears of each payment a little before the pushers send it. Their copies would count against them.
TEST(OneTraitorAtHome, CannotOvertakeThePushersWithAListThatNeverEnds) {
  Star star(home(), 7);
  TestLink& traitor = dial_traitor(star.network, star.leaf);
  star.network.say(traitor, wire::Status{false, 255});
  std::size_t asked = 0;
  list_for_ever(
      star.network, traitor, [&] { return long_ids(traitor, payments(star.nonce, 8)); },
      [&](const wire::Request& request) {
        asked += request.ids.size();
        say_answer(star.network, traitor, request, payments(star.nonce - 16, 24));
      });
  star.load(100ms);
  EXPECT_LT(asked, star.load(5s).size() / 20);
}

// The same, with enough invented ids on each page to make it a backlog.
TEST(OneTraitorInPublic, CannotKeepTheNodeFromPushingOnWhatOthersBringIt) {
  Star star(listening(), 7);
  TestLink& subscriber = star.network.script(star.leaf, kInbound);
  star.network.say(subscriber, wire::Subscribe{.push = wire::kAllSlices});
  TestLink& traitor = dial_traitor(star.network, star.leaf);
  const auto page = [&] {
    std::vector<wire::LongId> ids(tuning::kLeastBacklog, wire::LongId{1});
    std::ranges::copy(long_ids(traitor, payments(star.nonce, 8)), std::back_inserter(ids));
    return ids;
  };
  list_for_ever(star.network, traitor, page, [&](const wire::Request& request) {
    say_answer(star.network, traitor, request, payments(star.nonce, 8));
  });
  const std::size_t sent = star.load(3s).size();
  star.network.run(1s);
  EXPECT_GT(bodies_in(subscriber.out), sent * 19 / 20);
}

// It gives up its share by claiming to be far away, and takes it back before its last pushes are unwelcome.
TEST(OneTraitorAtHome, CannotGoOnPushingAShareThatAnotherPeerHasBeenGiven) {
  Star star(home(), 7);
  TestLink& traitor = dial_traitor(star.network, star.leaf);
  answer_from(star.network, traitor);
  wire::Slices share = 0;
  int invitations = 0;
  for (int round = 0; round < 800; ++round) {
    star.network.say(traitor, wire::Status{false, static_cast<std::uint8_t>(round % 40 < 3 ? 0 : 255)});
    if (round % 40 == 3 && subscription_on(traitor).push != 0) ++invitations;
    if (subscription_on(traitor).push != 0) share = subscription_on(traitor).push;
    std::vector<RawTx> early = payments(star.nonce, 40);
    std::erase_if(early,
                  [&](const RawTx& raw) { return (wire::slice_of(raw.id().short_id()) & share) == 0; });
    star.network.say(traitor, wire::Bodies{early});
    star.load(100ms);
  }
  ASSERT_NE(share, 0);
  EXPECT_LT(invitations, 14);
}

// They are dated a minute too far ahead, so they are asked for again when the minute turns. They never come.
TEST(OneTraitorAtHome, GetsNoRefundForBodiesThatWereDatedTooFarAhead) {
  Star star(chained(home()), 7);
  star.network.settle(star.leaf, funding(1, kRich));
  TestLink& traitor = dial_traitor(star.network, star.leaf);
  answer_from(star.network, traitor);
  star.network.run(1s);
  const wire::Slices share = subscription_on(traitor).push;
  ASSERT_NE(share, 0);
  std::uint64_t memo = 0;
  for (const bool second_time : {false, true}) {
    const Minute expiry = ExpiryRange::from_peer(star.network.now(star.leaf).minute).latest + 1;
    for (std::uint64_t nonce = 0; nonce < tuning::kMostSavedUp * 9 / 10 / 321;) {
      const RawTx raw = make({.nonce = nonce, .expiry = expiry, .memo = ++memo, .payer = 1, .fee = 2000});
      if ((wire::slice_of(raw.id().short_id()) & share) == 0) continue;
      star.network.say(traitor, wire::Bodies{{raw}});
      ++nonce;
    }
    star.network.run(400ms);
    EXPECT_EQ(subscription_on(traitor) == wire::Subscribe{}, second_time);
    if (!second_time) star.network.run(1min);
  }
}

// The node's ledger lags. Its honest peers have settled the old payments, so only the traitor brings them.
struct ReplayByATraitor {
  static Settings touchy(Settings settings) {
    settings.overload_per_second = 300;
    return settings;
  }
  explicit ReplayByATraitor(const Settings& settings) : star(touchy(settings)) {
    for (TestNode* hub : star.hubs) {
      for (const RawTx& raw : old) slip_in(*hub, raw);
    }
    star.network.settle(star.leaf, Block{.height = 1});
  }
  // Returns how many of the wallet's 100 payments a second were refused.
  int run(Duration duration, bool replays) {
    int refused = 0;
    for (const Time end = star.network.time() + duration; star.network.time() < end; star.network.run(10ms)) {
      wire::Bodies bodies;
      while (replays && bodies.transactions.size() < 8 && next < old.size()) {
        const RawTx& raw = old[next++];
        if (star.leaf.settings.listens || (wire::slice_of(raw.id().short_id()) & share()) != 0)
          bodies.transactions.push_back(raw);
      }
      if (replays) star.network.say(traitor, bodies);
      refused += star.network.submit(star.leaf, payment(++star.nonce)) ? 0 : 1;
    }
    return refused;
  }
  wire::Slices share() const { return subscription_on(traitor).push; }

  Star star;
  const std::vector<RawTx> old = payments(1'000'000, 60'000);
  TestLink& traitor =
      **std::ranges::find_if(star.feeds, [](auto* feed) { return subscription_on(*feed).push != 0; });
  std::size_t next = 0;
};

TEST_P(OneTraitor, CannotGetASteadyWalletRefusedByReplayingWhatALaggingChainHasYetToConfirm) {
  ReplayByATraitor replay(kind());
  EXPECT_EQ(replay.run(3s, false), 0);
  EXPECT_EQ(replay.run(16s, true), 0);
  EXPECT_GT(replay.star.leaf.pool.count(), 13'000);
}

TEST_P(OneTraitor, CannotHideARealOverloadFromANodeThatFollowsAChain) {
  ReplayByATraitor replay(kind());
  Star& star = replay.star;
  replay.traitor.back.tamper = [](wire::Message& message) {
    if (auto* tally = std::get_if<wire::Tally>(&message)) *tally = {};
    if (auto* pulse = std::get_if<wire::Pulse>(&message)) *pulse = {};
    return true;
  };
  for (TestLink* feed : star.feeds) {
    feed->back.latency = 300ms;
    if (feed == &replay.traitor) continue;
    feed->back.tamper = [](wire::Message& message) {
      if (auto* pulse = std::get_if<wire::Pulse>(&message)) pulse->lag = 50;
      return true;
    };
  }
  int refused = 0;
  for (int step = 0; step < 250; ++step) {
    star.load(20ms, 4000);
    for (int each = 0; each < 2; ++each)
      refused += star.network.submit(star.leaf, payment(star.nonce++)) ? 0 : 1;
  }
  EXPECT_GT(refused, 100);
}

// By its own ledger those payers have nothing, so its honest pushers look like flooders.
TEST(CongestedHomeNode, WhoseChainLagsKeepsItsHonestPushers) {
  Star star(chained(home()));
  Block funds;
  for (std::uint64_t payer = 1; payer <= 100; ++payer) {
    funds.accounts.push_back({key(payer), {kRich, 0}});
    if (payer == 50) star.network.settle(star.leaf, funds);
  }
  for (TestNode* hub : star.hubs) star.network.settle(*hub, funds);
  for (TestLink* feed : star.feeds) feed->back.latency = 500ms;
  for (std::uint64_t nonce = 0; nonce < 150 && star.network.nobody_was_dropped(); ++nonce) {
    std::vector<RawTx> all;
    for (std::uint64_t payer = 1; payer <= 100; ++payer) all.push_back(spend(payer, nonce));
    star.spread(all);
    star.network.run(66ms);
  }
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

// The other peers' tallies take a few seconds to show that the payments are not new.
TEST(TraitorsReplay, GetsNoWalletRefusedThatStartsJustAsItDoes) {
  ReplayByATraitor replay(listening());
  replay.star.network.run(3s);
  EXPECT_EQ(replay.run(5s, true), 0);
}

// It hands over the backlog as if it were new, while no ordinary tally can show otherwise.
int refused_while_a_traitor_replays_a_backlog(int honest_peers) {
  TestNetwork network;
  const auto old = payments(1'000'000, 20'000);
  TestNode& node = network.add(ReplayByATraitor::touchy(listening()));
  for (int honest = 0; honest < honest_peers; ++honest)
    network.dial(node, network.add(listening(), old)).back.bytes_per_second = 10'000;
  TestLink& traitor = dial_traitor(network, node);
  answer_from(network, traitor);
  int refused = 0;
  for (std::size_t step = 0; step < 1900; ++step, network.run(10ms)) {
    if (step >= 300) network.say(traitor, wire::Bodies{{&old[step * 10], &old[step * 10 + 10]}});
    refused += network.submit(node, payment(step)) ? 0 : 1;
  }
  return refused;
}

TEST(TraitorsReplay, DuringACatchUpGetsNoSteadyWalletRefused) {
  EXPECT_EQ(refused_while_a_traitor_replays_a_backlog(3), 0);
}

TEST(TraitorsReplay, AtANodeWithTwoOutboundPeersGetsNoWalletRefused) {
  EXPECT_EQ(refused_while_a_traitor_replays_a_backlog(1), 0);
}

// The payments take 72% of the line. The traitor adds half a line's worth, and has savings for 40 s.
TEST(OneTraitorAtHome, ThatFloodsASlowLineIsDroppedWithinSeconds) {
  const auto held = payments(1'000'000, 30'000);
  for (const bool copies : {false, true}) {
    Star star(home(), 7, held);
    TestLink& traitor = dial_traitor(star.network, star.leaf);
    answer_from(star.network, traitor);
    for (TestLink* feed : star.feeds) feed->back.latency = 500ms;  // the queue that it causes
    star.load(15s, 300);
    const Time start = star.network.time();
    for (; traitor.open && star.network.time() < start + 30s; star.load(100ms, 300)) {
      star.network.say(traitor, copies ? wire::Message(wire::Bodies{std::vector(20, held[0])})
                                       : wire::Unknown{.fields = Bytes(6000)});
    }
    EXPECT_LT(star.network.time() - start, 5s) << copies;
  }
}

// Whenever it is dropped, it is dialled again within ten seconds.
TEST(OneTraitorAtHome, CostsUnderTwoGigabytesADayWhateverItRepeats) {
  using namespace wire;
  constexpr std::size_t kMostInAMinute = 2'000'000'000 / 24 / 60;
  const auto held = payments(0, 4000);
  const std::vector<std::vector<Message>> tricks{{Bodies{payments(0, 100)}},
                                                 {Bodies{std::vector(100, make({.expiry = kToday}))}},
                                                 {Stem{payments(5000, 100)}},
                                                 {Unknown{.fields = Bytes(30'000)}},
                                                 {offer_of(held)},
                                                 {invented_ids(0, kMaxIds)},
                                                 {request_for(payments(0, 100))},
                                                 {GetTally{true}},
                                                 {Subscribe{}, Subscribe{.push = kAllSlices}},
                                                 {ResyncHint{}}};
  for (std::size_t trick = 0; trick < tricks.size(); ++trick) {
    Star star(home(), 7, held);
    std::array<std::size_t, 2> by_minute{};
    TestLink* traitor = nullptr;
    for (std::size_t step = 0; step < 2400; ++step) {
      if (step % 200 == 0 && (traitor == nullptr || !traitor->open))
        invent_for_ever(star.network, *(traitor = &dial_traitor(star.network, star.leaf)));
      for (const Message& message : tricks[trick]) star.network.say(*traitor, message);
      star.network.run(50ms);
      by_minute.at(step / 1200) +=
          std::exchange(traitor->out.bytes, 0) + std::exchange(traitor->back.bytes, 0);
    }
    const std::size_t saved_up = tuning::kMostSavedUp + tuning::kSavedUpPerEntry * held.size();
    EXPECT_LT(by_minute[0], 2 * saved_up + tuning::kMostOverdrawn + kMostInAMinute) << "trick " << trick;
    EXPECT_LT(by_minute[1], kMostInAMinute) << "trick " << trick;
    EXPECT_TRUE(star.keeps_up());
  }
}

}  // namespace
}  // namespace larkspur::testing
