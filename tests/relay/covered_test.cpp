// What is covered, and the promise that no rival of a covered payment stays silent: journal/covered.md.
#include <random>

#include "chain/account_policy.hpp"
#include "chain/pending_spends.hpp"
#include "tests/chain/most_pending_bytes.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

bool covered(const TestNode& node, const RawTx& raw) {
  return AccountPolicy::of(node.relay->policy()).covered(raw.id());
}

RawTx sized(std::uint64_t payer, std::uint64_t nonce, std::size_t size, std::uint64_t cost,
            std::uint64_t variant = 0, Minute expiry = kToday + 30) {
  return make({.nonce = nonce,
               .expiry = expiry,
               .memo = variant,
               .size = size,
               .payer = payer,
               .amount = cost - size,
               .fee = size});
}

std::set<Position> changes(TestNode& node) {
  std::set<Position> named;
  while (const auto position = AccountPolicy::of(node.relay->policy()).poll_coverage_change())
    named.insert(*position);
  return named;
}

TEST(Covered, NeedsOneSpendOfEachNonceAndTheFundsForAllAndEachChangeIsNamed) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 3500));
  network.inject(node, {spend(1, 1), spend(1, 2), spend(1, 3)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 2})) << "the first call names everything";
  EXPECT_FALSE(covered(node, spend(1, 1)));
  network.inject(node, {spend(1, 0)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 3}));
  EXPECT_TRUE(covered(node, spend(1, 2)));
  EXPECT_FALSE(covered(node, spend(1, 3)));
  network.inject(node, {spend(1, 1, 1)});
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1}));
  EXPECT_TRUE(covered(node, spend(1, 0)));
  EXPECT_FALSE(covered(node, spend(1, 1)) || covered(node, spend(1, 2)));
  network.settle(node, confirming(spends(1, 0, 2), funding(1, 2000, 2)));
  EXPECT_EQ(changes(node), (std::set<Position>{1, 2}));
  EXPECT_TRUE(covered(node, spend(1, 3)));
  EXPECT_FALSE(covered(node, spend(1, 0))) << "it is confirmed";
}

TEST(Covered, DoesNotFlickerWhileABlockComesInPieces) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 2000));
  network.inject(node, spends(1, 0, 2));
  changes(node);
  for (const Block& piece : {confirming({spend(1, 0)}), funding(1, 1000, 1)}) {
    network.settle(node, piece);
    EXPECT_TRUE(covered(node, spend(1, 1)));
    EXPECT_TRUE(changes(node).empty());
  }
}

TEST(Covered, NeedsEachSpendToExpireInTwoToSixtyFiveMinutes) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  for (const std::uint64_t payer : {1, 2}) network.settle(node, funding(payer, kRich));
  network.inject(node, {sized(1, 0, 300, 1000, 0, kToday + 3), spend(1, 1),
                        sized(2, 0, 300, 1000, 0, kToday + 66), spend(2, 1)});
  EXPECT_TRUE(covered(node, spend(1, 1)));
  EXPECT_FALSE(covered(node, spend(2, 1)));
  changes(node);
  network.run(61s);
  EXPECT_FALSE(covered(node, spend(1, 1)));
  EXPECT_TRUE(covered(node, spend(2, 1)));
  EXPECT_EQ(changes(node), (std::set<Position>{0, 1, 2, 3}));
}

// The rival expires a minute from the start, and so counts until three minutes from the start.
struct ExpiringRival : ::testing::Test {
  ExpiringRival() {
    network.settle(node, funding(1, kRich));
    network.inject(node, {rival, sale});
  }
  void expect_it_to_count_for_its_two_minutes() {
    ASSERT_FALSE(node.pool.find(rival.id()));
    ASSERT_EQ(fate(node, sale), Fate::kOpen);
    network.run(110s);
    EXPECT_FALSE(covered(node, sale));
    network.run(11s);
    EXPECT_TRUE(covered(node, sale));
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
  const RawTx rival = sized(1, 0, 300, 1000, 1, kToday + 1);
  const RawTx sale = spend(1, 0);
};

TEST_F(ExpiringRival, StillCountsAfterARestart) {
  network.run(61s);
  network.restart(node);
  expect_it_to_count_for_its_two_minutes();
}

TEST_F(ExpiringRival, CountsAgainWhenTheBlockThatHadConfirmedItIsDropped) {
  network.settle(node, confirming({rival}, funding(1, kRich, 1)));
  network.run(61s);
  network.drop_blocks(node, 1);
  expect_it_to_count_for_its_two_minutes();
}

TEST(Covered, EndsForARivalThatThePoolTurnsAwayIfItIsGenuineAndCouldBeConfirmed) {
  const auto survives = [](const Draft& rival) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, 1000));
    network.inject(node, {make(rival)});
    network.inject(node, {spend(1, 0)});
    EXPECT_EQ(node.pool.end(), 1);
    return covered(node, spend(1, 0));
  };
  EXPECT_FALSE(survives({.payer = 1, .amount = 5000, .fee = 300}));
  EXPECT_TRUE(survives({.signed_well = false, .payer = 1, .amount = 5000, .fee = 300}));
  EXPECT_TRUE(survives({.payer = 1, .fee = 299}));
  EXPECT_FALSE(survives({.expiry = kToday + 75, .payer = 1, .fee = 300}));
  EXPECT_TRUE(survives({.expiry = kToday + 76, .payer = 1, .fee = 300}));
  EXPECT_FALSE(survives({.expiry = kToday - 1, .payer = 1, .fee = 300}));
  EXPECT_TRUE(survives({.expiry = kToday - 2, .payer = 1, .fee = 300}));
}

TEST(Covered, EndsTwoLinksAwayFromARivalThatThePayerCanNoLongerAfford) {
  for (const bool rival_first : {false, true}) {
    TestNetwork network;
    TestNode& hub = network.add(chained());
    TestNode& shop = network.add(chained());
    network.dial(shop, hub);
    for (TestNode* node : {&hub, &shop}) network.settle(*node, funding(1, 1000));
    TestNode& holder = network.add(chained());
    network.settle(holder, funding(1, kRich));
    const auto rival = [](std::uint64_t amount) { return make({.payer = 1, .amount = amount, .fee = 300}); };
    network.inject(holder, {rival(5000), rival(6000)});
    if (!rival_first) network.inject(hub, {spend(1, 0)});
    network.dial(hub, holder);
    network.run(kSettle);
    if (rival_first) network.inject(hub, {spend(1, 0)});
    network.settle(hub, funding(2, 1000));
    network.run(kPromised);
    EXPECT_TRUE(shop.has(spend(1, 0)));
    EXPECT_FALSE(covered(shop, spend(1, 0)));
    EXPECT_EQ(shop.pool.end(), 2) << "one such rival is enough";
  }
}

TEST(Covered, IsAPaymentThatWasTurnedAwayUntilItsFundsCame) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, 500));
  network.inject(node, {spend(1, 0)});
  network.settle(node, funding(1, 1000));
  network.inject(node, {spend(1, 0)});
  EXPECT_TRUE(covered(node, spend(1, 0)));
}

TEST(Covered, NothingIsOnAnOpenLedger) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.settle(node, funding(1, kRich));
  network.inject(node, {spend(1, 0)});
  EXPECT_FALSE(covered(node, spend(1, 0)));
}

TEST(Covered, AnArrivalReadsNoMoreOfThePoolWhenItsPayerHasThousandsOfSpends) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(1, kRich));
  changes(node);
  const std::size_t before = node.pool.entries_read + node.pool.lookups;
  for (std::uint64_t nonce = 3000; nonce-- > 0;) network.inject(node, {sized(1, nonce, 163, 164)});
  EXPECT_LT(node.pool.entries_read + node.pool.lookups - before, 10 * 3000);
  EXPECT_EQ(changes(node).size(), 3000);
}

// Five public nodes in a line, with a shop at home at each end.
class Line {
 public:
  explicit Line(std::uint64_t seed = 0, Settings settings = {}) : network(seed) {
    for (int count = 0; count < 5; ++count) line.push_back(&network.add(chained(listening(settings))));
    for (std::size_t at = 1; at < line.size(); ++at) links.push_back(&network.dial(*line[at], *line[at - 1]));
    all = line;
    for (TestNode* end : {line.front(), line.back()}) {
      shops.push_back(all.emplace_back(&network.add(chained(home(settings)))));
      network.dial(*shops.back(), *end);
    }
    network.run(kSettle);
  }
  void settle_all(const Block& block) {
    for (TestNode* node : all) network.settle(*node, block);
  }
  void cut() {
    for (TestLink* link : links) network.hang_up(*link);
  }
  void heal() {
    for (std::size_t at = 1; at < line.size(); ++at) {
      if (!links[at - 1]->open) links[at - 1] = &network.dial(*line[at], *line[at - 1]);
    }
  }
  // Gives a run to each end of the line, and sees that it is covered there.
  void pay_both_ends(const std::vector<RawTx>& left, const std::vector<RawTx>& right) {
    network.inject(*line.front(), left);
    network.inject(*line.back(), right);
    rivals.insert(rivals.end(), {left.back(), right.back()});
    EXPECT_TRUE(covered(*line.front(), left.back()) && covered(*line.back(), right.back()));
  }
  bool no_rival_is_covered() const {
    return std::ranges::all_of(all, [&](const TestNode* node) {
      return std::ranges::none_of(rivals, [&](const RawTx& raw) { return covered(*node, raw); });
    });
  }
  bool rivals_are_found_out(Duration within = kPromised) {
    network.run(within);
    return no_rival_is_covered() && network.nobody_was_dropped();
  }

  TestNetwork network;
  std::vector<TestNode*> line, shops, all;
  std::vector<TestLink*> links;
  std::vector<RawTx> rivals;
};

class NoSilentRival : public ::testing::Test, public Line {};

std::vector<RawTx> then(std::vector<RawTx> run, const RawTx& last) {
  run.push_back(last);
  return run;
}

TEST_F(NoSilentRival, BehindAHundredThousandHigherNonces) {
  settle_all(funding(1, 8000));
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 100'000 * (at + 1), 10'000));
  network.run(60s);
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 10 + 10'000 * at, 10'000));
  pay_both_ends(spends(1, 0, 8), then(spends(1, 0, 7), spend(1, 7, 1)));
  EXPECT_TRUE(rivals_are_found_out(3s));
}

TEST_F(NoSilentRival, BehindAHundredThousandOtherSpendsOfLowerNonces) {
  settle_all(funding(1, kRich));
  pay_both_ends(spends(1, 0, 1500), then(spends(1, 0, 1499), spend(1, 1499, 1)));
  for (std::uint64_t variant = 2; variant < 102; ++variant)
    network.inject(*line[1 + variant % 3], spends(1, 400, 1000, variant));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, AtTheEndOfTheLongestRunThroughPoolsThatAreAtTheCap) {
  settle_all(funding(1, kRich));
  for (std::size_t at = 0; at < line.size(); ++at)
    network.inject(*line[at], spends(1, 10'000 * (at + 1), 1747));
  std::vector<RawTx> run;
  while (run.size() < 3215) run.push_back(sized(1, run.size(), 163, 164));
  pay_both_ends(then(run, sized(1, 3215, 163, 164, 0, kToday + 20)), then(run, sized(1, 3215, 163, 164)));
  EXPECT_TRUE(rivals_are_found_out());
  for (TestNode* node : all) EXPECT_TRUE(covered(*node, run.back()));
}

TEST_F(NoSilentRival, InARunThatIsLongerThanTheCapOnceABlockBringsItWithinTheCap) {
  settle_all(funding(1, kRich));
  network.inject(*line.front(), spends(1, 0, 2000));
  network.inject(*line.back(), then(spends(1, 0, 1999), spend(1, 1999, 1)));
  network.run(kSettle);
  for (TestNode* node : all) EXPECT_TRUE(covered(*node, spend(1, 1746)) && !covered(*node, spend(1, 1747)));
  settle_all(confirming(spends(1, 0, 1000), funding(1, kRich, 1000)));
  pay_both_ends(spends(1, 1700, 300), then(spends(1, 1700, 299), spend(1, 1999, 1)));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, OfAThousandAccountsAtOnce) {
  Block block;
  for (std::uint64_t payer = 1; payer <= 1000; ++payer) block.accounts.push_back({key(payer), {2000}});
  settle_all(block);
  for (std::uint64_t payer = 1; payer <= 1000; ++payer) {
    for (std::size_t at = 0; at < line.size(); ++at) network.inject(*line[at], spends(payer, 20 + 4 * at, 4));
    pay_both_ends(spends(payer, 0, 2), {spend(payer, 0), spend(payer, 1, 1)});
  }
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, WhenTheNodesBetweenHoldTwoOtherSpendsThatFitNoRun) {
  settle_all(funding(1, 2000));
  cut();
  for (TestNode* node : {line[1], line[2], line[3]})
    network.inject(*node, {sized(1, 1, 300, 2000, 2), sized(1, 1, 300, 2000, 3)});
  pay_both_ends(spends(1, 0, 2), {spend(1, 0), spend(1, 1, 1)});
  network.run(60s);
  for (std::size_t end = 0; end < 2; ++end) EXPECT_TRUE(covered(*shops[end], rivals[end]));
  settle_all(funding(1, 2000));  // so that every pool is reviewed
  heal();
  EXPECT_TRUE(rivals_are_found_out());
  settle_all(funding(1, 2000));
  EXPECT_TRUE(no_rival_is_covered()) << "a review sets aside no spend that is within reach";
}

TEST_F(NoSilentRival, WhenOneDearSpendWouldNotFitAfterTheOtherRun) {
  settle_all(funding(1, 3000));
  pay_both_ends({sized(1, 0, 300, 3000)}, spends(1, 0, 3));
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, WhenDecoysExpireAndTheLinksThatBroughtTheRivalsAreGone) {
  settle_all(funding(1, 2000));
  TestNode& middle = *line[2];
  cut();
  const Minute soon = network.now(middle).minute + 1;
  network.inject(middle, {sized(1, 0, 300, 1000, 2, soon), sized(1, 0, 300, 1000, 3, soon)});
  const auto strangers = network.scripts(middle, kInbound, 2);
  for (TestLink* stranger : strangers) network.say(*stranger, wire::Bodies{{spend(1, 0), spend(1, 0, 1)}});
  pay_both_ends({spend(1, 0)}, {spend(1, 0, 1)});
  heal();
  network.run(kSettle);
  for (TestLink* stranger : strangers) network.hang_up(*stranger);
  network.run(60s);
  EXPECT_TRUE(rivals_are_found_out());
}

TEST_F(NoSilentRival, WhenForgeriesInThePayersNameAwaitTheSameBlock) {
  TestNode& middle = *line[2];
  for (TestNode* node : all) {
    if (node != &middle) network.settle(*node, funding(1, 2000));
  }
  for (std::uint64_t memo = 0; memo < 4; ++memo) {
    const RawTx forged = make({.memo = memo, .signed_well = false, .payer = 1, .amount = 1700, .fee = 300});
    network.say(network.script(middle, kInbound), wire::Bodies{{forged}});
  }
  pay_both_ends(spends(1, 0, 2), {spend(1, 0), spend(1, 1, 1)});
  network.run(kSettle);
  ASSERT_FALSE(no_rival_is_covered());
  network.settle(middle, funding(1, 2000));
  network.run(kPromised);
  EXPECT_TRUE(no_rival_is_covered());
}

TEST_F(NoSilentRival, NorALateOneBehindAnotherPayersFlood) {
  for (const std::uint64_t payer : {1, 2}) settle_all(funding(payer, 1000));
  for (TestNode* node : line) network.inject(*node, spends(2, 0, 4));
  for (const std::uint64_t first : {10, 10'010}) network.inject(*line[2], spends(2, first, 10'000));
  network.run(5s);
  for (TestNode* node : line) network.inject(*node, spends(1, 10, 4));
  pay_both_ends({spend(1, 0)}, {spend(1, 0, 1)});
  EXPECT_TRUE(rivals_are_found_out(3s));
}

TEST_F(NoSilentRival, ThatWalletsHandedInAndOtherNoncesOvertookInTheirOwnPools) {
  settle_all(funding(1, 1000));
  rivals = {spend(1, 0), spend(1, 0, 1)};
  for (std::size_t end = 0; end < 2; ++end)
    ASSERT_EQ(answer(network, *shops[end], rivals[end]), "after-sync");
  for (TestNode* node : all) network.inject(*node, spends(1, 1, 10));
  EXPECT_TRUE(rivals_are_found_out());
  for (TestNode* node : all) EXPECT_TRUE(node->has(rivals));
}

class Overspender : public ::testing::Test, public Line {};

TEST_F(Overspender, GetsNoMoreOverALinkThanOnePoolMayHoldHoweverItOrdersItsNonces) {
  settle_all(funding(1, 1000));
  const std::size_t before = links[3]->back.bytes;
  for (std::uint64_t second = 1; second <= 60; ++second) {
    std::vector<RawTx> lower = spends(1, 60'000 - 1000 * second, 1000);
    std::ranges::reverse(lower);
    network.inject(*line.front(), lower);
    network.run(1s);
  }
  const std::size_t most = most_pending_bytes(1000, Settings().sender_cap);
  EXPECT_TRUE(shops.back()->has(spend(1, 0)));
  EXPECT_LT(links[3]->back.bytes - before, most + 60 * 100) << "100 bytes a second keep the link alive";
  for (TestNode* node : all) EXPECT_LE(node->pool.bytes(), most);
  EXPECT_EQ(shops.back()->signatures.checks, shops.back()->pool.count());
  EXPECT_TRUE(network.nobody_was_dropped());
}

class HonestPayer : public ::testing::Test, public Line {
 protected:
  bool covered_everywhere_within(Duration limit, const RawTx& raw) {
    const auto done = [&] {
      return std::ranges::all_of(all, [&](TestNode* node) { return covered(*node, raw); });
    };
    return network.run_until(done, limit);
  }
};

TEST_F(HonestPayer, IsCoveredEverywhereAfterABurstThroughTwoNodesThatSpendsAllItHas) {
  settle_all(funding(1, 20'000));
  for (std::uint64_t nonce = 20; nonce-- > 0;)
    ASSERT_EQ(answer(network, *shops[nonce % 2], spend(1, nonce)), "after-sync");
  EXPECT_TRUE(covered_everywhere_within(3s, spend(1, 19)));
}

TEST_F(HonestPayer, IsCoveredThoughStrangersPushItsPaymentsBackwardsAndHangUp) {
  settle_all(funding(1, 20'000));
  for (std::uint64_t nonce = 20; nonce-- > 0;) {
    network.inject(*line[nonce % line.size()], {spend(1, nonce)});
    network.run(100ms);
  }
  EXPECT_TRUE(covered_everywhere_within(3s, spend(1, 19)));
}

TEST_F(HonestPayer, ThatSkipsNoncesStillReachesEveryPoolWithBothSpendsOfOne) {
  settle_all(funding(1, 2000));
  const std::vector<RawTx> sent{spend(1, 1'000'000), spend(1, UINT64_MAX), spend(1, UINT64_MAX, 1)};
  for (std::size_t at = 0; at < sent.size(); ++at)
    ASSERT_EQ(answer(network, *line[2 * at], sent[at]), "after-sync");
  network.run(kPromised);
  for (TestNode* node : all) EXPECT_TRUE(node->has(sent) && !covered(*node, sent[0]));
}

// Cheats send anything to any node, among blocks, restarts, partitions and expiries.
class RandomCheats : public Line {
 public:
  static constexpr std::size_t kCap = 2500;
  static constexpr std::uint64_t kPayers = 3;

  explicit RandomCheats(std::uint64_t seed) : Line(seed, {.sender_cap = kCap}), dice_(seed) {
    for (std::uint64_t payer = 1; payer <= kPayers; ++payer) settle_all(funding(payer, 1000 + below(4000)));
  }

  void step() {
    const std::uint64_t payer = 1 + below(kPayers);
    const std::uint64_t choice = below(24);
    if (choice < 16) send(payer);
    if (choice == 16 || choice == 17) make_block(payer);
    if (choice == 18) network.hang_up(*links[below(links.size())]);
    if (choice == 19) heal();
    if (choice == 20) restart(1 + below(3));
    if (choice > 20) network.run(1ms * below(choice == 23 ? 8000 : 200));
    for (TestNode* node : all) check(*node);
  }

  // Returns how many payments are covered in the end.
  std::size_t finish() {
    heal();
    // An expiry can uncover a rival, which starts the clock again.
    network.run(60s - network.time().time_since_epoch() % 60s + 30s);
    for (TestNode* node : all) {
      check(*node);
      EXPECT_EQ(runs(*node, Doubts::kIgnored), runs(*all.front(), Doubts::kIgnored));
    }
    EXPECT_TRUE(std::ranges::none_of(links, [](const TestLink* link) { return link->dropped.has_value(); }));
    return runs(*all.front(), Doubts::kOfAllThatWasMade).size();
  }

 private:
  std::uint64_t below(std::uint64_t end) { return dice_() % end; }
  Account account(std::uint64_t payer) const { return Account::of(line[0]->ledger.account(key(payer))); }

  // Mostly it goes on with the run that one node has covered, so that rivals get to be covered.
  void send(std::uint64_t payer) {
    TestNode& node = *line[below(line.size())];
    std::uint64_t nonce = account(payer).next_nonce;
    for (const RawTx& raw : made_) nonce += Terms::of(raw).payer == key(payer) && covered(node, raw) ? 1 : 0;
    if (below(3) == 0) nonce += 1 + below(below(2) == 0 ? 4 : 1000);
    const std::size_t size = below(4) == 0 ? 163 + below(862) : 200;
    const std::uint64_t cost = size + 1 + (below(5) == 0 ? below(4000) : 0);
    const Minute expiry = network.now(node).minute + (below(4) == 0 ? 1 : 30);
    const RawTx& raw = made_.emplace_back(sized(payer, nonce, size, cost, made_.size(), expiry));
    below(4) == 0 ? void(network.submit(node, raw)) : network.inject(node, {raw});
    if (below(3) == 0) network.inject(*line[below(line.size())], {made_[below(made_.size())]});
  }

  void make_block(std::uint64_t payer) {
    Block block = funding(payer, below(5000), account(payer).next_nonce);
    for (const RawTx& raw : made_) {
      PolicyData& after = block.accounts[0].account;
      if (Terms::of(raw).payer != key(payer) || Terms::of(raw).nonce != after[1] || below(2) == 0) continue;
      block.confirmed.push_back(raw.id());
      ++after[1];
    }
    for (TestNode* node : all) {
      network.settle(*node, block);
      network.run(1ms * below(100));
    }
  }

  void restart(std::size_t at) { network.restart(*line[at]); }

  // The test can't tell which of the declined spends a node has heard of, so it bounds the answer both ways.
  enum class Doubts : std::uint8_t { kIgnored, kOfItsPool, kOfAllThatWasMade };

  bool in_doubt(const TestNode& node, const RawTx& raw, Doubts doubts) const {
    const Header& spend = raw.header();
    const Minute now = network.now(node).minute;
    const auto is_rival = [&](const RawTx& other) {
      return other.id() != spend.id && other.header().sender == spend.sender &&
             other.header().conflict_key == spend.conflict_key &&
             (doubts == Doubts::kOfItsPool ? node.has(other) : other.header().expiry + 3 > now);
    };
    // A node notices a new minute within a moment.
    const Minute least_life = doubts == Doubts::kOfItsPool ? 2 : 3;
    return doubts != Doubts::kIgnored &&
           (spend.expiry < now + least_life || std::ranges::any_of(made_, is_rival));
  }

  // The payments that end a run: one open spend of each nonce, within the payer's limits.
  std::set<TxId> runs(const TestNode& node, Doubts doubts) const {
    std::multimap<std::pair<PublicKey, std::uint64_t>, RawTx> open;
    for (const RawTx& raw : made_) {
      const bool affordable =
          Terms::of(raw).cost <= Account::of(node.ledger.account(Terms::of(raw).payer)).balance;
      if (fate(node, raw) == Fate::kOpen && affordable)
        open.emplace(std::pair(Terms::of(raw).payer, Terms::of(raw).nonce), raw);
    }
    std::set<TxId> ids;
    for (std::uint64_t payer = 1; payer <= kPayers; ++payer) {
      const Account held = Account::of(node.ledger.account(key(payer)));
      std::uint64_t cost = 0;
      std::size_t bytes = 0;
      for (std::pair at(key(payer), held.next_nonce); open.count(at) == 1; ++at.second) {
        const RawTx& raw = open.find(at)->second;
        if ((cost += Terms::of(raw).cost) > held.balance || (bytes += raw.size()) > kCap) break;
        if (in_doubt(node, raw, doubts)) break;
        ids.insert(raw.id());
      }
    }
    return ids;
  }

  // A reader that looks only at the entries that are named must know what is covered.
  void check(TestNode& node) {
    std::set<TxId> actual;
    std::set<TxId>& told = told_[&node];
    for (const Position position : changes(node)) {
      if (const auto raw = node.pool.body(position))
        covered(node, *raw) ? void(told.insert(raw->id())) : void(told.erase(raw->id()));
    }
    for (const RawTx& raw : made_) {
      if (is_settled(fate(node, raw).value_or(Fate::kReplaced))) told.erase(raw.id());
      if (covered(node, raw)) actual.insert(raw.id());
    }
    EXPECT_EQ(told, actual);
    EXPECT_TRUE(std::ranges::includes(runs(node, Doubts::kOfItsPool), actual));
    EXPECT_TRUE(std::ranges::includes(actual, runs(node, Doubts::kOfAllThatWasMade)));
    std::size_t bound = 0;
    for (std::uint64_t payer = 1; payer <= kPayers; ++payer)
      bound += most_pending_bytes(Account::of(node.ledger.account(key(payer))).balance, kCap);
    EXPECT_LE(node.pool.bytes(), bound);
  }

  std::mt19937_64 dice_;
  std::vector<RawTx> made_;
  std::map<const TestNode*, std::set<TxId>> told_;
};

// If all nodes agree on the runs, no two covered payments can be rivals.
TEST(RandomCheats, LeaveAllNodesAgreeingOnTheRunsAndCoveringWhatTheDefinitionAllows) {
  std::size_t covered_in_all = 0;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomCheats cheats(seed);
    for (int step = 0; step < 80 && !HasFailure(); ++step) cheats.step();
    covered_in_all += cheats.finish();
  }
  EXPECT_GT(covered_in_all, 40);
}

}  // namespace
}  // namespace larkspur::testing
