// Says what has become of a payment. Nothing here is stored: the state follows from the ledger's newest
// commit and the time, so a step changes every answer at one moment.
//
// The pool, a record or a sale only has to say whose conflict key the payment spends, and when it expires.
// What they have noted of a block counts only where the spends are silent.
#pragma once

#include "store/events/shop_events.hpp"
#include "store/records/settlements.hpp"

namespace larkspur::store {

struct Lookup {
  TxHistory history(const TxId& id) const;

  const DurablePool& pool;
  const DurableLedger& ledger;
  PaymentRecords& records;
  const Settlements& settlements;
  const ShopEvents& events;
};

}  // namespace larkspur::store
