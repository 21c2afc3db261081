// What honest nodes did with a scenario's spam. Its payer cheats, so no deadline holds for any one
// transaction.
//
// Held against a node: acknowledging or delivering what is unfunded or underpaid, a third spend of a nonce,
// and a payer above the cap. Promised: that every node learns of the payer's conflict, if there is one.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// The plan must have spam.
SpamFigures judge_spam(const Evidence& evidence, Violations& violations);

}  // namespace larkspur::lab
