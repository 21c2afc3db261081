// A shop's count, when blocks carry their time and the only node between it and a rival has a wrong clock.
#include <gtest/gtest-spi.h>

#include "tests/relay/line_of_nodes.hpp"
#include "watch/watch.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;

// The shop is at the first node of the line, and most nodes are at the last.
struct DatedBridge {
  explicit DatedBridge(bool shops_side_dials = false) : shop(*line.shops[shops_side_dials ? 1 : 0]) {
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
  // The sale and its rival both expire in this many minutes.
  void cheat(Minute minutes) {
    sales = {sized(kCheat, 0, 300, 1000, 1, kToday + minutes)};
    line.pay_both_ends(sales, {sized(kCheat, 0, 300, 1000, 2, kToday + minutes)});
  }

  LineOfNodes line;
  TestNetwork& network = line.network;
  TestNode& shop;
  TestNode& between = *line.line[2];
  TestNode& far = *line.line[4];
  Watch watch{*shop.relay, shop.settings};
  std::vector<RawTx> sales;
  bool between_hears_blocks = true;
};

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
    EXPECT_LT(town.longest_count(30s) / 1ms, 10'000) << error;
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
    EXPECT_LT(town.longest_count(20s) / 1ms, 3000) << error;
    EXPECT_TRUE(town.line.no_rival_is_covered()) << error;
  }
}

// The shop's side depends on it here. The sale is one that its clock lets through.
TEST(DatedBridge, ANodeVouchesForNothingAfterABootUntilBlocksBearItsTimeOut) {
  DatedBridge town(/*shops_side_dials=*/true);
  town.between.clock_error = 10;
  town.between_hears_blocks = false;
  town.boot_between();
  town.sales = {spend(kCheat, 0)};
  town.network.inject(town.far, town.sales);
  EXPECT_LT(town.longest_count(20s) / 1ms, 3000);
  town.between_hears_blocks = true;
  EXPECT_GE(town.longest_count(30s) / 1ms, 10'000);
}

// Nobody on the shop's side has dialled it, so nobody there hears that it is deaf.
TEST(DatedBridge, NoShopShipsWhileAStrangerThatHasJustBootedIsTheOnlyWayAcross) {
  for (const auto& [error, life] : {kWrongClocks[0], kWrongClocks[1], {180, 30}, {-180, 65}}) {
    DatedBridge town;
    town.between.clock_error = error;
    town.between_hears_blocks = false;
    town.boot_between();
    town.cheat(life);
    EXPECT_LT(town.longest_count(20s) / 1ms, 3000) << error;
    town.between_hears_blocks = true;
    town.longest_count(30s);
    EXPECT_TRUE(town.line.no_rival_is_covered()) << error;
  }
}

TEST(KnownIssue, NoShopShipsWhileAHostilePeerBearsOutThatStrangersClock) {
  DatedBridge town;
  town.between.clock_error = 10;
  town.between_hears_blocks = false;
  town.boot_between();
  town.network.say(town.network.script(town.between, Direction::kOutbound), wire::Clock{kToday + 10});
  town.cheat(7);
  const auto count_ms = town.longest_count(20s) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(count_ms, 10'000), "count_ms");
}

// The shop's node has booted ten minutes fast, and has had one block.
struct FastShop : DatedBridge {
  explicit FastShop(wire::Features features) {
    shop.settings.features = features;
    shop.clock_error = 10;
    network.restart(shop);
    network.dial(shop, *line.line[0]);
    network.inject(far, {sale});
    network.settle(shop, network.dated());
    network.run(kSettle);
    EXPECT_TRUE(covered(shop, sale));
  }
  std::string told(Minute expiry) { return answer(network, shop, sized(kCheat, 1, 300, 1000, 0, expiry)); }

  const RawTx sale = spend(kCheat, 0);
};

TEST(DatedBridge, ANodeInDoubtAcknowledgesByItsPeersTimeAndRefusesNothingForGoodByIt) {
  FastShop town(wire::kFeatures);
  EXPECT_EQ(town.told(kToday + 70), "ledger-behind");
  EXPECT_EQ(town.told(kToday + 10), "after-sync");
}

TEST(KnownIssue, ANodeThatBootsWithAFastClockServesWalletsAndShopsFromItsFirstBlock) {
  FastShop town(wire::kFeatures & ~wire::kClocks);
  const bool counts = town.shop.relay->vouched_since(town.sale.id()) != kNever;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(counts), "counts");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(town.told(kToday + 10), "after-sync"), "ledger-behind");
}

TEST(DatedBridge, OneHonestPeerKeepsLiarsFromMovingARightClockAndLiarsAloneDeleteNothing) {
  for (const Minute lie : {Minute{0}, kToday - 5, kToday + 100, Minute{UINT32_MAX}}) {
    for (const bool has_honest_peer : {true, false}) {
      DatedBridge town;
      const RawTx payment = spend(kCheat, 0);
      town.network.inject(town.between, {payment});
      town.between_hears_blocks = false;
      town.boot_between();
      if (!has_honest_peer) town.line.cut();
      for (TestLink* liar : town.network.scripts(town.between, Direction::kOutbound, 7))
        town.network.say(*liar, wire::Clock{lie});
      town.longest_count(has_honest_peer ? 2s : 130s);
      const Now now = town.network.now(town.between);
      EXPECT_EQ(town.between.relay->agreed(now).minute == now.minute, has_honest_peer || lie < kToday) << lie;
      EXPECT_TRUE(town.between.relay->clock(now).in_doubt);
      town.between_hears_blocks = true;
      town.longest_count(2s);
      EXPECT_EQ(fate(town.between, payment), Fate::kOpen) << lie;
    }
  }
}

// The clock is too little off for blocks to overrule it, and turns away only the rivals. A piece of evidence
// has any place in the queue, so the cheat buys several things.
TEST(DatedBridge, NoShopShipsWhileThousandsOfFundedRivalsHoldUpEvidence) {
  constexpr std::uint64_t kSales = 30;
  const auto count_ms_behind = [](std::uint64_t decoys) {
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
    const Duration count = town.longest_count(16s);
    EXPECT_TRUE(town.watch.watching(town.network.now(town.shop)));
    return count / 1ms;
  };
  ASSERT_LT(count_ms_behind(0), 3000);
  EXPECT_LT(count_ms_behind(14'000), 6000);
}

// The node between is 50 s slow. For that long it takes decoys that have expired everywhere else, so no shop
// sees their evidence.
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
  std::int64_t count_ms_beside_a_rival(std::uint64_t nonce = 0, Minute life = 71) {
    sales = {spend(kCheat, nonce)};
    network.inject(*line.line[0], sales);
    network.inject(far, {sized(kCheat, nonce, 1024, 2000, 2, kToday + life)});
    const Duration count = longest_count(16s);
    EXPECT_TRUE(watch.watching(network.now(shop)) && network.nobody_was_dropped());
    return count / 1ms;
  }
};

TEST(DecoysBetween, TheirOffersHoldUpNoRivalToASale) {
  for (const auto& [payers, each] : {std::pair(30'000, 1), {30, 1000}}) {
    DecoysBetween town(payers);
    town.send_decoys(payers, each, 300);
    EXPECT_LT(town.count_ms_beside_a_rival(), 3000) << payers;
  }
}

TEST(DecoysBetween, TheyLeaveRoomForARivalToASale) {
  DecoysBetween town(13);
  town.send_decoys(13, 1000, 1024);
  town.longest_count(10s);
  EXPECT_LT(town.count_ms_beside_a_rival(), 3000);
}

TEST(DecoysBetween, ARivalThatWaitsAmongThemGoesAheadWhenItsSaleCanBeCovered) {
  DecoysBetween town(30);
  town.send_decoys(30, 1000, 1024);
  ASSERT_EQ(town.count_ms_beside_a_rival(/*nonce=*/1), 0);
  town.network.inject(*town.line.line[0], {spend(kCheat, 0)});
  EXPECT_LT(town.longest_count(16s) / 1ms, 5000);
}

TEST(DecoysBetween, StrangersThatKeepItCheckingTheirEvidenceHoldUpNoRivalToASale) {
  DecoysBetween town(1);
  const auto entries = DecoysBetween::decoys(1, wire::kMaxDisputes, 300, 30);
  town.network.inject(town.between, entries);
  town.longest_count(2s);
  wire::Disputes page;
  for (const RawTx& raw : entries) page.disputes.push_back({wire::contest_of(raw.header()), kToday + 30});
  // Each is asked for some, and all answer at once. The rivals have long expired, so they are no news.
  std::vector<TestLink*> strangers;
  while (strangers.size() < 120) {
    strangers.push_back(&town.network.script(town.between, Direction::kInbound, 0, true, wire::kEvidence));
    town.network.say(*strangers.back(), page);
  }
  town.longest_count(2s);
  for (TestLink* link : strangers) {
    for (const wire::GetEvidence& request : link->out.all<wire::GetEvidence>()) {
      for (const auto& [contest, against] : request.wanted) {
        const RawTx old = sized(DecoysBetween::kFirstPayer, contest.conflict_key, 300, 2000, 1, kToday - 9);
        town.network.say(*link, wire::Evidence{MarkChecker().evidence_of(old)});
      }
    }
  }
  ASSERT_GT(town.between.signatures.proofs_checked, 7000);
  EXPECT_LT(town.count_ms_beside_a_rival(0, /*life=*/76), 3000) << "it comes there only as evidence";
}

TEST(KnownIssue, NoShopShipsWhileEvidenceIsQueuedOnALinkOfUnder64KilobitsASecond) {
  DecoysBetween town(300);
  town.network.inject(town.far, DecoysBetween::decoys(300, 1, 300, 30));
  town.longest_count(4s);
  town.line.links[1]->out.bytes_per_second = 6000;
  town.network.inject(town.between, DecoysBetween::decoys(300, 1, 300, 74));
  const auto count_ms = town.count_ms_beside_a_rival();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(count_ms, 10'000), "count_ms");
}

TEST(KnownIssue, AFloodOfEvidenceStopsNoHonestSalesCount) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count_ms, 10'000), "count_ms");
}

TEST(DatedBridge, ASmallPoolBetweenHasRoomForAllTheEvidenceThatAShopCountsOn) {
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
  EXPECT_LT(town.longest_count(16s) / 1ms, 3000);
  EXPECT_TRUE(town.watch.watching(town.network.now(town.shop)));
}

TEST(DatedBridge, NoShopShipsOnceRivalsHaveUsedUpMostOfThatRoom) {
  DatedBridge town;
  town.network.hang_up(*town.line.links[1]);
  town.sales = {spend(kCheat, 0)};
  town.network.inject(*town.line.line[0], town.sales);
  ASSERT_GE(town.longest_count(16s) / 1ms, 10'000);
  for (std::uint64_t payer = 0; payer * 1024 < tuning::kLeastRoomForRivals / 4 * 3;) {
    Block funds;
    std::vector<RawTx> spends;
    for (int count = 0; count < 950; ++count, ++payer) {
      funds.accounts.push_back(funding(100 + payer, 5000).accounts[0]);
      spends.push_back(spend(100 + payer, 0));
      spends.push_back(sized(100 + payer, 0, 1024, 2000, 2, kToday + 75));
    }
    town.line.settle_all(town.network.dated(funds));
    town.network.inject(*town.line.line[0], spends);
    town.longest_count(2s);
  }
  town.longest_count(20s);
  EXPECT_EQ(town.longest_count(12s) / 1ms, 0);
  EXPECT_TRUE(town.watch.watching(town.network.now(town.shop)));
}

TEST(KnownIssue, RivalsWithOnlyFullPoolsBetweenThemDoNotBothStayCovered) {
  LineOfNodes line;
  line.settle_all(funding(kCheat, 5000));
  line.settle_all(funding(2, kRich));
  for (TestNode* node : std::span(line.line).subspan(1, 3)) {
    node->settings.pool_bytes = 6000;
    line.network.restart(*node);
    line.network.inject(*node, spends(2, 0, 30));
  }
  line.heal();
  line.network.run(kSettle);
  line.pay_both_ends({spend(kCheat, 0, 1)}, {spend(kCheat, 0, 2)});
  line.network.run(30s);
  ASSERT_TRUE(line.network.nobody_was_dropped());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(line.no_rival_is_covered()), "no_rival_is_covered");
  const bool counts = line.shops[0]->relay->vouched_since(line.rivals[0].id()) != kNever;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(counts), "counts");
  line.settle_all(confirming(spends(2, 0, 30), funding(2, kRich, 30)));
  EXPECT_TRUE(line.rivals_are_found_out());
}

}  // namespace
}  // namespace larkspur::testing
