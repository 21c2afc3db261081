// The node's own acknowledged payments, kept until the relay retires them, and its first hops.
//
// A thread of its own commits in groups: a save is written and synced at once, and those that arrive during
// that sync, or within 2 ms of its start, share the next. A retirement causes no sync. The file is rewritten
// when most of it is dead, so it stays under about 1 MiB plus four times what is live. The relay limits how
// much is live.
//
// A payment that the relay gives up before it reaches the pool is shelved: kept, so that its wallet can be
// told what became of it, but never given to the relay again. Beyond `kMostShelved` it is retired instead.
#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <thread>

#include "relay/relay.hpp"
#include "store/disk/alarm.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

class Outbox {
 public:
  static constexpr std::size_t kMostShelved = 16'384;

  struct Shelving {
    TxId id;
    Fate fate = Fate::kOpen;
  };
  struct Payment {
    Transaction transaction;
    std::optional<Fate> shelved;
  };
  // A save, a retirement, the first hops or a shelving.
  using Change = std::variant<Transaction, TxId, std::vector<AddressKey>, Shelving>;

  // Recovers what the folder holds. `wake` is called from the outbox's thread when `take_saved` has news.
  Outbox(Folder& folder, Alarm& alarm, std::function<void()> wake);
  ~Outbox();

  Recovered contents() const;
  void save(const Transaction& transaction);
  // Null if it is not there. Good until the next change.
  const Payment* find(const TxId& id) const;
  void retire(const TxId& id);
  void shelve(const TxId& id, Fate fate);
  // Retires the shelved payments whose expiry is `minute` or earlier, and returns them.
  std::vector<Payment> clear_shelf(Minute minute);
  void remember_first_hops(std::vector<AddressKey> addresses);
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
  std::map<TxId, Payment> live_;
  std::set<std::pair<Minute, TxId>> shelf_;  // by expiry
  std::size_t live_bytes_ = 0;
  std::vector<AddressKey> first_hops_;
  std::vector<Change> pending_;
  bool needs_sync_ = false;  // `pending_` has more than retirements
  std::vector<TxId> saved_;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace larkspur::store
