// One life of a whole store on a test's folder, with clocks that the test moves. It does the relay's part for
// the ids that blocks list.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "store/events/shop_events.hpp"
#include "store/store.hpp"
#include "tests/store/borrowed_folder.hpp"
#include "tests/store/test_chain.hpp"

namespace larkspur::store {

struct RunningStore {
  RunningStore(Folder& folder, const StoreOptions& options, Minute started_at)
      : minute(started_at),
        store(larkspur_chain(), std::make_unique<BorrowedFolder>(folder), with_clocks(options)) {}

  StoreOptions with_clocks(StoreOptions options) {
    options.wake = [this] { woken = true; };
    options.wall_ms = [this] { return minute * std::int64_t{60'000}; };
    options.monotonic = [this] { return time; };
    options.recent_bytes = 1000;
    return options;
  }
  void poll() {
    const StoreNews news = store.poll();
    settle_as_the_relay(pool, news.undone, news.taken);
    acknowledged.insert(news.saved.begin(), news.saved.end());
    acknowledged.insert(news.claimed.begin(), news.claimed.end());
    for (const Transaction& payment : news.returned) returned.push_back(payment.id());
    if (news.failure) failure = news.failure;
  }
  // Until the store stops asking for that.
  void poll_all() {
    for (woken = true; woken.exchange(false);) poll();
  }
  // Drops the blocks above `after`, and takes this one. False if the disk fails.
  bool take(const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    post(block, after);
    EXPECT_TRUE(eventually([&] { return poll_all(), chain.outcome || failure; }));
    return chain.outcome && *chain.outcome;
  }
  // The same, but nothing of it shows until the store is polled.
  void post(const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    chain.post(ledger, block, after, minute);
  }
  // Has it reach the disk, as before a crash that keeps all of it from the pool and the logs.
  void commit(const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    post(block, after);
    EXPECT_TRUE(
        eventually([&] { return ledger.poll(/*fates_are_right=*/false), ledger.busy() || chain.outcome; }));
  }
  // Waits until the pool is synced, or the disk has failed.
  bool settle() {
    pool.hurry();
    return eventually([&] { return poll(), pool.synced() == pool.end() || failure; });
  }
  // Likewise until a wallet may be told of it.
  bool await(const Transaction& payment) {
    pool.hurry();
    eventually([&] { return poll(), acknowledged.contains(payment.id()) || failure; });
    return acknowledged.contains(payment.id());
  }
  EventPage page_of(StreamNumber stream, Cursor after = {}, std::size_t limit = SIZE_MAX) {
    return events.view_of(stream).page(after, limit);
  }
  // As the API names it.
  std::string state(const TxId& id) const {
    const TxHistory history = store.history(id);
    if (is_settled(history.fate)) return history.fate == Fate::kConfirmed ? "confirmed" : "replaced";
    if (history.is_undecided) return "undecided";
    constexpr std::array kNames{"unknown", "saving", "relaying", "seen", "seen", "expired"};
    return kNames.at(static_cast<std::size_t>(history.state));
  }

  std::atomic<Minute> minute;
  Time time;
  std::atomic<bool> woken = false;
  TestChain chain;
  Store store;
  DurablePool& pool = dynamic_cast<DurablePool&>(store.pool());
  DurableLedger& ledger = dynamic_cast<DurableLedger&>(store.steps());
  ShopEvents& events = store.events();
  std::set<TxId> acknowledged;
  std::vector<TxId> returned;
  std::optional<std::string> failure;
};

}  // namespace larkspur::store
