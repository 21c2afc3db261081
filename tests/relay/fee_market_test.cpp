// The best block, the histogram and pending accounts, against a model that reads the whole pool each time.
#include <random>

#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

std::map<Position, Terms> open_terms(const TestNode& node) {
  std::map<Position, Terms> open;
  scan(node.pool, node.pool.begin(), node.pool.end(), [&](Position position, const PoolEntry& entry) {
    if (entry.fate == Fate::kOpen) open.emplace(position, Terms::of(node.pool.body(position).value()));
    return true;
  });
  return open;
}

std::vector<Position> naive_best(const TestNode& node, std::size_t room, Minute expired) {
  const auto open = open_terms(node);
  std::map<PublicKey, Account> accounts;
  for (const auto& [position, terms] : open)
    accounts[terms.payer] = Account::of(node.ledger.account(terms.payer));
  for (std::vector<Position> block;;) {
    const std::pair<const Position, Terms>* best = nullptr;
    for (const auto& each : open) {
      const Terms& terms = each.second;
      const Account& payer = accounts[terms.payer];
      if (terms.nonce != payer.next_nonce || terms.size > room || terms.expiry <= expired ||
          (node.settings.chain_ledger && terms.cost > payer.balance))
        continue;
      if (best == nullptr || terms.fee * best->second.size > best->second.fee * terms.size) best = &each;
    }
    if (best == nullptr) return block;
    Account& payer = accounts[best->second.payer];
    payer = {payer.balance - best->second.cost, payer.next_nonce + 1};
    room -= best->second.size;
    block.push_back(best->first);
  }
}

// Payments with gaps, rivals and too little money; blocks that take the best or not; forks, expiry, restarts.
class RandomMarket : public ::testing::TestWithParam<unsigned> {
 protected:
  static constexpr std::uint64_t kPayers = 40;

  RandomMarket() {
    for (std::uint64_t payer = 0; payer < kPayers; ++payer)
      network.settle(node, funding(payer, payer % 2 == 0 ? kRich : below(30'000)));
  }
  std::uint64_t below(std::uint64_t end) { return random() % end; }
  const AccountPolicy& policy() const { return AccountPolicy::of(node.relay->policy()); }

  void pay() {
    const std::uint64_t payer = below(kPayers);
    const std::size_t size = below(3) == 0 ? 300 : 171 + below(850);
    const RawTx raw = make({.nonce = policy().account(key(payer)).next_nonce + below(4),
                            .expiry = network.now(node).minute + 2 + static_cast<Minute>(below(4)),
                            .memo = random(),
                            .size = size,
                            .payer = payer,
                            .amount = 1 + below(3000),
                            .fee = size * (1 + below(below(9) == 0 ? 400 : 5)) + below(2) * below(size)});
    if (node.pool.conflicts(raw.header()).size() < 2) network.inject(node, {raw});
  }
  void make_block() {
    std::map<PublicKey, Account> changed;
    Block block;
    const auto best = policy().best(below(6000));
    for (const Position position : best.value()) {
      const RawTx raw = node.pool.body(position).value();
      Account& payer =
          changed.try_emplace(raw.header().sender, policy().account(raw.header().sender)).first->second;
      payer = {payer.balance - Terms::of(raw).cost, payer.next_nonce + 1};
      block.confirmed.push_back(raw.id());
    }
    const PublicKey other = key(2 * below(kPayers / 2) + 1);
    changed.try_emplace(other, Account{below(30'000), policy().account(other).next_nonce + below(2)});
    for (const auto& [payer, account] : changed) block.accounts.push_back({payer, account});
    network.settle(node, block);
  }
  void check_histogram_and_accounts() {
    std::map<FeeBand, std::int64_t> bytes;
    std::map<PublicKey, std::map<std::uint64_t, std::uint64_t>> dearest;
    for (const auto& [position, terms] : open_terms(node)) {
      // One that is set aside may be open only so that peers are shown it.
      if (!policy().counts_against(terms.payer, position)) continue;
      bytes[band_of(terms.fee / terms.size)] += terms.size;
      dearest[terms.payer][terms.nonce] = std::max(dearest[terms.payer][terms.nonce], terms.cost);
    }
    for (FeeBand band = 0; band < band_of(1000); ++band)
      ASSERT_EQ(policy().market().histogram()[band], bytes[band]);
    for (const auto& [payer, costs] : dearest) {
      Account expected = policy().account(payer);
      while (costs.contains(expected.next_nonce)) ++expected.next_nonce;
      for (const auto& [nonce, cost] : costs) expected.balance -= std::min(expected.balance, cost);
      ASSERT_EQ(Account::of(policy().pending_account(payer, {})), expected);
      ASSERT_EQ(policy().pending_account(payer, {.before = 0}), node.ledger.account(payer));
    }
  }

  std::mt19937_64 random{GetParam()};
  TestNetwork network;
  TestNode& node = network.add(GetParam() % 3 == 0 ? listening() : chained());
};

TEST_P(RandomMarket, AgreesWithAModelThatSortsTheWholePool) {
  std::size_t longest = 0;
  for (int step = 0; step < 150; ++step) {
    for (std::uint64_t count = below(12); count > 0; --count) pay();
    const std::uint64_t event = below(20);
    if (event < 4) make_block();
    if (event == 4 && node.ledger.height() > kPayers) network.drop_blocks(node, 1);
    if (event == 5) network.run(17'400ms);  // never just to a second at which the answer changes
    if (event == 6) network.restart(node);
    ASSERT_TRUE(network.run_until([&] { return !policy().has_work(); }, 1s));
    const Now now = network.now(node);
    for (const std::size_t room : {below(1200), below(10'000), std::size_t{1} << 20}) {
      const auto expected = naive_best(node, room, now.minute + (now.rest_of_minute() <= 10s ? 1 : 0));
      ASSERT_EQ(policy().best(room), expected) << "step " << step << ", room " << room;
      longest = std::max(longest, expected.size());
    }
    ASSERT_NO_FATAL_FAILURE(check_histogram_and_accounts()) << "step " << step;
  }
  EXPECT_GT(longest, 20);
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomMarket, ::testing::Range(0U, 12U));

TEST(FeeMarket, PaymentsThatNoBlockCouldTakeDoNotRaiseTheSuggestion) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  const FeeMarket& market = AccountPolicy::of(node.relay->policy()).market();
  network.settle(node, funding(1, kRich));
  for (std::uint64_t nonce = 1; nonce < 500; ++nonce)
    network.inject(node, {make({.nonce = nonce, .payer = 1, .fee = 27'000})});
  EXPECT_EQ(market.suggested(), 0);
  network.inject(node, {make({.nonce = 0, .payer = 1, .fee = 600})});
  EXPECT_EQ(market.suggested(), 3);
  network.inject(node, {make({.nonce = 0, .payer = 1, .fee = 27'000})});
  EXPECT_EQ(market.suggested(), 91);
}

TEST(FeeMarket, NothingIsAnsweredFromAPoolThatTheClockHasHalfBroughtBack) {
  TestNetwork network;
  Settings settings = chained();
  settings.reviewed_at_once = 100;
  TestNode& node = network.add(settings);
  network.settle(node, funding(1, kRich));
  network.inject(node, spends(1, 0, 200));
  Policy& policy = node.relay->policy();
  policy.reload();
  while (!policy.survey()) policy.work();
  EXPECT_EQ(policy.best(1 << 20).value().size(), 200);
}

TEST(FeeMarket, AnOpenLedgerMakesItsIndexInStepsWhenItIsFirstAsked) {
  TestNetwork network;
  Settings settings = listening();
  settings.reviewed_at_once = 100;
  Policy& policy = network.add(settings, payments(0, 50)).relay->policy();
  int steps = 1;
  while (!policy.survey()) ++steps;
  EXPECT_GT(steps, 5);
  EXPECT_EQ(policy.best(1 << 20).value().size(), 50);
}

}  // namespace
}  // namespace larkspur::testing
