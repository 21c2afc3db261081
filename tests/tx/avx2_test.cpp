#ifdef __x86_64__
#define LANES_SUITE Avx2Lanes
#include "tests/tx/lanes_tests.hpp"
#endif
