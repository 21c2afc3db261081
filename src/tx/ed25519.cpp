#include "larkspur/ed25519.hpp"

#include <sodium.h>

#include <atomic>
#include <memory>

#ifdef __x86_64__
#include "tx/lanes/verifier.hpp"
#endif

namespace larkspur::ed25519 {
namespace {

std::atomic<bool>& lanes_allowed() {
  static std::atomic<bool> allowed = true;
  return allowed;
}

bool verify_alone(const Signed& one) {
  return crypto_sign_verify_detached(one.signature.data(), one.message.data(), one.message.size(),
                                     one.key.data()) == 0;
}

#ifdef __x86_64__
using larkspur::lanes::Verifier;
static_assert(kMostLanes == larkspur::lanes::kLanes);

// Each lane's key has `torsion` added to it, unknown to its signer.
std::array<Signed, kMostLanes> sign_in_each_lane(ByteView text, const larkspur::lanes::Plain& torsion) {
  std::array<Signed, kMostLanes> all;
  for (std::uint8_t lane = 0; lane < kMostLanes; ++lane) {
    Signed& one = all[lane];
    std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
    crypto_sign_seed_keypair(one.key.data(), secret.data(), std::array<std::uint8_t, 32>{lane}.data());
    crypto_core_ed25519_add(one.key.data(), one.key.data(), std::bit_cast<decltype(one.key)>(torsion).data());
    std::ranges::copy(one.key, secret.end() - std::ssize(one.key));
    one.message = text.subspan(std::size_t{50} * lane);
    crypto_sign_detached(one.signature.data(), nullptr, one.message.data(), one.message.size(),
                         secret.data());
  }
  return all;
}

// Each lane gets a good signature, and then a damaged one among good ones. Last come keys with a part of
// order eight. libsodium takes one such signature in eight, where most other rules take all or none.
bool passes_self_test(const Verifier& verifier) {
  using larkspur::lanes::kSmallOrders;
  const Bytes text(50 * kMostLanes, 'x');
  const auto all = sign_in_each_lane(text, kSmallOrders.front());
  const auto with_torsion = sign_in_each_lane(text, kSmallOrders.back());
  unsigned taken = 0;
  for (unsigned lane = 0; lane < kMostLanes; ++lane) {
    auto damaged = all;
    damaged[lane].signature[std::size_t{8} * lane] ^= 1;
    if (verifier.verify(damaged) != (UINT8_MAX ^ 1U << lane)) return false;
    taken |= verify_alone(with_torsion[lane]) ? 1U << lane : 0;
  }
  return taken != 0 && taken != UINT8_MAX && verifier.verify(with_torsion) == taken;
}

// Null if the lanes are not to be used.
const Verifier* verifier() {
  if (!lanes_allowed() || !Verifier::runs_here()) return nullptr;
  static const Verifier kVerifier;
  static const bool kWorks = passes_self_test(kVerifier);
  return kWorks ? &kVerifier : nullptr;
}
#else
struct Verifier {
  unsigned verify(std::span<const Signed>) const { return 0; }
};
const Verifier* verifier() { return nullptr; }
#endif

}  // namespace

void verify(std::span<const Signed> all, std::span<bool> good) {
  const Verifier* in_lanes = verifier();
  if (in_lanes == nullptr) return void(std::ranges::transform(all, good.begin(), verify_alone));
  for (std::size_t first = 0; first < all.size(); first += kMostLanes) {
    const auto some = all.subspan(first, std::min(kMostLanes, all.size() - first));
    const unsigned verdicts = in_lanes->verify(some);
    for (std::size_t lane = 0; lane < some.size(); ++lane) good[first + lane] = (verdicts >> lane & 1) != 0;
  }
}

std::size_t lanes() { return verifier() != nullptr ? kMostLanes : 1; }

void allow_lanes(bool allowed) { lanes_allowed() = allowed; }

}  // namespace larkspur::ed25519
