// What honest nodes did with the transactions of a scenario's cheats. Their payers cheat, so no deadline
// holds for any one transaction.
//
// Held against a node: acknowledging or delivering what is unfunded or underpaid, a third spend of a nonce,
// and a spammer above the cap. What a shop is promised about them is judged in shops/.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// The plan must have spam.
SpamFigures judge_spam(const Evidence& evidence, Violations& violations);

}  // namespace larkspur::lab
