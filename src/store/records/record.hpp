// All that the node knows of a payment that it tracks: one that it has acknowledged, or that pays a key which
// a shop follows. The lookup and the shops' events both get its state from `state_of`, and from nowhere else.
#pragma once

#include <algorithm>

#include "larkspur/chain.hpp"
#include "store/disk/log_writer.hpp"

namespace larkspur::store {

// The shops' streams are numbered from 0, in the order in which they began.
using StreamNumber = std::uint32_t;

// What the chain has done with a payment. A rollback to below its height erases it. Otherwise it can only
// give way to a later `Kind`.
struct Settlement {
  // These numbers are on disk.
  enum class Kind : std::uint8_t {
    kNone,
    kUnjudged,  // the record may have missed a block, so a spent nonce proves nothing
    kUnknown,   // its nonce is spent, and no block that the node has seen whole says on what
    kReplaced = 4,
    kConfirmed,
  };

  std::uint64_t height = 0;  // 0 if the ledger has been reset since, so that no rollback reaches it
  // By the wall clock. If that was long before a reset of the ledger, this outlasts the confirmation. It then
  // decides nothing, and only keeps the node from calling the payment expired.
  Minute confirmed_at = 0;
  Kind kind = Kind::kNone;
  bool is_upper_bound =
      false;  // `height` is that of a snapshot, which confirmed it among several blocks' ids
  // The low bits of that block's `DurableLedger::mark_at`. 0 for a confirmation, and from older releases.
  std::uint32_t mark = 0;

  bool operator==(const Settlement&) const = default;
};

// What a shop's events so far say of a payment. These numbers are on disk.
enum class Told : std::uint8_t { kOpen, kCovered, kConfirmed, kReplaced, kExpired, kUnknown };

// What one stream has been told of a sale. It goes to disk as it is.
struct Telling {
  StreamNumber stream = 0;
  Told told = Told::kOpen;
  bool safe = false;           // since its cover began, and in this run
  bool block_dropped = false;  // since it was told `confirmed`, though another block may list it by now
  bool pledged = false;        // it is told so once, and that is never taken back
  std::uint64_t rival = 0;     // the sum of the first bytes of those that it was last told of
  // Only a watch needs these three. A key's own stream has `last` while that is a `confirmed` with a hash.
  std::uint64_t last = 0;     // the `seq` of the sale's last event
  std::uint64_t reached = 0;  // the ledger's highest block by then
  Recipient payee{};

  bool is_open() const { return told <= Told::kCovered; }
  // A reorganisation has moved the payment above that block, where a reader from a height would miss it.
  bool is_overtaken(const Settlement& settlement) const {
    return last != 0 && (told == Told::kConfirmed || told == Told::kReplaced) && settlement.height > reached;
  }
  bool operator==(const Telling&) const = default;
};

struct PaymentRecord {
  struct Own {
    Place body;              // in the outbox's log
    bool proxied = false;    // it may leave only through a send proxy
    bool in_outbox = false;  // the node is still sending it
    bool witnessed = false;  // peers have shown that they hold it, since the pool last lost it
    bool for_guest = false;  // only a gateway's guest has submitted it, so it leaves like a peer's stem
    bool hosted = false;     // a guest has submitted it, whoever else has

    bool operator==(const Own&) const = default;
  };
  // Its body is in its `seen` event.
  struct Sale {
    std::vector<Telling> tellings;  // at least one
    bool unwitnessed = false;  // it was an own payment with no witness, until that part of the record went

    // What all its streams say, or `kOpen` while a new one is behind the others.
    Told told() const {
      const Told first = tellings.front().told;
      return std::ranges::count(tellings, first, &Telling::told) == std::ssize(tellings) ? first
                                                                                         : Told::kOpen;
    }
    bool operator==(const Sale&) const = default;
  };

  static PaymentRecord of(const Header& header) {
    return {.id = header.id,
            .sender = header.sender,
            .conflict_key = header.conflict_key,
            .expiry = header.expiry};
  }
  static PaymentRecord unjudged(const Header& header) {
    PaymentRecord record = of(header);
    record.settlement.kind = Settlement::Kind::kUnjudged;
    return record;
  }
  Header header() const {
    return {.id = id, .sender = sender, .conflict_key = conflict_key, .expiry = expiry};
  }
  void give_up_own() {
    if (sale && own) sale->unwitnessed = !own->witnessed;
    own.reset();
  }
  bool is_ours() const { return own && !own->for_guest; }
  bool is_witnessed() const { return own ? own->witnessed && !set_aside : !sale || !sale->unwitnessed; }
  bool is_confirmed() const { return settlement.kind == Settlement::Kind::kConfirmed; }

  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  Minute expiry = 0;
  Settlement settlement;
  std::optional<Own> own;  // it has at least one of these two
  std::optional<Sale> sale;
  bool set_aside = false;  // an own payment that peers may drop meanwhile; no disk keeps this
};

enum class PaymentState : std::uint8_t {
  kRelaying,
  kSeen,
  kConfirmed,
  kReplaced,
  kExpired,    // and the ledger shows that its nonce is unspent
  kUnknown,    // it has expired, and a block that the node lacks may have confirmed it
  kUnvouched,  // the same, since one did so long before a reset of the ledger
};

inline PaymentState state_of(const PaymentRecord& record, Minute now, bool lacks_ledger = false) {
  if (record.is_confirmed())
    return record.settlement.height != 0 ? PaymentState::kConfirmed : PaymentState::kUnvouched;
  if (record.settlement.kind == Settlement::Kind::kReplaced) return PaymentState::kReplaced;
  if (record.expiry <= now) {
    if (record.settlement.confirmed_at != 0) return PaymentState::kUnvouched;
    const bool is_unspent = record.settlement.kind == Settlement::Kind::kNone && !lacks_ledger;
    return is_unspent ? PaymentState::kExpired : PaymentState::kUnknown;
  }
  return record.is_witnessed() ? PaymentState::kSeen : PaymentState::kRelaying;
}

}  // namespace larkspur::store
