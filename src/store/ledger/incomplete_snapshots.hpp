// The nonces that incomplete snapshots have spent.
//
// A snapshot is incomplete if the ids that it lists begin above the block that it builds on. Its accounts may
// then show spends by payments that it does not list. So of a payment whose nonce it spent, nobody can tell
// whether that was confirmed or replaced. If the chain's accounts show no spends, that holds for every
// payment that a block of the snapshot's time could have taken.
//
// Each account that such a snapshot changed takes up to 150 bytes here, for as long as the snapshot is kept.
#pragma once

#include <map>
#include <ranges>

#include "store/ledger/ledger_files.hpp"

namespace larkspur::store {

class IncompleteSnapshots {
 public:
  explicit IncompleteSnapshots(const Chain& chain) : chain_(chain) {}

  // Heights, or 0 if there is none.
  std::uint64_t newest() const { return snapshots_.empty() ? 0 : snapshots_.rbegin()->first; }
  std::uint64_t spender_of(const Header& header) const {
    for (const auto& [height, snapshot] : snapshots_ | std::views::reverse) {
      if (snapshot.hides_through && header.expiry <= *snapshot.hides_through) return height;
      const Change* change = snapshot.changes.find(header.sender);
      if (change != nullptr && !chain_.is_spent(header, change->before) &&
          chain_.is_spent(header, change->after))
        return height;
    }
    return 0;
  }

  void add(std::uint64_t height) { snapshots_.try_emplace(height); }
  // The newest one may hide any payment that expires by this minute, whatever the accounts say.
  void hide_through(Minute expiry) { snapshots_.rbegin()->second.hides_through = expiry; }
  // The newest one lists this account, which was as in `earlier`. It may list an account twice.
  void add_account(const AccountUpdate& earlier, const PolicyData& reached) {
    Changes& changes = snapshots_.rbegin()->second.changes;
    if (earlier.account != reached || changes.find(earlier.key) != nullptr)
      changes.insert(earlier.key, {.before = earlier.account}).after = reached;
  }
  void forget_through(std::uint64_t height) {
    snapshots_.erase(snapshots_.begin(), snapshots_.upper_bound(height));
  }
  void forget_above(std::uint64_t height) {
    snapshots_.erase(snapshots_.upper_bound(height), snapshots_.end());
  }

 private:
  struct Change {
    PolicyData before{};
    PolicyData after{};
  };
  using Changes = ShardedMap<Sender, Change, FreshHasher>;
  struct Snapshot {
    Changes changes;
    std::optional<Minute> hides_through;
  };

  const Chain& chain_;
  std::map<std::uint64_t, Snapshot> snapshots_;  // by height
};

}  // namespace larkspur::store
