// How soon an honest payer's payment is covered at a shop, and how soon it is pledged there.
//
// An acknowledged payment is timed at each shop whose node is connected to the sender from 30 s before until
// 10 s after, wherever the makers are. It is left out if an earlier nonce of its payer was skipped or refused
// and is still unspent, since no chain could confirm it then.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

// Sets `covered_seconds`, and with makers `pledged_seconds` and `pledged_share`, if any payment could be
// timed.
void time_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures);

}  // namespace larkspur::lab
