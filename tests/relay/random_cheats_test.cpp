// Random cheats, held against the definition of `covered`.
#include <random>

#include "chain/pending_spends.hpp"
#include "tests/chain/most_pending_bytes.hpp"
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

// Cheats send anything to any node, among blocks, restarts, partitions and expiries.
class RandomCheats : public LineOfNodes {
 public:
  static constexpr std::size_t kCap = 2500;
  static constexpr std::uint64_t kPayers = 3;

  explicit RandomCheats(std::uint64_t seed) : LineOfNodes(seed, {.sender_cap = kCap}), dice_(seed) {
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
