// Holds the ledger's tables to a chain that keeps all its blocks, and works each answer out from them.
#include <gtest/gtest.h>

#include "store/disk/data_folder.hpp"
#include "store/ledger/account_cache.hpp"
#include "store/ledger/block_rows.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/samples.hpp"
#include "tests/store/scratch_folder.hpp"

namespace larkspur::store {
namespace {

using Kind = StepRefusal::Kind;

constexpr std::uint8_t kPayers = 6;
constexpr std::uint64_t kNonces = 5;

struct NaiveLedger {
  struct Known {
    StepBlock block;
    bool can_be_dropped = true;
    std::set<Sender> keys{};
  };

  std::uint64_t height() const { return blocks.empty() ? 0 : blocks.back().block.height; }

  // By the table of refusals in docs/chains/blocks.md.
  StepOutcome judge(const Step& step, bool is_snapshot) const {
    const auto is_kept = [&](const Known& known) {
      return BlockId{known.block.height, known.block.hash} == step.keep;
    };
    if (step.keep.height != 0 && std::ranges::none_of(blocks, is_kept))
      return tl::unexpected(StepRefusal{Kind::kUnknownParent});
    if (is_snapshot) return {};
    std::set<Sender> missing;
    for (const Known& known : blocks) {
      if (known.block.height <= step.keep.height) continue;
      if (!known.can_be_dropped) return tl::unexpected(StepRefusal{Kind::kNeedsSnapshot});
      missing.insert(known.keys.begin(), known.keys.end());
    }
    if (step.keep.height < final_height) return tl::unexpected(StepRefusal{Kind::kNeedsSnapshot});
    for (const AccountUpdate& update : step.accounts) missing.erase(update.key);
    if (missing.empty()) return {};
    return tl::unexpected(StepRefusal{Kind::kMissingAccounts, {missing.begin(), missing.end()}});
  }

  void take(const Step& step, bool is_snapshot) {
    std::erase_if(blocks, [&](const Known& known) { return known.block.height > step.keep.height; });
    for (const StepBlock& block : step.blocks) blocks.push_back({block});
    if (is_snapshot) accounts.clear();
    for (Known& known : blocks) known.can_be_dropped &= !is_snapshot;
    for (const auto& [key, account] : step.accounts) {
      accounts[key] = account;
      if (!blocks.empty()) blocks.back().keys.insert(key);
    }
    final_height = std::max(is_snapshot ? 0 : final_height, std::min(step.final_height, height()));
    makers = step.makers;
  }

  // All that it knows, as text.
  std::string describe() const {
    std::string text = std::to_string(final_height) + " " + std::to_string(makers.value_or(Roster{}).epoch);
    for (const Known& known : blocks)
      text += " " + std::to_string(known.block.height) + to_hex(known.block.hash);
    for (const auto& [key, account] : accounts)
      text += account == PolicyData{} ? "" : to_hex(key) + to_hex(bytes_of(account));
    for (std::uint64_t spend = 0; spend < kPayers * kNonces; ++spend) {
      const Header header = spending(spend, 0).header();
      for (const Known& known : blocks) {
        for (const auto* list : {&known.block.transactions, &known.block.failed}) {
          for (const RawTx& raw : *list) {
            if (raw.header().sender == header.sender && raw.header().conflict_key == header.conflict_key)
              text += to_hex(encode_fields(
                  SpendRow{raw.id().fingerprint(), known.block.height, list == &known.block.failed}));
          }
        }
      }
    }
    return text;
  }

  static RawTx spending(std::uint64_t spend, std::uint64_t serial) {
    return make({.serial = serial,
                 .nonce = spend % kNonces,
                 .payer = static_cast<std::uint8_t>(spend / kNonces)})
        .raw();
  }

  std::vector<Known> blocks;
  std::map<Sender, PolicyData> accounts;
  std::uint64_t final_height = 0;
  std::optional<Roster> makers;
};

std::string describe(const LedgerState& state) {
  const ChainHead head = state.chain_head();
  std::string text =
      std::to_string(head.final_height) + " " + std::to_string(head.makers.value_or(Roster{}).epoch);
  for (const KeptBlock& block : state.blocks) text += " " + std::to_string(block.height) + to_hex(block.hash);
  state.visit_accounts([&](const AccountUpdate& each) {
    text += to_hex(each.key) + to_hex(bytes_of(state.account(each.key)));
    return true;
  });
  for (std::uint64_t spend = 0; spend < kPayers * kNonces; ++spend) {
    if (const auto row = state.spend_of(NaiveLedger::spending(spend, 0).header()))
      text += to_hex(encode_fields(*row));
  }
  return text;
}

class RandomSteps {
 public:
  explicit RandomSteps(std::uint64_t seed) : random_(seed) {}

  // If the disk fails, `coming` is what the ledger may have become.
  void act(LedgerTables& tables) {
    const bool is_snapshot = random_() % 6 == 0;
    Step step = next_step();
    const StepOutcome expected = naive.judge(step, is_snapshot);
    coming = naive;
    if (expected) coming.take(step, is_snapshot);
    if (is_snapshot && random_() % 4 == 0)
      coming = naive, fill(*std::make_unique<LedgerTables::Snapshot>(tables, step), step);
    else
      expect(is_snapshot ? take_snapshot(tables, step)
                         : tables.take(step, std::vector<std::vector<bool>>(step.blocks.size()), {}),
             expected);
    naive = coming;
    if (random_() % 3 == 0) tables.sweep();
    ASSERT_EQ(describe(*tables.state()), naive.describe());
  }

  NaiveLedger naive, coming;
  std::set<Kind> refusals;

 private:
  void expect(const StepOutcome& found, const StepOutcome& expected) {
    ASSERT_EQ(found.has_value(), expected.has_value());
    if (found) return;
    EXPECT_EQ(std::tie(found.error().kind, found.error().keys),
              std::tie(expected.error().kind, expected.error().keys));
    refusals.insert(found.error().kind);
  }
  static void fill(LedgerTables::Snapshot& snapshot, const Step& step) {
    for (const StepBlock& block : step.blocks) EXPECT_TRUE(snapshot.add_block(block));
    EXPECT_TRUE(snapshot.add_accounts(step.accounts));
  }
  static StepOutcome take_snapshot(LedgerTables& tables, const Step& step) {
    LedgerTables::Snapshot snapshot(
        tables, {.keep = step.keep, .final_height = step.final_height, .makers = step.makers});
    fill(snapshot, step);
    return tables.take(snapshot, {});
  }

  Step next_step() {
    Step step{.final_height = random_() % 3 == 0 ? random_() % (naive.height() + 2) : 0};
    if (random_() % 2 == 0) step.makers = Roster{1 + (random_() % 3), {MakerKey{1}}};
    const std::size_t kept =
        naive.blocks.size() - (random_() % 3 == 0 ? random_() % (naive.blocks.size() + 1) : 0);
    if (kept > 0) step.keep = {naive.blocks[kept - 1].block.height, naive.blocks[kept - 1].block.hash};
    if (random_() % 20 == 0) step.keep.hash[0] ^= 1;
    std::set<std::pair<Sender, std::uint64_t>> spent;
    const auto spends = [&](const RawTx& raw) {
      return spent.emplace(raw.header().sender, raw.header().conflict_key).second;
    };
    for (const NaiveLedger::Known& known : std::span(naive.blocks).first(kept)) {
      std::ranges::for_each(known.block.transactions, spends);
      std::ranges::for_each(known.block.failed, spends);
    }
    std::uint64_t height = step.keep.height + (random_() % 10 == 0 ? 3 : 0);
    for (std::size_t blocks = random_() % 4; blocks > 0; --blocks) {
      StepBlock& block = step.blocks.emplace_back(StepBlock{++height, TxId::of(bytes_of(random_())).bytes});
      for (std::size_t tries = random_() % 3; tries > 0; --tries) {
        const RawTx raw = NaiveLedger::spending(random_() % (kPayers * kNonces), random_() % 3);
        if (spends(raw)) (random_() % 4 == 0 ? block.failed : block.transactions).push_back(raw);
      }
    }
    for (std::uint8_t payer = 0; payer < kPayers; ++payer) {
      if (random_() % 8 != 0) step.accounts.push_back({Sender{payer}, {random_() % 3, random_() % 2}});
    }
    return step;
  }

  std::mt19937_64 random_;
};

TEST(LedgerTables, AnswerAsANaiveChainDoesAndNoCrashLeavesAPartOfAStep) {
  std::set<Kind> refusals;
  for (std::uint64_t seed = 0; seed < 30 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    FragileFolder folder;
    RandomSteps steps(seed);
    for (int life = 0; life < 10 && !testing::Test::HasFailure(); ++life) {
      folder.repair();
      folder.sync();
      LedgerTables tables(folder);
      if (describe(*tables.state()) != steps.naive.describe()) steps.naive = steps.coming;
      ASSERT_EQ(describe(*tables.state()), steps.naive.describe());
      // A step that changed only which keys a block has may or may not have been taken.
      for (std::size_t index = 0; index < steps.naive.blocks.size(); ++index) {
        const KeptBlock& kept = tables.state()->blocks[index];
        const std::vector<Sender> keys = read_changed_keys(*tables.state()->view, kept);
        steps.naive.blocks[index].keys = {keys.begin(), keys.end()};
      }
      folder.fail_after(random() % 100);
      try {
        while (!testing::Test::HasFailure()) steps.act(tables);
      } catch (const DiskError&) {
        folder.lose_power(random);
      }
    }
    refusals.merge(steps.refusals);
  }
  EXPECT_EQ(refusals, (std::set{Kind::kUnknownParent, Kind::kNeedsSnapshot, Kind::kMissingAccounts}));
}

TEST(LedgerTables, SoTheyDoOnRocksDbThroughRestarts) {
  const ScratchFolder scratch;
  RandomSteps steps(1);
  for (int life = 0; life < 3; ++life) {
    const auto folder = open_data_folder(scratch.path);
    LedgerTables tables(*folder);
    for (int step = 0; step < 40 && !testing::Test::HasFailure(); ++step) steps.act(tables);
  }
}

TEST(LedgerTables, NoRowOutlivesItsBlockOrASnapshotThatWasGivenUp) {
  FragileFolder folder;
  {
    LedgerTables tables(folder);
    RandomSteps steps(2);
    for (int step = 0; step < 100; ++step) steps.act(tables);
    LedgerTables::Snapshot large(tables, {});
    ASSERT_TRUE(large.add_block({.height = 1, .transactions = std::vector(30'000, make({}).raw())}));
  }
  {
    LedgerTables tables(folder);
    LedgerTables::Snapshot nothing(tables, {});
    ASSERT_TRUE(tables.take(nothing, {}));
    while (tables.sweep()) continue;
  }
  MapEngine map(folder);
  std::size_t rows = 0;
  for (const Table table : {Table::kHead, Table::kBranch, Table::kBlocks, Table::kSpends, Table::kAccounts})
    map.view()->scan(table, {}, [&](ByteView, ByteView) { return ++rows > 0; });
  EXPECT_EQ(rows, 1U) << "the head";
}

TEST(AccountCache, IsRightThroughStepsAndFetchesAndHoldsFewAccountsOfALargeLedger) {
  constexpr std::size_t kMost = 2;
  FragileFolder folder;
  LedgerTables tables(folder);
  AccountCache cache(tables.state(), kMost, kMost, [] { FAIL(); });
  std::mt19937_64 random(1);
  std::map<Sender, PolicyData> truth;
  const auto any_key = [&] { return Sender{static_cast<std::uint8_t>(random() % 12)}; };
  std::atomic<int> fetching = 0;
  for (int round = 0; round < 2000; ++round) {
    const std::vector<AccountUpdate> changes{{any_key(), {random() % 4, 0}}};
    truth[changes[0].key] = changes[0].account;
    ASSERT_TRUE(tables.take({.accounts = changes}, {}, {}));
    ++fetching;
    cache.fetch({changes[0].key, any_key()}, /*for_stranger=*/round % 2 == 0, [&] { --fetching; });
    cache.show(tables.state(), changes);
    const Sender key = any_key();
    ASSERT_EQ(cache.get(key), truth[key]);
    ASSERT_LE(cache.size(), 4 * kMost + 1);
  }
  EXPECT_FALSE(cache.is_resident());
  EXPECT_TRUE(eventually([&] { return fetching == 0; }));
}

// Its scans hang until it is opened.
struct HeldScans final : TableView {
  explicit HeldScans(std::shared_ptr<const TableView> tables) : real(std::move(tables)) {}
  std::optional<Bytes> get(Table table, ByteView key) const override { return real->get(table, key); }
  void scan_from(Table table, ByteView prefix, ByteView from, const Visitor& visit) const override {
    is_open.wait(false);
    real->scan_from(table, prefix, from, visit);
  }

  std::shared_ptr<const TableView> real;
  std::atomic<bool> is_open = false;
};

struct LargeLedger : testing::Test {
  static constexpr std::size_t kHeld = 400'000;

  // Their first bytes take every value.
  static Sender key_of(std::uint64_t number) {
    Sender key{};
    std::memcpy(key.data(), &number, sizeof number);
    return key;
  }
  void take_snapshot(std::size_t accounts) {
    truth.clear();
    while (truth.size() < accounts) truth[key_of(truth.size())] = {1 + (random() % 9), 0};
    LedgerTables::Snapshot snapshot(tables, {});
    for (const auto& [key, account] : truth) ASSERT_TRUE(snapshot.add_accounts({{{key, account}}}));
    ASSERT_TRUE(tables.take(snapshot, {}));
  }
  // A third become zeros.
  void step(AccountCache& cache, std::size_t first, std::size_t count) {
    std::vector<AccountUpdate> changes;
    for (std::size_t number = first; number < first + count; ++number)
      changes.push_back({key_of(number), truth[key_of(number)] = {random() % 3, 0}});
    ASSERT_TRUE(tables.take({.accounts = changes}, {}, {}));
    cache.show(tables.state(), changes);
  }
  bool is_right(const AccountCache& cache) const {
    return std::ranges::all_of(truth, [&](const auto& each) { return cache.get(each.first) == each.second; });
  }

  FragileFolder folder;
  LedgerTables tables{folder};
  std::mt19937_64 random{1};
  std::map<Sender, PolicyData> truth;
};

TEST_F(LargeLedger, IsLoadedAfterAStartWithTheStepsThatCameMeanwhileUntilItOutgrowsMemory) {
  take_snapshot(300'000);
  const auto scans = std::make_shared<HeldScans>(tables.state()->view);
  AccountCache cache(std::make_shared<LedgerState>(LedgerState{.head = tables.state()->head, .view = scans}),
                     100, kHeld, [] { FAIL(); });
  for (std::size_t first = 0; first < 500; first += 100) step(cache, first, 200);
  EXPECT_FALSE(cache.is_resident());
  scans->is_open = true;
  scans->is_open.notify_all();
  step(cache, 0, 50);
  ASSERT_TRUE(eventually([&] { return cache.is_resident(); }));
  EXPECT_TRUE(is_right(cache));
  for (std::size_t first = 300'000; first < 600'000; first += 100'000) {
    step(cache, first, 100'000);
    EXPECT_LE(cache.size(), kHeld);
  }
  EXPECT_FALSE(cache.is_resident());
  EXPECT_TRUE(is_right(cache));
}

TEST_F(LargeLedger, IsResidentAtOnceAfterASnapshotUnlessTheOldOneTakesItsRoom) {
  AccountCache cache(tables.state(), 10, 1000, [] { FAIL(); });
  for (const bool has_room : {true, false}) {
    take_snapshot(600);
    std::optional<AccountTable> all = cache.read_beside(*tables.state());
    EXPECT_EQ(all.has_value(), has_room);
    cache.show_all(tables.state(), std::move(all));
    EXPECT_TRUE(cache.is_resident() || !has_room);
    EXPECT_TRUE(eventually([&] { return cache.is_resident(); }));
    EXPECT_TRUE(is_right(cache));
  }
}

// It has no accounts, and reads of any key but zeros hang until it is opened.
struct SlowTables final : TableView {
  std::optional<Bytes> get(Table /*table*/, ByteView key) const override {
    ++reads;
    if (key[0] != 0) is_open.wait(false);
    return std::nullopt;
  }
  void scan_from(Table /*table*/, ByteView /*prefix*/, ByteView /*from*/,
                 const Visitor& /*visit*/) const override {}

  mutable std::atomic<std::size_t> reads = 0;
  std::atomic<bool> is_open = false;
};

TEST(AccountCache, StrangersTakeOnlyTheirOwnReadersAndEachFetchReadsTheDisk) {
  const auto tables = std::make_shared<SlowTables>();
  const AccountCache cache(
      std::make_shared<LedgerState>(LedgerState{.head = {.snapshot_accounts = 101}, .view = tables}), 100,
      100, [] { FAIL(); });
  std::atomic<int> links_served = 0;
  for (int link = 0; link < 20; ++link)
    cache.fetch(std::vector(100, Sender{1}), /*for_stranger=*/true, [&] { ++links_served; });
  EXPECT_TRUE(eventually([&] { return tables->reads >= AccountCache::kStrangersReaders; }));
  for (std::size_t fetches = 1; fetches <= 3; ++fetches) {
    cache.fetch_now({Sender{}});
    EXPECT_EQ(tables->reads, AccountCache::kStrangersReaders + fetches);
  }
  tables->is_open = true;
  tables->is_open.notify_all();
  EXPECT_TRUE(eventually([&] { return links_served == 20; }));
}

// The reads of a probe's fetch are all that its time could show.
TEST(AccountCache, OnlyStepsDecideWhichFetchesReadTheDisk) {
  const auto tables = std::make_shared<SlowTables>();
  tables->is_open = true;
  const auto state =
      std::make_shared<LedgerState>(LedgerState{.head = {.snapshot_accounts = 101}, .view = tables});
  AccountCache with_stems(state, 4, 4, [] { FAIL(); });
  AccountCache without(state, 4, 4, [] { FAIL(); });
  const auto reads_for = [&](const AccountCache& cache, const Sender& key) {
    const std::size_t before = tables->reads;
    cache.fetch_now({key});
    return tables->reads - before;
  };
  std::mt19937_64 random(1);
  const auto any_key = [&] { return Sender{static_cast<std::uint8_t>(random() % 30)}; };
  std::size_t reads = 0;
  for (int round = 0; round < 500; ++round) {
    const std::vector<AccountUpdate> changes{{any_key(), {1, 1}}};
    for (AccountCache* cache : {&with_stems, &without}) cache->show(state, changes);
    for (std::size_t stems = random() % 12; stems > 0; --stems) {
      const Sender sender = any_key();
      with_stems.fetch_now({sender});
      with_stems.get(sender);
    }
    ASSERT_EQ(reads_for(with_stems, changes[0].key), 0U);
    const Sender probe = any_key();
    const std::size_t expected = reads_for(without, probe);
    ASSERT_EQ(reads_for(with_stems, probe), expected);
    reads += expected;
  }
  EXPECT_TRUE(reads > 300 && reads < 480) << reads;
}

}  // namespace
}  // namespace larkspur::store
