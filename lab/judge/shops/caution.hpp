// What a shop's caution costs and what it buys: how much of the time its node is watching, and how many
// double spends get past a wait of each length.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// No node can be watching before a block has come, so the time counts from when the run's first is due at all
// of them. A restart is timed unless a fault cuts its node off, or the run ends, in the next 30 s and before
// it is watching.
void time_watching(const Evidence& evidence, ShopFigures& figures);

// A double spend slips past a wait if either half was covered for that long at a shop. Which of them the
// stand-in chain then confirms does not matter, since a real chain may prefer the other.
void count_slips(const Evidence& evidence, DoubleSpendFigures& figures);

}  // namespace larkspur::lab
