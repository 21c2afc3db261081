// A store whose wallets pay, and whose pool drops all that it may.
#pragma once

#include "tests/store/running_store.hpp"

namespace larkspur::store {

struct KeepingNode : RunningStore {
  explicit KeepingNode(Folder& folder, bool proxied = false, bool has_ledger = true, Minute started_at = 0,
                       std::size_t most_expired = SIZE_MAX, std::size_t segment_bytes = 2000)
      : RunningStore(folder,
                     {.most_set_aside = 0, .most_expired = most_expired, .segment_bytes = segment_bytes},
                     started_at) {
    store.set_outbox_proxied(proxied);
    if (has_ledger && ledger.height() == 0) take({1});
  }

  // It goes through the outbox into the pool.
  void send(const Transaction& payment) {
    store.save(payment);
    EXPECT_TRUE(await(payment));
    pool.append(payment, false);
    EXPECT_TRUE(settle());
    store.retire({payment.id(), /*witnessed=*/true});
  }
  // As the relay does when the minute changes, once the clock is off probation.
  void set_clock(Minute now) {
    minute = now;
    pool.bring_back(now);
    pool.expire(now);
    poll_all();
  }
  std::vector<Transaction> outbox() {
    std::vector<Transaction> all = store.recovered().outbox;
    std::ranges::move(store.proxied_outbox(), std::back_inserter(all));
    return all;
  }
  bool in_outbox(const Transaction& payment) {
    return std::ranges::count(outbox(), payment.id(), &Transaction::id) > 0;
  }
  // Whether the pool or the outbox has it, once all that is missing has been returned.
  bool holds(const Transaction& payment) {
    poll_all();
    return pool.find(payment.id()) || in_outbox(payment);
  }
  // Sets everything aside, with one more entry, and waits until that one has been dropped.
  void flood() {
    const Transaction spam = make({.serial = 1000 + pool.end(), .payer = 9});
    pool.append(spam, false);
    scan(pool, pool.begin(), pool.end(), [&](Position position, const PoolEntry&) {
      pool.settle(position, Fate::kDeferred);
      return true;
    });
    EXPECT_TRUE(eventually([&] {
      poll();
      return !pool.find(spam.id());
    }));
  }
};

}  // namespace larkspur::store
