#include <gmock/gmock.h>

#include "larkspur/relay.hpp"
#include "store/ledger/lost_ledger.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

using Kind = Placement::Kind;

constexpr std::int64_t kMinuteMs = 60'000;

BlockHash hash_of(std::uint64_t number) { return TxId::of(bytes_of(number)).bytes; }

// A chain that keeps every block of its present branch, and works all else out from them each time.
struct NaiveChain {
  Account account(const PublicKey& key) const {
    Account found;
    for (const Block& block : blocks) {
      for (const AccountUpdate& update : block.accounts)
        found = update.key == key ? Account::of(update.account) : found;
    }
    return found;
  }
  Fate fate(const Transaction& payment) const {
    for (const Block& block : blocks) {
      if (std::ranges::count(block.confirmed, payment.id()) > 0) return Fate::kConfirmed;
    }
    return payment.conflict_key() < account(payment.sender()).next_nonce ? Fate::kReplaced : Fate::kOpen;
  }
  std::optional<BlockHash> tip() const { return blocks.empty() ? std::nullopt : blocks.back().hash; }

  std::vector<Block> blocks;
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
    const auto recovered = std::ranges::find(possible_, node.ledger.tip(), &NaiveChain::tip);
    ASSERT_NE(recovered, possible_.end()) << "the ledger is on the old branch, at the parent, or on the new";
    chain_ = *recovered;
    possible_ = {chain_};
    expect_agreement(node, /*replaced_may_be_open=*/true);
    Relay relay({}, settings_, node.pool, signatures_, {}, {}, node.ledger);
    for (int step = 0; step < 6 && !HasFailure(); ++step) {
      expect_agreement(node, /*replaced_may_be_open=*/false);
      node.wall_ms = minute_ * kMinuteMs;
      minute_ += static_cast<Minute>(random_() % DurableLedger::kGenerationMinutes);
      if (!post(node, relay)) return;
    }
  }

  bool post(RunningPool& node, Relay& relay) {
    if (random_() % 3 == 0)
      chain_.blocks.resize(chain_.blocks.size() - random_() % (std::min(chain_.blocks.size(), 5UL) + 1));
    const std::uint64_t parent = chain_.blocks.size();
    possible_.push_back(chain_);
    const Block block = next_block();
    chain_.blocks.push_back(block);
    possible_.push_back(chain_);

    const Placement placement = node.ledger.place(block);
    EXPECT_TRUE(placement.kind == Kind::kNew && placement.after == parent);
    parent == node.ledger.height() ? node.ledger.save(block) : node.ledger.reorganise(parent, block);
    EXPECT_TRUE(eventually([&] {
      if (const auto undone = node.ledger.take_undone()) relay.unsettle({}, *undone);
      if (const auto taken = node.ledger.take_piece()) relay.settle({}, *taken);
      return !node.ledger.busy() || node.alarm.raised();
    }));
    if (node.ledger.busy()) return false;
    possible_ = {chain_};
    return true;
  }

  Block next_block() {
    Block block{.height = chain_.blocks.size() + 1};
    block.hash = hash_of(++blocks_made_);
    block.parent = chain_.tip().value_or(hash_of(0));
    for (std::uint64_t payer = 0; payer < kPayers; ++payer) {
      const PublicKey key = payments_[payer * kNonces * kSpends].sender();
      const std::uint64_t nonce = chain_.account(key).next_nonce + random_() % 2;
      if (nonce >= kNonces || random_() % 2 == 0) continue;
      block.confirmed.push_back(payments_[(payer * kNonces + nonce) * kSpends + random_() % kSpends].id());
      block.accounts.push_back({key, {random_(), nonce + 1}});
    }
    // As a snapshot may, it lists again what an earlier block confirmed.
    if (!chain_.blocks.empty() && random_() % 4 == 0)
      std::ranges::copy(chain_.blocks.back().confirmed, std::back_inserter(block.confirmed));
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
  std::uint64_t blocks_made_ = 0;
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

TEST(BlockOnTheMinute, ReplacesNoPaymentThatItConfirms) {
  FragileFolder folder;
  RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/100);
  const Transaction sale = make({.serial = 1, .expiry = 110, .nonce = 0});
  ASSERT_TRUE(node.take({.height = 1, .accounts = {{sale.sender(), {1'000'000, 0}}}}));
  node.pool.append(sale, false);
  Settings settings;
  settings.chain_ledger = true;
  Relay relay({.minute = 100}, settings, node.pool, larkspur_chain(), {}, {}, node.ledger);
  node.ledger.save({2, {sale.id()}, {{sale.sender(), {9, 1}}}});
  std::optional<Block> taken;
  ASSERT_TRUE(eventually([&] { return (taken = node.ledger.take_piece()).has_value(); }));
  const std::uint64_t writes = node.ledger.writes_begun();
  relay.settle({.minute = 109}, taken.value());
  EXPECT_TRUE(node.pool.has_confirmed(sale.id().fingerprint()));
  EXPECT_EQ(node.ledger.writes_begun(), writes) << "it has recorded another fate";
}

class Branches : public testing::Test {
 protected:
  // Block `height` of a branch. Branch 0 is the trunk.
  static Block block(std::uint64_t height, std::uint64_t branch = 0, std::uint64_t parents_branch = 0) {
    Block made{.height = height, .accounts = {{PublicKey{}, {height, branch}}}};
    made.hash = hash_of(branch << 32 | height);
    made.parent = hash_of(parents_branch << 32 | (height - 1));
    return made;
  }
  static Block without_hashes(Block block) {
    block.hash = block.parent = std::nullopt;
    return block;
  }

  static Block snapshot(Block block) {
    block.since = 0;
    return block;
  }

  Kind kind(const Block& posted) const { return node->ledger.place(posted).kind; }
  Kind post(const Block& posted) {
    const Placement placement = node->ledger.place(posted);
    EXPECT_TRUE(placement.kind != Kind::kNew || node->take(posted, placement.after));
    return placement.kind;
  }
  void grow(std::uint64_t height, Minute minutes_apart = 0) {
    while (node->ledger.height() < height) {
      node->pool.expire(minute += minutes_apart);
      ASSERT_EQ(post(block(node->ledger.height() + 1)), Kind::kNew);
    }
  }
  void restart() {
    node.reset();
    node.emplace(folder);
  }

  Minute minute = 0;
  FragileFolder folder;
  std::optional<RunningPool> node{folder};
};

TEST_F(Branches, AHeightOfOver62BitsIsRefused) {
  const std::uint64_t too_high = std::uint64_t{1} << 62;
  EXPECT_EQ(node->ledger.place(snapshot({too_high - 1})).kind, Kind::kNew);
  for (const std::uint64_t height : {too_high, 2 * too_high, UINT64_MAX})
    EXPECT_EQ(node->ledger.place(snapshot({height})).kind, Kind::kWrongHeight);
}

TEST_F(Branches, ABlockIsNewARepeatOrRefusedByItsHashAndParent) {
  grow(3);
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(kind(block(2)), Kind::kRepeat);
    EXPECT_EQ(kind(without_hashes(block(2))), Kind::kRepeat);
    EXPECT_EQ(kind(without_hashes(block(2, 1))), Kind::kDiffers);
    EXPECT_EQ(kind(without_hashes(block(4))), Kind::kNew);
    EXPECT_EQ(kind(without_hashes(block(5))), Kind::kGap);
    for (const std::uint64_t height : {1, 3, 4, 9})
      EXPECT_EQ(kind(block(height, 1, 1)), Kind::kUnknownParent);
    Block misnumbered = block(2, 1);
    misnumbered.height = 4;
    EXPECT_EQ(kind(misnumbered), Kind::kWrongHeight);
    EXPECT_EQ(node->ledger.place(snapshot(misnumbered)).after, 1U);
  }
}

TEST_F(Branches, EvenTheFirstBlockCanBeDroppedAndTheChainMayReturnToADroppedBranch) {
  grow(3);
  EXPECT_EQ(post(block(1, 1)), Kind::kNew);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{1, 1}));
  EXPECT_EQ(post(block(3)), Kind::kUnknownParent);
  for (const std::uint64_t height : {1, 2, 3}) EXPECT_EQ(post(block(height)), Kind::kNew);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{3, 0}));
}

TEST_F(Branches, ASnapshotIsRefusedIfItMayBranchOffInsideAnEarlierOne) {
  grow(3);
  Block skipping = snapshot(block(10));
  EXPECT_EQ(kind(skipping), Kind::kUnknownParent) << "it lacks the accounts of blocks 4 to 9";
  skipping.parent = hash_of(3);
  ASSERT_EQ(post(skipping), Kind::kNew);
  Block fork = block(20, 1);
  for (const std::uint64_t shared : {4, 9}) {
    fork.parent = hash_of(shared);
    EXPECT_EQ(kind(snapshot(fork)), Kind::kUnknownParent);
  }
  for (const std::uint64_t given : {10, 3}) {
    fork.parent = hash_of(given);
    const Placement placement = node->ledger.place(snapshot(fork));
    EXPECT_TRUE(placement.kind == Kind::kNew && placement.after == given);
  }
}

TEST_F(Branches, TheBlockThatASnapshotBuildsOnIsKeptForAsLongAsTheSnapshot) {
  grow(5);
  node->pool.expire(minute += 200);
  Block skip = block(1000);
  skip.parent = hash_of(5);
  ASSERT_EQ(post(snapshot(skip)), Kind::kNew);
  restart();  // so that the disk has the minute
  grow(1130);
  Block fork = block(2000, 1);
  fork.parent = hash_of(5);
  const Placement placement = node->ledger.place(snapshot(fork));
  EXPECT_TRUE(placement.kind == Kind::kNew && placement.after == 5);
  grow(1280, 100);
  EXPECT_EQ(kind(snapshot(fork)), Kind::kUnknownParent);
}

TEST_F(Branches, NoBlockIsTakenFromABranchThatIsTooDeep) {
  grow(150, 100);
  Block fork = block(200, 1);
  fork.parent = hash_of(40);
  EXPECT_EQ(kind(snapshot(fork)), Kind::kUnknownParent);
  fork.parent = BlockHash{};
  EXPECT_TRUE(node->ledger.place(snapshot(fork)).is_reset);
  Block first = block(1, 1);
  first.parent = std::nullopt;
  EXPECT_EQ(kind(first), Kind::kUnknownParent) << "or the chain would go on to block 2, and back, for ever";
}

TEST_F(Branches, TheSnapshotThatANodeBeganWithIsDroppedByBlockOneOrByASnapshotOfEverything) {
  Block first = block(10);
  first.accounts.push_back({PublicKey{1}, {5, 0}});
  first.parent.reset();
  ASSERT_EQ(post(snapshot(first)), Kind::kNew);
  restart();
  EXPECT_EQ(kind(block(10, 1)), Kind::kUnknownParent) << "the accounts before block 10 are not known";
  Block whole = block(10, 1);
  whole.parent = BlockHash{};
  EXPECT_EQ(post(snapshot(whole)), Kind::kNew);
  restart();
  EXPECT_EQ(kind(snapshot(whole)), Kind::kRepeat);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{10, 1}));
  EXPECT_EQ(node->ledger.account(PublicKey{1}), PolicyData{});
  EXPECT_EQ(post(block(1)), Kind::kNew);
  EXPECT_EQ(post(block(2)), Kind::kNew);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{2, 0}));
}

TEST_F(Branches, WithoutHashesASnapshotFromZerosReplacesTheLedgerAtAnyHeightAndItsRepeatChangesNothing) {
  ASSERT_EQ(post({.height = 1, .accounts = {{PublicKey{1}, {5, 0}}}, .parent = BlockHash{}}), Kind::kNew);
  for (const std::uint64_t height : {10, 12, 13, 5}) {
    const Block whole = snapshot({.height = height, .accounts = {{{}, {height, 0}}}, .parent = BlockHash{}});
    EXPECT_EQ(node->ledger.place(whole).is_older, height == 5);
    ASSERT_EQ(post(whole), Kind::kNew);
    EXPECT_EQ(node->ledger.account({}), (PolicyData{height, 0}));
    EXPECT_EQ(node->ledger.account(PublicKey{1}), PolicyData{});
    ASSERT_EQ(post({.height = height + 1, .accounts = {{PublicKey{1}, {5, 0}}}}), Kind::kNew);
    restart();
    EXPECT_EQ(kind(whole), Kind::kRepeat);
  }
}

TEST_F(Branches, ASnapshotFromZerosIsNotLaidOverALedgerThatIsTooDeepToUndo) {
  const Sender forgotten = PublicKey{200};
  Block first = block(1);
  first.accounts = {{forgotten, Account{.next_nonce = 1}}};
  ASSERT_EQ(post(first), Kind::kNew);
  grow(150, 100);
  ASSERT_GT(node->ledger.oldest_kept(), 1U);
  const Block whole = snapshot({.height = 200, .parent = BlockHash{}});
  EXPECT_TRUE(node->ledger.place(whole).is_reset);
  ASSERT_EQ(post(whole), Kind::kNew);
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(node->ledger.account(forgotten), PolicyData{});
    EXPECT_EQ(node->ledger.oldest_kept(), 1U);
    EXPECT_EQ(kind(whole), Kind::kRepeat);
  }
}

TEST_F(Branches, BlocksWithNoTimeMakeUpALossOfUnknownHeightOnceTheFirstIsForgotten) {
  LostLedger::leave_note(folder);
  LostLedger lost(folder, node->ledger, 0);
  for (const std::uint64_t height : {100, 150}) {
    grow(height - 1, 100);
    lost.note_coming(block(height));
    grow(height, 100);
    lost.end_if_made_up();
    EXPECT_EQ(lost.may_build_on_it(snapshot({.height = 900})), height == 100);
  }
}

TEST_F(Branches, TheRepeatOfAForgottenSnapshotFromZerosChangesNothing) {
  const Block whole = snapshot({.height = 2, .hash = hash_of(2), .parent = BlockHash{}});
  ASSERT_EQ(post(whole), Kind::kNew);
  grow(150, 100);
  EXPECT_EQ(kind(whole), Kind::kUnknownParent);
}

TEST_F(Branches, WithoutHashesTheBlockAtASnapshotsHeightIsARepeat) {
  ASSERT_EQ(post(snapshot(without_hashes(block(5)))), Kind::kNew);
  EXPECT_EQ(kind({.height = 5}), Kind::kRepeat);
  EXPECT_EQ(kind(snapshot({.height = 5})), Kind::kDiffers);
}

TEST_F(Branches, WithoutHashesTheBlockThatASnapshotOfOneBlockStandsForIsARepeat) {
  ASSERT_EQ(post(without_hashes(block(1))), Kind::kNew);
  node->ledger.save(snapshot(without_hashes(block(2))));
  ASSERT_TRUE(eventually([&] { return node->ledger.take_piece(), !node->ledger.busy(); }));
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(kind({.height = 2}), Kind::kRepeat);
    EXPECT_EQ(kind(snapshot({.height = 2})), Kind::kDiffers);
    EXPECT_EQ(kind({.height = 1}), Kind::kDiffers);
  }
}

TEST_F(Branches, AForkAtTheHeightOfAHashlessSnapshotOfOneBlockIsNoRepeat) {
  ASSERT_EQ(post(block(1)), Kind::kNew);
  node->ledger.save(snapshot(without_hashes(block(2))));
  ASSERT_TRUE(eventually([&] { return node->ledger.take_piece(), !node->ledger.busy(); }));
  EXPECT_EQ(kind(block(2, 1)), Kind::kNew);
}

TEST_F(Branches, AChainMayStartToSendHashesAtAnyBlock) {
  ASSERT_EQ(post(without_hashes(block(1))), Kind::kNew);
  EXPECT_EQ(post(block(2)), Kind::kNew);
  EXPECT_EQ(post(block(2, 1)), Kind::kNew);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{2, 1}));
}

TEST_F(Branches, AHundredBlocksCanBeDroppedHoweverOldTheyAre) {
  grow(150, 100);
  restart();
  EXPECT_EQ(kind(block(40, 1)), Kind::kUnknownParent);
  EXPECT_EQ(kind(without_hashes(block(40, 1))), Kind::kRepeat) << "it is too old to compare";
  Block empty = block(51, 1);
  empty.accounts.clear();
  EXPECT_EQ(post(empty), Kind::kNew);
  EXPECT_EQ(node->ledger.account({}), (PolicyData{50, 0}));
}

TEST_F(Branches, AnyNumberOfBlocksCanBeDroppedWhileTheirPaymentsMayBeAlive) {
  grow(200);
  node->pool.expire(minute = ExpiryRange::from_peer(0).latest);
  grow(400);
  EXPECT_EQ(post(block(2, 1)), Kind::kNew);
  EXPECT_EQ(node->ledger.height(), 2U);
}

TEST_F(Branches, DroppedBlocksTakeNoDisk) {
  grow(3);
  std::vector<std::size_t> sizes;
  for (std::uint64_t branch = 1; branch <= 200; ++branch) {
    node->pool.expire(minute += DurableLedger::kGenerationMinutes);
    ASSERT_EQ(post(block(3, branch)), Kind::kNew);
    sizes.push_back(folder.total_size() - folder.open("ledger-accounts")->size());
  }
  EXPECT_EQ(sizes.back(), sizes.front());
}

TEST_F(Branches, ALargeRollbackComesInPiecesWithItsAccountsFirst) {
  Block large = block(1);
  for (std::uint64_t number = 1; number <= 2 * DurableLedger::kLookupsAtOnce; ++number) {
    large.accounts.push_back({hash_of(number), {number, 1}});
    if (number <= 3 * DurableLedger::kPieceSize) large.confirmed.push_back({hash_of(number)});
  }
  ASSERT_EQ(post(large), Kind::kNew);
  DurableLedger& ledger = node->ledger;
  ledger.reorganise(0, block(1, 1));
  ASSERT_TRUE(eventually([&] {
    if (const auto piece = ledger.take_undone()) {
      EXPECT_LE(piece->accounts.size(), DurableLedger::kPieceSize);
      EXPECT_LE(piece->unconfirmed.size(), DurableLedger::kPieceSize);
      EXPECT_TRUE(ledger.confirmed(large.confirmed.front()) ||
                  ledger.account(large.accounts.back().key) == PolicyData{});
    }
    ledger.take_piece();
    return !ledger.busy();
  }));
  EXPECT_EQ(ledger.strays(), 0U);
  EXPECT_EQ(ledger.account(large.accounts.back().key), PolicyData{});
}

TEST_F(Branches, AFateThatIsGivenWhileItsBlockIsBeingDroppedDoesNotOutliveARestart) {
  const Transaction payment = make({1});
  node->pool.append(payment, false);
  grow(2);
  node->ledger.reorganise(1, block(2, 1));
  ASSERT_TRUE(eventually([&] { return node->ledger.writes_done() == node->ledger.writes_begun(); }));
  node->pool.settle(0, Fate::kReplaced);
  restart();
  EXPECT_EQ(node->ledger.height(), 1U);
  EXPECT_EQ(node->pool.history(payment.id()).fate, Fate::kOpen);
}

TEST_F(Branches, ARivalIsOpenAgainThoughOnlyAnExpiredSpendShowsThatTheDroppedBlockReplacedIt) {
  const Transaction winner = make({.serial = 1, .expiry = 10, .nonce = 0});
  const Transaction loser = make({.serial = 2, .expiry = 60, .nonce = 0});
  for (const Transaction& spend : {winner, loser}) node->pool.append(spend, false);
  const Settings settings;
  Relay relay({}, settings, node->pool, larkspur_chain(), {}, {}, node->ledger);
  const auto take_whole = [&] {
    ASSERT_TRUE(eventually([&] {
      if (const auto undone = node->ledger.take_undone()) relay.unsettle({}, *undone);
      if (const auto taken = node->ledger.take_piece()) relay.settle({}, *taken);
      return !node->ledger.busy();
    }));
  };
  node->ledger.save({1, {winner.id()}});
  take_whole();
  ASSERT_EQ(node->pool.history(loser.id()).fate, Fate::kReplaced);
  node->pool.expire(10);
  node->ledger.reorganise(0, {1});
  take_whole();
  EXPECT_EQ(node->pool.history(loser.id()).fate, Fate::kOpen);
}

TEST_F(Branches, APaymentThatHasLeftThePoolIsNoLongerConfirmedOnceItsBlockIsDropped) {
  const Transaction expired = make({.serial = 1, .expiry = 10});
  const Transaction aside = make({.serial = 2, .expiry = 20});
  Block first = block(1);
  for (const Transaction& payment : {expired, aside}) {
    node->pool.append(payment, false);
    first.confirmed.push_back(payment.id());
  }
  ASSERT_EQ(post(first), Kind::kNew);
  node->pool.expire(10);
  node->pool.set_aside(20);
  ASSERT_EQ(node->pool.history(expired.id()).fate, Fate::kConfirmed);
  ASSERT_EQ(post(block(1, 1)), Kind::kNew);
  ASSERT_TRUE(node->pool.bring_back(10));
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(node->pool.history(expired.id()).fate, Fate::kOpen);
    EXPECT_EQ(node->pool.history(aside.id()).fate, Fate::kOpen);
    EXPECT_EQ(node->pool.count(), 1U);
  }
}

}  // namespace
}  // namespace larkspur::store
