// What a snapshot may and may not settle, and its parts, with the real relay over the pool and the ledger.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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
    EXPECT_TRUE(post({.height = 1, .accounts = {payer_at(0)}, .hash = BlockHash{1}}));
    hold(sale);
  }

  AccountUpdate payer_at(std::uint64_t next_nonce) const { return {sale.sender(), {kBalance, next_nonce}}; }
  Block snapshot(std::uint64_t since, std::vector<TxId> ids = {}) const {
    return {.height = 50,
            .confirmed = std::move(ids),
            .accounts = {payer_at(1)},
            .hash = BlockHash{50},
            .parent = BlockHash{1},
            .since = since};
  }
  static Block first_part(Block whole, std::vector<TxId> ids) {
    whole.confirmed = std::move(ids);
    whole.accounts.clear();
    whole.partial = true;
    return whole;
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
  bool post(const Block& block) {
    DurableLedger& ledger = node->ledger;
    const Placement placement = ledger.place(block);
    if (placement.kind != Placement::Kind::kNew) return placement.kind == Placement::Kind::kRepeat;
    if (block.partial) {
      ledger.save_part(block);
    } else {
      placement.after == ledger.height() ? ledger.save(block) : ledger.reorganise(placement.after, block);
    }
    eventually([&] {
      if (const auto undone = ledger.take_undone()) relay->unsettle(now(), *undone);
      if (const auto taken = ledger.take_piece()) relay->settle(now(), *taken);
      return node->alarm.raised() || (!ledger.busy() && ledger.writes_done() == ledger.writes_begun());
    });
    return !node->alarm.raised();
  }
  void post_empty_blocks(std::size_t count) {
    for (; count > 0; --count) ASSERT_TRUE(post({.height = node->ledger.height() + 1}));
  }
  // The pool's disk then has the minute.
  void run_to(Minute later) {
    minute = later;
    node->pool.expire(minute);
    restart();
    node->pool.expire(minute);
  }
  Fate fate(const Transaction& payment) const { return node->pool.history(payment.id()).fate; }
  std::size_t part_files() {
    return std::ranges::count_if(folder.list(),
                                 [](const auto& name) { return name.starts_with("ledger-part"); });
  }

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
  EXPECT_EQ(node->ledger.last_incomplete().height, 0U);
}

TEST_F(Snapshots, OneThatBeginsAboveTheLedgerGivesNoVerdictThroughLaterBlocksAndRestarts) {
  hold(next);
  ASSERT_TRUE(post(snapshot(/*since=*/2)));
  for (int life = 0; life < 2; ++life, restart()) {
    ASSERT_TRUE(post({.height = node->ledger.height() + 1, .accounts = {payer_at(1)}}));
    EXPECT_EQ(fate(sale), Fate::kDeferred);
    EXPECT_FALSE(relay->policy().covered(sale.id()));
    EXPECT_TRUE(relay->policy().covered(next.id()));
    EXPECT_EQ(node->ledger.last_incomplete().height, 50U);
  }
  ASSERT_TRUE(post({.height = 53, .accounts = {payer_at(2)}}));
  EXPECT_EQ(fate(sale), Fate::kDeferred);
  EXPECT_EQ(fate(next), Fate::kReplaced) << "a complete block spent this nonce";
}

TEST_F(Snapshots, AConfirmedRivalGivesTheVerdictThatAnIncompleteOneDoesNot) {
  ASSERT_TRUE(post(snapshot(/*since=*/40, {rival.id()})));
  EXPECT_EQ(fate(sale), Fate::kDeferred);
  hold(rival);
  EXPECT_EQ(fate(sale), Fate::kReplaced);
}

TEST_F(Snapshots, ALaterOneMayListThePaymentAfterAll) {
  ASSERT_TRUE(post(snapshot(/*since=*/40)));
  ASSERT_TRUE(post({.height = 60, .confirmed = {sale.id()}, .parent = BlockHash{50}, .since = 0}));
  EXPECT_EQ(fate(sale), Fate::kConfirmed);
}

TEST_F(Snapshots, AVerdictThatRestsOnALaterOneGoesWithIt) {
  hold(rival);
  ASSERT_TRUE(post(snapshot(/*since=*/40)));
  ASSERT_TRUE(post(
      {.height = 60, .confirmed = {rival.id()}, .hash = BlockHash{60}, .parent = BlockHash{50}, .since = 0}));
  ASSERT_EQ(fate(sale), Fate::kReplaced);
  ASSERT_TRUE(post({.height = 51, .hash = BlockHash{51}, .parent = BlockHash{50}}));
  EXPECT_EQ(fate(sale), Fate::kDeferred);
  EXPECT_EQ(fate(rival), Fate::kDeferred);
}

TEST_F(Snapshots, AnExpiredPaymentThatADroppedOneListedAgainHasItsOwnBlocksHeight) {
  ASSERT_TRUE(post({.height = 2, .confirmed = {sale.id()}, .accounts = {payer_at(1)}, .hash = BlockHash{2}}));
  run_to(sale.expiry());
  ASSERT_TRUE(post({.height = 60, .confirmed = {sale.id()}, .hash = BlockHash{60}, .since = 0}));
  ASSERT_TRUE(post({.height = 3, .hash = BlockHash{3}, .parent = BlockHash{2}}));
  EXPECT_EQ(node->ledger.height_of(sale.id()), 2U);
}

TEST_F(Snapshots, AForkThatDropsAnIncompleteOneOpensThePaymentAgain) {
  ASSERT_TRUE(post(snapshot(/*since=*/40)));
  ASSERT_TRUE(post({.height = 2, .hash = BlockHash{2}, .parent = BlockHash{1}}));
  EXPECT_TRUE(relay->policy().covered(sale.id()));
  EXPECT_EQ(node->ledger.last_incomplete().height, 0U);
  ASSERT_TRUE(post({.height = 3, .accounts = {payer_at(1)}}));
  EXPECT_EQ(fate(sale), Fate::kReplaced);
}

TEST_F(Snapshots, AnIncompleteOneIsKeptForALivePaymentThoughItCameUnderASlowClock) {
  node.value().wall_ms = 0;
  node->pool.expire(0);
  ASSERT_TRUE(post(snapshot(/*since=*/40)));
  ASSERT_EQ(node->pool.minute(), 0U);
  for (int life = 0; life < 3; ++life) {
    run_to(minute + DurableLedger::kGenerationMinutes);
    post_empty_blocks(DurableLedger::kLeastDepth + 1);
  }
  restart();
  EXPECT_EQ(fate(sale), Fate::kDeferred);
}

TEST_F(Snapshots, PartsShowNothingUntilTheLastAndThenCountAsOneBlock) {
  ASSERT_TRUE(post(first_part(snapshot(1), {sale.id()})));
  EXPECT_EQ(node->ledger.height(), 1U);
  EXPECT_EQ(fate(sale), Fate::kOpen);
  ASSERT_TRUE(post(snapshot(1)));
  EXPECT_EQ(fate(sale), Fate::kConfirmed);
  ASSERT_TRUE(post({.height = 2, .hash = BlockHash{2}, .parent = BlockHash{1}}));
  EXPECT_TRUE(relay->policy().covered(sale.id()));
}

TEST_F(Snapshots, AccountsInAnEarlierPartReplaceNothingThatALaterOneLists) {
  Block accounts = snapshot(1);
  accounts.partial = true;
  Block ids = snapshot(1, {sale.id()});
  ids.accounts.clear();
  ASSERT_TRUE(post(accounts));
  EXPECT_EQ(fate(sale), Fate::kOpen);
  ASSERT_TRUE(post(ids));
  EXPECT_EQ(fate(sale), Fate::kConfirmed);
  EXPECT_EQ(node->ledger.account(sale.sender()), payer_at(1).account);
}

TEST_F(Snapshots, NeitherAnotherBlockNorAnotherSnapshotBetweenPartsLosesOne) {
  Block other = snapshot(1, {rival.id()});
  other.hash = BlockHash{51};
  ASSERT_TRUE(post(first_part(snapshot(1), {sale.id()})));
  ASSERT_TRUE(post({.height = 2, .hash = BlockHash{2}, .parent = BlockHash{1}}));
  ASSERT_TRUE(post(first_part(other, {next.id()})));
  ASSERT_TRUE(post(other));
  EXPECT_EQ(fate(sale), Fate::kReplaced);
  ASSERT_TRUE(post(snapshot(1)));
  EXPECT_EQ(fate(sale), Fate::kConfirmed);
  EXPECT_FALSE(node->ledger.confirmed(next.id()));
}

TEST_F(Snapshots, APartMayBeRepeatedBeforeAndAfterTheLastWithOrWithoutHashes) {
  for (const bool hashed : {true, false}) {
    const Block last{.height = node->ledger.height() + 10,
                     .confirmed = {make({node->ledger.height() + 100}).id()},
                     .hash = hashed ? std::optional(BlockHash{7}) : std::nullopt,
                     .since = 0};
    const Block first = first_part(last, {sale.id()});
    const std::size_t before = part_files();
    for (const Block* each : {&first, &first, &last, &first, &last}) ASSERT_TRUE(post(*each)) << hashed;
    EXPECT_EQ(node->ledger.height(), last.height);
    EXPECT_EQ(part_files(), before + 2) << "the first, and the note of the last";
  }
}

TEST_F(Snapshots, OneFromZerosIsARepeatHoweverItIsSplitAnewAndACorrectionIfItsTotalDiffers) {
  const std::vector<TxId> ids{sale.id(), next.id(), make({.serial = 9}).id()};
  for (const std::optional<BlockHash> hash : {std::optional<BlockHash>(), std::optional(BlockHash{60})}) {
    Block last{.height = hash ? 60U : 50U, .hash = hash, .parent = BlockHash{}, .since = 0};
    for (const int in_first : {1, 2, 0, 3, 1}) {
      node->ledger.save_part(first_part(last, {ids.begin(), ids.begin() + in_first}));
      last.confirmed.assign(ids.begin() + in_first, ids.end());
      if (node->ledger.height() < last.height) {
        ASSERT_TRUE(post(last) && post({.height = last.height + 1}));
      }
      EXPECT_EQ(node->ledger.place(last).kind, Placement::Kind::kRepeat) << in_first;
      node->ledger.save_part(last);
      EXPECT_EQ(node->ledger.place(last).kind, Placement::Kind::kRepeat) << "its answer was lost";
    }
    last.confirmed = {rival.id()};
    EXPECT_EQ(node->ledger.place(last).kind, Placement::Kind::kMissingPart);
    last.part = 1;
    EXPECT_EQ(node->ledger.place(last).kind, Placement::Kind::kNew);
  }
}

TEST_F(Snapshots, ALedgerOfAnEarlierReleaseIsMissedAfterAResetThoughNoBlockHasComeSince) {
  folder.remove("had-blocks");
  restart();
  ASSERT_TRUE(eventually([&] { return node->ledger.writes_done() == node->ledger.writes_begun(); }));
  for (const std::string& name : folder.list()) {
    if (name.starts_with("ledger-")) folder.remove(name);
  }
  restart();
  EXPECT_TRUE(node->ledger.is_lacking());
}

TEST_F(Snapshots, APartThatWasAnsweredIsInTheSnapshotWhereverThePowerFails) {
  for (std::uint64_t point = 0; point < 40; ++point) {
    SCOPED_TRACE(point);
    std::mt19937_64 random(point);
    const Block last{.height = node->ledger.height() + 10, .since = 0};
    const std::array ids{make({1000 + 2 * point}).id(), make({1001 + 2 * point}).id()};
    const std::array parts{first_part(last, {ids[0]}), first_part(last, {ids[1]}), last};
    std::size_t answered = 0;
    folder.fail_after(point);
    while (answered < parts.size() && post(parts.at(answered))) ++answered;
    folder.fail_after(0);
    relay.reset();
    node.reset();
    folder.lose_power(random);
    folder.repair();
    restart();
    for (; answered < parts.size(); ++answered) ASSERT_TRUE(post(parts.at(answered)));
    EXPECT_TRUE(node->ledger.confirmed(ids[0]) && node->ledger.confirmed(ids[1]));
  }
}

TEST_F(Snapshots, ADamagedPartIsAnErrorAndNeverASmallerSnapshot) {
  ASSERT_TRUE(post(first_part(snapshot(1), {sale.id()})));
  folder.tamper("ledger-part-00000000000000000000", [](Bytes& bytes) { bytes.back() ^= 1; });
  EXPECT_FALSE(post(snapshot(1)));
  EXPECT_EQ(fate(sale), Fate::kOpen);
}

TEST_F(Snapshots, PartsThatGaveTheirRoomToAnotherBlockAreMissedAndKeepTheirOrderWhenTheyComeAgain) {
  for (const std::uint64_t numbered : {0, 1}) {
    Block last{.height = 50 + numbered, .since = 0, .part = 3 * numbered};
    std::array parts{first_part(last, {sale.id()}), first_part(last, {})};
    for (std::uint64_t each = 0; each < parts.size(); ++each) {
      parts.at(each).accounts = {payer_at(1 + each + numbered)};
      parts.at(each).part = (each + 1) * numbered;
    }
    node->ledger.make_room(last, 1);
    ASSERT_TRUE(post(parts[0]));
    const std::size_t before = folder.total_size();
    node->ledger.make_room(last, 1);
    node->ledger.make_room({.height = 60}, 1'000'000);
    restart();
    EXPECT_EQ(folder.total_size(), before) << "for its own snapshot, or in vain";
    node->ledger.make_room({.height = 60}, 1);
    restart();
    ASSERT_TRUE(post(parts[1]));
    EXPECT_EQ(node->ledger.place(last).kind, Placement::Kind::kMissingPart);
    ASSERT_TRUE(post(parts[0]) && post(parts[1]) && post(last));
    EXPECT_EQ(fate(sale), Fate::kConfirmed);
    EXPECT_EQ(node->ledger.account(sale.sender()), payer_at(2 + numbered).account);
  }
}

using KnownIssueOfSnapshots = Snapshots;

TEST_F(KnownIssueOfSnapshots, AnAcknowledgedPartOutlastsABlockThatDoesNotFit) {
  const Block last = snapshot(1);
  ASSERT_TRUE(post(first_part(last, {sale.id()})));
  ASSERT_EQ(node->ledger.place(last).kind, Placement::Kind::kNew);
  node->ledger.make_room({.height = 2}, 1);
  restart();
  const bool part_is_lost = node->ledger.place(last).kind == Placement::Kind::kMissingPart;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(part_is_lost), "part_is_lost");
}

TEST_F(Snapshots, PartsLeaveTheDiskOnceNoBlockOfTheirHeightCanBeTaken) {
  ASSERT_TRUE(post(first_part(snapshot(1), {sale.id()})));
  post_empty_blocks(60);
  EXPECT_EQ(part_files(), 1U);
  run_to(kStart + 2 * DurableLedger::kKeptMinutes);
  post_empty_blocks(DurableLedger::kLeastDepth + 1);
  EXPECT_EQ(part_files(), 0U);
  EXPECT_EQ(node->ledger.place(snapshot(1)).kind, Placement::Kind::kUnknownParent);
}

}  // namespace
}  // namespace larkspur::store
