#include "lab/sim/host/sim_pool.hpp"

#include <gtest/gtest.h>

#include "lab/scenario/plan/dice.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kUnixTime = std::chrono::hours(1000);

struct NaivePool {
  struct Entry {
    TxIndex tx;
    Duration at;
    bool backlog;
    bool present = true;
  };

  std::optional<Position> find(TxIndex tx) const {
    const auto found =
        std::ranges::find_if(log, [&](const Entry& entry) { return entry.tx == tx && entry.present; });
    return found == log.end() ? std::nullopt : std::optional<Position>(found - log.begin());
  }
  void lose_unsynced(Duration now) {
    std::erase_if(log, [&](const Entry& entry) { return entry.at + SimPool::kSyncLag > now; });
  }

  std::vector<Entry> log;
  std::vector<std::tuple<TxIndex, std::uint32_t, Duration>> wiped;
  std::uint32_t disk = 0;
  Minute expired_through = 0;
};

class PoolAndModel : public testing::TestWithParam<std::uint64_t> {
 protected:
  PoolAndModel() { pool.format(); }

  void append(TxIndex tx, bool backlog) {
    if (model.find(tx) || catalogue.expiry(tx) <= model.expired_through) return;
    pool.append(Transaction::checked_earlier(catalogue.raw(tx)), backlog);
    EXPECT_TRUE(pool.stamp(now));
    model.log.push_back({tx, now, backlog});
  }
  void expire(Minute minute) {
    pool.expire(minute);
    for (NaivePool::Entry& entry : model.log) {
      if (!entry.present || catalogue.expiry(entry.tx) > minute) continue;
      entry.present = false;
      model.expired_through = std::max(model.expired_through, catalogue.expiry(entry.tx));
    }
  }
  void wipe() {
    pool.wipe(now);
    model.lose_unsynced(now);
    for (const NaivePool::Entry& entry : model.log) model.wiped.emplace_back(entry.tx, model.disk, entry.at);
    model = {{}, model.wiped, model.disk + 1};
  }

  void expect_same_log() {
    ASSERT_EQ(pool.end(), model.log.size());
    std::size_t count = 0, bytes = 0, synced = 0;
    auto expected = model.wiped;
    for (Position position = 0; position < pool.end(); ++position) {
      const NaivePool::Entry& naive = model.log[position];
      const Transaction transaction = Transaction::checked_earlier(catalogue.raw(naive.tx));
      expected.emplace_back(naive.tx, model.disk, naive.at);
      synced += naive.at + SimPool::kSyncLag <= now;
      PoolEntry entry;
      pool.read(position, {&entry, 1});
      ASSERT_EQ(entry.present, naive.present);
      ASSERT_EQ(pool.body(position).has_value(), naive.present);
      if (!naive.present) continue;
      ++count;
      bytes += transaction.size();
      ASSERT_EQ(
          std::tuple(entry.id, entry.expiry, entry.backlog, pool.body(position)->id()),
          std::tuple(transaction.id().fingerprint(), transaction.expiry(), naive.backlog, transaction.id()));
    }
    EXPECT_EQ(std::tuple(pool.count(), pool.bytes(), pool.synced_by(now), pool.expired_through()),
              std::tuple(count, bytes, synced, model.expired_through));
    std::vector<Delivery> deliveries;
    pool.deliveries(deliveries);
    decltype(expected) found;
    for (const Delivery& delivery : deliveries) found.emplace_back(delivery.tx, delivery.disk, delivery.at);
    EXPECT_EQ(found, expected);
  }
  void expect_same_index() {
    for (TxIndex tx = 0; tx < catalogue.size(); ++tx) {
      const TxId id = catalogue.raw(tx).id();
      const auto position = model.find(tx);
      const auto match = pool.find(id.short_id());
      ASSERT_EQ(pool.find(id), position);
      ASSERT_EQ(match ? std::optional(match->position) : std::nullopt, position);
      ASSERT_EQ(pool.find_all(id.short_id()), std::vector(position ? 1 : 0, position.value_or(0)));
    }
  }

  // Five minutes of load, for five expiries.
  Catalogue catalogue{small_plan({"load.seconds=300", "load.rate=0.4"}), kUnixTime};
  SimPool pool{catalogue};
  NaivePool model;
  Duration now{};
};

TEST_P(PoolAndModel, AgreeUnderRandomAppendsExpiriesPowerLossesAndWipes) {
  Dice dice(GetParam(), "pool");
  for (int step = 0; step < 600 && !HasFailure(); ++step) {
    now += 10ms * static_cast<int>(dice.bits() % 3);
    const auto tx = static_cast<TxIndex>(dice.bits() % catalogue.size());
    if (dice.chance(0.92)) {
      append(tx, dice.chance(0.2));
    } else if (dice.chance(0.5)) {
      pool.lose_unsynced(now);
      model.lose_unsynced(now);
    } else if (dice.chance(0.5)) {
      expire(catalogue.expiry(tx) - 2);
    } else {
      wipe();
    }
    EXPECT_FALSE(pool.stamp(now));
    expect_same_log();
    expect_same_index();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PoolAndModel, testing::Values(1, 2, 3, 4));

}  // namespace
}  // namespace larkspur::lab
