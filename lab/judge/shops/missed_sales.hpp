// A shop's second promise: it gets every sale of each block that its node is given.
//
// The payment must show as confirmed once the node has run for 10 s after taking the block, if that still
// stands. No peer has a part in this, so no partition or enemy is an excuse. A wiped node has forgotten its
// shops, and owes nothing for the blocks that were made before it returned.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                 Violations& violations);

}  // namespace larkspur::lab
