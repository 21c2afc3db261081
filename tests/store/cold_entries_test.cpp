// A pool whose confirmed entries go cold must answer like one that keeps them all in memory.
#include <gmock/gmock.h>

#include "store/pool/pool_repair.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

struct CoolingNode {
  CoolingNode(Folder& folder, bool cools, std::size_t most_expired = SIZE_MAX)
      : life(folder, 40'000, SIZE_MAX, most_expired, 0, cools ? 1 : SIZE_MAX) {}

  // Until the writer has nothing left to index or to rewrite.
  void rest() {
    eventually([&] {
      const bool sweeping = pool.sweep();
      pool.limit_set_aside();
      return (!sweeping && !pool.tidying()) || life.alarm.raised();
    });
  }
  std::vector<Transaction> confirm(std::uint64_t count) {
    std::vector<Transaction> payments;
    TestBlock block{life.ledger.height() + 1};
    for (std::uint64_t each = 0; each < count; ++each) {
      pool.append(payments.emplace_back(make({.serial = pool.end()})), false);
      block.confirmed.push_back(payments.back().id());
    }
    if (life.settle() && life.take(block)) rest();
    return payments;
  }

  RunningPool life;
  DurablePool& pool = life.pool;
};

bool is_cold(const Pool& pool, const Transaction& payment) {
  const auto position = pool.find(payment.id());
  return position && pool.skip_confirmed(*position) > *position;
}

auto said_of(const DurablePool& pool, const Transaction& payment) {
  const TxHistory history = pool.history(payment.id());
  return std::tuple(history.state, history.fate, history.height, history.conflicts,
                    history.raw ? history.raw->id() : TxId{}, pool.find(payment.id()),
                    pool.find_all(payment.id().short_id()));
}

auto listed_by(const DurablePool& pool, const PoolFilter& filter) {
  std::vector<std::tuple<std::uint64_t, TxId, Fate>> entries;
  const Page page = pool.page({.limit = SIZE_MAX, .filter = filter});
  entries.reserve(page.entries.size());
  for (const PageEntry& entry : page.entries) entries.emplace_back(entry.seq, entry.raw.id(), entry.fate);
  return std::tuple(entries, page.read_again_after, pool.begin(), pool.count(), pool.bytes());
}

// Two nodes, of which the second cools.
class ColdAndWarm : public ::testing::TestWithParam<int> {
 protected:
  void restart() {
    for (const std::size_t which : {0, 1}) {
      nodes.at(which).reset();
      nodes.at(which) =
          std::make_unique<CoolingNode>(folders.at(which), which == 1, GetParam() % 2 == 0 ? 0 : SIZE_MAX);
    }
    at_start = now;
  }
  void pay() {
    for (int each = 0; each < 150; ++each) {
      const bool is_rival = !open.empty() && random() % 20 == 0;
      all.push_back(make({.serial = all.size(),
                          .expiry = now + 1 + static_cast<Minute>(random() % (random() % 8 == 0 ? 20 : 4)),
                          .nonce = is_rival ? open[random() % open.size()].conflict_key() : all.size(),
                          .payee = static_cast<std::uint8_t>(random() % 4)}));
      open.push_back(all.back());
      for (const auto& node : nodes) node->pool.append(all.back(), false);
    }
  }
  void add_block(std::size_t dropped) {
    for (; dropped > 0 && blocks.size() > 1; --dropped, blocks.pop_back())
      open.insert(open.end(), blocks.back().begin(), blocks.back().end());
    TestBlock block{blocks.size() + 1};
    blocks.emplace_back();
    std::erase_if(open, [&](const Transaction& payment) {
      const bool taken = payment.expiry() > now && random() % 10 != 0;
      if (taken) block.confirmed.push_back(blocks.back().emplace_back(payment).id());
      return taken || payment.expiry() <= now;
    });
    for (const auto& node : nodes) ASSERT_TRUE(node->life.take(block, block.height - 1));
  }
  void compare() {
    for (const auto& node : nodes) {
      ASSERT_TRUE(node->life.settle());
      node->rest();
    }
    const DurablePool& warm = nodes[0]->pool;
    const DurablePool& cold = nodes[1]->pool;
    for (const Transaction& payment : all) {
      if (payment.expiry() > now || (payment.expiry() > at_start && random() % 20 == 0)) {
        ASSERT_EQ(said_of(cold, payment), said_of(warm, payment));
      }
      met_cold += is_cold(cold, payment) ? 1 : 0;
    }
    for (const PoolFilter& filter :
         {PoolFilter{}, {.payee = Recipient{1}, .settled = true}, {.settled = true, .hidden = true}})
      ASSERT_EQ(listed_by(cold, filter), listed_by(warm, filter));
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  std::array<FragileFolder, 2> folders;
  std::array<std::unique_ptr<CoolingNode>, 2> nodes;
  std::vector<Transaction> all;
  std::vector<Transaction> open;
  std::vector<std::vector<Transaction>> blocks;
  Minute now = 1;
  Minute at_start = 0;
  std::size_t met_cold = 0;
};

TEST_P(ColdAndWarm, AnswerAlikeThroughBlocksForksClocksRewritesAndRestarts) {
  restart();
  for (int step = 0; step < 24 && !HasFailure(); ++step) {
    pay();
    add_block(random() % 4 == 0 ? random() % 5 : 0);
    now += random() % 3 == 0 ? 1 : 0;
    for (const auto& node : nodes) node->pool.expire(now);
    compare();
    if (random() % 4 == 0) {
      for (const auto& node : nodes) node->pool.set_aside(now + 3);
      compare();
      for (const auto& node : nodes) node->pool.bring_back(now);
    }
    if (random() % 4 == 0) restart();
  }
  EXPECT_GT(met_cold, all.size());
}
INSTANTIATE_TEST_SUITE_P(Seeds, ColdAndWarm, ::testing::Range(0, 4));

TEST(ColdEntries, ANewPaymentReadsNothingFromTheDisk) {
  FragileFolder folder;
  CoolingNode node(folder, true);
  const Transaction old = node.confirm(1200).front();
  ASSERT_TRUE(is_cold(node.pool, old));
  const std::size_t reads = folder.reads();
  for (std::uint64_t serial = 2000; serial < 4000; ++serial) {
    const Transaction payment = make({serial});
    EXPECT_FALSE(node.pool.find(payment.id()));
    EXPECT_TRUE(node.pool.conflicts(payment.header()).empty());
  }
  EXPECT_EQ(folder.reads(), reads);
  EXPECT_EQ(node.pool.find(old.id()), 0U);
}

TEST(ColdEntries, ADamagedIndexLosesNothing) {
  FragileFolder folder;
  const std::vector<Transaction> payments = CoolingNode(folder, true).confirm(600);
  folder.tamper(Segment{}.index_name(), [](Bytes& bytes) { ++bytes[bytes.size() / 2]; });
  const CoolingNode node(folder, true);
  for (const Transaction& payment : payments) EXPECT_EQ(node.pool.history(payment.id()).height, 1U);
  EXPECT_FALSE(node.life.alarm.raised());
}

TEST(ColdEntries, AnIndexThatIsDamagedWhileInUseChangesNoAnswer) {
  FragileFolder folder;
  CoolingNode node(folder, true);
  const std::vector<Transaction> payments = node.confirm(600);
  folder.tamper(Segment{}.index_name(), [](Bytes& bytes) { ++bytes[100]; });
  for (const Transaction& payment : payments) EXPECT_EQ(node.pool.history(payment.id()).height, 1U);
  EXPECT_EQ(node.pool.page({.filter = {.settled = true}}).entries.size(), payments.size());
  EXPECT_FALSE(node.life.alarm.raised());
}

TEST(ColdEntries, NoPagePassesThoseWhoseIndexAndSegmentAreBothDamaged) {
  FragileFolder folder;
  CoolingNode node(folder, true);
  node.confirm(600);
  for (const std::string& name : {Segment{}.index_name(), Segment{}.file_name()})
    folder.tamper(name, [](Bytes& bytes) { ++bytes[100]; });
  EXPECT_EQ(node.pool.page({.filter = {.settled = true}}).resume_after, 0U);
  EXPECT_TRUE(node.life.alarm.raised());
}

TEST(ColdEntries, DamageToASegmentAndItsIndexMakesNoSoundEntryUnknown) {
  FragileFolder folder;
  CoolingNode node(folder, true);
  const std::vector<Transaction> payments = node.confirm(600);
  for (const std::string& name : {Segment{}.index_name(), Segment{}.file_name()})
    folder.tamper(name, [](Bytes& bytes) { ++bytes[100]; });
  const TxHistory history = node.pool.history(payments[10].id());
  ASSERT_TRUE(node.life.alarm.raised());
  EXPECT_EQ(history.state, TxHistory::State::kUnreadable);
}

TEST(ColdEntries, AStartReadsEachIndexOnlyOnce) {
  constexpr std::size_t kCount = 12'000;
  FragileFolder folder;
  const std::vector<Transaction> payments = CoolingNode(folder, true).confirm(kCount);
  const std::size_t before = folder.bytes_read() + folder.open(MapEngine::kFile)->size();
  const CoolingNode node(folder, true);
  EXPECT_LT(folder.bytes_read() - before, 3 * kCount * sizeof(PoolIndex::Row) / 2);
  EXPECT_TRUE(is_cold(node.pool, payments.front()));
  for (const Transaction& payment : payments) ASSERT_EQ(node.pool.history(payment.id()).height, 1U);
}

TEST(ColdEntries, AStartSkipsTheirBodiesUntilOneIsFoundDamaged) {
  FragileFolder folder;
  CoolingNode(folder, true).confirm(600);
  folder.tamper(Segment{}.file_name(), [](Bytes& bytes) { ++bytes[100]; });
  {
    const CoolingNode node(folder, true);
    EXPECT_FALSE(node.pool.body(0));
    EXPECT_TRUE(node.life.alarm.raised());
  }
  EXPECT_THROW(CoolingNode(folder, true), DamagedPool) << "which has the store mend it";
}

TEST(ColdEntries, APowerCutAtAnyStepOfIndexingOrRewritingLosesNone) {
  for (std::size_t steps = 0;; ++steps) {
    FragileFolder folder;
    std::vector<Transaction> lasting;
    bool failed = false;
    {
      CoolingNode node(folder, true, 0);
      TestBlock block{1};
      for (std::uint64_t serial = 0; serial < 300; ++serial) {
        const Transaction payment = make({serial, serial % 8 == 0 ? 100U : 50U});
        node.pool.append(payment, false);
        block.confirmed.push_back(payment.id());
        if (payment.expiry() == 100) lasting.push_back(payment);
      }
      ASSERT_TRUE(node.life.settle() && node.life.take(block));
      folder.fail_after(steps);
      node.rest();
      node.pool.expire(50);
      node.rest();
      failed = node.life.alarm.raised();
    }
    std::mt19937_64 random(steps);
    folder.lose_power(random);
    folder.repair();
    const CoolingNode node(folder, true);
    for (const Transaction& payment : lasting) {
      const TxHistory history = node.pool.history(payment.id());
      ASSERT_TRUE(history.height == 1 && history.raw && history.raw->id() == payment.id()) << steps;
    }
    if (!failed) break;
  }
}

TEST(PositionTable, FindsWhatAMultimapFinds) {
  std::mt19937_64 random(1);
  PositionTable<2> table;
  std::multimap<std::uint64_t, std::uint32_t> model;
  std::vector<std::uint64_t> hashes{0, UINT64_MAX};
  for (std::uint64_t each = 1; each < 1024; ++each) hashes.push_back(each * each << 44);
  for (std::uint32_t value = 0; value < 20'000; ++value) {
    const std::uint64_t hash = hashes[random() % hashes.size()];
    if (const auto old = model.find(hash); old != model.end() && random() % 5 < 2) {
      table.erase(hash, old->second);
      model.erase(old);
    } else {
      table.insert(hash, ~value, [](std::uint32_t) { return true; });
      model.emplace(hash, ~value);
    }
    std::set<std::uint32_t> expected;
    for (auto [each, end] = model.equal_range(hash); each != end; ++each) expected.insert(each->second);
    table.candidates(hash, [&](std::uint32_t found) { EXPECT_EQ(expected.erase(found), 1U); });
    ASSERT_TRUE(expected.empty());
  }
  EXPECT_EQ(table.size(), model.size());
}

}  // namespace
}  // namespace larkspur::store
