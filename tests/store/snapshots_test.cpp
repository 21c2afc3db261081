// What a step that skips blocks may and may not settle, with the real relay over the pool and the ledger.
#include <gmock/gmock.h>

#include "larkspur/relay.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

// A node whose pool holds a sale with nonce 0, and whose block 1 has funded the payer.
class Snapshots : public testing::Test {
 protected:
  static constexpr Minute kStart = 1000;
  static constexpr std::uint64_t kBalance = 1'000'000;

  Snapshots() {
    settings.chain_ledger = true;
    restart();
    EXPECT_TRUE(post({.height = 1, .accounts = {payer_at(0)}}));
    hold(sale);
  }

  AccountUpdate payer_at(std::uint64_t next_nonce) const { return {sale.sender(), {kBalance, next_nonce}}; }
  TestBlock snapshot(std::uint64_t since, std::vector<TxId> ids = {}) const {
    return {.height = 50, .confirmed = std::move(ids), .accounts = {payer_at(1)}, .since = since};
  }

  void restart() {
    relay.reset();
    node.reset();
    node.emplace(folder, 100'000, SIZE_MAX, SIZE_MAX, minute);
    relay.emplace(now(), settings, node->pool, larkspur_chain(), RandomSeed{}, Recovered{}, node->ledger);
  }
  // The relay learns of it at a start.
  void hold(const Transaction& payment) {
    node->pool.append(payment, false);
    restart();
  }
  Now now() const { return {.minute = minute}; }
  // As the node does it. False if the block is refused, or the disk fails.
  bool post(const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    node->chain.post(node->ledger, block, after, minute);
    eventually([&] {
      const auto [undone, taken] = node->ledger.poll(/*fates_are_right=*/true);
      if (undone) relay->unsettle(now(), *undone);
      if (taken) relay->settle(now(), *taken);
      return node->alarm.raised() || node->chain.outcome;
    });
    return node->chain.outcome && *node->chain.outcome;
  }
  Fate fate(const Transaction& payment) const { return node->pool.history(payment.id()).fate; }

  const Transaction sale = make({.serial = 1, .expiry = kStart + 30, .nonce = 0, .fee = 300});
  const Transaction rival = make({.serial = 2, .expiry = kStart + 30, .nonce = 0, .fee = 300});
  const Transaction next = make({.serial = 3, .expiry = kStart + 30, .nonce = 1, .fee = 300});
  Minute minute = kStart;
  Settings settings;
  FragileFolder folder;
  std::optional<RunningPool> node;
  std::optional<Relay> relay;
};

TEST_F(Snapshots, OneThatReachesBackToTheLedgerReplacesWhatItDoesNotList) {
  ASSERT_TRUE(post(snapshot(/*since=*/1)));
  EXPECT_EQ(fate(sale), Fate::kReplaced);
}

TEST_F(Snapshots, OneThatBeginsAboveTheLedgerGivesNoVerdictThroughLaterBlocksAndRestarts) {
  hold(next);
  ASSERT_TRUE(post(snapshot(/*since=*/2)));
  for (int life = 0; life < 2; ++life, restart()) {
    ASSERT_TRUE(post({.height = node->ledger.height() + 1, .accounts = {payer_at(1)}}));
    EXPECT_EQ(fate(sale), Fate::kDeferred);
    EXPECT_FALSE(relay->policy().covered(sale.id()));
    EXPECT_TRUE(relay->policy().covered(next.id()));
  }
  ASSERT_TRUE(
      post({.height = 53, .confirmed = {make({.serial = 4, .nonce = 1}).id()}, .accounts = {payer_at(2)}}));
  EXPECT_EQ(fate(sale), Fate::kDeferred);
  EXPECT_EQ(fate(next), Fate::kReplaced) << "a complete block spent this nonce";
}

TEST_F(Snapshots, AConfirmedRivalGivesTheVerdictThatAnIncompleteOneDoesNot) {
  ASSERT_TRUE(post(snapshot(/*since=*/40, {rival.id()})));
  for (int life = 0; life < 2; ++life, restart()) EXPECT_EQ(fate(sale), Fate::kReplaced);
}

TEST_F(Snapshots, AForkThatDropsAnIncompleteOneOpensThePaymentAgain) {
  ASSERT_TRUE(post(snapshot(/*since=*/40)));
  ASSERT_TRUE(post({.height = 2}, 1));
  EXPECT_TRUE(relay->policy().covered(sale.id()));
  ASSERT_TRUE(post({.height = 3, .accounts = {payer_at(1)}}));
  EXPECT_EQ(fate(sale), Fate::kReplaced);
}

TEST_F(Snapshots, ABlockThatFailsThePaymentReplacesItUntilThatIsDropped) {
  ASSERT_TRUE(post({.height = 2, .accounts = {payer_at(1)}, .failed = {sale.id()}}));
  for (int life = 0; life < 2; ++life, restart()) EXPECT_EQ(fate(sale), Fate::kReplaced);
  ASSERT_TRUE(post({.height = 2}, 1));
  EXPECT_EQ(fate(sale), Fate::kOpen);
}

}  // namespace
}  // namespace larkspur::store
