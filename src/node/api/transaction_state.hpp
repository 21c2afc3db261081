// GET /v1/transactions/ID. It asks only about the outbox, the pool and the ledger, so it can't give away a
// stem.
#pragma once

#include "node/http/http.hpp"
#include "store/store.hpp"

namespace larkspur {

// The response must not outlive `relay` or `store`.
HttpResponse transaction_state(std::string_view id, const Relay& relay, Store& store, bool chain_ledger);

}  // namespace larkspur
