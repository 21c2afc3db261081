// A shop's second promise: it is shown every confirmed payment that can still be had, and told of any other.
//
// The clock starts when the node has taken the block, and again whenever a fault or a hostile majority of its
// outbound peers ends. It binds a node that is running, on the chain's side and without such a majority for
// 30 s, while the block stands. By then the payment must show as confirmed, or a gap must have been reported
// for it. A wiped node is brand-new, and owes nothing for earlier blocks. No clock starts before the first
// peer of a new or wiped node.
//
// A gap is wrong if another honest node held the payment and was connected for the last 10 s, or for as long
// as the node had had the block if that is less. If another honest node's clock called the payment too far
// ahead in those 10 s, it may not have passed it on, so only the shop's own peers count. If the shop's own
// clock did, the payment was not valid there, and a gap is right.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                 Violations& violations);

}  // namespace larkspur::lab
