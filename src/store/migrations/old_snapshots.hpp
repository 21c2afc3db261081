// The nonces that an old ledger's incomplete snapshots have spent.
//
// A snapshot was incomplete if the ids that it listed began above the block that it built on. So of a payment
// whose nonce it spent, nobody can tell whether that was confirmed or replaced.
#pragma once

#include <map>
#include <ranges>

#include "larkspur/chain.hpp"
#include "store/migrations/old_ledger_files.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur::store {

class IncompleteSnapshots {
 public:
  explicit IncompleteSnapshots(const Chain& chain) : chain_(chain) {}

  // Its height, or 0.
  std::uint64_t spender_of(const Header& header) const {
    for (const auto& [height, snapshot] : snapshots_ | std::views::reverse) {
      const Change* change = snapshot.changes.find(header.sender);
      if (change != nullptr && !chain_.is_spent(header, change->before) &&
          chain_.is_spent(header, change->after))
        return height;
    }
    return 0;
  }

  void add(std::uint64_t height) { snapshots_.try_emplace(height); }
  // The newest one lists this account, which was as in `earlier`. It may list an account twice.
  void add_account(const AccountUpdate& earlier, const PolicyData& reached) {
    Changes& changes = snapshots_.rbegin()->second.changes;
    if (earlier.account != reached || changes.find(earlier.key) != nullptr)
      changes.insert(earlier.key, {.before = earlier.account}).after = reached;
  }

 private:
  struct Change {
    PolicyData before{};
    PolicyData after{};
  };
  using Changes = ShardedMap<Sender, Change, FreshHasher>;
  struct Snapshot {
    Changes changes;
  };

  const Chain& chain_;
  std::map<std::uint64_t, Snapshot> snapshots_;  // by height
};

}  // namespace larkspur::store
