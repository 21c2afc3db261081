// A shop, when the only node between it and the maker of blocks has a wrong clock, lacks blocks or is full.
#include <gtest/gtest-spi.h>

#include "tests/watch/far_maker.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;

// The shop is at the first node of the line, and most nodes are at the last, which makes the blocks.
struct DatedBridge {
  DatedBridge() {
    between.settings.boot = 1;
    restart_between();
    for (int count = 0; count < 6; ++count)
      network.dial(*line.all.emplace_back(&network.add(chained(listening()))), far);
    line.settle_all(network.dated(funding(kCheat, 5000)));
    longest_count(kSettle);
  }

  void restart_between() {
    network.restart(between);
    line.heal();
  }
  void boot_between() {
    ++between.settings.boot;
    restart_between();
  }
  // A block comes every two seconds.
  Duration longest_count(Duration during) {
    Duration longest{};
    for (const Time end = network.time() + during; network.time() < end;) {
      for (TestNode* node : line.all) {
        if (node != &between || between_hears_blocks) network.settle(*node, network.dated());
      }
      maker.tell(line.all);
      watch.block_taken(network.now(shop), network.time());
      const auto note = [&] {
        for (const RawTx& sale : sales)
          longest = std::max(longest, watch.covered_for(network.now(shop), sale.id()));
        return false;
      };
      network.run_until(note, 2s);
    }
    return longest;
  }
  bool has_unpaid_sale_after(Duration time) {
    const bool has_counted = longest_count(time) > 0s;
    const auto is_pledged = [&](const RawTx& sale) { return shop.relay->pledged_since(sale.id()) != kNever; };
    return (has_counted && std::ranges::none_of(sales, is_pledged)) ||
           std::ranges::any_of(sales, [&](const RawTx& sale) { return maker.is_unpaid(watch, sale); });
  }
  // The sale and its rival both expire in this many minutes.
  void cheat(Minute minutes) {
    sales = {sized(kCheat, 0, 300, 1000, 1, kToday + minutes)};
    line.pay_both_ends(sales, {sized(kCheat, 0, 300, 1000, 2, kToday + minutes)});
  }

  LineOfNodes line;
  TestNetwork& network = line.network;
  TestNode& shop = *line.shops[0];
  TestNode& between = *line.line[2];
  TestNode& far = *line.line[4];
  FarMaker maker{network, far, shop};
  Watch watch{*shop.relay, shop.settings};
  std::vector<RawTx> sales;
  bool between_hears_blocks = true;
};

// Older nodes tell the time by this.
wire::Unknown clock_message(Minute minute) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 4>>(minute);
  return {25, {bytes[0], bytes[1], bytes[2], bytes[3], 0}};
}

// Minutes by which the clock is fast, and the life of a payment that such a clock turns away.
constexpr std::array<std::pair<int, Minute>, 2> kWrongClocks{{{10, 7}, {-20, 65}}};

TEST(DatedBridge, ASaleThatAWrongClockWouldTurnAwayStillMeetsItsRival) {
  for (const auto& [error, life] : kWrongClocks) {
    DatedBridge town;
    town.between.clock_error = error;
    town.boot_between();
    town.longest_count(kSettle);
    town.cheat(life);
    EXPECT_EQ(town.longest_count(30s) / 1ms, 0) << error;
    EXPECT_TRUE(town.line.no_rival_is_covered()) << error;
    EXPECT_TRUE(town.watch.watching(town.network.now(town.shop))) << error;
  }
}

TEST(DatedBridge, NoShopShipsJustAfterSuchAStartIfBlocksComeAtOnce) {
  for (const auto& [error, life] : kWrongClocks) {
    DatedBridge town;
    town.between.clock_error = error;
    town.boot_between();
    town.cheat(life);
    EXPECT_FALSE(town.has_unpaid_sale_after(30s)) << error;
    EXPECT_TRUE(town.line.no_rival_is_covered()) << error;
  }
}

TEST(DatedBridge, NoShopShipsWhileTheOnlyWayAcrossHasAWrongClockAndAwaitsItsBlocks) {
  for (const auto& [error, life] : kWrongClocks) {
    DatedBridge town;
    town.between.clock_error = error;
    town.between_hears_blocks = false;
    town.restart_between();
    town.cheat(life);
    EXPECT_FALSE(town.has_unpaid_sale_after(20s)) << error;
  }
}

// Nobody on the shop's side has dialled it, so nobody there hears that it is deaf.
TEST(DatedBridge, NoShopShipsWhileAStrangerThatHasJustBootedIsTheOnlyWayAcross) {
  for (const auto& [error, life] : {kWrongClocks[0], kWrongClocks[1], {180, 30}, {-180, 65}}) {
    DatedBridge town;
    town.between.clock_error = error;
    town.between_hears_blocks = false;
    town.boot_between();
    town.cheat(life);
    EXPECT_FALSE(town.has_unpaid_sale_after(20s)) << error;
    town.between_hears_blocks = true;
    town.longest_count(30s);
    EXPECT_TRUE(town.line.no_rival_is_covered()) << error;
  }
}

RawTx forged(const RawTx& genuine) {
  Bytes bytes(genuine.bytes().begin(), genuine.bytes().end());
  bytes.back() = 1;
  return larkspur_tx(std::move(bytes));
}

// The node between has booted, and gets no block. One peer that it has dialled bears its clock out, or gives
// no time, so it goes by that clock.
struct MisledBridge : DatedBridge {
  explicit MisledBridge(int error, bool peer_lies = true) {
    between.clock_error = error;
    between_hears_blocks = false;
    boot_between();
    TestLink& peer = network.script(between, Direction::kOutbound);
    if (peer_lies) network.say(peer, clock_message(kToday + error));
  }
  void expect_no_sale() {
    EXPECT_FALSE(has_unpaid_sale_after(20s));
    EXPECT_TRUE(watch.watching(network.now(shop)));
    EXPECT_TRUE(line.links[1]->open && line.links[2]->open);
  }
};

TEST(MisledBridge, NoShopShipsThoughItTurnsAwayBothTheSaleAndItsRival) {
  for (const auto& [error, life] : {kWrongClocks[0], {180, 30}}) {
    for (const bool peer_lies : {true, false}) {
      SCOPED_TRACE(error);
      MisledBridge town(error, peer_lies);
      town.cheat(life);
      town.network.run(1s);
      EXPECT_FALSE(town.between.has(town.sales));
      EXPECT_FALSE(town.far.has(town.sales));
      town.expect_no_sale();
    }
  }
}

TEST(MisledBridge, NorIfItTakesOneOfThemAndCallsTheOtherLongExpired) {
  for (const bool sale_comes_first : {true, false}) {
    for (const auto& [sale_life, rival_life] : {std::pair<Minute, Minute>(30, 6), {6, 30}}) {
      MisledBridge town(10);
      town.sales = {sized(kCheat, 0, 300, 1000, 1, kToday + sale_life)};
      const RawTx rival = sized(kCheat, 0, 300, 1000, 2, kToday + rival_life);
      town.line.links[1]->out.tamper = town.line.links[2]->back.tamper = [](const wire::Message& said) {
        return !std::holds_alternative<wire::Bodies>(said);  // so that neither side has both
      };
      town.network.inject(sale_comes_first ? *town.line.line[0] : town.far,
                          {sale_comes_first ? town.sales[0] : rival});
      town.network.run(1s);
      town.network.inject(sale_comes_first ? town.far : *town.line.line[0],
                          {sale_comes_first ? rival : town.sales[0]});
      EXPECT_FALSE(town.has_unpaid_sale_after(20s)) << sale_comes_first << sale_life;
    }
  }
}

TEST(MisledBridge, NorBesideAForgeryAndOlderSpendsOfThatNonce) {
  MisledBridge town(10);
  town.network.inject(town.between, {forged(sized(kCheat, 0, 300, 1000, 3, kToday + 9))});
  for (const std::uint64_t variant : {4, 5})
    town.network.inject(town.between, {sized(kCheat, 0, 300, 1000, variant, kToday - 30)});
  town.cheat(7);
  town.expect_no_sale();
}

TEST(MisledBridge, AnHonestSaleStaysCoveredBesideAForgeryAndItsPayersExpiredSpend) {
  for (const RawTx& other :
       {forged(sized(kCheat, 0, 300, 1000, 3, kToday + 7)), sized(kCheat, 0, 300, 1000, 3, kToday - 9)}) {
    MisledBridge town(10);
    town.network.inject(town.between, {other});
    town.sales = {sized(kCheat, 0, 300, 1000, 1, kToday + 7)};
    town.network.inject(*town.line.line[0], town.sales);
    town.network.inject(town.far, town.sales);  // since the node between turns it away
    EXPECT_GE(town.longest_count(16s) / 1ms, 10'000);
    EXPECT_TRUE(town.line.links[1]->open && town.line.links[2]->open);
  }
}

// Its clock is right.
TEST(DatedBridge, NoShopShipsWhileTheOnlyWayAcrossLacksTheBlockThatFundedTheCheat) {
  for (const bool has_booted : {true, false}) {
    DatedBridge town;
    town.between_hears_blocks = false;
    has_booted ? town.boot_between() : town.restart_between();
    for (TestNode* node : town.line.all) {
      if (node != &town.between) town.network.settle(*node, town.network.dated(funding(2, 5000)));
    }
    town.sales = {spend(2, 0, 1)};
    town.line.pay_both_ends(town.sales, {spend(2, 0, 2)});
    EXPECT_FALSE(town.has_unpaid_sale_after(20s)) << has_booted;
    EXPECT_TRUE(town.network.nobody_was_dropped()) << has_booted;
  }
}

TEST(DatedBridge, NorIfItsBlocksHaveOnlyJustStopped) {
  DatedBridge town;
  town.between_hears_blocks = false;
  for (TestNode* node : town.line.all) {
    if (node != &town.between) town.network.settle(*node, town.network.dated(funding(2, 5000)));
  }
  town.network.run(1s);
  town.sales = {spend(2, 0, 1)};
  town.line.pay_both_ends(town.sales, {spend(2, 0, 2)});
  EXPECT_FALSE(town.has_unpaid_sale_after(20s));
}

TEST(MisledBridge, RivalsOfUnfundedKeysCostItsPeersNoLinkAndNoCount) {
  MisledBridge town(0);
  std::vector<RawTx> spam;
  for (std::uint64_t number = 0; number < 20'000; ++number) {
    spam.push_back(sized(100 + number / 2, 0, 163, 1000, number, kToday + 100'000));
    if (spam.size() == 100) town.network.inject(town.between, std::exchange(spam, {}));
  }
  town.sales = {spend(kCheat, 0)};
  town.network.inject(town.far, town.sales);
  EXPECT_GE(town.longest_count(16s) / 1ms, 10'000);
  EXPECT_TRUE(town.line.links[1]->open && town.line.links[2]->open);
}

TEST(DatedBridge, NoShopShipsWhileDecoysFillTheRoomOfANodeThatLacksBlocks) {
  MisledBridge town(10);
  town.network.inject(town.far, {sized(kCheat, 0, 300, 1000, 2, kToday + 7)});
  town.network.run(1s);
  std::vector<RawTx> decoys;
  for (std::uint64_t nonce = 0; nonce < 12 << 10; ++nonce) {
    decoys.push_back(sized(2, nonce, 1024, 2000, 0, kToday + 7));
    if (decoys.size() == 32) town.network.inject(town.between, std::exchange(decoys, {}));
  }
  town.sales = {sized(kCheat, 0, 300, 1000, 1, kToday + 7)};
  town.network.inject(*town.line.line[0], town.sales);
  EXPECT_FALSE(town.has_unpaid_sale_after(20s));
}

TEST(DatedBridge, NoShopShipsIfTheCheatPaysJustAsTheNodeBetweenMissesItsFirstBlock) {
  DatedBridge town;
  town.between_hears_blocks = false;
  for (TestNode* node : town.line.all) {
    if (node != &town.between) town.network.settle(*node, town.network.dated(funding(2, 5000)));
  }
  town.sales = {spend(2, 0, 1)};
  town.network.inject(town.between, town.sales);
  town.line.pay_both_ends(town.sales, {spend(2, 0, 2)});
  EXPECT_FALSE(town.has_unpaid_sale_after(20s));
}

TEST(DatedBridge, NoShopShipsIfTheSaleIsOlderThanTheLinkOfANodeWhoseClockRulesItOut) {
  MisledBridge town(10);
  town.network.hang_up(*town.line.links[1]);
  town.sales = {sized(kCheat, 0, 300, 1000, 1, kToday + 7)};
  town.network.inject(*town.line.line[0], town.sales);
  town.network.inject(town.far, {sized(kCheat, 0, 300, 1000, 2, kToday + 7)});
  town.longest_count(20s);
  town.line.heal();
  town.longest_count(40s);
  EXPECT_FALSE(town.has_unpaid_sale_after(2s));
}

// The shop's node has booted ten minutes fast, and has had one block.
struct FastShop : DatedBridge {
  FastShop() {
    shop.clock_error = 10;
    network.restart(shop);
    network.dial(shop, *line.line[0]);
    network.inject(far, {sale});
    network.heartbeat(shop);
    network.settle(shop, network.dated());
    network.run(kSettle);
    EXPECT_TRUE(covered(shop, sale));
  }
  std::string told(Minute expiry) { return answer(network, shop, sized(kCheat, 1, 300, 1000, 0, expiry)); }

  const RawTx sale = spend(kCheat, 0);
};

TEST(DatedBridge, ANodeInDoubtAcknowledgesWhatSuitsBothTimesAndRefusesNothingElseForGood) {
  FastShop town;
  EXPECT_EQ(town.told(kToday + 70), "ledger-behind");
  EXPECT_EQ(town.told(kToday + 10), "ledger-behind");
  EXPECT_EQ(town.told(kToday + 30), "after-sync");
}

TEST(KnownIssue, ANodeThatBootsWithAFastClockServesWalletsFromItsFirstBlock) {
  FastShop town;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(town.told(kToday + 10), "after-sync"), "ledger-behind");
}

TEST(DatedBridge, NoPeerMovesTheClockOrHasAPaymentDeleted) {
  for (const int error : {0, 30}) {
    for (const Minute lie : {Minute{0}, kToday - 5, kToday + 100, Minute{UINT32_MAX}}) {
      DatedBridge town;
      const RawTx payment = sized(kCheat, 0, 300, 1000, 0, kToday + 6);
      town.network.inject(town.between, {payment});
      town.between_hears_blocks = false;
      town.between.clock_error = error;
      town.boot_between();
      town.line.cut();
      for (TestLink* liar : town.network.scripts(town.between, Direction::kOutbound, 7))
        town.network.say(*liar, clock_message(lie));
      town.longest_count(4s);
      const Now now = town.network.now(town.between);
      EXPECT_EQ(town.between.relay->agreed(now).minute, now.minute) << lie;
      EXPECT_TRUE(town.between.relay->clock(now).in_doubt);
      EXPECT_EQ(fate(town.between, payment), Fate::kOpen) << lie;
    }
  }
}

// One block has borne its clock out. The wallet comes before the node's next review.
TEST(DatedBridge, AClockThatHasJustLeftItsOnlyBlockRefusesNoValidPaymentForGood) {
  for (const Duration step : {Duration(70s), Duration(3h)}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    node.settings.boot = 1;
    network.restart(node);
    network.settle(node, network.dated(funding(kCheat, 5000)));
    network.restart(node);
    network.run(1s);
    ASSERT_FALSE(node.relay->clock(network.now(node)).in_doubt);
    node.clock_ahead = step;
    EXPECT_EQ(answer(network, node, sized(kCheat, 0, 300, 1000, 0, kToday + 5)), "ledger-behind")
        << step / 1s;
  }
}

// Its clock has stood still for half an hour, and its only block is at least that old.
struct SlowNewcomer {
  explicit SlowNewcomer(Duration age) {
    for (int count = 0; count < 3; ++count) line.settle_all(network.dated(funding(kCheat, 5000)));
    node.clock_error = -30;
    node.settings.dated_blocks = true;
    network.restart(node);
    for (TestNode* peer : std::span(line.line).first(4)) network.dial(node, *peer);
    network.settle(node, network.dated(funding(kCheat, 5000), -age));
    network.run(1s);
  }

  LineOfNodes line;
  TestNetwork& network = line.network;
  TestNode& node = network.add(chained());
  const RawTx expired = sized(kCheat, 0, 300, 1000, 0, kToday - 10);
  const RawTx sale = sized(kCheat, 1, 300, 1000, 0, kToday + 50);
};

// The machine goes off, and its clock stands still. The chain makes one more block, and halts.
TEST(DatedBridge, NothingIsAcknowledgedByASlowClockThatAnOldBlockAgreesWith) {
  for (const Duration until_halt : {0min, 1min, 10min}) {
    SCOPED_TRACE(until_halt / 1min);
    TestNetwork network;
    TestNode& node = network.add(chained());
    const auto told = [&](Minute expiry) {
      return answer(network, node, sized(kCheat, 0, 300, 1000, 0, expiry));
    };
    const auto boot = [&] {
      ++node.settings.boot;
      network.restart(node);
    };
    node.clock_error = -30;
    boot();
    for (int count = 0; count < 3; ++count)
      network.settle(node, network.dated(funding(kCheat, 5000), -30min));
    boot();
    network.settle(node, network.dated({}, until_halt - 30min));
    for (const bool restarts : {false, true, false}) {
      restarts ? network.restart(node) : network.heartbeat(node);
      network.run(1s);
      EXPECT_EQ(told(kToday - 10), "ledger-behind");
    }
    network.settle(node, network.dated());
    EXPECT_EQ(told(kToday - 10), "ledger-behind");
    EXPECT_EQ(told(kToday + 1), "ledger-behind");
    EXPECT_EQ(told(kToday + 30), "after-sync");
  }
}

TEST(DatedBridge, ARestartForgetsNoBlockThatAWrongClockDisputes) {
  for (const int error : {-4, 4}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    node.settings.boot = 1;
    node.clock_error = error;
    network.restart(node);
    network.settle(node, network.dated(funding(kCheat, 5000)));
    network.restart(node);
    network.run(1s);
    EXPECT_EQ(answer(network, node, sized(kCheat, 0, 300, 1000, 0, kToday + 71)), "ledger-behind") << error;
    EXPECT_EQ(answer(network, node, sized(kCheat, 0, 300, 1000, 0, kToday + 30)), "after-sync") << error;
  }
}

// As on a machine with no battery for its clock. The chain has halted for half an hour.
TEST(DatedBridge, ANewDisksFirstBlockAloneGetsNothingAcknowledged) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const auto told = [&](Minute expiry) {
    return answer(network, node, sized(kCheat, 0, 300, 1000, 0, expiry));
  };
  node.settings.boot = 1;
  node.clock_error = -600;
  network.restart(node);
  network.settle(node, network.dated(funding(kCheat, 5000), -30min));
  for (const bool restarts : {false, true, false}) {
    restarts ? network.restart(node) : network.heartbeat(node);
    network.run(1s);
    EXPECT_EQ(told(kToday - 10), "ledger-behind");
  }
  network.settle(node, network.dated());
  EXPECT_EQ(told(kToday - 10), "ledger-behind");
  EXPECT_EQ(told(kToday + 30), "after-sync");
}

TEST(KnownIssue, ANewDisksFirstBlockIsNotTakenForNewThoughASlowClockAgreesWithIt) {
  SlowNewcomer town(30min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer(town.network, town.node, town.expired), "ledger-behind"),
                          "after-sync");
}

TEST(KnownIssue, ANodeWithAWrongClockGetsPaymentsBeforeItsFirstBlocks) {
  SlowNewcomer town(30min);
  town.network.inject(*town.line.line[0], {town.sale});
  town.network.run(kPromised);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(town.node.has(town.sale)), "has(town.sale)");
}

TEST(SlowNewcomer, ANewBlockEndsWhatItsClockTookAndBringsWhatItTurnedAway) {
  for (const Duration age : {30min, 40min}) {
    SlowNewcomer town(age);
    town.network.inject(town.node, {town.expired});
    town.network.inject(*town.line.line[0], {town.sale});
    town.network.run(kSettle);
    town.network.settle(town.node, town.network.dated());
    EXPECT_FALSE(town.node.has(town.expired));
    town.network.settle(town.node, town.network.dated());
    EXPECT_TRUE(town.network.run_until([&] { return town.node.has(town.sale); }, kPromised));
    EXPECT_EQ(answer(town.network, town.node, sized(kCheat, 2, 300, 1000, 0, kToday - 10)), "ledger-behind");
  }
}

TEST(DatedBridge, ARestartWithAFastClockServesWalletsFromItsNextBlock) {
  DatedBridge town;
  town.between.clock_error = 180;
  town.restart_between();
  town.network.run(kSettle);
  EXPECT_EQ(answer(town.network, town.between, spend(kCheat, 0)), "ledger-behind");
  town.network.settle(town.between, town.network.dated());
  EXPECT_EQ(answer(town.network, town.between, spend(kCheat, 0)), "after-sync");
}

// The clock is too little off for blocks to overrule it, and turns away only the rivals.
TEST(DatedBridge, NoShopShipsAmidThousandsOfFundedRivals) {
  constexpr std::uint64_t kSales = 30;
  const auto is_unpaid_behind = [](std::uint64_t decoys) {
    DatedBridge town;
    town.between.clock_ahead = -50s;
    Block funds;
    std::vector<RawTx> firsts, rivals;
    for (std::uint64_t payer = 0; payer < kSales + decoys; ++payer) {
      funds.accounts.push_back(funding(payer, 5000).accounts[0]);
      (payer < decoys ? firsts : town.sales).push_back(spend(payer, 0));
      rivals.push_back(sized(payer, 0, 300, 1000, 2, kToday + 71));
    }
    town.line.settle_all(town.network.dated(funds));
    town.network.inject(town.far, firsts);
    town.longest_count(1min - town.network.time().time_since_epoch());
    town.network.inject(*town.line.line[0], town.sales);
    town.network.inject(town.far, rivals);
    EXPECT_TRUE(town.far.has(rivals));
    return town.has_unpaid_sale_after(16s);
  };
  EXPECT_FALSE(is_unpaid_behind(0));
  EXPECT_FALSE(is_unpaid_behind(14'000));
}

// The node between is 50 s slow. For that long it takes decoys that have expired everywhere else.
struct DecoysBetween : DatedBridge {
  static constexpr std::uint64_t kFirstPayer = 100;

  explicit DecoysBetween(std::uint64_t payers) {
    between.clock_ahead = -50s;
    between.settings.pool_bytes = 64 << 20;
    restart_between();
    Block funds;
    for (std::uint64_t payer = 0; payer < payers; ++payer)
      funds.accounts.push_back(funding(kFirstPayer + payer, kRich).accounts[0]);
    line.settle_all(network.dated(funds));
    longest_count(1min - network.time().time_since_epoch());
  }
  static std::vector<RawTx> decoys(std::uint64_t payers, std::uint64_t each, std::size_t size, Minute life) {
    std::vector<RawTx> made;
    for (std::uint64_t number = 0; number < payers * each; ++number)
      made.push_back(sized(kFirstPayer + number / each, number % each, size, 2000, 0, kToday + life));
    return made;
  }
  void send_decoys(std::uint64_t payers, std::uint64_t each, std::size_t size) {
    network.inject(between, decoys(payers, each, 300, 1));
    network.run(1s);
    network.inject(between, decoys(payers, each, size, 74));
  }
  bool is_unpaid_beside_a_rival(std::uint64_t nonce = 0) {
    sales = {spend(kCheat, nonce)};
    network.inject(*line.line[0], sales);
    network.inject(far, {sized(kCheat, nonce, 1024, 2000, 2, kToday + 71)});
    const bool is_unpaid = has_unpaid_sale_after(16s);
    EXPECT_TRUE(watch.watching(network.now(shop)) && network.nobody_was_dropped());
    return is_unpaid;
  }
};

TEST(DecoysBetween, ManyOfThemLeaveNoSaleUnpaid) {
  for (const auto& [payers, each] : {std::pair(30'000, 1), {30, 1000}}) {
    DecoysBetween town(payers);
    town.send_decoys(payers, each, 300);
    EXPECT_FALSE(town.is_unpaid_beside_a_rival()) << payers;
  }
}

TEST(DecoysBetween, LargeOnesLeaveNoSaleUnpaid) {
  DecoysBetween town(13);
  town.send_decoys(13, 1000, 1024);
  town.longest_count(10s);
  EXPECT_FALSE(town.is_unpaid_beside_a_rival());
}

TEST(DecoysBetween, ARivalThatWaitsAmongThemLeavesNoLaterNonceUnpaid) {
  DecoysBetween town(30);
  town.send_decoys(30, 1000, 1024);
  ASSERT_FALSE(town.is_unpaid_beside_a_rival(/*nonce=*/1));
  town.network.inject(*town.line.line[0], {spend(kCheat, 0)});
  EXPECT_FALSE(town.has_unpaid_sale_after(16s));
}

TEST(DecoysBetween, NoShopShipsWhileTheyAreQueuedOnALinkOfUnder64KilobitsASecond) {
  DecoysBetween town(300);
  town.network.inject(town.far, DecoysBetween::decoys(300, 1, 300, 30));
  town.longest_count(4s);
  town.line.links[1]->out.bytes_per_second = 6000;
  town.network.inject(town.between, DecoysBetween::decoys(300, 1, 300, 74));
  EXPECT_FALSE(town.is_unpaid_beside_a_rival());
}

TEST(DecoysBetween, AFloodOfRivalsStopsNoHonestSalesCount) {
  DecoysBetween town(1000);
  town.sales = {spend(kCheat, 0)};
  town.network.inject(town.far, town.sales);
  town.network.inject(town.far, DecoysBetween::decoys(1000, 1, 300, 30));
  ASSERT_GE(town.longest_count(16s) / 1ms, 10'000);
  const auto rivals = DecoysBetween::decoys(1000, 1, 300, 74);
  std::int64_t count_ms = 0;
  for (auto next = rivals.begin(); next != rivals.end(); next += 200) {
    town.network.inject(town.far, {next, next + 200});
    count_ms = town.longest_count(2s) / 1ms;
  }
  EXPECT_GE(count_ms, 10'000);
}

TEST(DatedBridge, NoShopShipsThoughASmallPoolBetweenHasHeardManyRivals) {
  constexpr std::uint64_t kDecoys = 1100;
  DatedBridge town;
  town.between.clock_ahead = -50s;
  town.between.settings.pool_bytes = 8 << 20;
  town.restart_between();
  Block funds;
  std::vector<RawTx> firsts, rivals;
  for (std::uint64_t payer = 100; payer < 100 + kDecoys; ++payer) {
    funds.accounts.push_back(funding(payer, 5000).accounts[0]);
    firsts.push_back(spend(payer, 0));
    rivals.push_back(sized(payer, 0, 1024, 2000, 2, kToday + 71));
  }
  town.line.settle_all(town.network.dated(funds));
  town.network.inject(town.far, firsts);
  town.longest_count(1min - town.network.time().time_since_epoch());
  town.network.inject(town.far, rivals);
  town.longest_count(10s);
  town.sales = {spend(kCheat, 0)};
  town.network.inject(*town.line.line[0], town.sales);
  town.network.inject(town.far, {sized(kCheat, 0, 1024, 2000, 2, kToday + 71)});
  EXPECT_FALSE(town.has_unpaid_sale_after(16s));
  EXPECT_TRUE(town.watch.watching(town.network.now(town.shop)));
}

// All pools have the same size, and those beyond the shop's node fill during a partition. The only link
// across is one that a full node has dialled. It has a rival to the sale, or has had no room for that.
TEST(FullPools, NoShopShipsBehindThem) {
  for (const std::size_t first_with_rival : {1, 4}) {
    DatedBridge town;
    constexpr std::size_t kPoolBytes = 3 << 20;
    Block funds;
    std::vector<RawTx> flood;
    for (std::uint64_t payer = 100; payer < 100 + kPoolBytes / 300; ++payer) {
      funds.accounts.push_back(funding(payer, 5000).accounts[0]);
      flood.push_back(spend(payer, 0));
    }
    town.line.settle_all(town.network.dated(funds));
    town.sales = {spend(kCheat, 0, 1)};
    for (std::size_t at = 1; at < town.line.line.size(); ++at) {
      TestNode& node = *town.line.line[at];
      node.settings.pool_bytes = kPoolBytes;
      town.network.restart(node);
      if (at >= first_with_rival) town.network.inject(node, {spend(kCheat, 0, 2)});
      town.network.inject(node, flood);
    }
    town.network.inject(*town.line.line[0], town.sales);
    EXPECT_FALSE(town.has_unpaid_sale_after(10s));
    town.line.heal();
    EXPECT_FALSE(town.has_unpaid_sale_after(20s)) << first_with_rival;
    EXPECT_TRUE(town.network.nobody_was_dropped());
  }
}

TEST(FullPools, NoShopShipsThoughOnlyTheyLieBetweenTwoRivals) {
  DatedBridge town;
  LineOfNodes& line = town.line;
  line.settle_all(town.network.dated(funding(2, kRich)));
  for (TestNode* node : std::span(line.line).subspan(1, 3)) {
    node->settings.pool_bytes = 6000;
    town.network.restart(*node);
    town.network.inject(*node, spends(2, 0, 30));
  }
  line.heal();
  town.longest_count(kSettle);
  town.cheat(30);
  EXPECT_FALSE(town.has_unpaid_sale_after(30s));
  ASSERT_TRUE(town.network.nobody_was_dropped());
  line.settle_all(town.network.dated(confirming(spends(2, 0, 30), funding(2, kRich, 30))));
  EXPECT_TRUE(line.rivals_are_found_out());
}

// It passes on all else, so the shop's side hears of nothing amiss.
TEST(HostileBridge, NoShopShipsThoughTheRivalGoesStraightToTheMaker) {
  DatedBridge town;
  town.line.links[2]->out.tamper = [](wire::Message& said) {
    if (auto* bodies = std::get_if<wire::Bodies>(&said)) bodies->transactions.clear();
    return true;
  };
  town.cheat(30);
  EXPECT_FALSE(town.has_unpaid_sale_after(30s));
  EXPECT_TRUE(covered(town.shop, town.sales[0]));
}

TEST(Cancellation, OfASaleThatTheShopHasShippedDoesNotGetIntoTheBlock) {
  DatedBridge town;
  town.sales = {spend(kCheat, 0)};
  town.network.inject(*town.line.line[0], town.sales);
  ASSERT_GE(town.longest_count(12s), 10s);
  const RawTx cancellation = make({.payer = kCheat, .fee = 900});
  ASSERT_TRUE(town.far.relay->submit(town.network.now(town.far), cancellation, Intent::kReplace));
  EXPECT_FALSE(town.has_unpaid_sale_after(kPromised));
  EXPECT_TRUE(town.far.has(cancellation) && town.shop.has(cancellation));
}

}  // namespace
}  // namespace larkspur::testing
