// One life of a node's pool, outbox and safekeeping, with a monotonic clock that the test moves.
#pragma once

#include <gtest/gtest.h>

#include "store/safekeeping.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {

// Its pool drops all that it may.
struct KeepingNode : RunningPool {
  explicit KeepingNode(Folder& folder, bool proxied = false, bool has_ledger = true, Minute started_at = 0,
                       std::size_t most_expired = SIZE_MAX, std::size_t segment_bytes = 2000)
      : RunningPool(folder, segment_bytes, /*most_set_aside=*/0, most_expired, started_at),
        outbox(larkspur_chain(), folder, alarm, [] {}),
        keeping(larkspur_chain(), folder, pool, outbox, alarm,
                {.has_ledger = has_ledger,
                 .monotonic = [this] { return time; },
                 .settled = [this](const Transaction&) { return all_settled; }}) {
    outbox.set_proxied(proxied);
  }

  void poll() {
    const Safekeeping::News news = keeping.poll(pool.synced());
    acknowledged.insert(news.saved.begin(), news.saved.end());
    acknowledged.insert(news.claimed.begin(), news.claimed.end());
    for (const Transaction& payment : news.returned) returned.push_back(payment.id());
    pool.limit_set_aside();
  }
  bool await(const Transaction& payment) {
    pool.hurry();
    return eventually([&] {
      poll();
      return acknowledged.contains(payment.id());
    });
  }
  // It goes through the outbox into the pool.
  void send(const Transaction& payment) {
    keeping.save(payment);
    EXPECT_TRUE(await(payment));
    pool.append(payment, false);
    EXPECT_TRUE(settle());
    keeping.retire(payment.id());
  }
  // As the relay does when the minute changes, once the clock is off probation.
  void set_clock(Minute minute) {
    wall_ms = minute * std::int64_t{60'000};
    pool.bring_back(minute);
    pool.expire(minute);
  }
  // Whether the pool or the outbox has it, once all that is missing has been returned.
  bool holds(const Transaction& payment) {
    EXPECT_TRUE(eventually([&] { return poll(), !keeping.returning() || alarm.raised(); }));
    return pool.find(payment.id()) || outbox.find(payment.id());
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

  Time time;
  bool all_settled = false;
  Outbox outbox;
  Safekeeping keeping;
  std::set<TxId> acknowledged;
  std::vector<TxId> returned;
};

}  // namespace larkspur::store
