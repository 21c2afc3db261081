#ifdef __x86_64__
#define LANES_AVX512
#include "tx/lanes/kinds.hpp"
#include "tx/lanes/verifier.hpp"

unsigned larkspur::lanes::verify_with_avx512(std::span<const ed25519::Signed> all) {
  static const avx512::Verifier kVerifier;
  return kVerifier.verify(all);
}
#endif
