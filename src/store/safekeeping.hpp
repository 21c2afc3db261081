// Sees to it that a payment which a wallet was told of stays on this node's disk until it has expired.
//
// Before the wallet is told, the payment is on disk twice: in the archive, and in the outbox or the pool.
// Those two may lose it, to a clock that is ahead or to damage. The archive keeps it whatever they do. So
// after a start, and when the clock goes back, what is *missing* from both is *returned* to the outbox, and
// to whoever sends own payments. That waits while the ledger shows the payment as settled, or the clock as
// invalid. It also waits while the outbox holds `kMostReturned`, or the disk has no room.
//
// The pool drops entries that are set aside, unless it knows them as the node's own. It does not if a peer
// brought the payment before the wallet did. So that entry is *claimed*: it is marked, and copied to the
// archive.
//
// With a send proxy, the pool must treat own payments as anybody's, or spies could find the sender by what it
// keeps. Those are claimed in secret, which takes about 30 bytes of memory until the entry goes. The pool
// drops them like any other, and they are returned at once.
//
// A node that runs without its send proxy *withholds* the payments that were meant for it. They leave the
// outbox once the wall clock calls them expired, and the node has run for the longest lifetime.
//
// Without a ledger, every entry looks unaffordable. So the pool drops nothing that it held when the node
// started without one. That was on the disk already, and nothing more is admitted until there is a ledger.
// The same protects the entries whose claims a damaged archive may have lost.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <set>

#include "relay/containers/salted_hash.hpp"
#include "store/archive.hpp"
#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

class Safekeeping final : private PoolOwner {
 public:
  // Half of the relay's limit, so that wallets still find room.
  static constexpr std::size_t kMostReturned = tuning::kMostOwnPayments / 2;
  // Each claim that waits for the disk holds its payment in memory.
  static constexpr std::size_t kMostClaiming = 2 * tuning::kMostOwnPayments;

  struct Options {
    bool has_ledger = true;
    std::function<void()> wake = [] {};  // called from any thread when `poll` may have news
    std::function<Time()> monotonic;     // a clock that never jumps
    // Whether the ledger has confirmed or replaced this payment, which the pool does not hold.
    std::function<bool(const Transaction&)> settled = [](const Transaction&) { return false; };
  };
  struct News {
    std::vector<TxId> saved;    // in the outbox and in the archive
    std::vector<TxId> claimed;  // the copy and the entry are both on disk
    std::vector<Transaction> returned;
  };

  // Call before anything is set aside in the pool.
  Safekeeping(const Chain& chain, Folder& folder, DurablePool& pool, Outbox& outbox, Alarm& alarm,
              Options options);

  // What the archive could not recover, as a sentence for the operator.
  const std::optional<std::string>& loss() const { return archive_.loss(); }
  void save(const Transaction& transaction);
  void retire(const TxId& id);
  // A wallet is about to be acknowledged. After `kAfterSync`, it must wait until `poll` names the id.
  tl::expected<Accepted, Refusal> claim(const TxId& id);
  bool claiming(const TxId& id) const { return claiming_.contains(id.fingerprint()); }
  // The ledger has dropped blocks, so what it had settled may have to be returned.
  void rolled_back();
  // `pool_synced` is the end of what the pool has on disk.
  News poll(Position pool_synced);
  // Whether `poll` has yet to return something, or to look for it.
  bool returning() const { return archive_.reading() || !returning_.empty(); }

 private:
  struct Waiting {
    TxId id;
    Position position = 0;
    std::uint64_t copy = 0;  // for `Archive::synced`
  };
  // What the start learns from the archive.
  struct Recovery {
    std::set<TxId> copied;  // of the outbox's payments
    boost::unordered_flat_set<Position> claimed;
  };

  bool is_own(const TxId& id) const override;
  void dropping(const RawTx& raw) override;
  void expiring(Minute now) override;
  void expired(Minute minute) override;

  void recover(const Archive::Copy& copy);
  std::uint64_t copy(const Archive::Copy& copy);
  void claim_in_secret(const Header& header);
  bool has_secret_claim(Fingerprint id, Minute expiry) const;
  bool is_missing(const Transaction& payment, Minute now) const;
  void look_for_missing(Minute now);
  void return_missing(std::span<const Archive::Copy> copies);
  void give_back(Outbox::Saved saved);

  DurablePool& pool_;
  Outbox& outbox_;
  const Alarm& alarm_;
  Options options_;
  Time started_at_ = options_.monotonic();
  Minute latest_minute_ = pool_.minute();  // since it last looked for what is missing
  bool some_are_missing_ = false;          // and have not been returned
  SaltedHasher hasher_;
  std::map<Minute, boost::unordered_flat_set<Fingerprint, SaltedHasher>> secret_claims_;  // by expiry
  std::map<TxId, std::uint64_t> saving_;  // not synced yet; each with its copy
  std::deque<TxId> in_outbox_;            // those of them that wait only for their copies
  std::set<TxId> returning_;              // those of them that were missing
  std::map<Fingerprint, Waiting> claiming_;
  Recovery recovery_;
  Archive archive_;
};

}  // namespace larkspur::store
