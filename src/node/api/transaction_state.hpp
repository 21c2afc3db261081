// GET /v1/transactions/ID. It asks only about the outbox, the pool and the ledger, so it can't give away a
// stem.
#pragma once

#include "node/api/own_traces.hpp"
#include "node/http/http.hpp"
#include "node/proxy/payment_keeper.hpp"
#include "store/store.hpp"
#include "watch/watch.hpp"

namespace larkspur {

// `watch` is null on an open ledger. The response must not outlive it, `keeper` or `store`.
// `is_current` is of the ledger.
HttpResponse transaction_state(std::string_view id, const PaymentKeeper& keeper, Store& store,
                               const Relay& relay, OwnTraces& traces, Watch* watch, bool is_current = true);

}  // namespace larkspur
