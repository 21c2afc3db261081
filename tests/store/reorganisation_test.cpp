#include <gmock/gmock.h>

#include "larkspur/relay.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

constexpr std::int64_t kMinuteMs = 60'000;

BlockHash hash_of(std::uint64_t number) { return TxId::of(bytes_of(number)).bytes; }

// The step that has been posted. False if the disk fails.
bool play(RunningPool& node, Relay& relay) {
  EXPECT_TRUE(eventually([&] {
    const auto [undone, taken] = node.ledger.poll(/*fates_are_right=*/true);
    if (undone) relay.unsettle({}, *undone);
    if (taken) relay.settle({}, *taken);
    return node.chain.outcome || node.alarm.raised();
  }));
  return node.chain.outcome && *node.chain.outcome;
}

// A chain that keeps every block of its present branch, and works all else out from them each time.
struct NaiveChain {
  Account account(const PublicKey& key) const {
    Account found;
    for (const TestBlock& block : blocks) {
      for (const AccountUpdate& update : block.accounts)
        found = update.key == key ? Account::of(update.account) : found;
    }
    return found;
  }
  Fate fate(const Transaction& payment) const {
    for (const TestBlock& block : blocks) {
      if (std::ranges::count(block.confirmed, payment.id()) > 0) return Fate::kConfirmed;
    }
    return payment.conflict_key() < account(payment.sender()).next_nonce ? Fate::kReplaced : Fate::kOpen;
  }

  std::vector<TestBlock> blocks;
};

// The real relay, pool and ledger, through lives that end in a power cut.
class ReorganisationModel : public testing::TestWithParam<int> {
 protected:
  static constexpr std::uint64_t kPayers = 4, kNonces = 30, kSpends = 3;
  static constexpr Minute kExpiry = 100'000;

  // The pool holds two spends of each nonce. The chain may confirm the third, which the node never sees.
  ReorganisationModel() {
    RunningPool node(folder_, 100'000);
    for (std::uint64_t serial = 0; serial < kPayers * kNonces * kSpends; ++serial) {
      payments_.push_back(make({.serial = serial,
                                .expiry = kExpiry,
                                .nonce = serial / kSpends % kNonces,
                                .payer = static_cast<std::uint8_t>(serial / kSpends / kNonces)}));
      if (serial % kSpends != 0) node.pool.append(payments_.back(), false);
    }
  }

  // Returns once the disk has failed, or after some blocks.
  void live() {
    folder_.sync();  // as opening the data folder does
    RunningPool node(folder_, 100'000);
    const bool is_old = node.ledger.chain_head().hash == tip_;
    chain_ = is_old ? possible_.front() : possible_.back();
    note(node);
    expect_agreement(node, /*replaced_may_be_open=*/true);
    Relay relay({}, settings_, node.pool, signatures_, {}, {}, node.ledger);
    for (int step = 0; step < 6 && !HasFailure(); ++step) {
      expect_agreement(node, /*replaced_may_be_open=*/false);
      node.wall_ms = minute_ * kMinuteMs;
      minute_ += static_cast<Minute>(random_() % 5);
      if (!post(node, relay)) return;
    }
  }

  bool post(RunningPool& node, Relay& relay) {
    if (random_() % 3 == 0)
      chain_.blocks.resize(chain_.blocks.size() - random_() % (std::min(chain_.blocks.size(), 5UL) + 1));
    const std::uint64_t parent = chain_.blocks.size();
    const TestBlock block = next_block();
    chain_.blocks.push_back(block);
    possible_.push_back(chain_);

    node.chain.post(node.ledger, block, parent, minute_);
    if (!play(node, relay)) return false;
    note(node);
    return true;
  }

  void note(const RunningPool& node) {
    possible_ = {chain_};
    tip_ = node.ledger.chain_head().hash;
  }

  TestBlock next_block() {
    TestBlock block{.height = chain_.blocks.size() + 1, .branch = static_cast<std::uint8_t>(random_())};
    for (std::uint64_t payer = 0; payer < kPayers; ++payer) {
      const PublicKey key = payments_[payer * kNonces * kSpends].sender();
      const std::uint64_t nonce = chain_.account(key).next_nonce + random_() % 2;
      if (nonce >= kNonces || random_() % 2 == 0) continue;
      block.confirmed.push_back(payments_[(payer * kNonces + nonce) * kSpends + random_() % kSpends].id());
      block.accounts.push_back({key, {random_(), nonce + 1}});
    }
    return block;
  }

  void expect_agreement(const RunningPool& node, bool replaced_may_be_open) const {
    ASSERT_EQ(node.ledger.height(), chain_.blocks.size());
    std::size_t open = 0;
    for (const Transaction& payment : payments_) {
      ASSERT_EQ(Account::of(node.ledger.account(payment.sender())), chain_.account(payment.sender()));
      const Fate expected = chain_.fate(payment);
      if (const auto position = node.pool.find(payment.id())) {
        const Fate found = entry_at(node.pool, *position).fate;
        open += found == Fate::kOpen ? 1 : 0;
        if (!replaced_may_be_open || expected != Fate::kReplaced || found != Fate::kOpen) {
          ASSERT_EQ(found, expected);
        }
        ASSERT_TRUE(expected == Fate::kConfirmed || !node.ledger.confirmed(payment.id()));
      } else {
        ASSERT_EQ(node.ledger.confirmed(payment.id()), expected == Fate::kConfirmed);
      }
    }
    EXPECT_EQ(node.pool.count(), open);
    EXPECT_EQ(node.pool.end(), kPayers * kNonces * (kSpends - 1));
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  FragileFolder folder_;

 private:
  Settings settings_;
  LarkspurChain signatures_;
  std::vector<Transaction> payments_;
  NaiveChain chain_;
  std::vector<NaiveChain> possible_{1};  // after a crash now
  BlockHash tip_{};                      // of the first of those
  Minute minute_ = 0;
};

TEST_P(ReorganisationModel, AccountsAndFatesAgreeWithANaiveChainWhereverThePowerFails) {
  for (int life = 0; life < 60 && !HasFailure(); ++life) {
    SCOPED_TRACE(life);
    folder_.fail_after(random_() % 60);
    try {
      live();
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed") << "a crash must never look like damage";
    }
    if (random_() % 4 != 0) folder_.lose_power(random_);
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, ReorganisationModel, testing::Range(0, 12));

class Branches : public testing::Test {
 protected:
  void restart() {
    node.reset();
    node.emplace(folder);
  }

  FragileFolder folder;
  std::optional<RunningPool> node{folder};
};

TEST_F(Branches, ABlockOnTheMinuteReplacesNoPaymentThatItConfirms) {
  const Transaction sale = make({.serial = 1, .expiry = 10, .nonce = 0});
  ASSERT_TRUE(node->take({.height = 1, .accounts = {{sale.sender(), {1'000'000, 0}}}}));
  node->pool.append(sale, false);
  Settings settings;
  settings.chain_ledger = true;
  Relay relay({}, settings, node->pool, larkspur_chain(), {}, {}, node->ledger);
  node->chain.post(node->ledger, {2, {sale.id()}, {{sale.sender(), {9, 1}}}}, 1, 0);
  ASSERT_TRUE(eventually([&] {
    if (const auto taken = node->ledger.poll(true).taken) relay.settle({.minute = 9}, *taken);
    EXPECT_NE(entry_at(node->pool, 0).fate, Fate::kReplaced);
    return node->chain.outcome.has_value();
  }));
  EXPECT_TRUE(node->pool.has_confirmed(sale.id().fingerprint()));
}

TEST_F(Branches, DroppedBlocksTakeNoDisk) {
  ASSERT_TRUE(node->take({1}));
  std::array<std::size_t, 2> most{};
  for (std::uint64_t branch = 0; branch < 400; ++branch) {
    ASSERT_TRUE(node->take({2, {make({branch}).id()}, {{PublicKey{}, {branch, 1}}}}, 1));
    most.at(branch / 200) = std::max(most.at(branch / 200), folder.total_size());
  }
  EXPECT_LT(most[1], most[0] * 11 / 10);
}

TEST_F(Branches, ALargeRollbackComesInPiecesOnceTheNewAccountsShow) {
  TestBlock large{1};
  for (std::uint64_t number = 1; number <= 2 * DurableLedger::kLookupsAtOnce; ++number) {
    large.accounts.push_back({hash_of(number), {number, 1}});
    if (number <= 3 * Playback::kPieceSize) large.confirmed.push_back(make({number}).id());
  }
  ASSERT_TRUE(node->take(large));
  DurableLedger& ledger = node->ledger;
  node->chain.post(ledger, {1}, 0, 0);
  std::size_t unconfirmed = 0;
  ASSERT_TRUE(eventually([&] {
    while (const auto piece = ledger.poll(true).undone) {
      EXPECT_LE(piece->accounts.size() + piece->unconfirmed.size(), Playback::kPieceSize);
      EXPECT_EQ(ledger.account(large.accounts.back().key), PolicyData{});
      unconfirmed += piece->unconfirmed.size();
    }
    return node->chain.outcome.has_value();
  }));
  EXPECT_EQ(unconfirmed, large.confirmed.size());
  EXPECT_EQ(ledger.strays().size(), 0U);
}

TEST_F(Branches, ARivalIsOpenAgainThoughOnlyAnExpiredSpendShowsThatTheDroppedBlockReplacedIt) {
  const Transaction winner = make({.serial = 1, .expiry = 10, .nonce = 0});
  const Transaction loser = make({.serial = 2, .expiry = 60, .nonce = 0});
  for (const Transaction& spend : {winner, loser}) node->pool.append(spend, false);
  const Settings settings;
  Relay relay({}, settings, node->pool, larkspur_chain(), {}, {}, node->ledger);
  node->chain.post(node->ledger, {1, {winner.id()}}, 0, 0);
  ASSERT_TRUE(play(*node, relay));
  ASSERT_EQ(node->pool.history(loser.id()).fate, Fate::kReplaced);
  node->pool.expire(10);
  node->chain.post(node->ledger, {1}, 0, 0);
  ASSERT_TRUE(play(*node, relay));
  EXPECT_EQ(node->pool.history(loser.id()).fate, Fate::kOpen);
}

TEST_F(Branches, APaymentThatHasLeftThePoolIsNoLongerConfirmedOnceItsBlockIsDropped) {
  const Transaction expired = make({.serial = 1, .expiry = 10});
  const Transaction aside = make({.serial = 2, .expiry = 20});
  for (const Transaction& payment : {expired, aside}) node->pool.append(payment, false);
  ASSERT_TRUE(node->take({1, {expired.id(), aside.id()}}));
  node->pool.expire(10);
  node->pool.set_aside(20);
  ASSERT_EQ(node->ledger.verdict(expired.header()).kind, LedgerVerdict::Kind::kConfirmed);
  ASSERT_TRUE(node->take({1}, 0));
  ASSERT_TRUE(node->pool.bring_back(10));
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(node->ledger.verdict(expired.header()).kind, LedgerVerdict::Kind::kUnspent);
    EXPECT_EQ(node->pool.history(aside.id()).fate, Fate::kOpen);
    EXPECT_EQ(node->pool.count(), 1U);
  }
}

}  // namespace
}  // namespace larkspur::store
