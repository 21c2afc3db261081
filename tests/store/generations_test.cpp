// How long the ledger keeps its blocks when they come faster than its files are meant for.
#include <gtest/gtest.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

// Each block fills a generation, as 35 s do at 10,000 payments a second.
class BusyChain : public testing::Test {
 protected:
  BusyChain() { restart(); }

  void restart() {
    ledger.reset();
    const auto wall_ms = [this] { return minute * std::int64_t{60'000}; };
    pool.emplace(larkspur_chain(), folder, alarm, PoolLogOptions{.wake = [] {}}, wall_ms);
    pool->expire(minute);
    ledger.emplace(folder, *pool, alarm, [] {}, options);
  }
  void confirm(const TxId& id) {
    ledger->save({ledger->height() + 1, {id}});
    ASSERT_TRUE(eventually([&] { return ledger->take_piece().has_value(); }));
    if (const auto position = pool->find(id)) pool->settle(*position, Fate::kConfirmed);
  }
  void fill(std::size_t generations) {
    for (; generations > 0; --generations) confirm(TxId::of(bytes_of(ledger->height())));
  }
  void run_for(Minute minutes, std::size_t payments_a_second) {
    constexpr std::size_t kItemsForPayment = 3;  // its id and two accounts
    for (std::size_t items = 0; minutes > 0; --minutes) {
      pool->expire(++minute);
      items += 60 * payments_a_second * kItemsForPayment;
      fill(items / LedgerOptions().generation_size);
      items %= LedgerOptions().generation_size;
    }
  }
  std::size_t generations() const { return ledger->height() + 1 - ledger->oldest_kept().value(); }

  Minute minute = 1000;
  LedgerOptions options{.generation_size = 1};
  FragileFolder folder;
  Alarm alarm{[] {}};
  std::optional<DurablePool> pool;
  std::optional<DurableLedger> ledger;
};

TEST_F(BusyChain, EveryBlockOfTheLastEightyMinutesIsKeptAtThirtyThousandASecond) {
  run_for(120, 10'000);
  EXPECT_LT(generations(), 150U) << "the older ones have gone";
  const std::uint64_t first = ledger->height() + 1;
  const TxId unseen = make({1}).id();
  confirm(unseen);
  run_for(DurableLedger::kKeptMinutes, 30'000);
  restart();
  EXPECT_LE(ledger->oldest_kept(), first);
  EXPECT_TRUE(ledger->confirmed(unseen));
}

TEST_F(BusyChain, APaymentStaysConfirmedThroughARestartHoweverManyBlocksFollowIt) {
  const Transaction sale = make({.expiry = minute + 60});
  pool->append(sale, false);
  confirm(sale.id());
  fill(options.most_generations + 20);
  restart();
  EXPECT_EQ(pool->history(sale.id()).fate, Fate::kConfirmed);

  pool->expire(minute += 61);
  restart();  // for a synced expiry
  fill(1);
  EXPECT_LE(generations(), options.most_generations);
}

TEST_F(BusyChain, ABlockThatCameUnderASlowClockIsAsOldAsItsOwnTimeSays) {
  const TxId unseen = make({1}).id();
  const Minute true_minute = minute + 300;
  ledger->save({.height = 1,
                .confirmed = {unseen},
                .time = std::chrono::sys_seconds(std::chrono::minutes(true_minute))});
  ASSERT_TRUE(eventually([&] { return ledger->take_piece().has_value(); }));
  pool->expire(minute = true_minute);
  fill(DurableLedger::kLeastDepth + 1);
  EXPECT_TRUE(ledger->confirmed(unseen));
}

TEST_F(BusyChain, ABlockIsKeptForAPaymentThatCameAfterItHoweverOldItSeems) {
  const Transaction sale = make({.expiry = minute + 300});
  confirm(sale.id());
  fill(1);
  pool->append(sale, true);
  pool->settle(0, Fate::kConfirmed);
  for (int life = 0; life < 2; ++life, restart()) {
    pool->expire(minute += 100);
    fill(DurableLedger::kLeastDepth + 1);
    EXPECT_EQ(ledger->oldest_kept(), 1U);
  }
}

TEST_F(BusyChain, ABlockThatIsDatedAYearAheadGoesLikeAnyOther) {
  ledger->save({.height = 1, .time = std::chrono::sys_seconds(std::chrono::years(1))});
  ASSERT_TRUE(eventually([&] { return ledger->take_piece().has_value(); }));
  run_for(DurableLedger::kKeptMinutes, 10'000);
  EXPECT_EQ(ledger->oldest_kept(), 1U);
  run_for(40, 10'000);
  EXPECT_LT(generations(), 150U);
}

TEST_F(BusyChain, AReplayOfOldBlocksTakesABoundedDisk) {
  fill(options.most_generations + 20);
  EXPECT_EQ(generations(), options.most_generations);
}

}  // namespace
}  // namespace larkspur::store
