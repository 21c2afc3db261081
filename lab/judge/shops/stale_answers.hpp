// A shop's third promise: a payment shows as confirmed or replaced only while the node's chain says so.
//
// That is from when the node is sent the block that settles it, until a second of running time after the node
// has taken the block that drops that one.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_staleness(const Evidence& evidence, const ShopLog& shop, ShopFigures& figures,
                     Violations& violations);

}  // namespace larkspur::lab
