// States what must hold.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace larkspur::fuzz {

inline void require(bool holds, const char* claim) {
  if (holds) return;
  std::fprintf(stderr, "Not true: %s\n", claim);
  std::abort();
}

}  // namespace larkspur::fuzz
