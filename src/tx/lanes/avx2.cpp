#ifdef __x86_64__
#include "tx/lanes/kinds.hpp"
#include "tx/lanes/verifier.hpp"

unsigned larkspur::lanes::verify_with_avx2(std::span<const ed25519::Signed> all) {
  static const avx2::Verifier kVerifier;
  return kVerifier.verify(all);
}
#endif
