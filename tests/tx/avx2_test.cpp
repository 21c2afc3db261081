#ifdef __x86_64__
#define LANES_SUITE Avx2Lanes
#define LANES_METHOD kAvx2
#include "tests/tx/lanes_tests.hpp"
#endif
