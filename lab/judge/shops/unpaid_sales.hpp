// A shop's fourth promise: a pledged payment is confirmed before it expires.
//
// A sale is *unpaid* if any shop was told that it is pledged, and at the end of the run no standing block has
// confirmed it and none can. Another spend has its nonce, or it has expired, or a maker's block that was
// drafted after the pledge could not take it. One that only waits out `confirms_after` is not unpaid.
//
// There are two excuses, which are the promise's own assumptions, and both are counted.
//
//   - A fork dropped an earlier nonce of its payer after the pledge, and that spend is unpaid in this sense,
//   or was on the branch whose draft could not take the sale.
//   - Every maker has been wiped since the payment was made, and no block has confirmed a rival. None is then
//     left that could know of it. One that builds with a rival is never excused.
//
// Partitions, clocks, full pools and hostile peers are none. A spammer buys nothing, and the stand-in chain
// settles its payments with no maker, so those are no sales.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_pledges(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                   Violations& violations);

}  // namespace larkspur::lab
