// The way into this folder. Each checks up to four or eight signatures, and returns a bit for each good one.
// It may be called only if the processor has those instructions.
#pragma once

#include "larkspur/ed25519.hpp"

namespace larkspur::lanes {

unsigned verify_with_avx2(std::span<const ed25519::Signed> all);
unsigned verify_with_avx512(std::span<const ed25519::Signed> all);

}  // namespace larkspur::lanes
