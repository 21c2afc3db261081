// The node's own acknowledged payments, kept until the relay retires them, and what it remembers of its
// stems' routes. It also notes which entries the pool must not drop: safekeeping.hpp.
//
// A thread of its own commits in groups: a save is written and synced at once, and those that arrive during
// that sync, or within 2 ms of its start, share the next. A retirement causes no sync. The file is rewritten
// when most of it is dead, so it stays under about 1 MiB plus four times what is live. The relay limits how
// much is live. A rewrite waits until the disk has room for it. It makes no wallet wait for two syncs in a
// row: its saves go into both files, and the new name is synced along with the next ones.
//
// A damaged file costs only the records that can't be read. The rest go into a new one, the old one is kept
// as `outbox.damaged`, and `loss` says so at each start until that is removed. A torn tail is reported too,
// since damage to the last second's records looks the same after a power failure.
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
  // A fast disk would otherwise sync for every payment of a busy wallet, at twice the CPU of checking it.
  static constexpr std::chrono::milliseconds kCommitInterval{2};

  // Whether the node has a send proxy. If so, all that the outbox holds or is given is meant for it.
  enum class Proxied : bool { kNo, kYes };
  struct Saved {
    Transaction transaction;
    bool proxied = false;  // it may leave only through a send proxy
  };
  // The pool must drop nothing before this position.
  enum class Spared : Position {};
  // A `TxId` is a retirement.
  using Change = std::variant<Saved, TxId, RouteMemory, Proxied, Spared>;

  // Recovers what the folder holds. `wake` is called from the outbox's thread after each sync
  // that somebody may wait for.
  Outbox(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake);
  ~Outbox();

  // What it could not recover, as a sentence for the operator.
  const std::optional<std::string>& loss() const { return loss_; }
  // Whether it was written before there was an archive, and named entries that the pool must not drop.
  bool had_claims() const { return had_claims_; }
  // It leaves out what is meant for a send proxy.
  Recovered contents() const;
  std::vector<Saved> all() const;
  std::size_t size() const { return live_.size(); }
  Space space() const { return folder_.space(); }
  void save(const Transaction& transaction) { save({transaction, proxied()}); }
  void save(Saved saved);
  // Null if it is not there. Good until the next change.
  const Saved* saved(const TxId& id) const;
  const Transaction* find(const TxId& id) const;
  void retire(const TxId& id);
  void remember_routes(RouteMemory routes);
  bool proxied() const { return proxied_ == Proxied::kYes; }
  void set_proxied(bool proxied);
  // Those that have become durable since the last call.
  std::vector<TxId> take_saved();

  Position spared() const { return static_cast<Position>(spared_); }
  void set_spared(Position before);

 private:
  void recover(const Chain& chain);
  void apply(const Change& change);
  void enqueue(Change change, bool urgent = true);
  std::vector<Change> snapshot() const;
  void run();
  void commit(std::unique_lock<std::mutex>& lock);

  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::optional<std::string> loss_;
  bool had_claims_ = false;
  std::optional<RecordFile> file_;  // the thread's alone

  mutable std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  std::map<TxId, Saved> live_;
  std::size_t saved_bytes_ = 0;
  Spared spared_{};
  RouteMemory routes_;
  Proxied proxied_{};
  std::vector<Change> pending_;
  bool needs_sync_ = false;  // `pending_` has something urgent
  std::vector<TxId> newly_saved_;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace larkspur::store
