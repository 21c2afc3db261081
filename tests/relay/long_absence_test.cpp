// A node that has missed far more payments than its peers would let it ask for: relay/fluff/listings.hpp.
#include "tests/relay/confirmed.hpp"

namespace larkspur::testing {
namespace {

// Requests for so many take 2 MB, and a peer drops a node for 1.5.
constexpr std::size_t kExpired = 500'000;

std::vector<TxId> expired_ids(std::size_t count) {
  Random random(seed_of(1));
  std::vector<TxId> ids(count);
  for (TxId& id : ids)
    id = std::bit_cast<TxId>(std::array{random.bits(), random.bits(), random.bits(), random.bits()});
  return ids;
}

TEST(LongAbsence, SalesAndGapsComeInTimeWhereverASnapshotListsThemAndNoPeerMinds) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    const auto paid = payments(0, 2000);
    TestNode& shop = network.add(settings);
    TestLink& link = network.dial(shop, *holders(network, 1, paid)[0]);
    link.out.latency = link.back.latency = 50ms;
    network.dial(shop, network.add(listening()));
    if (settings.listens) network.dial(network.add(home()), shop);
    Block snapshot{.height = 1, .confirmed = expired_ids(kExpired)};
    for (std::size_t index = 0; index < paid.size(); ++index)
      snapshot.confirmed[index * 250] = paid[index].id();
    shop.relay->settle(network.now(shop), snapshot);
    network.run(kReturn);
    EXPECT_TRUE(shop.has(paid));
    EXPECT_EQ(shop.gaps.size(), kExpired - paid.size());
    network.run(1min);
    EXPECT_LT(link.out.bytes, tuning::kMostSavedUp);
    EXPECT_TRUE(network.nobody_was_dropped());
  }
}

TEST(LongAbsence, APeerThatGivesNoListingsIsAskedWithinWhatItAllowsHoweverOftenItIsDialled) {
  TestNetwork network;
  Settings older = listening();
  older.features &= ~wire::kListings;
  TestNode& peer = network.add(older, {payment(1)});
  TestNode& shop = network.add(home());
  confirm(network, {&peer}, {payment(1)});
  shop.relay->settle(network.now(shop), {.height = 1, .confirmed = expired_ids(kExpired)});
  shop.relay->settle(network.now(shop), {.height = 2, .confirmed = {payment(1).id()}});
  std::size_t asked = 0;
  for (int dial = 0; dial < 3; ++dial) {
    TestLink& link = network.dial(shop, peer);
    network.run(kReturn);
    EXPECT_TRUE(shop.has(payment(1)));
    asked += link.out.bytes;
    network.hang_up(link);
  }
  EXPECT_LT(asked, tuning::kMostSavedUp + (tuning::kPublicAllowance * (3 * kReturn / 1s)));
  network.dial(shop, peer);
  EXPECT_TRUE(network.run_until([&] { return shop.gaps.size() == kExpired; }, 4min));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(LongAbsence, WhatTheShellBringsBackWaitsNoSecondTime) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, *holders(network, 1, {payment(1)})[0]);
  shop.relay->settle(network.now(shop), {.height = 2, .confirmed = expired_ids(2 * tuning::kFewMissedIds)});
  EXPECT_TRUE(shop.relay->seeks_few());
  network.run(kReturn / 2);
  const Minute expiry = payment(1).header().expiry;
  shop.relay->seek(
      std::array{MissedPayment{1, payment(1).id(), expiry}, MissedPayment{1, payment(2).id(), expiry}});
  network.run(2s);
  EXPECT_TRUE(shop.has(payment(1)));
  EXPECT_EQ(std::ranges::count(gaps_of(shop), payment(2).id()), 1);
}

TEST(Listings, PagesAreSortedAndLaterOnesHaveOnlyWhatIsNew) {
  TestNetwork network;
  TestNode& node = *holders(network, 1, payments(0, 600))[0];
  TestLink& peer = network.script(node, Direction::kInbound);
  const auto ask = [&](const wire::GetListing& question) {
    network.say(peer, question);
    network.run(100ms);
    return ids_in<wire::Listing>(peer.out);
  };
  EXPECT_EQ(ask({}), wire::Listing::kPageIds);
  EXPECT_EQ(ask({.pages = 9}), 600);
  slip_in(node, payment(600));
  EXPECT_EQ(ask({}), 601);
  EXPECT_EQ(ask({.from_start = true, .pages = 9}), 2 * 601);
  for (const wire::Listing& page : peer.out.all<wire::Listing>()) {
    EXPECT_TRUE(std::ranges::is_sorted(page.ids));
    EXPECT_EQ(page.last, page.ids.size() < wire::Listing::kPageIds);
  }
}

TEST(Listings, WhoeverAsksPaysAndOneThatWasNotAskedForEndsTheLink) {
  TestNetwork network;
  TestNode& node = *holders(network, 1, payments(0, 600))[0];
  TestLink& peer = network.script(node, Direction::kInbound);
  for (int question = 0; question < 500; ++question) {
    network.say(peer, wire::GetListing{.from_start = true, .pages = 9});
    network.run(10ms);
  }
  EXPECT_LT(peer.out.bytes, 2 * tuning::kMostSavedUp);
  network.say(peer, wire::Listing{});
  EXPECT_FALSE(peer.open);
}

TEST(Listings, OneThatNeverEndsIsGivenUpAndHoldsUpNoGap) {
  TestNetwork network;
  TestNode& shop = network.add(home());
  network.dial(shop, network.add(listening()));
  TestLink& liar = network.script(shop, Direction::kOutbound, 0, true, wire::kListings);
  answer_from(network, liar);
  std::size_t pages = 0;
  liar.hears = [&, answer = liar.hears](const wire::Message& message) {
    answer(message);
    if (const auto* question = std::get_if<wire::GetListing>(&message)) pages = question->pages;
  };
  shop.relay->settle(network.now(shop), {.height = 1, .confirmed = expired_ids(kExpired / 5)});
  std::uint64_t named = 0;
  for (const Time end = network.time() + kReturn; network.time() < end; network.run(20ms)) {
    for (std::size_t left = std::exchange(pages, 0); left > 0; --left) {
      wire::Listing page;
      while (page.ids.size() < wire::Listing::kPageIds) page.ids.push_back(wire::LongId{++named});
      network.say(liar, page);
    }
  }
  EXPECT_EQ(shop.gaps.size(), kExpired / 5);
  EXPECT_NEAR(named, tuning::kMostMissedIds, tuning::kFewMissedIds);
}

}  // namespace
}  // namespace larkspur::testing
