// The accounts that the deciding thread reads.
//
// A ledger that fits is *resident*: memory holds it all, and nothing here reads the disk. A start waits only
// for one of up to `most` accounts. A larger one is loaded while the node runs.
// Of any other, memory holds two kinds. Those that steps have lately *named* are `most_held` at worst, and
// those that were lately fetched or read are twice `most`. An account that is not in memory is read at once,
// so the answer is always right, and only slow if nobody has fetched it.
//
// A fetch reads the disk for all but the named, whatever else memory holds. Only steps add to those or push
// them out, and anybody can read the blocks. So a payment that waits for its fetch takes just as long whether
// or not its sender has been seen, and timing shows a peer nothing of the node's stems.
#pragma once

#include <atomic>
#include <mutex>

#include "program/lazy_threads.hpp"
#include "store/ledger/account_table.hpp"

namespace larkspur::store {

class AccountCache {
 public:
  // A disk answers about this many reads at once as quickly as one.
  static constexpr std::size_t kReaders = 16;
  // These are apart from the others, so that strangers can take no more of the disk than this.
  static constexpr std::size_t kStrangersReaders = 8;

  // It is called on any thread, while a `DiskError` of a read is being handled.
  using Failed = std::function<void()>;

  AccountCache(std::shared_ptr<const LedgerState> state, std::size_t most, std::size_t most_held,
               Failed failed);
  ~AccountCache() { give_up_load(); }

  // These are for the deciding thread. `get` may throw a `DiskError`.
  PolicyData get(const Sender& key) const;
  void prefetch(const Sender& key) const;
  // From now on it answers as this state does, in which only these accounts differ.
  void show(std::shared_ptr<const LedgerState> state, std::span<const AccountUpdate> changes);
  // The same after a snapshot, with what `read_beside` gave.
  void show_all(std::shared_ptr<const LedgerState> state, std::optional<AccountTable> all);
  // Null unless the ledger is resident. Another thread may read it until the next `show`.
  const AccountTable* all() const { return is_resident_ ? &all_ : nullptr; }

  // Any thread may call these.
  bool is_resident() const { return is_resident_; }
  std::size_t size() const;
  // All of a snapshot's accounts, if they fit beside those that it holds. It reads the disk.
  std::optional<AccountTable> read_beside(const LedgerState& state) const;
  // Has the readers bring these into memory. One of them then calls `done`, unless the cache has been
  // destroyed. If there is nothing to read, this calls it.
  void fetch(std::vector<Sender> keys, bool for_stranger, std::function<void()> done) const;
  // The same, and waits for them.
  void fetch_now(std::vector<Sender> keys) const;

 private:
  // The older goes whole, to make room.
  template <typename Value>
  struct Recent {
    const Value* find(const Sender& key) const;
    // A vacant value forgets it.
    void remember(const Sender& key, const Value& value);
    void prefetch(const Sender& key) const { newer.prefetch(key), older.prefetch(key); }
    std::size_t size() const { return newer.size() + older.size(); }

    std::size_t most;  // in both
    FlatTable<Sender, Value, FreshHasher> newer{};
    FlatTable<Sender, Value, FreshHasher> older{};
  };
  struct Load {
    std::atomic<bool> is_given_up = false;
    std::vector<AccountUpdate> changes;  // since the state that it reads
  };

  // It leaves room for the first that are named after the ledger has outgrown it.
  std::size_t most_resident() const { return std::max(most_, named_.most - (named_.most / 8)); }
  void load(const LedgerState& state, Load& load);
  void give_up_load();
  void read(const Sender& key) const;

  std::size_t most_;
  Failed failed_;
  std::atomic<bool> is_resident_ = false;
  mutable std::mutex mutex_;  // for all that follows, unless the ledger is resident
  std::shared_ptr<const LedgerState> state_;
  AccountTable all_;  // empty unless it is resident
  Recent<HeldAccount> named_;
  mutable Recent<std::optional<PolicyData>> read_;
  std::shared_ptr<Load> load_;
  LazyThreads loader_;
  mutable LazyThreads readers_;
  mutable LazyThreads strangers_readers_;
};

}  // namespace larkspur::store
