// One life of a node's pool and ledger, with segments and a cache so small that a few entries exercise them.
#pragma once

#include "tests/store/test_chain.hpp"

namespace larkspur::store {

struct RunningPool {
  explicit RunningPool(Folder& folder, std::size_t segment_bytes = 2000,
                       std::size_t most_set_aside = SIZE_MAX, std::size_t most_expired = SIZE_MAX,
                       Minute started_at = 0, std::size_t warm_segments = SIZE_MAX,
                       LedgerOptions options = {})
      : wall_ms(started_at * std::int64_t{60'000}),
        pool(larkspur_chain(), folder, alarm,
             {.wake = [] {},
              .recent_bytes = 1000,
              .segment_bytes = segment_bytes,
              .most_set_aside = most_set_aside,
              .most_expired = most_expired,
              .warm_segments = warm_segments},
             [this] { return wall_ms; }),
        tables(folder),
        ledger(tables, pool, alarm, [] {}, std::move(options)) {
    ledger.restore_pool();
  }

  // Waits until all is synced, or the disk has failed.
  bool settle() {
    pool.hurry();
    return eventually([&] { return pool.synced() == pool.end() || alarm.raised(); });
  }
  // Does the relay's part too, for the confirmed ids. False if the disk fails.
  bool take(const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    chain.post(ledger, block, after, pool.minute());
    eventually([&] {
      for (bool more = true; more;) {
        const auto [undone, taken] = ledger.poll(/*fates_are_right=*/true);
        settle_as_the_relay(pool, undone, taken);
        more = undone || taken;
      }
      return chain.outcome || alarm.raised();
    });
    ledger.heard(ledger.newest_mark());
    return chain.outcome && *chain.outcome;
  }
  std::vector<PageEntry> stream() const { return pool.page({.limit = SIZE_MAX}).entries; }

  std::int64_t wall_ms;
  Alarm alarm{[] {}};
  TestChain chain;
  DurablePool pool;
  LedgerTables tables;
  DurableLedger ledger;
};

}  // namespace larkspur::store
