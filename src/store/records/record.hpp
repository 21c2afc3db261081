// All that the node knows of a payment that it tracks: one that it has acknowledged.
// The lookup gets its state from `state_of`, and from nowhere else.
#pragma once

#include <algorithm>

#include "larkspur/chain.hpp"
#include "store/disk/log_writer.hpp"

namespace larkspur::store {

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
  void give_up_own() { own.reset(); }
  bool is_ours() const { return own && !own->for_guest; }
  bool is_witnessed() const { return !own || (own->witnessed && !set_aside); }
  bool is_confirmed() const { return settlement.kind == Settlement::Kind::kConfirmed; }

  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  Minute expiry = 0;
  Settlement settlement;
  std::optional<Own> own;  // unless it is being given up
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
