// What `covered` means, held against a node's own pool.
//
// A payment may not show as covered while, for its own nonce or a lower one that is unsettled at the node,
//   - the pool has taken two spends, whether they are open, set aside, or expired under 2 minutes ago; or
//   - its one spend expires in under 2 or over 65 minutes, by the node's clock.
// The node has a second of running time to say so.
#pragma once

#include "lab/judge/shops/shop_log.hpp"
#include "lab/judge/shops/spend_book.hpp"

namespace larkspur::lab {

void judge_covers(const Evidence& evidence, const SpendBook& book, const ShopLog& shop,
                  Violations& violations);

}  // namespace larkspur::lab
