// Sees to it that a payment which a wallet was told of stays on this node's disk until it has expired.
//
// Such a payment is in the outbox, or else in the pool. But the pool drops entries that are set aside, unless
// it knew them as the node's own when it took them. It did not if a peer brought the payment before the
// wallet did. So that entry is *claimed*: the outbox notes its id, and the wallet waits for the note's sync.
// A claim takes about 30 bytes of memory and of disk, and ends with its entry.
//
// With a send proxy, the pool must treat own payments as anybody's, or spies could find the sender by what it
// keeps. Those are claimed too, in secret. The pool drops them like any other, but their bytes go back to the
// outbox first, and are *returned* to whoever sends own payments.
//
// The pool also expires entries by a wall clock that may be ahead. After a start or a jump, that clock is *in
// doubt* until the longest lifetime has passed on the monotonic one. Meanwhile, acknowledged entries from
// before then that expire unconfirmed go into the outbox's *reserve*. If the clock goes back and the pool has
// lost them, they are returned. The pool deletes nothing until the reserve is on disk.
//
// The reserve holds `kMostReserved` at most, and takes at most a quarter of the free disk. It has no
// confirmed entries, which would look replaced once the ledger had forgotten them. While it leaves any out,
// the pool only sets aside what expires, as far as its own bounds allow.
//
// A node that runs without its send proxy *withholds* the payments that were meant for it. Those and the
// reserve are given up once a clock that is not in doubt calls them expired.
//
// Without a ledger, every entry looks unaffordable. So the pool drops nothing that it held when the node
// started without one. That was on the disk already, and nothing more is admitted until there is a ledger.
// The same protects the entries whose claims a damaged outbox may have lost.
#pragma once

#include <set>

#include "store/outbox.hpp"
#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

class Safekeeping final : private PoolOwner {
 public:
  static constexpr std::size_t kMostReserved = tuning::kMostOwnPayments;

  struct News {
    std::vector<TxId> saved;
    std::vector<TxId> claimed;  // the claim and the entry are both on disk
    std::vector<Transaction> returned;
  };

  // Call before anything is set aside in the pool. `monotonic` is a clock that never jumps.
  Safekeeping(DurablePool& pool, Outbox& outbox, const Alarm& alarm, bool has_ledger,
              std::function<Time()> monotonic);

  void save(const Transaction& transaction);
  void retire(const TxId& id);
  // A wallet is about to be acknowledged. After `kAfterSync`, it must wait until `poll` names the id.
  tl::expected<Accepted, Refusal> claim(const TxId& id);
  bool claiming(const TxId& id) const { return claiming_.contains(id.fingerprint()); }
  // `pool_synced` is the end of what the pool has on disk.
  News poll(Position pool_synced);

 private:
  static constexpr Minute kNoneLeftOut = ~Minute{0};

  struct Waiting {
    TxId id;
    Position position = 0;
    std::uint64_t change = 0;  // of the outbox
  };

  bool is_own(const TxId& id) const override;
  void dropping(const RawTx& raw) override;
  bool holds_all_dropped() const override { return returning_.empty(); }
  void expiring(Minute minute, Minute now) override;
  bool copies_are_synced() const override { return outbox_.changes_synced() >= reserved_by_; }
  bool needs_expired() const override { return first_left_out_ != kNoneLeftOut; }
  void expired(Minute minute) override;
  void reserve(Minute minute);
  // How many more the reserve can take. If they are too few, it gives up those that are a lifetime older.
  std::size_t make_places(std::size_t wanted, Minute latest_expiry);
  void review_unsent(Minute now, bool in_doubt);
  void give_back(Outbox::Saved saved);

  bool is_claimed(Position position, bool secret_will_do) const;
  Outbox::Claim mark(Position position, bool secret);

  DurablePool& pool_;
  Outbox& outbox_;
  const Alarm& alarm_;
  std::function<Time()> monotonic_;
  Minute minute_ = 0;  // of the last expiry
  Time doubted_until_ = monotonic_() + tuning::kLongestLifetime;
  Position doubted_before_ = pool_.end();
  Minute first_left_out_ = kNoneLeftOut;  // the earliest expiry of those that the pool alone has, set aside
  std::uint64_t reserved_by_ = 0;         // the outbox's last change to add to the reserve
  std::set<TxId> saving_;                 // not synced yet
  std::set<TxId> returning_;              // those of them that the pool has lost
  std::map<Fingerprint, Waiting> claiming_;
};

}  // namespace larkspur::store
