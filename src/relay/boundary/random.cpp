#include "larkspur/protocol/random.hpp"

#include <sodium.h>

#include <algorithm>
#include <cmath>

namespace larkspur {

Random::Random(const RandomSeed& seed) {
  crypto_generichash(key_.data(), key_.size(), seed.data(), seed.size(), nullptr, 0);
}

Random Random::fork() {
  RandomSeed seed{};
  return Random(fill_if_blank(seed));
}

const RandomSeed& Random::fill_if_blank(RandomSeed& secret) {
  if (secret == RandomSeed{}) secret = std::bit_cast<RandomSeed>(std::array{bits(), bits(), bits(), bits()});
  return secret;
}

Random Random::about(Fingerprint subject, std::uint64_t setting) const {
  const auto input =
      std::bit_cast<std::array<std::uint8_t, 24>>(std::array{subject.low, subject.high, setting});
  Random stream = *this;
  crypto_shorthash_siphashx24(stream.key_.data(), input.data(), input.size(), key_.data());
  stream.counter_ = 0;
  return stream;
}

std::uint64_t Random::bits() {
  const auto input = std::bit_cast<std::array<std::uint8_t, 8>>(counter_++);
  std::array<std::uint8_t, 8> output{};
  crypto_shorthash(output.data(), input.data(), input.size(), key_.data());
  return std::bit_cast<std::uint64_t>(output);
}

double Random::share() { return static_cast<double>(bits() >> 11) * 0x1p-53; }

std::size_t Random::below(std::size_t bound) { return bits() % bound; }

Duration Random::draw(const Delay& delay) {
  std::chrono::duration<double, Duration::period> wait = delay.least;
  if (delay.spread > Duration{}) wait += delay.spread * share();
  if (delay.exponential_mean > Duration{}) wait -= delay.exponential_mean * std::log1p(-share());
  return std::min(std::chrono::duration_cast<Duration>(wait), delay.most);
}

}  // namespace larkspur
