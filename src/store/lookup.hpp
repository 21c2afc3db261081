// Says what has become of a payment. Nothing here is stored: the state follows from the ledger's newest
// commit and the time, so a step changes every answer at one moment.
//
// The pool, a record or a sale only has to say whose conflict key the payment spends, and when it expires.
// What they have noted of a block counts only where the spends are silent: the ledger has forgotten that
// block, or imported it, or only the chain's policy can tell.
#pragma once

#include "store/events/shop_events.hpp"
#include "store/records/records.hpp"

namespace larkspur::store {

// `record` is the payment's, if it has one.
TxHistory look_up(const TxId& id, const std::optional<PaymentRecord>& record, PaymentRecords& records,
                  const ShopEvents& events, const DurablePool& pool, const DurableLedger& ledger);

}  // namespace larkspur::store
