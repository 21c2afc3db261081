// Saying no to everybody keeps every promise to shops. So in calm times, an honest sale must get its yes.
//
//   - `never_covered`: 30 s after its acknowledgement, a payment has been neither covered nor confirmed.
//   - `never_pledged`: the chain has makers, and by then it has been neither pledged nor confirmed.
//
// Both count as `late`. The surplus of a payer over the cap is promised nothing. A time is calm if no fault
// has been in force for 30 s, no block has been dropped for 10 s, and the shop has a link that is fast
// enough, with most of its outbound peers honest. A pledge needs the same of each maker, and a roster that
// has not changed.
#pragma once

#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_honest_sales(const Evidence& evidence, std::span<const ShopLog> logs, Violations& violations);

}  // namespace larkspur::lab
