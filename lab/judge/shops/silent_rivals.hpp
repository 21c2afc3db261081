// A shop's first promise: two payments that can't both be confirmed do not stay covered.
//
// Two payments are rivals if they share a payer and a nonce. They are also rivals if the payer could not
// afford both even with the cheapest spend that it signed of each other nonce below them.
//
// A clock starts whenever rivals are covered at the same moment at two nodes. It has promise 2's deadlines
// and excuses. Like those, it ends when the chain settles either payment. Nodes are taken to have the same
// blocks, so it also ends with any block that chooses between spends of this payer, or undoes a settlement of
// its. The 10 s are lifted only if one of the two nodes has been away or cut off since a payment was sent.
// A full pool is no excuse.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_rivals(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                  Violations& violations);

}  // namespace larkspur::lab
