// Puts a swarm's scenario on real lines: TCP, modems with queues, and spells of loss, delay and lower rates.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

// The draws depend on the scenario's seed, and change nothing else in it. No promise excuses loss or delay,
// so both stay within what a poor home line has: 3% of the packets, and 150 ms each way.
Scenario on_random_lines(Scenario scenario);

}  // namespace larkspur::lab
