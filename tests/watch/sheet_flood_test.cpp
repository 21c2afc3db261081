// How sheets travel, and what hostile peers can do to that.
#include <random>

#include "relay/pledges/pledge_book.hpp"
#include "tests/watch/pledging_world.hpp"

namespace larkspur::testing {
namespace {

std::size_t sheet_bytes(const Pipe& pipe, Time since = kLongAgo) {
  std::size_t bytes = 0;
  for (const auto& [at, message] : pipe.log) {
    if (at >= since && wire::type_of(message) >= wire::WantSheets::kType &&
        wire::type_of(message) <= wire::Sheet::kType)
      bytes += wire::encoded_size(message) + wire::kFrameOverhead;
  }
  return bytes;
}

// The test is the only maker, and speaks for the peers of the public node.
struct OwnMaker : ::testing::Test, PledgingWorld {
  OwnMaker() : PledgingWorld(0) {
    head.makers = Roster{7, {keys.key()}};
    sheets.set_roster(head.makers);
    confirm();
    network.run(1s);
  }

  wire::Sheet sheet(std::uint64_t number, const RawTx& raw, const Sheets* under = nullptr) const {
    const auto contents = std::make_shared<wire::Sheet::Contents>();
    contents->outright = {raw.id().fingerprint()};
    wire::Sheet made = (under != nullptr ? *under : sheets).sign(keys, number, contents);
    made.name.roster = sheets.tag();
    return made;
  }
  TestLink& peer(Direction direction = Direction::kInbound) {
    TestLink& link = network.script(hub, direction, 0, true, wire::kSheets);
    network.say(link, wire::WantSheets{sheets.tag(), wire::WantSheets::Pace::kPrompt});
    return link;
  }
  void offer(TestLink& link, const wire::Sheet& held) {
    link.hears = [this, &link, held](const wire::Message& message) {
      if (std::holds_alternative<wire::GetSheet>(message)) network.say(link, held);
    };
    network.say(link, wire::SheetOffer{sheets.tag(), {{0, held.name.number, 1}}});
  }

  MakerKeys keys{seed_of(99)};
  Sheets sheets{larkspur_chain().traits().network};
  const RawTx sale = spend(1, 0);
};

TEST_F(OwnMaker, ASheetOfAnotherKeyNetworkOrRosterEndsTheLinkAndGoesNoFurther) {
  Sheets other_network(NetworkName{'e', 'l', 's', 'e'});
  other_network.set_roster(head.makers);
  Sheets old_roster(larkspur_chain().traits().network);
  old_roster.set_roster(Roster{6, head.makers->keys});
  wire::Sheet renumbered = sheet(2, sale);
  renumbered.name.number = 1;
  for (const wire::Sheet& forged : {sheet(1, sale, &other_network), sheet(1, sale, &old_roster), renumbered,
                                    wire::Sheet{{sheets.tag(), 0, 1}}}) {
    TestLink& forger = peer();
    offer(forger, forged);
    EXPECT_FALSE(becomes_pledged({sale}));
    EXPECT_EQ(forger.dropped, Drop::Why::kMisbehaved);
  }
  EXPECT_TRUE(to_shop->back.all<wire::Sheet>().empty());
  offer(peer(), sheet(1, sale));
  EXPECT_TRUE(becomes_pledged({sale}));
}

TEST_F(OwnMaker, AReplayCausesNoSecondFloodAndEndsTheLinkIfItGoesOn) {
  offer(peer(), sheet(500, sale));
  ASSERT_TRUE(becomes_pledged({sale}));
  network.run(2s);
  const Time since = network.time();
  TestLink& replayer = peer();
  for (const std::uint64_t number : {500, 350}) {
    offer(replayer, sheet(number, spend(2, 0)));
    network.run(2s);
  }
  EXPECT_TRUE(replayer.out.all<wire::GetSheet>().empty());
  const wire::Sheet unasked = sheet(501, spend(2, 0));
  while (replayer.open && replayer.back.bytes < 4 << 20) network.say(replayer, unasked);
  EXPECT_FALSE(replayer.open);
  EXPECT_FALSE(becomes_pledged({spend(2, 0)}));
  EXPECT_EQ(sheet_bytes(to_shop->back, since), 0);
}

TEST_F(OwnMaker, PeersThatOfferEverySheetAheadAndSendNoneHoldNoSaleUpForLong) {
  std::vector<TestLink*> liars{&peer(Direction::kOutbound)};
  while (liars.size() < 40) liars.push_back(&peer());
  TestLink& honest = peer();
  for (std::uint64_t number = 1; number <= 30; ++number) {
    for (TestLink* liar : liars) network.say(*liar, wire::SheetOffer{sheets.tag(), {{0, number + 1, 2}}});
    network.run(100ms);
    offer(honest, sheet(number, spend(number, 0)));
    EXPECT_TRUE(becomes_pledged({spend(number, 0)}, number < 8 ? 1500ms : 200ms)) << number;
  }
}

TEST_F(OwnMaker, APeerIsGivenASheetOnceHoweverOftenItAsks) {
  TestLink& greedy = peer();
  offer(peer(), sheet(1, sale));
  for (int times = 0; times < 50; ++times, network.run(100ms)) {
    network.say(greedy, wire::WantSheets{times % 2 == 0 ? 0 : sheets.tag()});
    network.say(greedy, wire::GetSheet{{sheets.tag(), 0, 1}});
  }
  EXPECT_EQ(greedy.out.all<wire::Sheet>().size(), 1);
}

TEST_F(OwnMaker, AMakerThatSignsWithoutPauseIsFetchedNoFasterThanTheLimit) {
  TestLink& maker = peer(Direction::kOutbound);
  maker.out.latency = 1ms;
  maker.hears = [&](const wire::Message& message) {
    if (const auto* request = std::get_if<wire::GetSheet>(&message))
      network.say(maker, sheet(request->name.number, sale));
  };
  for (std::uint64_t number = 10; number <= 2000; number += 10, network.run(50ms))
    network.say(maker, wire::SheetOffer{sheets.tag(), {{0, number, 10}}});
  EXPECT_LT(maker.out.all<wire::GetSheet>().size(), 2 * wire::kSheetsKept + 10s / tuning::kTimeOfSheet + 20);
}

TEST(SheetFlood, AHomeNodeWithNoShopAndANodeWithoutTheFeatureMoveNoByteOfIt) {
  PledgingWorld world;
  Settings older = chained();
  older.features &= ~wire::kSheets;
  const std::array links{&world.network.dial(world.add(chained(home())), world.hub),
                         &world.network.dial(world.add(older), world.hub)};
  world.give(funding(1, kRich));
  world.pay({spend(1, 0)});
  ASSERT_TRUE(world.becomes_pledged({spend(1, 0)}));
  world.network.run(kSettle);
  for (const TestLink* link : links) EXPECT_EQ(sheet_bytes(link->out) + sheet_bytes(link->back), 0);
  const TestNode& idle = *links[0]->near;
  EXPECT_EQ(idle.relay->waiting_for(world.network.now(idle), spend(1, 0).id()), WaitingFor::kNoWatch);
  EXPECT_TRUE(world.network.nobody_was_dropped());

  links[0]->near->relay->want_pledges(true);
  world.network.run(1s);
  EXPECT_NE(idle.relay->pledged_since(spend(1, 0).id()), kNever);
}

TEST(SheetFlood, AShopAtHomeCarriesSheetsAcrossIfItIsTheOnlyWay) {
  PledgingWorld world(1);
  TestNode& beyond = world.add(chained());
  beyond.relay->want_pledges(true);
  world.network.dial(world.shop, beyond);
  world.give(funding(1, kRich));
  world.pay({spend(1, 0)});
  world.network.run(3s);
  EXPECT_NE(beyond.relay->pledged_since(spend(1, 0).id()), kNever);
}

TEST(SheetFlood, WithThreeMakersAShopWithSixPeersMovesUnderAQuarterMore) {
  PledgingWorld world;
  std::vector<TestLink*> links{world.to_shop};
  while (links.size() < 6) {
    TestNode& other = world.add(chained());
    world.network.dial(other, world.hub);
    links.push_back(&world.network.dial(world.shop, other));
  }
  Block money;
  for (std::uint64_t payer = 0; payer < 400; ++payer) money.accounts.push_back({key(payer), {kRich, 0}});
  world.give(money);
  world.network.run(kSettle);
  const Time since = world.network.time();
  std::vector<RawTx> sales;
  for (std::uint64_t tick = 0; tick < 200; ++tick, world.network.run(25ms)) {
    std::vector<RawTx> some = spends(0, 3 * tick, 3);  // one payer is busy
    for (std::uint64_t each = 7 * tick; each < 7 * tick + 7; ++each)
      some.push_back(spend(1 + each % 399, each / 399));
    world.pay(some);
    std::ranges::copy(some, std::back_inserter(sales));
  }
  ASSERT_TRUE(world.becomes_pledged(sales));
  std::size_t bytes = 0;
  for (const TestLink* link : links) bytes += sheet_bytes(link->out, since) + sheet_bytes(link->back, since);
  EXPECT_LT(bytes, sales.size() * 300 / 4);
}

struct ShopWithThreePeers : ::testing::Test, PledgingWorld {
  ShopWithThreePeers() {
    while (links.size() < 3) {
      TestNode& other = add(chained());
      network.dial(other, hub);
      links.push_back(&network.dial(shop, other));
    }
    give(funding(1, kRich));
    network.run(kSettle);
  }
  TestLink& pusher() const {
    return **std::ranges::find_if(links, [](const TestLink* link) {
      return link->out.all<wire::WantSheets>().back().pace == wire::WantSheets::Pace::kPushed;
    });
  }
  std::size_t requests() const {
    std::size_t count = 0;
    for (const TestLink* link : links) count += link->out.all<wire::GetSheet>().size();
    return count;
  }
  bool sells(std::uint64_t nonce, Duration within) {
    pay({spend(1, nonce)});
    return becomes_pledged({spend(1, nonce)}, within);
  }

  std::vector<TestLink*> links{to_shop};
};

TEST_F(ShopWithThreePeers, AsksForNoSheetWhileItsPusherKeepsUp) {
  const std::size_t before = requests();
  for (std::uint64_t nonce = 0; nonce < 20; ++nonce) EXPECT_TRUE(sells(nonce, 1s));
  EXPECT_EQ(requests(), before);
}

TEST_F(ShopWithThreePeers, ReplacesAPusherThatWithholdsAndIsHeldUpForUnderTwoSeconds) {
  TestLink& first = pusher();
  first.back.tamper = [](wire::Message& said) { return !std::holds_alternative<wire::Sheet>(said); };
  EXPECT_TRUE(sells(0, 2s));
  network.run(2s);
  EXPECT_NE(&pusher(), &first);
  EXPECT_TRUE(sells(1, 1s));
  EXPECT_TRUE(network.nobody_was_dropped());
}

// Two copies of one network have the same payments. In one, they are the shop's sales, and it asks after
// them.
TEST(SheetFlood, AShopsMessagesAreTheSameWithAndWithoutASale) {
  const auto messages = [](bool has_sales) {
    PledgingWorld world;
    TestNode& other = world.add(chained());
    world.network.dial(other, world.hub);
    const std::array links{world.to_shop, &world.network.dial(world.shop, other)};
    world.give(funding(1, kRich));
    for (std::uint64_t nonce = 0; nonce < 12; ++nonce) {
      // The shop must then ask for what it lacks.
      if (nonce == 4)
        links[0]->back.tamper = [](auto& said) { return !std::holds_alternative<wire::Sheet>(said); };
      const RawTx payment = spend(1, nonce);
      world.pay({payment});
      for (int look = 0; look < 20; ++look, world.network.run(50ms)) {
        if (!has_sales) continue;
        world.pledged(payment) ? void(world.shop.relay->poll_pledged()) : void(world.waiting_for(payment));
        world.shop.relay->signed_by(payment.id());
      }
    }
    EXPECT_TRUE(world.pledged(spend(1, 11)));
    EXPECT_FALSE(links[1]->out.all<wire::GetSheet>().empty());
    std::vector<std::pair<Time, Bytes>> sent;
    for (const TestLink* link : links) {
      for (const auto& [at, message] : link->out.log)
        wire::encode(message, sent.emplace_back(at, Bytes()).second);
    }
    return sent;
  };
  EXPECT_TRUE(messages(true) == messages(false));
}

TEST(SheetNumbers, AgreeWithAPlainSet) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    std::array<SheetNumbers, 2> sets;
    std::array<std::set<std::uint64_t>, 2> plain;
    const std::uint64_t base = round % 3 == 0 ? UINT64_MAX - 400 : 0;
    for (int step = 0; step < 12; ++step) {
      const std::uint64_t highest = base + 1 + random() % 400;
      const std::uint64_t count = 1 + random() % (step < 2 ? 255 : 20);
      sets[step % 2].add(highest, count);
      for (std::uint64_t back = 0; back < std::min(count, highest); ++back)
        plain[step % 2].insert(highest - back);
    }
    const auto is_kept = [&](int which, std::uint64_t number) {
      return number > *plain[which].rbegin() || *plain[which].rbegin() - number < wire::kSheetsKept;
    };
    std::set<std::uint64_t> rest;
    sets[0].without(sets[1]).for_each([&](std::uint64_t number) { rest.insert(number); });
    for (std::uint64_t step = 0; step <= 400; ++step) {
      const std::uint64_t number = base + step;
      ASSERT_EQ(sets[0].has(number), plain[0].contains(number) && is_kept(0, number));
      ASSERT_EQ(rest.contains(number),
                sets[0].has(number) && is_kept(1, number) && !plain[1].contains(number));
    }
  }
}

}  // namespace
}  // namespace larkspur::testing
