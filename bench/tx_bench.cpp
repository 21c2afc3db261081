// Checking signatures of 2,048 keys, with libsodium, AVX2 and AVX-512, in batches of a given size.
#include <benchmark/benchmark.h>
#include <sodium.h>

#include "larkspur/ed25519.hpp"

namespace larkspur {
namespace {

void signatures(benchmark::State& state) {
  const Bytes message(236, 'x');
  std::vector<ed25519::Signed> all(2048);
  for (ed25519::Signed& one : all) {
    std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
    crypto_sign_keypair(one.key.data(), secret.data());
    crypto_sign_detached(one.signature.data(), nullptr, message.data(), message.size(), secret.data());
    one.message = message;
  }
  ed25519::allow_up_to(static_cast<ed25519::Method>(state.range(0)));
  const auto batch = static_cast<std::size_t>(state.range(1));
  std::size_t done = 0;
  for (; state.KeepRunningBatch(state.range(1)); done += batch) {
    std::array<bool, ed25519::kMostLanes> good{};
    ed25519::verify(std::span(all).subspan(done % all.size(), batch), good);
    if (std::ranges::count(good, true) != state.range(1))
      return state.SkipWithError("a good one was refused");
  }
  state.counters["lanes"] = static_cast<double>(ed25519::lanes());
}
BENCHMARK(signatures)->ArgNames({"method", "batch"})->Args({0, 1})->Args({1, 4})->Args({2, 8});

}  // namespace
}  // namespace larkspur
