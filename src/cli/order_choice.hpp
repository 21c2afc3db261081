// Which order a `wallet pay` means.
//
// With `--order` it is the one that has that id. Without, the wallet has to guess, and errs towards not
// paying twice. An unfinished order with equal terms and no id is resumed. `--again` resumes only one that
// `--again` made, since only then can it be the same command, and is refused beside any other. Otherwise the
// order is new, and needs `--again` while an equal one may yet be confirmed, or if only its fee differs.
//
// If the last command was cut off as it ended, nothing says whether its caller heard. Then it won't guess.
#pragma once

#include "cli/ledger_view.hpp"

namespace larkspur {

OrderCall call_of(const PayRequest& request);

// One of the ledger's book, or null for a new order. The error is a sentence for the user.
tl::expected<const WalletOrder*, std::string> choose_order(const PayRequest& request,
                                                           const LedgerView& ledger, WalletBackend& backend);

// The refused payments that may be for the request's order.
std::vector<RefusedUse> refused_for(const PayRequest& request, const OrderBook& book);

}  // namespace larkspur
