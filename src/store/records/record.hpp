// What the node keeps of a payment that it has acknowledged.
#pragma once

#include "larkspur/chain.hpp"
#include "store/disk/log_writer.hpp"

namespace larkspur::store {

// A note of what a block did with a payment, for when the ledger has forgotten that. It counts only while
// that block stands: settlements.hpp.
struct Settlement {
  // These numbers are on disk.
  enum class Kind : std::uint8_t {
    kNone,
    kUnjudged,  // the record may have missed a block
    kReplaced = 4,
    kConfirmed,
  };

  std::uint64_t height = 0;  // 0 if the node has lost track of the block
  Kind kind = Kind::kNone;
  std::uint64_t mark = 0;       // as in `KeptBlock`, or 0 if the block is from before an upgrade
  bool is_upper_bound = false;  // such a block may have listed the ids of several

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

  static PaymentRecord of(const Header& header, const Settlement& settlement = {}) {
    return {header.id, header.sender, header.conflict_key, header.expiry, settlement};
  }
  Header header() const {
    return {.id = id, .sender = sender, .conflict_key = conflict_key, .expiry = expiry};
  }
  bool is_confirmed() const { return settlement.kind == Settlement::Kind::kConfirmed; }

  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  Minute expiry = 0;
  Settlement settlement;
  Own own{};
  bool set_aside = false;  // so peers may drop it meanwhile; no disk keeps this
};

}  // namespace larkspur::store
