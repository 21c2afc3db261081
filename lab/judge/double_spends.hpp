// How soon nodes, and the shops that watch them, learn of a double spend.
//
// Two spends of a nonce are no cheat, so each half has the deadlines of any payment, and those judge it.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// Nothing if no wallet sent one.
std::optional<DoubleSpendFigures> time_double_spends(const Evidence& evidence);

}  // namespace larkspur::lab
