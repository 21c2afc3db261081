// Says what has become of a payment. Nothing here is stored: the state follows from the ledger's newest
// commit and the time, so a step changes every answer at one moment.
//
// The pool, a record or a sale only has to say whose conflict key the payment spends, and when it expires.
// What they have noted of a block counts only where the spends are silent.
#pragma once

#include "store/events/shop_events.hpp"
#include "store/records/settlements.hpp"

namespace larkspur::store {

// What the tables have on an id that the pool lacks. It counts only while the ledger has this state.
struct SaleRows {
  std::weak_ptr<const LedgerState> ledger;
  std::optional<ShopEvents::KnownSale> sale{};
  std::optional<LedgerVerdict> verdict{};  // by the sale's spend and account
  std::atomic<bool> is_read = false;
};

struct Lookup {
  // Has another thread read them, and wake the shell. Null if the tables would not be asked for a sale.
  std::shared_ptr<const SaleRows> read_ahead(const TxId& id) const;
  TxHistory history(const TxId& id, const SaleRows* rows = nullptr) const;

  const DurablePool& pool;
  const DurableLedger& ledger;
  PaymentRecords& records;
  const Settlements& settlements;
  ShopEvents& events;
};

}  // namespace larkspur::store
