// How soon after its acknowledgement an honest payer's payment is covered at a shop, or else confirmed there.
//
// A payment is timed at each shop whose node is connected to the sender from 30 s before until 10 s after. It
// is left out if an earlier nonce of its payer was skipped or refused and is still unspent, since no node can
// call it covered then.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

// Sets `covered_seconds`, and in the simulator `waited_out_seconds`, unless no payment could be timed.
void time_coverage(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures);

}  // namespace larkspur::lab
