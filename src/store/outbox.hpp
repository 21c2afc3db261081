// The node's own acknowledged payments, kept until the relay retires them, and what it remembers of its
// stems' routes.
//
// A thread of its own commits in groups: a save is written and synced at once, and those that arrive during
// that sync, or within 2 ms of its start, share the next. A retirement causes no sync. The file is rewritten
// when most of it is dead, so it stays under about 1 MiB plus four times what is live. The relay limits how
// much is live.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "larkspur/relay.hpp"
#include "store/disk/alarm.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

class Outbox {
 public:
  // Whether all that it holds may leave only through a send proxy. It is on disk before any later save.
  enum class Proxied : bool { kNo, kYes };
  // A save, a retirement, the routes or that.
  using Change = std::variant<Transaction, TxId, RouteMemory, Proxied>;

  // Recovers what the folder holds. `wake` is called from the outbox's thread when `take_saved` has news.
  Outbox(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake);
  ~Outbox();

  Recovered contents() const;
  void save(const Transaction& transaction);
  // Null if it is not there. Good until the next change.
  const Transaction* find(const TxId& id) const;
  void retire(const TxId& id);
  void remember_routes(RouteMemory routes);
  bool proxied() const { return proxied_ == Proxied::kYes; }
  void set_proxied(bool proxied);
  // Those that have become durable since the last call.
  std::vector<TxId> take_saved();

 private:
  void apply(const Change& change);
  void enqueue(Change change);
  std::vector<Change> snapshot() const;
  void run();
  void commit(std::unique_lock<std::mutex>& lock);

  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::optional<RecordFile> file_;  // the thread's alone

  mutable std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  std::map<TxId, Transaction> live_;
  std::size_t live_bytes_ = 0;
  RouteMemory routes_;
  Proxied proxied_{};
  std::vector<Change> pending_;
  bool needs_sync_ = false;  // `pending_` has more than retirements
  std::vector<TxId> saved_;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace larkspur::store
