#ifdef __x86_64__
#define LANES_AVX512
#define LANES_SUITE Avx512Lanes
#include "tests/tx/lanes_tests.hpp"
#endif
