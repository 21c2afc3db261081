// Whole histories of a relay: strangers that come, go, freeze and say anything, wallets, time, a disk that
// stalls, restarts and a clock that jumps. It also has one honest neighbour, which is a relay too.
//
// Whatever happens, the neighbours never drop each other, all output fits the wire, time advances, and the
// pool takes nothing invalid and nothing twice. Once the strangers have gone, the neighbours hold the same.
#include "fuzz/history.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  GTEST_FLAG_SET(throw_on_failure, true);  // the naive pool checks what it is given
  History history(input);
  for (int steps = 0; steps < 400 && !input.empty(); ++steps) history.step();
  history.finish();
}

}  // namespace larkspur::fuzz
