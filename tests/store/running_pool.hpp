// One life of a node's pool and ledger, with segments and a cache so small that a few entries exercise them.
#pragma once

#include "store/ledger/durable_ledger.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {

struct RunningPool {
  explicit RunningPool(Folder& folder, std::size_t segment_bytes = 2000,
                       std::size_t most_set_aside = SIZE_MAX, std::size_t most_expired = SIZE_MAX,
                       Minute started_at = 0, std::size_t warm_segments = SIZE_MAX)
      : wall_ms(started_at * std::int64_t{60'000}),
        pool(larkspur_chain(), folder, alarm,
             {.wake = [] {},
              .recent_bytes = 1000,
              .segment_bytes = segment_bytes,
              .most_set_aside = most_set_aside,
              .most_expired = most_expired,
              .warm_segments = warm_segments},
             [this] { return wall_ms; }),
        ledger(folder, pool, alarm, [] {}) {}

  // Waits until all is synced, or the disk has failed.
  bool settle() {
    pool.hurry();
    return eventually([&] { return pool.synced() == pool.end() || alarm.raised(); });
  }
  // Does the relay's part too, for the confirmed ids. False if the disk fails.
  bool take(const Block& block) { return take(block, ledger.height()); }
  bool take(const Block& block, std::uint64_t after) {
    after == ledger.height() ? ledger.save(block) : ledger.reorganise(after, block);
    const auto give = [&](const std::vector<TxId>& ids, Fate fate) {
      for (const TxId& id : ids) {
        if (const auto position = pool.find(id)) pool.settle(*position, fate);
      }
    };
    eventually([&] {
      give(ledger.take_undone().value_or(Rollback{}).unconfirmed, Fate::kOpen);
      give(ledger.take_piece().value_or(Block{}).confirmed, Fate::kConfirmed);
      return !ledger.busy() || alarm.raised();
    });
    return !ledger.busy();
  }
  std::vector<PageEntry> stream() const { return pool.page({.limit = SIZE_MAX}).entries; }

  std::int64_t wall_ms;
  Alarm alarm{[] {}};
  DurablePool pool;
  DurableLedger ledger;
};

}  // namespace larkspur::store
