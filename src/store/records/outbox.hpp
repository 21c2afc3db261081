// Sees to it that a payment which a wallet was told of stays on this node's disk until it has expired, and is
// sent until peers hold it. The *outbox* is the own records that are still being sent.
//
// Before the wallet is told, the body is on disk twice, since the log is mirrored.
//
// The pool may lose a payment, to a flood, a clock that is ahead, or damage. That clears its witness, and it
// is *returned* to the outbox, and to whoever sends own payments. That waits while it is settled, or the
// clock calls it invalid, or the outbox holds `kMostReturned`, or the disk has no room to note it. Peers may
// drop a payment that is set aside, so its witness does not count meanwhile. It needs no sending afterwards,
// since the pool offers it to every peer.
//
// The pool drops entries that are set aside, unless it knows them as the node's own. It does not if a peer
// brought the payment before the wallet did. So that entry is *claimed*: it is marked, and gets a record.
//
// With a send proxy, the pool must treat own payments as anybody's, or spies could find the sender by what it
// keeps. So those are never marked. The pool drops them like any other, and they are returned at once. A node
// that runs without its send proxy *withholds* the payments that were meant for it.
//
// A gateway's guests have their payments kept in the same way, but those are handed over apart, and never go
// to a send proxy. A payment that is both an own one and a guest's counts as own. A gateway's pool spares
// neither kind, since anybody may ask what it has kept. A guest's first submission always writes the body. So
// whether and for how long a guest's repeat is acknowledged depends only on what guests have submitted.
//
// Without a ledger, every entry looks unaffordable. So the pool drops nothing that it held when the node
// started without one. That was on the disk already, and nothing more is admitted until there is a ledger.
// The same protects the entries whose claims a damaged log may have lost.
#pragma once

#include "larkspur/relay.hpp"
#include "store/records/settlements.hpp"

namespace larkspur::store {

class Outbox final : private PoolOwner {
 public:
  // Half of the relay's limit, so that wallets still find room.
  static constexpr std::size_t kMostReturned = tuning::kMostOwnPayments / 2;
  // Each claim that waits for the disk holds its payment in memory.
  static constexpr std::size_t kMostClaiming = 2 * tuning::kMostOwnPayments;

  struct News {
    std::vector<TxId> saved;
    std::vector<TxId> claimed;  // the record and the entry are both on disk
    std::vector<Transaction> returned;
    std::vector<TxId> saved_for_guests;
    std::vector<Transaction> returned_for_guests;
    std::vector<TxId> given_up;  // while they were still being sent
    std::size_t withheld = 0;    // they have come to need a send proxy, and the node has none
  };

  // Call before anything is set aside in the pool. It calls `wake` when `poll` has work.
  Outbox(Folder& folder, PaymentRecords& records, Settlements& settlements, DurablePool& pool,
         const Alarm& alarm, bool has_ledger, std::function<void()> wake);

  // Those that may leave only through a send proxy, or the others.
  std::vector<Transaction> payments(bool proxied, bool for_guests = false) const;
  // The expiries of the payments that only a send proxy can get out: no block has settled them, and the pool
  // lacks them. They need not have been returned yet.
  std::vector<Minute> needing_proxy() const;
  // Whether the node has a send proxy. If so, all that the outbox holds or is given is meant for it.
  void set_proxied(bool proxied);
  std::size_t unsent(bool for_guests) const { return for_guests ? guests_size_ : size_; }
  void remember_routes(RouteMemory routes);

  void save(const Transaction& transaction);
  // It always takes a sync, or its speed would show what the outbox holds.
  void save_for_guest(const Transaction& transaction);
  // Peers have shown that they hold it.
  void witness(const TxId& id);
  void retire(const TxId& id, bool witnessed, bool for_guest = false);
  bool has_acknowledged(const RawTx& raw, bool to_guest) const;
  // A wallet is about to be acknowledged. After `kAfterSync`, it must wait until `poll` names the id.
  tl::expected<Accepted, Refusal> claim(const TxId& id);
  bool claiming(const TxId& id) const { return claiming_.contains(id.fingerprint()); }
  // Its entry's fate, or its verdict, may have changed. It need not be an own payment.
  void look_again(Fingerprint id);
  News poll();

 private:
  struct Waiting {
    TxId id;
    Place place;
    Position position = 0;  // of a claim
    bool for_guest = false;
  };

  bool is_own(const TxId& id) const override;
  void prefetch_own(const TxId& id) const override { records_.prefetch_active(id.fingerprint()); }
  void dropping(const RawTx& raw) override { look_again(raw.id().fingerprint()); }
  void expiring(Minute now) override;

  std::optional<PaymentRecord> known(const Header& header) const;
  // Guests are counted apart, or strangers could keep own payments from being returned.
  std::size_t& size_of_kind(const PaymentRecord::Own& own) { return own.for_guest ? guests_size_ : size_; }
  void count(const PaymentRecord::Own& own, int sign);
  Place add(const std::optional<PaymentRecord>& known, const Transaction& body, PaymentRecord::Own own);
  Place write_again(PaymentRecord record, const PaymentRecord::Own& own);  // without its body
  void sync_soon() { added_++ == 0 ? log_.write(/*urgent=*/true) : wake_(); }
  void change(PaymentRecord record, const PaymentRecord::Own& own);
  void look_at(Fingerprint id, News& news);
  void look_for_missing();
  void give_up_old(Minute now, News& news);
  void remove_old_files();

  Folder& folder_;
  PaymentRecords& records_;
  KeyedLog& log_;
  Settlements& settlements_;
  DurablePool& pool_;
  const Alarm& alarm_;
  std::function<void()> wake_;
  bool proxied_ = false;
  std::size_t added_ = 0;  // since the last `poll`, which writes all but the first in one batch
  std::size_t size_ = 0;
  std::size_t guests_size_ = 0;
  std::deque<Waiting> saving_;
  std::map<Fingerprint, Waiting> claiming_;
  std::deque<Fingerprint> to_look_at_;
  bool some_wait_ = false;  // to be returned
  std::optional<Minute> new_minute_;
  bool has_old_files_ = false;  // perhaps
  bool went_back_ = false;
  Minute latest_minute_ = pool_.minute();
};

}  // namespace larkspur::store
