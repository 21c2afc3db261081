// The machine's randomness, drawn for the state machines.
#pragma once

#include <sodium.h>

#include "larkspur/protocol/random.hpp"

namespace larkspur {

inline RandomSeed fresh_seed() {
  RandomSeed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

}  // namespace larkspur
