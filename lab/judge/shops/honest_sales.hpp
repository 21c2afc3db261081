// Saying no to everybody keeps every promise to shops. So in calm times, an honest sale must get its yes.
//
//   - `never_covered`: 30 s after its acknowledgement, a payment has been neither covered nor confirmed.
//     The surplus of a payer over the cap is promised nothing.
//   - `count_stalled`: it has been covered for 20 s, with the node watching, and `covered_for_ms` is still
//     under 10,000.
//
// Both count as `late`. A time is calm if no fault has been in force for 30 s, no block has been dropped for
// 10 s, and the shop watches, on a link that is fast enough, with most of its outbound peers honest. Only the
// simulator knows enough to be judged so.
#pragma once

#include "lab/judge/deadlines/over_cap.hpp"
#include "lab/judge/shops/shop_log.hpp"

namespace larkspur::lab {

void judge_honest_sales(const Evidence& evidence, const OverCap& over_cap, const ShopLog& shop,
                        Violations& violations);

}  // namespace larkspur::lab
