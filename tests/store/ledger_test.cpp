#include <gmock/gmock.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

constexpr std::int64_t kMinuteMs = 60'000;

PublicKey key(std::uint64_t number) {
  PublicKey bytes{};
  std::memcpy(bytes.data(), &number, sizeof number);
  return bytes;
}

// Every account holds the height of the last block that named it.
TestBlock block_of(std::uint64_t height, std::vector<TxId> confirmed, std::uint64_t accounts) {
  TestBlock block{height, std::move(confirmed)};
  for (std::uint64_t number = 0; number < accounts; ++number)
    block.accounts.push_back({key(number), {height, height}});
  return block;
}

Fate fate_of(const RunningPool& node, const Transaction& transaction) {
  return node.ledger.confirmed(transaction.id()) ? Fate::kConfirmed
                                                 : node.pool.history(transaction.id()).fate;
}

// Blocks 40 minutes apart, with enough accounts that the map's file is rewritten, and old blocks go. Each
// confirms a payment of the pool and one never seen, and replaces a third.
class Story {
 public:
  static constexpr std::uint64_t kHeights = 6, kAccounts = 300;

  static Transaction payment(std::uint64_t height, std::uint64_t which) {
    return make({.serial = 3 * height + which, .expiry = static_cast<Minute>(40 * height + 60)});
  }

  // False if the disk fails before the end.
  bool live(FragileFolder& folder) {
    try {
      RunningPool node(folder);
      expect_nothing_forgotten(node);
      for (std::uint64_t height = answered_ + 1; height <= kHeights; ++height) {
        if (!post(node, height)) return false;
        answered_ = height;
      }
      return true;
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed") << "a crash must never look like damage";
      return false;
    }
  }

 private:
  static bool post(RunningPool& node, std::uint64_t height) {
    node.pool.expire(static_cast<Minute>(40 * height));
    for (const std::uint64_t which : {0, 1}) {
      if (!node.pool.find(payment(height, which).id())) node.pool.append(payment(height, which), false);
    }
    node.settle();
    TestBlock block = block_of(height, {payment(height, 0).id(), payment(height, 2).id()}, kAccounts);
    block.failed = {payment(height, 1).id()};
    return !node.alarm.raised() && (node.ledger.height() == height || node.take(block));
  }

  void expect_nothing_forgotten(const RunningPool& node) const {
    const std::uint64_t height = node.ledger.height();
    EXPECT_THAT(height, testing::AnyOf(answered_, answered_ + 1));
    for (std::uint64_t number = 0; number < kAccounts; ++number)
      ASSERT_EQ(Account::of(node.ledger.account(key(number))).balance, height) << "a block is all or nothing";
    for (std::uint64_t earlier = std::max<std::uint64_t>(answered_, 1); earlier <= height; ++earlier) {
      EXPECT_EQ(fate_of(node, payment(earlier, 0)), Fate::kConfirmed);
      EXPECT_EQ(fate_of(node, payment(earlier, 1)), Fate::kReplaced);
      EXPECT_EQ(fate_of(node, payment(earlier, 2)), Fate::kConfirmed);
    }
  }

  std::uint64_t answered_ = 0;
};

class LedgerCrash : public testing::TestWithParam<int> {
 protected:
  static constexpr int kCrashPoints = 240;
  static constexpr int kShards = 12;
};

TEST_P(LedgerCrash, WhereverThePowerFailsNoAnsweredBlockIsForgottenAndNoneIsTakenInPart) {
  for (int point = GetParam(); point < kCrashPoints; point += kShards) {
    SCOPED_TRACE(point);
    std::mt19937_64 random(point);
    FragileFolder folder;
    Story story;
    folder.fail_after(point);
    const bool finished = story.live(folder);
    EXPECT_TRUE(finished || point < kCrashPoints - kShards) << "a life has more operations than are tried";
    for (int life = 0; life < 2; ++life) {
      folder.lose_power(random);
      folder.repair();
      EXPECT_TRUE(story.live(folder));
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Points, LedgerCrash, testing::Range(0, 12));

class SmallLedger : public testing::Test {
 protected:
  void restart() {
    node.reset();
    node.emplace(folder);
  }

  FragileFolder folder;
  std::optional<RunningPool> node{folder};
};

TEST_F(SmallLedger, NothingOfABlockShowsBeforeItsSyncAndThenItsIdsComeBeforeItsAccounts) {
  std::vector<TxId> ids;
  for (std::uint64_t serial = 0; serial < 2500; ++serial) ids.push_back(make({serial}).id());
  DurableLedger& ledger = node->ledger;
  folder.hold_syncs(true);
  node->chain.post(ledger, block_of(1, ids, 2500), 0, 0);
  ASSERT_TRUE(eventually([&] { return ledger.poll(true).taken || folder.syncs_held() > 0; }));
  EXPECT_FALSE(ledger.poll(true).taken || ledger.confirmed(ids[0]));
  folder.hold_syncs(false);

  std::size_t taken = 0;
  ASSERT_TRUE(eventually([&] {
    const Block piece = ledger.poll(true).taken.value_or(Block{});
    EXPECT_LE(piece.confirmed.size() + piece.accounts.size(), Playback::kPieceSize);
    taken += piece.confirmed.size() + piece.accounts.size();
    EXPECT_TRUE(Account::of(ledger.account(key(0))).balance == 0 || ledger.confirmed(ids.back()));
    EXPECT_EQ(ledger.height(), taken == 5000 ? 1U : 0U);
    return node->chain.outcome.has_value();
  }));
  EXPECT_EQ(taken, 5000U);
}

TEST(CheckingLedger, GivesTheCommittedVerdictsBeforeAStepsAccountsShow) {
  FragileFolder folder;
  RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, 0, SIZE_MAX, {.is_needed = true});
  const Header earlier = make({.serial = 1, .nonce = 0, .payer = 1}).header();
  const Header paid = make({.serial = 2, .nonce = 0, .payer = 2}).header();
  const Header waiting = make({.serial = 3, .nonce = 1, .payer = 2}).header();
  ASSERT_TRUE(node.take({1, {earlier.id}, {{earlier.sender, Account{.balance = 5, .next_nonce = 1}}}}));
  node.chain.post(node.ledger, {2, {paid.id}, {{paid.sender, Account{.balance = 5, .next_nonce = 1}}}}, 1, 0);
  ASSERT_TRUE(eventually([&] { return node.ledger.poll(true), node.ledger.busy(); }));
  ASSERT_EQ(Account::of(node.ledger.account(paid.sender)).next_nonce, 0);
  EXPECT_EQ(node.ledger.verdict(earlier).height, 1);
  EXPECT_EQ(node.ledger.verdict(paid).height, 2);
  EXPECT_EQ(node.ledger.verdict(waiting).kind, LedgerVerdict::Kind::kUnspent);
}

// The older height may be final, while a fork can still drop the block that spent it.
TEST(CheckingLedger, GivesASnapshotsHeightToWhatItsAccountsReplaceBetweenItsPieces) {
  FragileFolder folder;
  RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, 0, SIZE_MAX, {.is_needed = true});
  const Transaction passed_over = make({.serial = 1, .nonce = 0, .payer = 1});
  ASSERT_TRUE(node.take({1}));
  node.pool.append(passed_over, false);
  Step step{.version = node.ledger.chain_state().version, .keep = {1, node.ledger.chain_head().hash}};
  step.blocks.push_back({.height = 2, .hash = {2}});
  step.accounts = block_of(2, {}, 2 * Playback::kPieceSize).accounts;
  step.accounts.push_back({passed_over.sender(), Account{.balance = 5, .next_nonce = 1}});
  std::ranges::sort(step.accounts, {}, &AccountUpdate::key);
  bool is_taken = false;
  TestChain::send_snapshot(node.ledger, step,
                           [&](const StepOutcome& found) { is_taken = found.has_value(); });
  ASSERT_TRUE(eventually([&] { return node.ledger.poll(true).undone.has_value(); }));
  node.pool.settle(0, Fate::kReplaced);
  ASSERT_TRUE(eventually([&] { return node.ledger.poll(true), is_taken; }));
  EXPECT_EQ(node.ledger.verdict(passed_over.header()).kind, LedgerVerdict::Kind::kReplaced);
  EXPECT_EQ(node.ledger.verdict(passed_over.header()).height, 2);
}

TEST_F(SmallLedger, AReplacedEntryStaysSoAfterItsRivalHasExpiredAndTheRivalStaysConfirmed) {
  const Transaction winner = make({.serial = 1, .expiry = 10, .nonce = 0});
  const Transaction loser = make({.serial = 2, .expiry = 60, .nonce = 0});
  for (const Transaction& spend : {winner, loser}) node->pool.append(spend, false);
  ASSERT_TRUE(node->take({1, {winner.id()}}));
  node->pool.settle(1, Fate::kReplaced);
  node->pool.expire(10);
  for (int life = 0; life < 2; ++life, restart()) {
    EXPECT_EQ(node->pool.count(), 0U);
    EXPECT_EQ(fate_of(*node, loser), Fate::kReplaced);
    EXPECT_EQ(node->ledger.verdict(winner.header()).kind, LedgerVerdict::Kind::kConfirmed);
    EXPECT_EQ(node->ledger.strays().size(), 0U);
  }
}

TEST_F(SmallLedger, AnIdThatWasNeverSeenIsRememberedForAsLongAsAPeerCouldBringIt) {
  const TxId unseen = make({.expiry = 70}).id();
  ASSERT_TRUE(node->take({1, {unseen}}));
  restart();
  node->wall_ms = 1000 * kMinuteMs;  // a clock that the relay does not believe yet
  node->pool.expire(70);
  ASSERT_TRUE(node->take({2}));
  EXPECT_TRUE(node->ledger.confirmed(unseen));
  node->pool.expire(DurableLedger::kKeptMinutes + 1);
  EXPECT_TRUE(
      eventually([&] { return node->take({node->ledger.height() + 1}) && !node->ledger.confirmed(unseen); }));
}

TEST_F(SmallLedger, HoursOfBlocksNeedNoMoreMemoryOrDiskThanTheFirstFew) {
  std::array<std::size_t, 3> most_bytes{};
  std::array<std::size_t, 3> most_strays{};
  for (Minute minute = 0; minute < 360; ++minute) {
    node->pool.expire(minute);
    std::vector<TxId> ids;
    for (std::uint64_t serial = minute * 500UL; serial < (minute + 1) * 500UL; ++serial)
      ids.push_back(make({.serial = serial, .expiry = minute + 5}).id());
    ASSERT_TRUE(node->take(block_of(minute + 1, ids, 2000)));
    most_bytes.at(minute / 120) = std::max(most_bytes.at(minute / 120), folder.total_size());
    most_strays.at(minute / 120) = std::max(most_strays.at(minute / 120), node->ledger.strays().size());
  }
  EXPECT_LE(most_bytes[2], most_bytes[1] * 105 / 100);
  // A payment has an id, a hash and a spend, and a change has a key. The map keeps as much again that is
  // dead.
  constexpr std::size_t kBlockBytes = (500 * 104) + (2000 * sizeof(Sender));
  EXPECT_LE(most_bytes[2], 2 * (DurableLedger::kKeptMinutes + 10) * kBlockBytes);
  EXPECT_EQ(most_strays[2], most_strays[0]);
}

TEST_F(SmallLedger, OneBlockUnderAClockThatIsFarAheadKeepsNoLaterOnesForLonger) {
  const auto confirmed_at = [](Minute minute) {
    return make({.serial = minute, .expiry = minute + 70}).id();
  };
  for (Minute minute = 0; minute < 240; ++minute) {
    node->wall_ms = (minute == 10 ? 1'000'000 : minute) * kMinuteMs;
    node->pool.expire(minute);
    ASSERT_TRUE(node->take({minute + 1, {confirmed_at(minute)}}));
    EXPECT_TRUE(node->ledger.confirmed(confirmed_at(minute - std::min(minute, DurableLedger::kKeptMinutes))));
    if (minute == 50) restart();
  }
  EXPECT_GT(node->ledger.oldest_kept(), 120U);
  EXPECT_LT(node->ledger.strays().size(), 100U);
}

// A transaction is a number, and only the even ones are well signed.
class NumbersChain final : public Chain {
 public:
  NumbersChain() : Chain({.min_size = sizeof(std::uint64_t), .max_size = sizeof(std::uint64_t)}) {}

  RawTx make(std::uint64_t number) const { return {*this, encode_fields(number)}; }
  std::optional<Header> read(ByteView bytes) const override {
    const TxId id = TxId::of(bytes);
    return Header{.id = id, .sender = id.bytes, .expiry = 60, .size = sizeof(std::uint64_t)};
  }
  bool verify(const RawTx& raw) const override { return ++checks, raw.bytes()[0] % 2 == 0; }

  mutable std::atomic<std::size_t> checks = 0;
};

// The node is killed once the block is on disk, and before the pool has any of it.
class StartAfterAHugeBlock : public testing::Test {
 protected:
  static constexpr std::size_t kCount = 2 * DurableLedger::kChecksAtStart;

  void commit_and_restart(bool is_snapshot) {
    Step step{.version = ledger->chain_state().version, .blocks = {{.height = 1}}};
    for (std::uint64_t number = 0; number < kCount; ++number)
      step.blocks[0].transactions.push_back(chain.make(number));
    const auto ignore = [](const StepOutcome&) {};
    is_snapshot ? TestChain::send_snapshot(*ledger, step, ignore) : ledger->take(step, ignore);
    ASSERT_TRUE(eventually([&] { return ledger->poll(true), ledger->busy(); }));
    chain.checks = 0;
    ledger.reset();
    ledger.emplace(tables.emplace(folder), pool, alarm, [] {}).restore_pool();
    for (const RawTx& raw : step.blocks[0].transactions) {
      ASSERT_TRUE(ledger->confirmed(raw.id()) || pool.has_confirmed(raw.id().fingerprint()));
      ASSERT_TRUE(raw.bytes()[0] % 2 == 0 || !pool.find(raw.id())) << "a forgery is in the pool";
    }
  }

  NumbersChain chain;
  FragileFolder folder;
  Alarm alarm{[] {}};
  DurablePool pool{chain, folder, alarm, {.wake = [] {}}, [] { return 0; }};
  std::optional<LedgerTables> tables{std::in_place, folder};
  std::optional<DurableLedger> ledger{std::in_place, *tables, pool, alarm, [] {}};
};

TEST_F(StartAfterAHugeBlock, ChecksNoSignatureAndYetGivesThePoolAllThatIsGenuine) {
  commit_and_restart(/*is_snapshot=*/false);
  EXPECT_EQ(chain.checks, 0U);
  EXPECT_EQ(pool.end(), kCount / 2);
}

TEST_F(StartAfterAHugeBlock, ChecksAllOfAPlainStepWhoseChecksTheCrashCutShort) {
  Step step{.blocks = {{.height = 1}}};
  for (std::uint64_t number = 0; number < kCount; ++number)
    step.blocks[0].transactions.push_back(chain.make(number));
  ledger.reset();
  ASSERT_TRUE(tables->take(step, std::vector<std::vector<bool>>(1), {}));
  ledger.emplace(tables.emplace(folder), pool, alarm, [] {}).restore_pool();
  EXPECT_EQ(pool.end(), kCount / 2);
}

TEST_F(StartAfterAHugeBlock, ChecksOnlySoManyOfASnapshots) {
  commit_and_restart(/*is_snapshot=*/true);
  EXPECT_EQ(chain.checks, DurableLedger::kChecksAtStart);
  EXPECT_EQ(pool.end(), DurableLedger::kChecksAtStart / 2);
}

TEST(Strays, ThatAStartUnderAClockThatIsFarAheadFindsKeepNoBlocksForLonger) {
  FragileFolder folder;
  RunningPool(folder).take({1, {make({1}).id()}});
  RunningPool node(folder, 2000, SIZE_MAX, SIZE_MAX, /*started_at=*/1'000'000);
  for (Minute minute = 1; minute < 240; ++minute) {
    node.wall_ms = minute * kMinuteMs;
    node.pool.expire(minute);
    ASSERT_TRUE(node.take({minute + 1}));
  }
  EXPECT_GT(node.ledger.oldest_kept(), 1U);
}

TEST(Strays, BeyondTheirLimitAreForgottenTheOldestFirst) {
  FragileFolder folder;
  Alarm alarm([] {});
  Minute minute = 0;
  DurablePool pool(larkspur_chain(), folder, alarm, {.wake = [] {}}, [&] { return minute * kMinuteMs; });
  for (int life = 0; life < 2; ++life) {
    LedgerTables tables(folder);
    DurableLedger ledger(tables, pool, alarm, [] {}, {.most_strays = 3});
    ledger.restore_pool();
    for (std::uint64_t height = ledger.height(); height < 5; ++height) {
      TestChain chain;
      chain.post(ledger, {height + 1, {make({2 * height}).id(), make({2 * height + 1}).id()}}, height,
                 minute);
      ASSERT_TRUE(eventually([&] { return ledger.poll(true), chain.outcome.has_value(); }));
    }
    EXPECT_TRUE(ledger.confirmed(make({9}).id()));
    EXPECT_FALSE(ledger.confirmed(make({0}).id()));
  }
}

}  // namespace
}  // namespace larkspur::store
