// Promise 4, and the wallets' side of promise 3: what each submission was told, and when.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// Fills in the counts and the times to acknowledge, and reports silence and invalid acknowledgements.
void judge_answers(const Evidence& evidence, Result& result);

// Reports the refusals that a node had no excuse for. `stream` is that node's.
void judge_refusals(const Evidence& evidence, NodeIndex node, const Stream& stream, Violations& violations);

}  // namespace larkspur::lab
