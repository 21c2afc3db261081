// The accounts that the deciding thread reads.
//
// A ledger of up to `most` accounts is *resident*: memory holds them all, and nothing here reads the disk. Of
// a larger one it holds two kinds. Those that steps have lately *named* are twice `most_named` at worst, and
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
#include "store/disk/fresh_hasher.hpp"
#include "store/ledger/ledger_state.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

class AccountCache {
 public:
  // A disk answers about this many reads at once as quickly as one.
  static constexpr std::size_t kReaders = 16;
  // These are apart from the others, so that strangers can take no more of the disk than this.
  static constexpr std::size_t kStrangersReaders = 8;

  // Of memory, for each of `most_named`: a slot in both tables, which are about two thirds full.
  static constexpr std::size_t kBytesForANamed = 176;

  struct Known {
    PolicyData account{};
    bool is_known = false;

    // By words, since comparing the arrays is a call.
    bool operator==(const Known& other) const {
      return is_known == other.is_known && account[0] == other.account[0] && account[1] == other.account[1];
    }
  };
  using Accounts = FlatTable<Sender, Known, FreshHasher>;
  // It is called on any thread, while a `DiskError` of a read is being handled.
  using Failed = std::function<void()>;

  // All of them, unless they are over `most`. It reads the disk.
  static std::optional<Accounts> read_all(const LedgerState& state, std::size_t most);

  AccountCache(std::shared_ptr<const LedgerState> state, std::size_t most, std::size_t most_named,
               Failed failed);

  // These are for the deciding thread. `get` may throw a `DiskError`.
  PolicyData get(const Sender& key) const;
  void prefetch(const Sender& key) const;
  // From now on it answers as this state does, in which only these accounts differ.
  void show(std::shared_ptr<const LedgerState> state, std::span<const AccountUpdate> changes);
  // The same after a snapshot, with what `read_all` gave.
  void show_all(std::shared_ptr<const LedgerState> state, std::optional<Accounts> all);
  // Null unless the ledger is resident. Another thread may read it until the next `show`.
  const Accounts* all() const { return is_resident_ ? &named_.newer : nullptr; }
  std::size_t size() const;

  // Any thread may call these.
  bool is_resident() const { return is_resident_; }
  // Has the readers bring these into memory. One of them then calls `done`, unless the cache has been
  // destroyed. If there is nothing to read, this calls it.
  void fetch(std::vector<Sender> keys, bool for_stranger, std::function<void()> done) const;
  // The same, and waits for them.
  void fetch_now(std::vector<Sender> keys) const;

 private:
  struct Recent {
    const Known* find(const Sender& key) const;
    void remember(const Sender& key, const PolicyData& account);
    void forget(const Sender& key);
    void prefetch(const Sender& key) const { newer.prefetch(key), older.prefetch(key); }

    std::size_t most;  // in each
    Accounts newer{};
    Accounts older{};
  };

  void read(const Sender& key) const;

  Failed failed_;
  std::atomic<bool> is_resident_ = false;
  mutable std::mutex mutex_;  // for all that follows, unless the ledger is resident
  std::shared_ptr<const LedgerState> state_;
  Recent named_;  // its newer table has all of a resident ledger
  mutable Recent read_;
  mutable LazyThreads readers_;
  mutable LazyThreads strangers_readers_;
};

}  // namespace larkspur::store
