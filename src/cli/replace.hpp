// `larkspur wallet bump` and `cancel`, which sign a rival of a payment at twice its fee or more.
//
// A bump is the same order again. A cancellation pays 1 to the wallet itself. The chain confirms only one
// spend of a nonce, so neither can make anybody pay twice. But it may still choose the first.
//
// A third spend would make the payer a cheat. So the replacement is in the wallet's file before it is sent,
// and a command that finds one there only sends that again. No refusal erases it.
#pragma once

#include "cli/ledger_view.hpp"

namespace larkspur {

struct ReplaceRequest {
  std::string id;  // of the payment, or of its replacement
  FeeChoice fee;
  unsigned timeout = 120;  // seconds for which `cancel` waits for the chain
};

Outcome bump(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request);
// The same within `wallet pay`, for a payment that no pool takes any more.
Outcome bump_on_the_way(const ReplaceRequest& request, const SigningKey& key, LedgerView& ledger);
// It succeeds only once the chain has confirmed the cancellation.
Outcome cancel(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request);

}  // namespace larkspur
