// A shop's fourth promise: while a payment's `covered_for_ms` is 10,000 or more, most honest nodes on the
// shop's side held no rival to it 10 s earlier.
//
// A rival is another spend of the payment's nonce. It is also a spend of a lower nonce, unless that is the
// one that the shop's node has itself. A node holds it if its pool has taken it and it has not expired, or if
// its chain has confirmed it. A rival that a block has replaced, there or at the shop, is none.
//
// The side is the honest nodes that were running then, the shop's own included, with every partition lasting
// 30 s beyond its heal. The promise is not made to a node whose clock is over a minute off, nor while half of
// its outbound peers are hostile.
#pragma once

#include "lab/judge/shops/spend_book.hpp"

namespace larkspur::lab {

void judge_waits(const Evidence& evidence, const SpendBook& book, ShopFigures& figures,
                 Violations& violations);

}  // namespace larkspur::lab
